package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/compute/video"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/scan/batch"
	"github.com/vuhara/swarmnet/internal/scan/watch"
)

const (
	// batchRetryCount keeps a brief overload from refusing the rest of a batch within a second.
	batchRetryCount = 5
	// reportTimeout is how long the command waits for its survivor reports to leave the handheld.
	reportTimeout = 3 * time.Second
)

const scanOnAuto = "auto"

var scanTargets = []string{scanOnAuto, string(client.ScanOnSwarm), string(client.ScanOnHandheld)}

type submitOptions struct {
	commonOptions
	batch.Options
	watchedDirectory, format, scanOn string
}

func newSubmitCommand() *cobra.Command {
	options := &submitOptions{}
	command := &cobra.Command{
		Use:   "submit FILE|DIRECTORY|URL...",
		Short: "Have the swarm scan images and videos for survivors",
		Long: `Submits one job per file and waits for the outcomes. A directory stands for the images and videos below it, and "-" for standard input.
A video, or the URL of an RTSP or MJPEG stream, needs ffmpeg and becomes one job per selected frame.
The handheld scans an image itself if the swarm refuses it, and shares the work of a batch; see --scan-on.

Exit codes: 0 all succeeded, 2 invalid usage or input, 3 refused, 4 failed, 5 no API.`,
		Example: `  swarmnet submit thermal.jpg
  swarmnet submit --allow-late --format csv /media/card/DCIM > results.csv
  swarmnet submit --watch /media/card/DCIM`,
		Args: cobra.ArbitraryArgs,
		RunE: options.runCommand,
	}
	options.addFlags(command)
	flags := command.Flags()
	flags.StringVar(&options.Request.Kind, "kind", executor.DefaultKind, "job kind: person, hotspot, or one that the drones' operator configured")
	flags.DurationVar(&options.Request.Deadline, "deadline", 0, "time allowed for the result (default 3s for each started megabyte, or more for many pixels)")
	flags.BoolVar(&options.Request.AllowLate, "allow-late", false, "wait out overload and lost coverage instead of being refused")
	flags.BoolVar(&options.Request.Urgent, "urgent", false, "go ahead of ordinary jobs")
	flags.BoolVar(&options.Request.NoReport, "no-report", false, "send no survivor report to the team and the command post")
	flags.StringVar(&options.Request.IdempotencyKey, "idempotency-key", "", "repeating the command with this `KEY` returns the same job for the same content, under any path")
	flags.StringVar(&options.Request.Batch, "batch", "", "`LABEL` under which these jobs are listed, shown and withdrawn together (default for several files: their directory, the time and a code)")
	flags.StringVar(&options.watchedDirectory, "watch", "", "scan each image or video that appears below `DIRECTORY` once, also across restarts, until interrupted; implies --allow-late")
	flags.BoolVar(&options.IsDetached, "no-wait", false, "print the job IDs once the handheld has recorded the jobs")
	flags.IntVar(&options.ParallelCount, "parallel", 0, "number of jobs in progress at one time (default: as many as keep the links and the cores busy)")
	flags.StringVar(&options.scanOn, "scan-on", scanOnAuto, "swarm, handheld, or auto: one image goes to the handheld after a refusal, and several use both")
	flags.IntVar(&options.RetryCount, "retries", 0, fmt.Sprintf("how often to resubmit a refused job after its retry hint (default 0 for one image, otherwise %d)", batchRetryCount))
	flags.StringVar(&options.format, "format", formatText, "output: text, json (one object per line), csv (one row per file) or geojson")
	AddTrustFlag(command, &options.TrustsSidecar)
	registerCompletion(command, "format", cobra.FixedCompletions(outputFormats, cobra.ShellCompDirectiveNoFileComp))
	registerCompletion(command, "scan-on", cobra.FixedCompletions(scanTargets, cobra.ShellCompDirectiveNoFileComp))
	registerCompletion(command, "kind", cobra.FixedCompletions([]string{executor.KindPerson, executor.KindHotspot}, cobra.ShellCompDirectiveNoFileComp))
	return command
}

