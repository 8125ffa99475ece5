package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/vuhara/swarmnet/internal/base/safejson"
	"github.com/vuhara/swarmnet/internal/field"
	"github.com/vuhara/swarmnet/internal/ui/cli"
)

func init() {
	command := &cobra.Command{
		Use: "restore BACKUP DATA_DIRECTORY", Short: "Build a node's data directory from a backup",
		Long: `Restore verifies BACKUP, and builds DATA_DIRECTORY from it, which must be absent or empty. If it fails, it changes nothing.
BACKUP is a file from "swarmnet backup", "-" for standard input, or a copy of a data directory.
At its next start the node unpairs its phones. A job that was open in the backup gets its outcome from the drones, or ends as unknown.`,
		Example: "  swarmnet restore post.backup /var/lib/swarmnet",
		Args:    cobra.ExactArgs(2),
	}
	acceptsLoss := command.Flags().Bool("accept-loss", false, "restore what remains of a copied directory that is damaged or incomplete")
	isJSON := command.Flags().Bool("json", false, "print the result as JSON")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		restoration := field.Restoration{DataDirectory: arguments[1], AcceptsLoss: *acceptsLoss, OnProgress: cli.NewProgressPrinter(command, "read")}
		result, err := restoreBackup(command, restoration, arguments[0])
		if err != nil {
			return fmt.Errorf("restore %s: %w", arguments[0], err)
		}
		for _, loss := range result.Losses {
			command.PrintErrf("warning: records are lost in %s.\n", loss)
		}
		cli.WarnOfLostRecords(command, result.Summary)
		if *isJSON {
			return safejson.WriteLine(command.OutOrStdout(), result)
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "Restored %s to %s. Start the node, and pair each of its phones again with --same-person.\n"+
			"Only that device can use all of it. A handheld that replaces it takes only the incidents, sectors and tasks, and gets a new token.\n",
			cli.DescribeBackup(result.Summary, result.StoreNames), arguments[1])
		return err
	}
	rootCommand.AddCommand(command)
}

func restoreBackup(command *cobra.Command, restoration field.Restoration, path string) (field.RestoreResult, error) {
	if path == "-" {
		return restoration.RestoreArchive(command.Context(), command.InOrStdin())
	}
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		return restoration.RestoreCopy(command.Context(), path)
	}
	file, err := os.Open(path)
	if err != nil {
		return field.RestoreResult{}, err
	}
	defer func() { _ = file.Close() }() // nothing was written
	return restoration.RestoreArchive(command.Context(), file)
}
