package cli

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/scan/batch"
)

const (
	recentJobLimit = 10
	revokedAdvice  = "the mission has revoked this handheld; it sends and receives nothing, so use another one"
)

type statusOptions struct {
	commonOptions
	shouldWait, shouldListAll, shouldWithdraw bool
}

// overview is the output of status without an ID.
type overview struct {
	client.Status
	Jobs []client.Job `json:"jobs"`
}

func newStatusCommand() *cobra.Command {
	options := &statusOptions{}
	command := &cobra.Command{
		Use:   "status [JOB|MESSAGE]",
		Short: "Show a handheld, or explain a job or a sent message",
		Long: `Without an ID, shows the handheld's coverage, backlog and recent jobs. For a job, explains its placement or refusal.
For a message, lists who has not received it.

Exit codes: 0, or 2 unknown ID, 3 the job or message was refused, 4 the job failed, 5 no API.`,
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: options.completeIDs,
		RunE:              options.runCommand,
	}
	options.addFlags(command)
	command.Flags().BoolVar(&options.shouldWait, "wait", false, "wait until the job is final or the message is delivered")
	command.Flags().BoolVar(&options.shouldListAll, "all", false, "list every handheld that --as can select")
	command.Flags().BoolVar(&options.shouldWithdraw, "withdraw", false, "withdraw the job's survivor report as a false alarm")
	return command
}

func (o *statusOptions) runCommand(command *cobra.Command, arguments []string) error {
	switch {
	case len(arguments) == 0 && o.shouldWait, len(arguments) > 0 && o.shouldListAll:
		return fmt.Errorf("%w: --wait needs an ID, and --all takes none", errUsage)
	case o.shouldWithdraw && (len(arguments) == 0 || !strings.HasPrefix(strings.ToLower(arguments[0]), "j-")):
		return fmt.Errorf("%w: --withdraw needs the ID of a job", errUsage)
	case o.shouldListAll:
		return o.printAll(command)
	case len(arguments) == 0:
		return o.printOverview(command)
	}
	id := strings.ToLower(strings.TrimSpace(arguments[0]))
	fields := strings.Split(id, "-")
	if len(fields) != 4 || fields[0] != "j" && fields[0] != "m" {
		return fmt.Errorf("%w: %q is no job or message ID, such as j-h12-9f86d081884c7d65-3; --as selects a handheld", errUsage, id)
	}
	o.handheld = fields[1]
	handheld, err := o.connectToHandheld(command.Context())
	if err != nil {
		return err
	}
	if fields[0] == "j" {
		return o.printJob(command, handheld, id)
	}
	sent, err := handheld.GetMessage(command.Context(), id)
	if err == nil && o.shouldWait {
		sent, err = handheld.AwaitMessage(command.Context(), id, client.MessageDelivered)
	}
	if err != nil {
		return err
	}
	return cmp.Or(printResult(&o.commonOptions, command.OutOrStdout(), sent, formatMessage), getMessageError(sent))
}

func (o *statusOptions) printJob(command *cobra.Command, handheld *client.Handheld, id string) error {
	get := handheld.GetJob
	if o.shouldWait {
		get = handheld.AwaitJob
	}
	if o.shouldWithdraw {
		get = handheld.WithdrawReport
	}
	job, err := get(command.Context(), id)
	if err != nil {
		return err
	}
	var summary batchSummary
	summary.addJob(batch.Result{Job: &job})
	return cmp.Or(printResult(&o.commonOptions, command.OutOrStdout(), job, formatJobDetails), summary.getError())
}

func formatJobDetails(job client.Job) string {
	lines := []string{fmt.Sprintf("Kind %s, %d bytes, deadline %d ms, submitted %s", job.Kind, job.SizeBytes, job.DeadlineMS, job.SubmittedAt.Local().Format(timeLayout))}
	for _, stage := range []struct {
		name         string
		milliseconds int64
	}{
		{"placed", job.Timing.PlacedMS},
		{"uploaded", job.Timing.UploadedMS},
		{"stored on " + strings.Join(job.Drones, " and "), job.Timing.AcceptedMS},
		{fmt.Sprintf("result received (queued %d ms, executed %d ms)", job.Timing.QueuedMS, job.Timing.ExecutedMS), job.Timing.ResultReceivedMS},
		{"outcome committed", job.Timing.CommittedMS},
	} {
		if stage.milliseconds > 0 {
			lines = append(lines, fmt.Sprintf("%6d ms  %s", stage.milliseconds, stage.name))
		}
	}
	if job.FencedResults > 0 {
		lines = append(lines, fold.FormatCount(job.FencedResults, "stale result")+" fenced")
	}
	if job.ReportMessageID != "" {
		lines = append(lines, "Survivor report "+job.ReportMessageID)
	}
	if job.IsReportWithdrawn {
		lines = append(lines, "The survivor report is withdrawn")
	}
	if job.RetriedAs != "" {
		lines = append(lines, "Retried as "+job.RetriedAs)
	}
	return formatJob(job) + formatBlock(lines[0], lines[1:])
}

