// Command swarmnet runs drones and handhelds, talks to a handheld's API and operates the testbed.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/vuhara/swarmnet/internal/ui/cli"
)

// rootCommand receives each subcommand from the init function of the subcommand's file.
var rootCommand = &cobra.Command{
	Use:           "swarmnet",
	Short:         "A shared computer and message relay on a swarm of drones",
	Example:       "  swarmnet up   # start a demonstration swarm on this computer",
	SilenceUsage:  true,
	SilenceErrors: true,
}

// commandGroups are the sections of the help text, by who runs their commands.
var commandGroups = []struct {
	title string
	names []string
}{
	{"On a handheld:", []string{"submit", "withdraw", "send", "resend", "inbox", "status", "phone", "scan"}},
	{"Operating a mission:", []string{"plan", "init", "members", "map", "export", "enroll", "move", "replace", "revoke", "publish", "versions", "backup", "restore", "drone", "handhelds", "radios"}},
	{"Testbed:", []string{"up", "bench", "check", "simulate", "trace"}},
}

func main() {
	rootCommand.AddCommand(cli.NewCommands()...)
	groupCommands()
	cli.ClassifyUsageErrors(rootCommand)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := rootCommand.ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "swarmnet:", strings.ReplaceAll(err.Error(), context.Canceled.Error(), "interrupted"))
		os.Exit(cli.GetExitCode(err))
	}
}

func groupCommands() {
	for _, group := range commandGroups {
		rootCommand.AddGroup(&cobra.Group{ID: group.title, Title: group.title})
		for _, command := range rootCommand.Commands() {
			if slices.Contains(group.names, command.Name()) {
				command.GroupID = group.title
			}
		}
	}
}

// restoreDefaultSignals lets Ctrl-C end a command that has nothing to clean up and does not poll its context.
func restoreDefaultSignals(*cobra.Command, []string) { signal.Reset(os.Interrupt, syscall.SIGTERM) }
