package cli

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/compute/video"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/scan/batch"
	"github.com/vuhara/swarmnet/internal/service"
)

const (
	// batchRetryCount keeps a brief overload from refusing the rest of a batch within a second.
	batchRetryCount = 5
	// maxRetryDelay is the longest retry hint that is worth a wait.
	maxRetryDelay = 30 * time.Second
	// reportTimeout is how long the command waits for its last survivor report to leave the handheld.
	reportTimeout = 3 * time.Second
)

type submitOptions struct {
	commonOptions
	request                  client.JobRequest
	isDetached               bool
	watchedDirectory, format string
	parallelCount            int
	retryCount               int
	// retriesFailure submits a failed job once more, since its key would return the same failure in every later run.
	retriesFailure bool
	// earlierReports keeps another scan of a watched video from repeating the withdrawn ones.
	earlierReports []frameReport
	// sidecar keeps the scan of a watched video from using the telemetry file of another recording.
	sidecar video.KnownSidecar
	// jobSlots is a semaphore of parallelCount, which images and the frames of all videos share.
	jobSlots chan struct{}
}

// submitResult is the outcome for one file, and a line of the JSON output.
type submitResult struct {
	File string `json:"file"`
	*client.Job
	// Video replaces Job for a clip or a stream. It comes with an Error if a part was not scanned.
	Video *video.Report `json:"video,omitempty"`
	Error string        `json:"error,omitempty"`

	err          error
	lastReported *client.Job // the latest job of a video that has a survivor report
	frameJobID   string      // of lastReported, or else of any frame of a video
}

func (r *submitResult) setError(err error) {
	if err != nil {
		r.err, r.Error = err, err.Error()
	}
}

func newSubmitCommand() *cobra.Command {
	options := &submitOptions{}
	command := &cobra.Command{
		Use:   "submit FILE|DIRECTORY|URL...",
		Short: "Have the swarm scan images and videos for survivors",
		Long: `Submits one job per file and waits for the outcomes. A directory stands for the images and videos below it, and "-" for standard input.
A video, or the URL of an RTSP or MJPEG stream, needs ffmpeg and becomes one job per selected frame.

Exit codes: 0 all succeeded, 2 invalid usage or input, 3 refused, 4 failed, 5 no API.`,
		Example: `  swarmnet submit thermal.jpg
  swarmnet submit --allow-late --format csv /media/card/DCIM > results.csv
  swarmnet submit --watch /media/card/DCIM`,
		Args: cobra.ArbitraryArgs,
		RunE: options.runCommand,
	}
	options.addFlags(command)
	flags := command.Flags()
	flags.StringVar(&options.request.Kind, "kind", executor.DefaultKind, "job kind: person, hotspot, or one that the drones' operator configured")
	flags.DurationVar(&options.request.Deadline, "deadline", 0, "time allowed for the result (default 3s for each started megabyte, or more for many pixels)")
	flags.BoolVar(&options.request.AllowLate, "allow-late", false, "wait out overload and lost coverage instead of being refused")
	flags.BoolVar(&options.request.Urgent, "urgent", false, "go ahead of ordinary jobs")
	flags.BoolVar(&options.request.NoReport, "no-report", false, "send no survivor report to the team and the command post")
	flags.StringVar(&options.request.IdempotencyKey, "idempotency-key", "", "repeating the command with this `KEY` returns the same jobs instead of creating new ones")
	flags.StringVar(&options.request.Batch, "batch", "", "`LABEL` under which these jobs are listed, shown and withdrawn together (default for several files: their directory, the time and a code)")
	flags.StringVar(&options.watchedDirectory, "watch", "", "scan each image or video that appears below `DIRECTORY` once, also across restarts, until interrupted; implies --allow-late")
	flags.BoolVar(&options.isDetached, "no-wait", false, "print the job IDs once the handheld has recorded the jobs")
	flags.IntVar(&options.parallelCount, "parallel", 4, "number of jobs in progress at one time")
	flags.IntVar(&options.retryCount, "retries", 0, fmt.Sprintf("how often to resubmit a refused job after its retry hint (default 0 for one image, otherwise %d)", batchRetryCount))
	flags.StringVar(&options.format, "format", formatText, "output: text, json (one object per line), csv (one row per file) or geojson")
	registerCompletion(command, "format", cobra.FixedCompletions(outputFormats, cobra.ShellCompDirectiveNoFileComp))
	registerCompletion(command, "kind", cobra.FixedCompletions([]string{executor.KindPerson, executor.KindHotspot}, cobra.ShellCompDirectiveNoFileComp))
	return command
}

