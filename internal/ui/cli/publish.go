package cli

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/ui/incident"
)

type publishOptions struct {
	commonOptions
	missionDirectory *string
}

// AddMissionFlag adds the flag that names the operator's mission directory.
func AddMissionFlag(command *cobra.Command) *string {
	return command.Flags().String("mission", "mission", "the operator's mission `DIRECTORY`")
}

func newPublishCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "publish",
		Short: "Pass a mission's enrollments, team changes and revocations to the running swarm",
		Long:  "Publish sends the signed bulletins of the mission directory, and no key, to one handheld. They spread from there to every device.",
		Args:  cobra.NoArgs,
	}
	options := &publishOptions{missionDirectory: AddMissionFlag(command)}
	options.addFlags(command)
	command.RunE = options.runCommand
	return command
}

func (o *publishOptions) runCommand(command *cobra.Command, _ []string) error {
	registry, err := identity.OpenRegistry(*o.missionDirectory)
	if err != nil {
		return err
	}
	bulletins := slices.Clone(registry.GetBulletins())
	_, keyBulletins := registry.GetKeyBulletins()
	for _, keys := range keyBulletins {
		bulletins = append(bulletins, keys.Signed)
	}
	handheld, err := o.connectToHandheld(command.Context())
	if err != nil {
		return err
	}
	status, err := handheld.GetStatus(command.Context())
	if err != nil {
		return err
	}
	if id, _ := registry.ResolveName(status.ID); registry.IsRevoked(id) {
		return fmt.Errorf("%w: the bulletins revoke %s, which could not pass all of them on; select another handheld", errUsage, status.ID)
	}
	result, err := handheld.PublishBulletins(command.Context(), bulletins)
	if err != nil {
		return err
	}
	if len(status.Drones) == 0 {
		command.PrintErrf("warning: %s has no link to a drone; the bulletins spread once it has one.\n", status.ID)
	}
	return printResult(&o.commonOptions, command.OutOrStdout(), result, func(result client.Publication) string {
		return fmt.Sprintf("%s has stored %s (%d new) and passes them to the swarm.\n", status.ID, incident.FormatCount(len(bulletins), "bulletin"), result.NewCount)
	})
}
