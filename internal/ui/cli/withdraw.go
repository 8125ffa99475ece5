package cli

import (
	"github.com/spf13/cobra"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/mission/fold"
)

func newWithdrawCommand() *cobra.Command {
	options := &commonOptions{}
	command := &cobra.Command{
		Use:     "withdraw BATCH",
		Short:   "Withdraw the survivor reports of a batch as false alarms",
		Example: `  swarmnet withdraw "flight 3"`,
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			handheld, err := options.connectToHandheld(command.Context())
			if err != nil {
				return err
			}
			result, err := handheld.WithdrawBatch(command.Context(), arguments[0])
			if err != nil {
				return err
			}
			return printResult(options, command.OutOrStdout(), result, func(result client.BatchWithdrawal) string {
				return "Withdrew " + fold.FormatCount(result.WithdrawnCount, "report") + ".\n"
			})
		},
	}
	options.addFlags(command)
	return command
}