func (o *submitOptions) runCommand(command *cobra.Command, arguments []string) error {
	if o.ParallelCount < 1 && command.Flags().Changed("parallel") || o.RetryCount < 0 {
		return fmt.Errorf("%w: --parallel is %d and --retries is %d, expected at least 1 and 0", errUsage, o.ParallelCount, o.RetryCount)
	}
	if isWatching := o.watchedDirectory != ""; isWatching == (len(arguments) > 0) {
		return WrapUsageError(command, errors.New("expected files or directories, or else --watch"))
	}
	if !slices.Contains(outputFormats, o.format) || o.isJSON && o.format != formatText && o.format != formatJSON {
		return WrapUsageError(command, fmt.Errorf("--format is %q, expected one of %v, and no other beside --json", o.format, outputFormats))
	}
	if !slices.Contains(scanTargets, o.scanOn) {
		return WrapUsageError(command, fmt.Errorf("--scan-on is %q, expected one of %v", o.scanOn, scanTargets))
	}
	o.isJSON = o.isJSON || o.format == formatJSON
	paths, skipped, listErr := batch.ListFiles(arguments)
	isBatch := len(paths) != 1 || video.IsVideo(paths[0])
	if isBatch && !command.Flags().Changed("retries") {
		o.RetryCount = batchRetryCount
	}
	ctx := command.Context()
	handheld, err := o.connectToHandheld(ctx)
	if err != nil {
		return err
	}
	if err := o.selectScanTarget(ctx, handheld, isBatch); err != nil {
		return err
	}
	output, err := newBatchOutput(command, &o.commonOptions, o.format, len(paths))
	if err != nil {
		return err
	}
	o.Handheld, o.OnNotice = handheld, output.printNotice
	o.ReadImage = func(path string) ([]byte, error) { return readInput(command, path, job.MaxInputBytes) }
	if o.watchedDirectory != "" {
		return output.finishBatch(o.watchDirectory(ctx, output))
	}
	for _, row := range skipped {
		if err := output.WriteSkipped(row); err != nil {
			return err
		}
	}
	if listErr != nil {
		return output.finishBatch(fmt.Errorf("%w: %w", errInput, listErr))
	}
	isResumable := o.Request.IdempotencyKey != "" && paths[0] != standardInput && !video.IsStream(paths[0])
	if (len(paths) > 1 || isResumable) && o.Request.Batch == "" {
		o.Request.Batch = batch.FormatLabel(ctx, paths, len(paths) == 1 && slices.Equal(paths, arguments), o.Request.IdempotencyKey)
	}
	unreadableCount := output.summary.fileCount
	err = batch.NewSubmitter(o.Options).SubmitFiles(ctx, paths, output.WriteResult)
	output.summary.fileCount = unreadableCount + len(paths) // an interruption leaves some without an outcome
	err = output.finishBatch(err)
	if label := output.summary.reportedBatch; label != "" {
		command.PrintErrf("The survivor reports form the batch %q.\n", label)
	} else if err != nil && o.Request.Batch != "" && !o.Request.NoReport { // the jobs in progress may still report
		command.PrintErrf("Any survivor reports form the batch %q.\n", o.Request.Batch)
	}
	if err != nil {
		return err
	}
	return cmp.Or(output.summary.getError(), checkReports(command, handheld, output.summary.unsafeReportIDs))
}

// selectScanTarget applies --scan-on. With auto, a command that waits for no result leaves all scans to the swarm.
func (o *submitOptions) selectScanTarget(ctx context.Context, handheld *client.Handheld, isBatch bool) error {
	if o.scanOn != scanOnAuto {
		o.Request.ScanOn = client.ScanTarget(o.scanOn)
		return nil
	}
	if o.IsDetached || !slices.Contains(executor.GetBuiltInKinds(), strings.ToLower(o.Request.Kind)) {
		return nil
	}
	status, err := handheld.GetStatus(ctx)
	o.FallsBackToHandheld = status.ScanCoreCount > 0
	if o.FallsBackToHandheld && (isBatch || o.Request.AllowLate && len(status.Drones) == 0) {
		o.Request.ScanOn = client.ScanOnAny
	}
	return err
}

func (o *submitOptions) watchDirectory(ctx context.Context, output *batchOutput) error {
	profilePath, err := client.GetProfilePath()
	if err != nil {
		return fmt.Errorf("find the directory of the journal of --watch: %w", err)
	}
	o.Request.AllowLate = true
	return watch.ScanDirectory(ctx, o.Options, o.watchedDirectory, filepath.Dir(profilePath), output)
}

// checkReports warns if the report of one of the jobs is still on the handheld, and fails if it cannot be sent. The latest is the likeliest.
func checkReports(command *cobra.Command, handheld *client.Handheld, jobIDs []string) error {
	deadline := time.Now().Add(reportTimeout)
	for _, jobID := range slices.Backward(jobIDs) {
		current, err := handheld.AwaitReport(command.Context(), jobID, max(time.Until(deadline), 0))
		switch {
		case err != nil:
			return err
		case batch.IsReportSafe(&current):
			continue
		case current.Report.State == client.ReportBlocked:
			return fmt.Errorf("survivor report of %s %w: %s", escapeText(current.Name), errRefused, escapeText(current.Report.Explanation))
		}
		command.PrintErrf("warning: %s See `swarmnet status %s`.\n", escapeText(current.Report.Explanation), current.ID)
		break
	}
	return nil
}

// AddTrustFlag adds the flag that sets video.Sidecar.IsChosen.
func AddTrustFlag(command *cobra.Command, isChosen *bool) {
	command.Flags().BoolVar(isChosen, "trust-srt", false, "take a video's positions from the .SRT file with its name, even if their times do not match")
}

func formatSubmitResult(result batch.Result) string {
	if result.Video != nil {
		lines := result.GetRow().FormatLines()
		return formatBlock(lines[0], lines[1:])
	}
	if result.Err == nil {
		named := *result.Job
		named.Name = result.File
		return formatJob(named)
	}
	lines := []string{result.Error}
	if result.Job != nil {
		lines = append(lines, "The handheld keeps the job; see `swarmnet status "+result.ID+"`.")
	}
	return formatBlock(result.File+": NO RESULT", lines)
}
