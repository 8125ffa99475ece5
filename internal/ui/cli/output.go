package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/vuhara/swarmnet/internal/scan/batch"
)

const formatText, formatJSON = "text", "json"

var outputFormats = []string{formatText, formatJSON, batch.FormatCSV, batch.FormatGeoJSON}

// batchOutput prints and counts the results of submit. It is safe for concurrent use.
type batchOutput struct {
	options *commonOptions
	command *cobra.Command

	mutex   sync.Mutex
	table   batch.Writer // nil for text and JSON
	bar     *progressbar.ProgressBar
	summary batchSummary
}

func newBatchOutput(command *cobra.Command, options *commonOptions, format string, fileCount int) (output *batchOutput, err error) {
	output = &batchOutput{options: options, command: command, bar: newProgressBar(command.ErrOrStderr(), fileCount)}
	if format != formatText && format != formatJSON {
		output.table, err = batch.NewWriter(command.OutOrStdout(), format)
	}
	return output, err
}

func newProgressBar(writer io.Writer, total int) *progressbar.ProgressBar {
	file, isFile := writer.(*os.File)
	return progressbar.NewOptions(max(total, 1), progressbar.OptionSetWriter(writer),
		progressbar.OptionSetVisibility(total > 1 && isFile && term.IsTerminal(int(file.Fd()))),
		progressbar.OptionShowCount(), progressbar.OptionSetRenderBlankState(true), progressbar.OptionClearOnFinish())
}

// WriteResult implements watch.Output.
func (o *batchOutput) WriteResult(result batch.Result) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.summary.addJob(result)
	_ = o.bar.Clear() // the bar is decoration, so its errors are ignored
	defer func() { _ = o.bar.Add(1) }()
	if o.table == nil {
		return printResult(o.options, o.command.OutOrStdout(), result, formatSubmitResult)
	}
	return o.table.WriteRow(result.GetRow())
}

// RestoreRow repeats a row of an earlier run in a table, so that the table is whole after a restart.
func (o *batchOutput) RestoreRow(row batch.Row) error {
	if o.table == nil {
		return nil
	}
	return o.table.WriteRow(row)
}

func (o *batchOutput) printNotice(text string) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.command.PrintErrln(escapeText(text))
}

// WriteSkipped lists an entry of a directory that is not submitted. One that cannot be read is an error.
func (o *batchOutput) WriteSkipped(row batch.Row) error {
	if row.Error != "" {
		return o.WriteResult(batch.Result{File: row.File, Error: row.Error, Err: fmt.Errorf("%w: %s", errInput, row.Error)})
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.summary.skippedCount++
	o.command.PrintErrln(escapeText(row.File + ": skipped, " + row.SkipReason))
	if o.table == nil {
		return nil
	}
	return o.table.WriteRow(row)
}

// finishBatch completes the output, also after an interruption, and returns runErr with any error of that.
func (o *batchOutput) finishBatch(runErr error) error {
	_ = o.bar.Finish()
	if o.summary.fileCount != 1 || o.summary.skippedCount > 0 {
		o.command.PrintErrln(o.summary.String())
	}
	if o.table == nil {
		return runErr
	}
	return errors.Join(runErr, o.table.Close())
}
