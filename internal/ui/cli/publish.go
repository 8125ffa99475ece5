package cli

import (
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/spf13/cobra"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/mission/fold"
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
		Long: `Publish sends the signed bulletins of the mission directory, and no key, to one handheld. They spread from there to every device.
If the handheld has bulletins that the directory lacks, as after a restore from a backup, publish also saves those, lists their changes and exits with an error.`,
		Args: cobra.NoArgs,
	}
	options := &publishOptions{missionDirectory: AddMissionFlag(command)}
	options.addFlags(command)
	command.RunE = options.runCommand
	return command
}

func (o *publishOptions) runCommand(command *cobra.Command, _ []string) error {
	if _, err := identity.LoadRoster(*o.missionDirectory); err != nil {
		return err
	}
	handheld, err := o.connectToHandheld(command.Context())
	if err != nil {
		return err
	}
	return o.publishDirectory(command, handheld, func(status client.Status, bulletinCount int, result client.Publication) error {
		return printResult(&o.commonOptions, command.OutOrStdout(), result, func(result client.Publication) string {
			return fmt.Sprintf("%s has stored %s (%d new) and passes them to the swarm.\n", status.ID, fold.FormatCount(bulletinCount, "bulletin"), result.NewCount)
		})
	})
}

// publishDirectory exchanges bulletins between the mission directory and handheld, and calls report, unless it is nil, once handheld has stored them.
// It returns an error if the directory was out of date.
func (o *publishOptions) publishDirectory(command *cobra.Command, handheld *client.Handheld, report func(client.Status, int, client.Publication) error) error {
	status, err := handheld.GetStatus(command.Context())
	if err != nil {
		return err
	}
	held, err := handheld.ListBulletins(command.Context())
	if problem, isProblem := errors.AsType[*client.Problem](err); isProblem && problem.Status == http.StatusMethodNotAllowed {
		// A revocation must not wait for the end of an upgrade.
		command.PrintErrf("warning: %s runs an earlier release, so %s cannot be compared with the swarm.\n", status.ID, *o.missionDirectory)
	} else if err != nil {
		return fmt.Errorf("read the bulletins of %s: %w", status.ID, err)
	}
	var bulletins [][]byte
	var changes []string
	err = identity.UseRegistry(*o.missionDirectory, func(registry *identity.Registry) (err error) {
		if id, _ := mesh.ParseNodeID(status.ID); registry.IsRevoked(id) {
			return fmt.Errorf("%w: the bulletins revoke %s, which could not pass all of them on; select another handheld", errUsage, status.ID)
		}
		if registry.HasAuthority() {
			if changes, err = registry.ImportBulletins(held); err == nil {
				err = registry.CompleteGroupKey()
			}
		}
		bulletins = registry.ListAllBulletins()
		return err
	})
	var result client.Publication
	if err == nil {
		result, err = handheld.PublishBulletins(command.Context(), bulletins)
	}
	if err == nil && len(status.Drones) == 0 {
		command.PrintErrf("warning: %s has no link to a drone; the bulletins spread once it has one.\n", status.ID)
	}
	if err == nil && report != nil {
		err = report(status, len(bulletins), result)
	}
	if len(changes) > 0 {
		err = errors.Join(err, fmt.Errorf("%s was out of date, and now has the swarm's changes:\n  %s\nYour latest changes may not have had their effect. Check \"swarmnet members\", and repeat those that are missing",
			*o.missionDirectory, strings.Join(changes, "\n  ")))
	}
	return err
}
