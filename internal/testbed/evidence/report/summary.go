package report

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
)

// maxPrintedViolations bounds the violations in the text summary; report.json lists more.
const maxPrintedViolations = 8

func (s JobSet) formatFigures() string {
	return fmt.Sprintf("%d offered, %s on time; p50 %v, p99 %v, p99.9 %v ms", s.Offered, s.OnTimeFraction.FormatPercent(), s.P50MS, s.P99MS, s.P999MS)
}

// formatCounts returns the counts in parentheses after a space, or "" if there are none.
func formatCounts(counts map[string]int) string {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%s %d", name, counts[name]))
	}
	if len(parts) == 0 {
		return ""
	}
	return " (" + strings.Join(parts, ", ") + ")"
}

// section is one line of the summary.
type section struct{ Name, Text string }

func (r *Report) getSections() (sections []section) {
	add := func(name, format string, arguments ...any) {
		sections = append(sections, section{name, fmt.Sprintf(format, arguments...)})
	}
	jobs, messages, links, host := r.Jobs, r.Messages, r.Links, r.Host
	add("run", "%d drones, %d handhelds, %v s, seed %d%s; the load began at %.1f s", r.Run.Drones, r.Run.Handhelds, r.Run.DurationS, r.Run.Seed, formatCounts(r.Faults), float64(r.Run.LoadStartS))
	add("jobs", "%s; %s on time on stable links", jobs.formatFigures(), jobs.StableOnTimeFraction.FormatPercent())
	add("outcomes", "%d succeeded, %d refused%s within %v ms, %d failed%s, %d missing", jobs.Succeeded,
		jobs.Refused, formatCounts(jobs.RefusedByReason), jobs.MaxRefusalMS, jobs.Failed, formatCounts(jobs.FailedByReason), jobs.Missing)
	if jobs.Refused > 0 {
		add("refusals", "%d after an upload had begun: %s of the refusals, %s of the offered jobs", jobs.RefusedAfterUpload,
			getFraction(jobs.RefusedAfterUpload, jobs.Refused).FormatPercent(), getFraction(jobs.RefusedAfterUpload, jobs.Offered).FormatPercent())
	}
	for _, drone := range slices.Sorted(maps.Keys(jobs.ExcludedAtS)) {
		add("excluded", "%s found itself faulty at %.1f s and stopped taking jobs", drone, float64(jobs.ExcludedAtS[drone]))
	}
	if jobs.WrongResults > 0 {
		add("wrong", "%d results do not match their image; %d were corrected by a later report", jobs.WrongResults, jobs.WrongResultsCorrected)
	}
	for _, phase := range r.Phases {
		add("phase", "%v", phase)
	}
	sections = append(sections, jobs.getStageSections()...)
	add("custody", "%d takeovers, %d fenced results, %d executed twice, %d concurrently", jobs.Takeovers, jobs.FencedResults, jobs.ExecutedTwice, jobs.ExecutedConcurrently)
	if jobs.Affected > 0 {
		add("affected", "%s; %d succeeded, %d executed concurrently", jobs.AffectedJobs.formatFigures(), jobs.AffectedSucceeded, jobs.AffectedExecutedConcurrently)
	}
	if jobs.DuringStorms.Offered > 0 {
		add("storms", "%s", jobs.DuringStorms.formatFigures())
	}
	add("messages", "%d offered, %d rejected%s, %d acknowledged, %d delivered; p50 %v, p99 %v, urgent p99 %v, acknowledged p99 %v ms", messages.Offered,
		messages.Rejected, formatCounts(messages.RejectedByReason), messages.Acknowledged, messages.Delivered, messages.P50MS, messages.P99MS, messages.UrgentP99MS, messages.AcknowledgedP99MS)
	if messages.LostYoung > 0 {
		add("lost", "%d messages whose sender and holders were destroyed within 3 s of the acknowledgement", messages.LostYoung)
	}
	if maydays := r.Maydays; maydays.Offered > 0 {
		add("maydays", "%d offered; p50/p99 in ms: command post %v/%v, all hands %v/%v; %d deliveries missing", maydays.Offered,
			maydays.PostP50MS, maydays.PostP99MS, maydays.AllHandsP50MS, maydays.AllHandsP99MS, maydays.MissingDeliveries)
	}
	if findings := r.Findings; findings.Offered > 0 {
		add("findings", "%d offered, %d at the command post; p50 %v, p99 %v ms; p99 of other messages %v ms",
			findings.Offered, findings.Delivered, findings.P50MS, findings.P99MS, findings.OtherMessagesP99MS)
		add("pictures", "%.0f bytes a report; p50/p99 in ms: thumbnails %v/%v, %d opened crops %v/%v, all crops %v/%v", findings.MeanBytes, findings.ThumbnailP50MS,
			findings.ThumbnailP99MS, findings.Opened, findings.OpenedCropsP50MS, findings.OpenedCropsP99MS, findings.CropsP50MS, findings.CropsP99MS)
	}
	if len(messages.AllHandsReachMS) > 0 {
		add("all hands", "99%% of the handhelds reached within %v ms", messages.AllHandsReachMS)
	}
	add("links", "mean lifetime %v s, degree %v, control at most %s (%v B/s per drone), stale placements %s (%s with events), %d mid-job path breaks", links.MeanLifetimeS,
		links.MeanDegree, links.MaxControlFraction.FormatPercent(), links.ControlBytesPerDroneS,
		links.StalePlacementFraction.FormatPercent(), links.BrokenPlacementFraction.FormatPercent(), links.MidJobPathBreaks)
	sections = append(sections, r.Air.getSections()...)
	if host.CPUSeconds > 0 {
		add("host", "%d cores, %v CPU s (%v cores per drone, %v for handhelds), drone RSS at most %v MB, emulator lag p99 %v ms, %s compute",
			host.Cores, host.CPUSeconds, host.CoresPerDrone, host.HandheldCores, host.MaxDroneRSSMB, host.EmulatorLagP99MS, host.ComputeMode)
	}
	if host.Machines > 1 {
		add("machines", "%d; clock offsets of up to %v ms were corrected to within %v ms", host.Machines, host.MaxClockOffsetMS, host.MaxClockErrorMS)
	}
	return sections
}

// WriteSummary writes the main figures, the warnings and the verdict as text. With the Wi-Fi model, the tables of traffic precede them.
func (r *Report) WriteSummary(output io.Writer) error {
	sections := r.getSections()
	for _, warning := range r.Warnings[:min(len(r.Warnings), maxPrintedViolations)] {
		sections = append(sections, section{"warning", warning})
	}
	countByPromise := map[string]int{}
	for _, violation := range r.Violations {
		countByPromise[violation.Promise]++
		if countByPromise[violation.Promise] <= maxPrintedViolations/2 {
			sections = append(sections, section{violation.Promise, violation.Detail})
		}
	}
	verdict := "PASS: no violation"
	if len(r.Violations) > 0 {
		verdict = fmt.Sprintf("FAIL: %d violations%s", r.ViolationCount, formatCounts(r.ViolationsByPromise))
	}
	var text strings.Builder
	if len(r.Traffic.Frames) > 0 {
		text.WriteString(r.Traffic.formatTables())
	}
	for _, line := range append(sections, section{"result", verdict}) {
		fmt.Fprintf(&text, "%-9s %s\n", line.Name, line.Text)
	}
	_, err := io.WriteString(output, text.String())
	return err
}
