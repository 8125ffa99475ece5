package route

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

func TestNeighborsAgreeOnAnAbsenceWhateverTheAgesOfTheirRecords(t *testing.T) {
	const recordCount, absenceTime = 100, 100
	anchor, id := mesh.DroneID(0), mesh.HandheldID(0)
	newDirectory := func(observed location) *directory {
		d := &directory{routes: &routeTable{self: anchor, isMember: func(mesh.NodeID) bool { return true }}}
		for index := range recordCount {
			d.observeLocation(mesh.HandheldID(index), observed)
		}
		return d
	}
	for lead := int32(-8); lead <= 8; lead++ {
		for clockOffset := time.Duration(0); clockOffset < locationTimeUnit; clockOffset += locationTimeUnit / 5 {
			absent := newDirectory(location{time: absenceTime, anchor: uint16(anchor), isAbsent: true})
			present := newDirectory(location{time: absenceTime + lead, anchor: uint16(anchor)})
			for range 2 { // its own announcements are over
				present.appendRecords(nil, math.MaxInt, 0, 0)
			}
			for now := time.Minute; now < time.Minute+time.Second; now += 130 * time.Millisecond {
				present.readRecords(wire.NewReader(absent.appendRecords(nil, math.MaxInt, 0, now)), now+clockOffset)
				replyTime := now + locationTimeUnit/2
				absent.readRecords(wire.NewReader(present.appendRecords(nil, math.MaxInt, 0, replyTime+clockOffset)), replyTime)
			}
			isAbsent := absent.getLocation(id).isAbsent
			require.Equal(t, isAbsent, present.getLocation(id).isAbsent, "lead %d, clockOffset %v", lead, clockOffset)
			require.True(t, isAbsent && lead < 0 || !isAbsent && lead >= -maxRoundTripAge, "the older record won at lead %d", lead)
			require.Empty(t, append(absent.changes, present.changes...), "the corrections continue at lead %d", lead)
		}
	}
}