func (o *submitOptions) runCommand(command *cobra.Command, arguments []string) error {
	if o.parallelCount < 1 || o.retryCount < 0 {
		return fmt.Errorf("%w: --parallel is %d and --retries is %d, expected at least 1 and 0", errUsage, o.parallelCount, o.retryCount)
	}
	if isWatching := o.watchedDirectory != ""; isWatching == (len(arguments) > 0) {
		return WrapUsageError(command, errors.New("expected files or directories, or else --watch"))
	}
	if !slices.Contains(outputFormats, o.format) || o.isJSON && o.format != formatText && o.format != formatJSON {
		return WrapUsageError(command, fmt.Errorf("--format is %q, expected one of %v, and no other beside --json", o.format, outputFormats))
	}
	o.jobSlots = make(chan struct{}, o.parallelCount)
	o.isJSON = o.isJSON || o.format == formatJSON
	paths, skipped, listErr := batch.ListFiles(arguments)
	if (len(paths) != 1 || video.IsVideo(paths[0])) && !command.Flags().Changed("retries") {
		o.retryCount = batchRetryCount
	}
	handheld, err := o.connectToHandheld(command.Context())
	if err != nil {
		return err
	}
	output, err := newBatchOutput(command, &o.commonOptions, o.format, len(paths))
	if err != nil {
		return err
	}
	if o.watchedDirectory != "" {
		o.request.AllowLate = true
		return output.finishBatch(o.watchDirectory(command, handheld, output))
	}
	for _, row := range skipped {
		if err := output.writeSkipped(row); err != nil {
			return err
		}
	}
	if listErr != nil {
		return output.finishBatch(fmt.Errorf("%w: %w", errInput, listErr))
	}
	hasOtherFiles := false
	mayGainFiles := o.request.IdempotencyKey != "" && paths[0] != "-" && !video.IsStream(paths[0])
	if (len(paths) > 1 || mayGainFiles) && o.request.Batch == "" {
		hasOtherFiles = o.assignBatchLabel(command, paths, len(paths) == 1 && slices.Equal(paths, arguments))
	}
	unreadableCount := output.summary.fileCount
	err = o.submitFiles(command, handheld, paths, output)
	output.summary.fileCount = unreadableCount + len(paths) // an interruption leaves some without an outcome
	err = output.finishBatch(err)
	if err != nil {
		return err
	}
	o.printBatchLabels(command, paths, slices.Sorted(maps.Keys(output.summary.isReportedBatch)), hasOtherFiles)
	return cmp.Or(output.summary.getError(), checkReport(command, handheld, output.summary.lastReported))
}

// checkReport warns if the report of reported, which may be nil, is still on the handheld, and fails if it cannot be
// sent. Reports leave in order, so the last one stands for all.
func checkReport(command *cobra.Command, handheld *client.Handheld, reported *client.Job) error {
	if reported == nil {
		return nil
	}
	current, err := handheld.AwaitReport(command.Context(), reported.ID, reportTimeout)
	if err != nil || current.Report == nil {
		return err
	}
	switch current.Report.State {
	case client.ReportBlocked:
		return fmt.Errorf("survivor report %w: %s", errRefused, escapeText(current.Report.Explanation))
	case client.ReportPreparing, client.ReportQueued:
		command.PrintErrf("warning: %s See `swarmnet status %s`.\n", escapeText(current.Report.Explanation), current.ID)
	}
	return nil
}

