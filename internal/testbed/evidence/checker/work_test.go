package checker_test

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/audit"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/compute/workmodel"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

type pacedExecution struct{ workmodel.Progress }

func (e *pacedExecution) GetProgress() *workmodel.Progress { return &e.Progress }

// addPacedExecution records a part of the job of submitted, whose rows arrive evenly within uploadTime.
func (r *run) addPacedExecution(t *testing.T, drone mesh.NodeID, submitted history.Event, part job.Part, uploadTime time.Duration) {
	work, now := job.ReferenceWork, submitted.Time.Duration()
	duration := r.config.Paced.GetPace(drone).GetDuration(submitted.Job, work, part)
	execution := &pacedExecution{workmodel.Progress{Task: job.Task{Work: work, Part: part}, Estimate: duration, Duration: duration}}
	var schedule workmodel.Schedule[*pacedExecution]
	schedule.Add(execution)
	for rowCount := 1; rowCount <= work.Rows; rowCount++ {
		arrivalTime := submitted.Time.Duration() + uploadTime*time.Duration(rowCount)/time.Duration(work.Rows)
		execution.SetArrivedRows(rowCount, arrivalTime)
		for now = max(now, arrivalTime); now == arrivalTime || rowCount == work.Rows; {
			piece, isFound := schedule.StartPiece(now)
			if !isFound {
				break
			}
			schedule.EndPiece(execution)
			now = piece.EndTime
		}
	}
	encoded, err := json.Marshal(execution.GetRecord(0, now))
	require.NoError(t, err)
	event := audit.Event{Kind: audit.Stopped, Item: submitted.Job, Completed: true}
	require.NoError(t, json.Unmarshal(encoded, &event.Work))
	r.addRecord(drone, history.ToMicros(now), event)
}

// newPacedRun returns a correct run in which j0 is split and uploaded within firstUploadTime.
func newPacedRun(t *testing.T, firstUploadTime time.Duration) *run {
	r := newCorrectRun()
	r.config.Paced = &scenario.Scenario{Drones: []scenario.DroneGroup{{Count: 3, ComputeFactor: 1, Cores: 1}}, Jobs: scenario.Jobs{ComputeSpread: 0.2}}
	r.config.Paced.Radio.Handheld.DeviceMbit = 20
	for _, event := range r.events {
		if event.Kind == history.JobSubmitted && event.Job == "j0" {
			r.addPacedExecution(t, holder, event, job.Part{Index: 0, Count: 2}, firstUploadTime)
			r.addPacedExecution(t, standby, event, job.Part{Index: 1, Count: 2}, firstUploadTime)
		} else if event.Kind == history.JobSubmitted {
			r.addPacedExecution(t, holder, event, job.Part{}, 170*time.Millisecond)
		}
	}
	return r
}

func TestDishonestPacingIsFound(t *testing.T) {
	require.Empty(t, newPacedRun(t, 170*time.Millisecond).checkHistory())
	require.Contains(t, newPacedRun(t, 80*time.Millisecond).checkHistory()[0].Detail, "before they had arrived")
	for name, variant := range map[string]struct {
		modify   func(r *run, work *audit.Work)
		expected string
	}{
		"credit for idle time":  {func(_ *run, work *audit.Work) { work.Pieces[2].StartedAt = work.Pieces[2].ArrivedAt - time.Millisecond }, "before they had arrived"},
		"short piece":           {func(_ *run, work *audit.Work) { work.Pieces[2].EndedAt -= 20 * time.Microsecond }, "they take"},
		"missing last rows":     {func(_ *run, work *audit.Work) { work.Pieces = work.Pieces[:len(work.Pieces)-1] }, "only 50%"},
		"repeated rows":         {func(_ *run, work *audit.Work) { work.Pieces[2].EndRow = work.Pieces[1].EndRow }, "out of order"},
		"half as the whole":     {func(_ *run, work *audit.Work) { work.PartCount = 1 }, "they take"},
		"gap between the parts": {func(_ *run, work *audit.Work) { work.PartShift = -2 }, "only 75%"},
		"no halo": {func(_ *run, work *audit.Work) {
			for index, piece := range work.Pieces {
				share := workmodel.GetPartShare(job.ReferenceWork, job.Part{Count: 2})
				work.Pieces[index].EndedAt = piece.StartedAt + time.Duration(float64(piece.EndedAt-piece.StartedAt)*0.5/share)
			}
		}, "they take"},
		"two at once": {func(r *run, work *audit.Work) { r.getRecord(audit.Stopped, "j1").Work.ClockUS = work.ClockUS }, "at once"},
		"no record": {func(r *run, _ *audit.Work) {
			r.records = slices.DeleteFunc(r.records, func(record history.AuditRecord) bool { return record.Item == "j1" && record.Work != nil })
		}, "only 0%"},
	} {
		r := newPacedRun(t, 170*time.Millisecond)
		variant.modify(r, r.getRecord(audit.Stopped, "j0").Work)
		violations := r.checkHistory()
		require.NotEmpty(t, violations, name)
		require.Contains(t, violations[0].Detail, variant.expected, name)
	}
}

func TestDroneMayDoOnePieceOnEachCore(t *testing.T) {
	r := newPacedRun(t, 170*time.Millisecond)
	r.config.Paced.Drones[0].Cores = 2
	work := r.getRecord(audit.Stopped, "j1").Work
	r.getRecord(audit.Stopped, "j2").Work.ClockUS = work.ClockUS
	require.Empty(t, r.checkHistory())
	r.getRecord(audit.Stopped, "j3").Work.ClockUS = work.ClockUS
	require.Contains(t, r.checkHistory()[0].Detail, "3 pieces with 2 cores")

	r.config.Paced.Drones[0].Cores = 8
	work.Pieces[1].EndedAt = work.Pieces[2].EndedAt
	require.Contains(t, r.checkHistory()[0].Detail, "two pieces of one part")
}
