package report_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/checker"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/report"
)

func TestWrongResultIsLateAndCorrectedOnlyByARightReportAtThePost(t *testing.T) {
	input, post := newInput(t), mesh.HandheldID(1)
	for _, record := range input.Index.Jobs[:4] {
		record.GetOutcome().Correct = new(false)
	}
	addReport := func(jobID string, isCorrect, isDelivered bool) {
		id := "report-" + jobID
		input.Index.Add(history.Event{Kind: history.MessageSubmitted, Handheld: requester, Message: id, Job: jobID, Recipients: []mesh.NodeID{post}, Correct: &isCorrect})
		if isDelivered {
			input.Index.Add(history.Event{Kind: history.MessageDelivered, Handheld: post, Message: id, Sender: requester, Report: true})
		}
	}
	input.Index.Jobs[1].GetOutcome().Report = true
	addReport("j0", true, true)
	addReport("j1", false, true)
	addReport("j2", true, false)
	result := report.Build(input)
	assert.Equal(t, []int{4, 1}, []int{result.Jobs.WrongResults, result.Jobs.WrongResultsCorrected})
	assert.InDelta(t, 0.94, float64(result.Jobs.OnTimeFraction), 1e-9)
	assert.Equal(t, map[string]int{checker.P2: 4, checker.P5: 1}, result.ViolationsByPromise, "one for each wrong result, and none for the correction")
}

func TestMaydayFiguresCoverEveryRecipientThatDoesNotStayDead(t *testing.T) {
	post, near, dead := mesh.HandheldID(1), mesh.HandheldID(2), mesh.HandheldID(3)
	input := newInput(t, "handhelds=[{name: a, count: 1}, {name: post, count: 1, placement: {kind: point, at: [50, 50]}}, {name: b, count: 2}]")
	input.Index.Add(history.Event{Kind: history.MessageSubmitted, Handheld: requester, Message: "m", Recipients: []mesh.NodeID{post, near, dead}, Mayday: true})
	input.Index.Add(history.Event{Kind: history.MessageDelivered, Handheld: post, Time: 10 * millisecond, Message: "m", Sender: requester})
	input.Index.Add(history.Event{Kind: history.MessageDelivered, Handheld: near, Time: 30 * millisecond, Message: "m", Sender: requester})
	result := report.Build(input)
	assert.Equal(t, report.Maydays{Offered: 1, PostP50MS: 10, PostP99MS: 10, AllHandsP50MS: 30, AllHandsP99MS: report.Figure(math.Inf(1)), MissingDeliveries: 1}, result.Maydays)

	input.Index.Add(history.Event{Kind: history.Fault, FaultKind: history.FaultKillHandhelds, Handhelds: []mesh.NodeID{dead}})
	input.Index.Add(history.Event{Kind: history.MessageSubmitted, Handheld: requester, Message: "to-dead", Recipients: []mesh.NodeID{dead}})
	result = report.Build(input)
	assert.Equal(t, report.Maydays{Offered: 1, PostP50MS: 10, PostP99MS: 10, AllHandsP50MS: 10, AllHandsP99MS: 30}, result.Maydays)
	assert.Equal(t, []report.Figure{30, 30}, []report.Figure{result.Messages.P99MS, result.Messages.AcknowledgedP99MS})
	assert.Equal(t, []int{2, 1}, []int{result.Messages.Offered, result.Messages.Delivered})

	input.Index.Add(history.Event{Kind: history.MessageRejected, Handheld: near, Recipients: []mesh.NodeID{requester, post, dead}, Mayday: true})
	result = report.Build(input)
	assert.Equal(t, []int{2, 2}, []int{result.Maydays.Offered, result.Maydays.MissingDeliveries})
	assert.True(t, math.IsInf(float64(result.Maydays.PostP99MS), 1))
	assert.True(t, math.IsInf(float64(result.Messages.AcknowledgedP99MS), 1))
}
