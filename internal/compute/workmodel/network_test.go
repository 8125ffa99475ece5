package workmodel

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/compute/person"
	"github.com/vuhara/swarmnet/internal/protocol/job"
)

func newNetworkModel(t *testing.T, work job.Work, part job.Part) person.WorkModel {
	model, err := person.NewWorkModel(person.Task{
		Width: work.Columns, Height: work.Rows, Normalization: person.GetDefaultNormalization(work.Columns, work.Rows), PartIndex: part.Index, PartCount: part.Count,
		PartShift: float64(part.Shift) / job.StripCount,
	})
	require.NoError(t, err)
	return model
}

// The constants are the least with which the work model never grants more than the network can do:
// not after any row, and not for any split of the standard frame into two.
func TestLagAndHaloAreThoseOfThePersonNetwork(t *testing.T) {
	work := job.ReferenceWork
	whole := newNetworkModel(t, work, job.Part{Count: 1})
	lagRows := 0.0
	for rowCount := range work.Rows {
		lagRows = max(lagRows, float64(rowCount)-whole.GetFraction(rowCount)*float64(work.Rows))
	}
	// The verifier's work depends on the scene. This is twice the lag that it adds on the validation images (journal/verifier.md).
	const verifierLagRows = 2
	lagRows += verifierLagRows
	splitCost := 0.0
	for index := range 2 {
		splitCost += newNetworkModel(t, work, job.Part{Index: index, Count: 2}).GetTotal() / whole.GetTotal()
	}
	haloColumns := (splitCost - 1) / 2 * float64(work.Columns)
	t.Logf("%.1f%% of the work follows the last row, and a split costs %.1f%% more", 100*(1-whole.GetFraction(work.Rows-1)), 100*(splitCost-1))
	require.Equal(t, []float64{math.Ceil(lagRows - 1e-6), math.Ceil(haloColumns)}, []float64{LagRows, HaloColumns}, "LagRows and HaloColumns")
	require.InDelta(t, splitCost, GetPartShare(work, job.Part{Count: 2})+GetPartShare(work, job.Part{Index: 1, Count: 2}), 2/float64(work.Columns))
}

func TestUnevenSplitCostsNoLessThanInThePersonNetwork(t *testing.T) {
	work := job.ReferenceWork
	wholeCost := newNetworkModel(t, work, job.Part{Count: 1}).GetTotal()
	for shift := 1 - job.StripCount/2; shift < job.StripCount/2; shift++ {
		var networkShare, modelShare float64
		for index := range 2 {
			part := job.Part{Index: index, Count: 2, Shift: shift}
			networkShare, modelShare = networkShare+newNetworkModel(t, work, part).GetTotal()/wholeCost, modelShare+GetPartShare(work, part)
			require.InDelta(t, newNetworkModel(t, work, part).GetTotal()/wholeCost, GetPartShare(work, part), 0.01, "%+v", part)
		}
		require.LessOrEqual(t, networkShare, modelShare, "shift %d", shift)
	}
}
