package cli

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/vuhara/swarmnet/client"
)

const (
	completionTimeout = time.Second
	completionIDLimit = 30
)

func registerCompletion(command *cobra.Command, flag string, complete cobra.CompletionFunc) {
	cobra.CheckErr(command.RegisterFlagCompletionFunc(flag, complete)) // fails only for a flag that was not defined
}

// listCompletions offers the candidates that list returns, or none if no handheld answers quickly.
func (o *commonOptions) listCompletions(command *cobra.Command, prefix string, list func(context.Context, *client.Handheld) []cobra.Completion) ([]cobra.Completion, cobra.ShellCompDirective) {
	ctx, cancel := context.WithTimeout(command.Context(), completionTimeout)
	defer cancel()
	handheld, err := o.connectToHandheld(ctx)
	if err != nil {
		return nil, cobra.ShellCompDirectiveNoFileComp
	}
	return slices.DeleteFunc(list(ctx, handheld), func(candidate cobra.Completion) bool {
		return !strings.HasPrefix(strings.ToLower(candidate), strings.ToLower(prefix))
	}), cobra.ShellCompDirectiveNoFileComp
}

func (o *commonOptions) completeCallsigns(command *cobra.Command, _ []string, prefix string) ([]cobra.Completion, cobra.ShellCompDirective) {
	withoutHandheld := *o
	withoutHandheld.handheld = ""
	return withoutHandheld.listCompletions(command, prefix, func(ctx context.Context, handheld *client.Handheld) []cobra.Completion {
		callsigns, _ := listNames(ctx, handheld)
		return callsigns
	})
}

func (o *commonOptions) completeAddresses(command *cobra.Command, arguments []string, prefix string) ([]cobra.Completion, cobra.ShellCompDirective) {
	if len(arguments) > 0 {
		return nil, cobra.ShellCompDirectiveNoFileComp
	}
	return o.listCompletions(command, prefix, func(ctx context.Context, handheld *client.Handheld) []cobra.Completion {
		callsigns, teams := listNames(ctx, handheld)
		return slices.Concat([]string{client.AddressAllHands, client.AddressOwnTeam, client.AddressCommandPost}, teams, callsigns)
	})
}

func listNames(ctx context.Context, handheld *client.Handheld) (callsigns, teams []string) {
	roster, _ := handheld.GetClient().GetRoster(ctx) // completion has no way to show an error
	isTeam := map[string]bool{}
	for _, contact := range roster.Contacts {
		callsigns = append(callsigns, contact.Callsign)
		isTeam[contact.Team] = true
	}
	delete(isTeam, "")
	return callsigns, slices.Sorted(maps.Keys(isTeam))
}

func (o *commonOptions) completeIDs(command *cobra.Command, _ []string, prefix string) ([]cobra.Completion, cobra.ShellCompDirective) {
	return o.listCompletions(command, prefix, func(ctx context.Context, handheld *client.Handheld) (ids []cobra.Completion) {
		jobs, _ := handheld.ListJobs(ctx, completionIDLimit)
		for _, job := range jobs {
			ids = append(ids, cobra.CompletionWithDesc(job.ID, string(job.State)))
		}
		messages, _ := handheld.ListMessages(ctx, completionIDLimit)
		for _, sent := range messages {
			ids = append(ids, cobra.CompletionWithDesc(sent.ID, string(sent.State)))
		}
		return ids
	})
}
