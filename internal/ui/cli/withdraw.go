package cli

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/vuhara/swarmnet/client"
)

func newWithdrawCommand() *cobra.Command {
	options, batch := &commonOptions{}, ""
	command := &cobra.Command{
		Use:   "withdraw JOB | --batch LABEL",
		Short: "Withdraw the survivor report of a job, or those of a batch, as false alarms",
		Example: `  swarmnet withdraw j-h12-9f86d081884c7d65-3
  swarmnet withdraw --batch "flight 3"`,
		Args: cobra.MaximumNArgs(1),
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if (batch == "") == (len(arguments) == 0) {
			return WrapUsageError(command, errors.New("expected a job ID, or else --batch"))
		}
		handheld, err := options.connect(command.Context())
		if err != nil {
			return err
		}
		result := client.BatchWithdrawal{WithdrawnCount: 1}
		if batch == "" {
			_, err = handheld.WithdrawReport(command.Context(), arguments[0])
		} else {
			result, err = handheld.WithdrawBatch(command.Context(), batch)
		}
		if err != nil {
			return err
		}
		return printResult(options, command.OutOrStdout(), result, func(result client.BatchWithdrawal) string {
			return "Withdrew " + formatCount(result.WithdrawnCount, "report") + ".\n"
		})
	}
	options.addFlags(command)
	command.Flags().StringVar(&batch, "batch", "", "`LABEL` of the jobs, as submit printed it")
	return command
}
