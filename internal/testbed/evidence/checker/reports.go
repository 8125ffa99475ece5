package checker

import (
	"slices"

	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
)

// checkReports requires one survivor report for each outcome that warrants one, and none for any other
// job. A report that a crash erased before it left the handheld does not count. A job with a wrong result
// may have one further report, which corrects it.
func (c *checker) checkReports() {
	reports := map[string][]*history.Message{}
	for _, message := range c.index.Messages {
		if message.ReportedJob != "" && (len(message.Deliveries) > 0 || message.AcknowledgedAt != history.Never) {
			reports[message.ReportedJob] = append(reports[message.ReportedJob], message)
		}
	}
	for _, record := range c.index.Jobs {
		outcome, count := record.GetOutcome(), len(reports[record.ID])
		if outcome != nil && outcome.IsWrongResult() && slices.ContainsFunc(reports[record.ID], func(report *history.Message) bool { return !report.IsWrongReport }) {
			count--
		}
		switch {
		case record.Submitted == nil || c.timeline.IsLedgerLost(record):
		case count > 1, count == 1 && (outcome == nil || !outcome.Report):
			c.addViolation(P2, "%s caused %d survivor reports; expected one if it found people, and otherwise none", record.ID, count)
		case count == 0 && outcome != nil && outcome.Report && !c.SafetyOnly && !c.timeline.IsDownAtEnd(record.Submitted.Handheld):
			c.addViolation(P3, "%s found people at %v, but no survivor report left its handheld", record.ID, outcome.Time.Duration())
		}
	}
}