func (o *statusOptions) printOverview(command *cobra.Command) error {
	handheld, err := o.connectToHandheld(command.Context())
	if err != nil {
		return err
	}
	var current overview
	current.Status, err = handheld.GetStatus(command.Context())
	if err != nil {
		return err
	}
	current.Jobs, err = handheld.ListJobs(command.Context(), recentJobLimit)
	if err != nil {
		return err
	}
	return printResult(&o.commonOptions, command.OutOrStdout(), current, formatOverview)
}

func formatOverview(current overview) string {
	lines := []string{
		"Drones in range: " + cmp.Or(strings.Join(current.Drones, ", "), "NONE"),
		fold.FormatCount(current.OpenJobCount, "open job") + ", " + fold.FormatCount(current.OpenMessageCount, "undelivered message"),
	}
	if current.Gateway != nil {
		lines[0] += fmt.Sprintf(", through %s (%s)", escapeText(current.Gateway.Callsign), fold.FormatCount(current.RelayCount, "relay"))
	} else if len(current.Drones) == 0 && current.NearbyCount > 0 {
		lines[0] += "; " + fold.FormatCount(current.NearbyCount, "handheld") + " in reach"
	}
	if current.CarriedCount > 0 {
		lines = append(lines, "Carrying "+fold.FormatCount(current.CarriedCount, "urgent message")+" of others: go where a drone is in range")
	}
	if current.IsRevoked {
		lines[0] = "REVOKED: " + revokedAdvice
	}
	if current.IsRecovering {
		lines = append(lines, "Recovering: asking the drones for the outcomes of the jobs that were open at the restart")
	}
	for _, name := range slices.Sorted(maps.Keys(current.Faults)) {
		lines = append(lines, "Fault "+name+": "+current.Faults[name])
	}
	for _, limitation := range current.Limitations {
		lines = append(lines, "Limitation: "+limitation)
	}
	lines = append(lines, formatVersionLines(current.Status)...)
	text := formatBlock(fmt.Sprintf("%s (%s), team %s, at %s", current.Callsign, current.Address, cmp.Or(current.Team, "none"), formatPosition(current.Position)), lines)
	if len(current.Jobs) == 0 {
		return text
	}
	rows := [][]string{{"JOB", "NAME", "OUTCOME"}}
	for _, job := range current.Jobs {
		rows = append(rows, []string{job.ID, job.Name, summarizeJob(job)})
	}
	return text + "\n" + formatTable(rows)
}

func (o *statusOptions) printAll(command *cobra.Command) error {
	profile, err := o.loadProfile()
	if err != nil {
		return err
	}
	var list client.StatusList
	for _, endpoint := range profile.Endpoints {
		statuses, err := client.New(endpoint).ListHandhelds(command.Context())
		if err != nil {
			return err
		}
		list.Handhelds = append(list.Handhelds, statuses...)
	}
	return printResult(&o.commonOptions, command.OutOrStdout(), list, func(list client.StatusList) string {
		rows := [][]string{{"ID", "CALLSIGN", "TEAM", "DRONES", "OPEN JOBS", "UNDELIVERED"}}
		for _, status := range list.Handhelds {
			rows = append(rows, []string{status.ID, status.Callsign, status.Team, fmt.Sprint(len(status.Drones)), fmt.Sprint(status.OpenJobCount), fmt.Sprint(status.OpenMessageCount)})
		}
		return formatTable(rows)
	})
}

func formatTable(rows [][]string) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	for _, row := range rows {
		for index, cell := range row {
			row[index] = escapeText(cell)
		}
		_, _ = fmt.Fprintln(table, strings.Join(row, "\t")) // a strings.Builder accepts every write
	}
	_ = table.Flush()
	return text.String()
}
