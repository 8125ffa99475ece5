package cli

import (
	"fmt"
	"io"
	"strconv"
	"strings"
	"unicode"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/safejson"
	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/mission/fold"
)

const timeLayout = "Jan _2 15:04:05"

// printResult writes value as one line of JSON under --json, and otherwise the text that format returns.
func printResult[T any](o *commonOptions, writer io.Writer, value T, format func(T) string) error {
	if o.isJSON {
		return safejson.WriteLine(writer, value)
	}
	_, err := io.WriteString(writer, format(value))
	return err
}

// escapeText keeps foreign text from controlling the terminal or forging a line of output.
func escapeText(text string) string {
	var escaped strings.Builder
	for _, character := range text {
		if unicode.In(character, unicode.Cc, unicode.Zl, unicode.Zp, unicode.Bidi_Control) {
			escaped.WriteString(strings.Trim(strconv.QuoteRuneToASCII(character), "'"))
		} else {
			escaped.WriteRune(character)
		}
	}
	return escaped.String()
}

// summarizeJob keeps a scan that found nobody distinct from an image that was not scanned.
func summarizeJob(job client.Job) string {
	if job.IsLocal {
		return summarizeOutcome(job) + " (local scan)"
	}
	if job.Correction == nil {
		return summarizeOutcome(job)
	}
	return strings.ToUpper(escapeText(string(job.Correction.State))) + ", " + summarizeOutcome(job)
}

func summarizeOutcome(job client.Job) string {
	result, err := executor.ParseResult(job.Kind, job.GetBestResult())
	switch {
	case err == nil && len(result.Detections) > 0:
		return fmt.Sprintf("%s, best confidence %.0f%%", result.GetSummary(), 100*result.Detections[0].Confidence)
	case err == nil && job.Finding == client.FindingNotScanned:
		return "NOT SEARCHED, " + result.GetSummary()
	case err == nil:
		return "scanned, " + result.GetSummary()
	case job.IsOverdue:
		return "no result yet, OVERDUE"
	case job.IsRecovering:
		return "no result yet, recovering"
	case job.State == client.JobSucceeded:
		return "succeeded"
	case job.State.IsFinal():
		return fmt.Sprintf("NO RESULT, %s (%s)", job.State, escapeText(job.Reason))
	}
	return "no result yet, " + string(job.State)
}

// formatJob returns a job's outcome, its detections and the explanation of its placement or refusal.
func formatJob(job client.Job) string {
	var lines []string
	scan, _ := job.GetScan()
	for _, box := range scan.Detections {
		line := fmt.Sprintf("%3.0f%%  x %.0f-%.0f  y %.0f-%.0f", 100*box.Confidence, box.XMin, box.XMax, box.YMin, box.YMax)
		if scan.FrameCount > 1 {
			line += fmt.Sprintf("  frame %d", box.Frame+1)
		}
		if box.Position != nil {
			line += "  at " + formatPosition(box.Position)
		} else if box.Camera != nil {
			line += "  camera at " + formatPosition(box.Camera)
		}
		if box.IsRepeat {
			line += "  (a person listed above)"
		}
		lines = append(lines, line)
	}
	if parsed, err := executor.ParseResult(job.Kind, job.GetBestResult()); err == nil {
		scan.Warnings = parsed.Warnings // the stored result of an earlier release or an external kind may lack some
	}
	for _, warning := range scan.Warnings {
		lines = append(lines, "Warning: "+warning)
	}
	if scan.Position != nil {
		lines = append(lines, "Camera position: "+scan.Position.String())
	}
	if scan.Detections == nil && len(job.Result)+len(job.Output) > 0 {
		lines = append(lines, splitLines("Output: "+string(job.Result)+string(job.Output))...)
	}
	lines = append(lines, job.Explanation)
	if job.IsLocal && job.RetryOf != "" {
		lines = append(lines, "It replaces job "+job.RetryOf+", which keeps its own outcome.")
	}
	if job.Report != nil && job.Report.State != client.ReportPreparing {
		lines = append(lines, job.Report.Explanation)
	}
	if job.State == client.JobRefused && !job.AllowLate && job.Reason != "unknown_kind" && job.Reason != "outdated" {
		lines = append(lines, "To wait for capacity or coverage, submit it with --allow-late.")
	}
	lines = append(lines, "Job "+job.ID)
	heading := summarizeJob(job)
	if job.Name != "" {
		heading = job.Name + ": " + heading
	}
	return formatBlock(heading, lines)
}

func formatMessage(sent client.Message) string {
	const nameLimit = 20
	lines := []string{sent.Explanation}
	if len(sent.Carriers) > 0 {
		lines = append(lines, "Carried by "+joinCallsigns(sent.Carriers[:min(nameLimit, len(sent.Carriers))]))
	}
	if len(sent.Undelivered) > 0 {
		line := "Not yet received by " + joinCallsigns(sent.Undelivered[:min(nameLimit, len(sent.Undelivered))])
		if sent.UndeliveredCount > nameLimit {
			line += fmt.Sprintf(" and %d more", sent.UndeliveredCount-nameLimit)
		}
		lines = append(lines, line)
	}
	if len(sent.Revoked) > 0 {
		lines = append(lines, "Revoked before receiving it: "+joinCallsigns(sent.Revoked)+". `swarmnet resend` sends it to the replacement.")
	}
	destination := "#" + sent.Channel
	if sent.Channel == "" {
		destination = joinCallsigns(sent.Recipients)
	}
	return formatBlock(fmt.Sprintf("to %s: %s", destination, sent.State), append(lines, "Message "+sent.ID))
}