func (o *submitOptions) submitFiles(command *cobra.Command, handheld *client.Handheld, paths []string, output *batchOutput) error {
	group, ctx := errgroup.WithContext(command.Context())
	group.SetLimit(o.parallelCount)
	for _, path := range paths {
		if ctx.Err() != nil {
			break
		}
		group.Go(func() error {
			result := o.submitFile(ctx, handheld, output, path)
			err := output.writeResult(result)
			if err == nil && result.err != nil && GetExitCode(result.err) == ExitUnreachable {
				return result.err
			}
			return err
		})
	}
	return errors.Join(group.Wait(), command.Context().Err())
}

// deriveKey returns the idempotency key of path, or "" if the command has none.
func (o *submitOptions) deriveKey(path string) string {
	if o.request.IdempotencyKey == "" {
		return ""
	}
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "%q %q 0", o.request.IdempotencyKey, path)))
}

// deriveBatchKey adds the start of the file at path to a key other than "", so that two cards with equal paths form
// separate batches.
func deriveBatchKey(key, path string) string {
	if key == "" {
		return ""
	}
	contentID, _ := identifyContent(path, math.MaxInt64)
	return key + contentID
}

func (o *submitOptions) submitFile(ctx context.Context, handheld *client.Handheld, output *batchOutput, path string) submitResult {
	key := o.deriveKey(path)
	if video.IsVideo(path) {
		return o.submitVideo(ctx, handheld, output, path, key)
	}
	content, err := readInput(output.command, path, job.MaxInputBytes)
	if err != nil {
		return submitResult{File: path, Error: err.Error(), err: err}
	}
	if key != "" && o.isIncompleteImage(ctx, content) { // the key of path stays free for the complete copy
		key = o.deriveKey(fmt.Sprintf("%s\x00%x", path, sha256.Sum256(content)))
	}
	return o.submitContent(ctx, handheld, path, content, key)
}

// isIncompleteImage reports whether content is truncated or undecodable. The format of a custom job kind is unknown.
func (o *submitOptions) isIncompleteImage(ctx context.Context, content []byte) bool {
	return slices.Contains(executor.GetBuiltInKinds(), o.request.Kind) && !batch.IsDecodable(ctx, content)
}

// submitContent runs the job of one file, with retries. key is the idempotency key of its first request.
func (o *submitOptions) submitContent(ctx context.Context, handheld *client.Handheld, path string, content []byte, key string) submitResult {
	o.jobSlots <- struct{}{}
	defer func() { <-o.jobSlots }()
	request, result := o.request, submitResult{File: path}
	request.Name = filepath.Base(path)
	request.Name = strings.ToValidUTF8(request.Name[:min(len(request.Name), service.MaxNameBytes)], "")
	request.Input, request.IdempotencyKey = content, cmp.Or(key, client.NewIdempotencyKey()) // a request that fails may have started its job
	submit := handheld.RunJob
	if o.isDetached {
		submit = handheld.SubmitJob
	}
	for attempt := 0; result.err == nil; attempt++ {
		submitted, err := submit(ctx, request)
		result.Job, result.err = nil, err
		if submitted.ID != "" {
			result.Job = &submitted
		}
		delay := time.Duration(submitted.RetryAfterMS) * time.Millisecond
		if problem, ok := errors.AsType[*client.Problem](err); ok && result.Job == nil {
			delay = problem.RetryAfter
		}
		if submitted.State == client.JobRefused || submitted.State == client.JobUnknown || submitted.State == client.JobFailed && o.retriesFailure && attempt == 0 {
			request.RetryOf, delay = submitted.ID, cmp.Or(delay, time.Second)
		}
		if submitted.RetriedAs != "" { // an earlier run of the command has retried it
			request.RetryOf, attempt = submitted.ID, attempt-1
			continue
		}
		if delay == 0 || delay > maxRetryDelay || attempt == o.retryCount {
			break
		}
		select {
		case <-time.After(delay):
			result.err = nil
		case <-ctx.Done():
			result.err = ctx.Err()
		}
	}
	result.setError(result.err)
	return result
}

func formatSubmitResult(result submitResult) string {
	if result.Video != nil {
		lines := newRow(result).FormatLines()
		return formatBlock(lines[0], lines[1:])
	}
	if result.err == nil {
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
