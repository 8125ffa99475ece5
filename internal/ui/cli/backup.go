package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/input"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/store/backup"
)

const progressInterval = time.Second

type backupOptions struct{ commonOptions }

// backupResult describes a complete backup.
type backupResult struct {
	backup.Summary
	StoreNames []string `json:"stores"`
	SizeBytes  int64    `json:"size_bytes"`
}

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup FILE",
		Short: "Save a running node's data to a file",
		Long: `Backup saves the records that a running handheld or drone had at one moment, and the other files of its data directory, for "swarmnet restore".
It verifies the checksums, and creates FILE only once the backup is complete. The FILE "-" stands for standard output.
The file holds the node's messages and its API token, so keep it private. For a drone, --api is its monitor address.`,
		Example: "  swarmnet backup post.backup\n  swarmnet backup --api 127.0.0.1:9464 --token-file /var/lib/swarmnet/api.token drone.backup",
		Args:    cobra.ExactArgs(1),
	}
	options := &backupOptions{}
	options.addFlags(command)
	_ = command.Flags().MarkHidden("as") // a backup covers the whole process
	command.RunE = options.runCommand
	return command
}

func (o *backupOptions) runCommand(command *cobra.Command, arguments []string) error {
	path, report := arguments[0], command.OutOrStdout()
	var result backupResult
	copyTo := func(output io.Writer) (err error) {
		result, err = o.copyBackup(command.Context(), output, NewProgressPrinter(command, "saved"))
		return err
	}
	var err error
	if path == "-" {
		report, err = command.ErrOrStderr(), copyTo(command.OutOrStdout())
	} else {
		err = writeNewFile(path, copyTo)
	}
	if err != nil {
		return err
	}
	WarnOfLostRecords(command, result.Summary)
	return printResult(&o.commonOptions, report, result, func(result backupResult) string {
		return fmt.Sprintf("Saved %s (%.1f MB).\n", DescribeBackup(result.Summary, result.StoreNames), float64(result.SizeBytes)/1e6)
	})
}

// writeNewFile gives path the output of write, atomically and durably. It replaces only a regular file.
func writeNewFile(path string, write func(io.Writer) error) error {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%w: %s is not a regular file; name a file, or - for standard output", errUsage, path)
	}
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithPermissions(0o600))
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }() // has no effect after the rename
	if err = write(file); err == nil {
		err = file.CloseAtomicallyReplace()
	}
	if err != nil {
		return err
	}
	return identity.SyncPath(filepath.Dir(path))
}

func (o *backupOptions) copyBackup(ctx context.Context, output io.Writer, onProgress func(doneBytes, totalBytes int64)) (result backupResult, _ error) {
	profile, err := o.loadProfile()
	if err != nil {
		return result, err
	}
	if len(profile.Endpoints) != 1 {
		return result, fmt.Errorf("%w: the profile names %d processes; select one with --api", errUsage, len(profile.Endpoints))
	}
	stream, err := client.New(profile.Endpoints[0]).OpenBackup(ctx)
	if problem, isProblem := errors.AsType[*client.Problem](err); isProblem && problem.Status == http.StatusNotFound {
		return result, fmt.Errorf("%w: %s serves no backup; it is a demo swarm or an earlier release, or its log names the cause", errUsage, profile.Endpoints[0].URL)
	}
	if err != nil {
		return result, err
	}
	defer func() { _ = stream.Close() }() // the checksums show any error
	counter := &input.ProgressReader{Context: ctx, OnProgress: onProgress}
	reader, err := backup.NewReader(counter.Wrap(io.TeeReader(stream, output)))
	if err != nil {
		return result, err
	}
	counter.TotalBytes = reader.Header.EstimatedBytes
	summary, err := reader.ReadContents(backup.Sink{})
	return backupResult{summary, reader.Header.StoreNames, counter.GetDoneBytes()}, err
}

// NewProgressPrinter returns a function that prints a line to standard error every progressInterval.
func NewProgressPrinter(command *cobra.Command, verb string) func(doneBytes, totalBytes int64) {
	printedAt := time.Now()
	return func(doneBytes, totalBytes int64) {
		if time.Since(printedAt) >= progressInterval {
			printedAt = time.Now()
			command.PrintErrf("%s %.0f of about %.0f MB\n", verb, float64(doneBytes)/1e6, float64(totalBytes)/1e6)
		}
	}
}

// DescribeBackup returns a phrase such as "12 records and 2 files of 0123456789abcdef-h0".
func DescribeBackup(summary backup.Summary, storeNames []string) string {
	return fmt.Sprintf("%s and %s of %s", fold.FormatCount(summary.RecordCount, "record"), fold.FormatCount(summary.FileCount, "file"), escapeText(strings.Join(storeNames, " and ")))
}

// WarnOfLostRecords prints a warning if summary has any, and one for each skipped file.
func WarnOfLostRecords(command *cobra.Command, summary backup.Summary) {
	for _, file := range summary.SkippedFiles {
		command.PrintErrf("warning: the backup lacks %s: %s.\n", escapeText(file.Path), escapeText(file.Cause))
	}
	if summary.LostRecordCount > 0 {
		command.PrintErrf("warning: the node's disk had lost the values of %s.\n", fold.FormatCount(summary.LostRecordCount, "record"))
	}
}