func splitLines(text string) []string {
	return strings.Split(strings.TrimRight(text, "\r\n"), "\n")
}

func formatBlock(heading string, lines []string) string {
	text := escapeText(heading) + "\n"
	for _, line := range lines {
		text += "  " + escapeText(line) + "\n"
	}
	return text
}

func joinCallsigns(contacts []client.Contact) string {
	callsigns := make([]string, len(contacts))
	for index, contact := range contacts {
		callsigns[index] = contact.Callsign
	}
	return strings.Join(callsigns, ", ")
}

func formatDelivery(delivery client.Delivery) string {
	heading := delivery.GetShownTime().Local().Format(timeLayout) + " " + delivery.From.Callsign
	if delivery.From.IsPhone {
		heading += "@" + delivery.From.Handheld
	}
	if delivery.Channel != "" {
		heading += " to #" + delivery.Channel
	}
	if delivery.Urgent {
		heading += " [URGENT]"
	}
	if delivery.IsRepeat {
		heading += " [REPEAT]"
	}
	if delivery.IsSuperseded {
		heading += " [superseded by a later mayday or cancellation]"
	}
	if delivery.Flag != "" {
		heading += " [" + delivery.Flag.GetLabel() + "]"
	}
	if delivery.MayBeRepeat {
		heading += " [" + client.FlagMaybeRepeat.GetLabel() + "]"
	}
	if delivery.ResendOf != "" {
		heading += " [" + client.ResendLabel + "]"
	}
	if delivery.WasEarly {
		heading += " [shown before, now in order]"
	}
	if delivery.IsDelayed() {
		heading += " [arrived " + delivery.ReceivedAt.Local().Format(timeLayout) + "]"
	}
	lines := splitLines(formatContent(delivery))
	return formatBlock(heading+": "+lines[0], lines[1:])
}

func formatContent(delivery client.Delivery) string {
	content := delivery.Content
	switch decoded := content.Decode().(type) {
	case *client.Mayday:
		if decoded.Cancel && len(decoded.Except) > 0 {
			return "Alert cancelled; another mayday of this sender stays open. " + decoded.Text
		}
		if decoded.Cancel {
			return "Mayday cancelled. " + decoded.Text
		}
		return "MAYDAY at " + formatPosition(decoded.Position) + ". " + decoded.GetFullText()
	case *client.SurvivorReport:
		return formatReport(decoded)
	case *client.Response:
		if delivery.From.IsCommandPost && !delivery.From.IsPhone {
			return decoded.String()
		}
	case *client.Marker:
		if decoded.Deleted {
			return fmt.Sprintf("Marker %q deleted", decoded.UID)
		}
		return fmt.Sprintf("Marker %q at %s. %s", decoded.Name, formatPosition(decoded.Position), decoded.Remarks)
	}
	if len(content.Bytes) > 0 {
		return fmt.Sprintf("[%s of %s]", fold.FormatCount(len(content.Bytes), "byte"), content.ContentType)
	}
	return content.Text + string(content.Data)
}

func formatReport(report *client.SurvivorReport) string {
	source := "job " + report.JobID
	if report.ImageName != "" {
		source = report.ImageName + ", " + source
	}
	if report.IsWithdrawn {
		return "Survivor report WITHDRAWN: " + source
	}
	lines := []string{fmt.Sprintf("Survivor report: %s, best confidence %.0f%%, in %s", fold.FormatCount(report.DetectionCount, "possible survivor"), 100*report.Confidence, source)}
	for _, person := range report.People {
		if person.Position != nil {
			lines = append(lines, fmt.Sprintf("%3.0f%% at %s", 100*person.Confidence, formatPosition(person.Position)))
		} else if person.Camera != nil {
			lines = append(lines, fmt.Sprintf("%3.0f%% seen from a camera at %s", 100*person.Confidence, formatPosition(person.Camera)))
		}
	}
	if report.Position == nil {
		lines = append(lines, "The position is unknown.")
	} else if len(lines) == 1 {
		lines = append(lines, fmt.Sprintf("The position %s is %s.", formatPosition(report.Position), report.DescribePosition()))
	}
	for _, warning := range report.Warnings {
		lines = append(lines, "Warning: "+warning)
	}
	return strings.Join(lines, "\n")
}

func formatPosition(position *client.Position) string {
	if position == nil {
		return "an unknown position"
	}
	if position.UncertaintyM > 0 {
		return fmt.Sprintf("%s ±%.0f m", position, position.UncertaintyM)
	}
	return position.String()
}
