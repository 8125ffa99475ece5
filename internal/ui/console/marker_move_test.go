package console

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// moveMarker sends edit with a position eastM metres east of the origin.
func (m *mission) moveMarker(edit markerEdit, eastM float64) {
	m.send(m.nodes[edit.senderIndex], "", client.Marker{UID: "a", Remarks: edit.remarks, Position: getPositionEast(eastM, 0)}, strings.Fields(edit.addresses)...)
	waitUntilIdle()
}

// repeatRoundedMarker sends an edit without addresses as a TAK device does, which has got the position with seven decimals.
func (m *mission) repeatRoundedMarker(senderIndex int, remarks string, eastM float64) {
	position := getPositionEast(eastM, 0)
	position.Longitude = math.Round(position.Longitude*1e7) / 1e7
	m.send(m.nodes[senderIndex], "", client.Marker{UID: "a", Remarks: remarks, Position: position})
	waitUntilIdle()
}

func (m *mission) requireMarker(p *commandPost, remarks string, eastM float64) {
	m.t.Helper()
	records := p.listIncidents("status=open")
	require.Len(m.t, records, 1)
	require.Equal(m.t, []any{remarks, getPositionEast(eastM, 0)}, []any{records[0].Text, records[0].Position})
}

// deliverMessagesOf gives recipient the messages that sender has addressed to it, without a repair.
func (m *mission) deliverMessagesOf(sender, recipient *commandPost, skippedCount int) {
	for _, sent := range sender.listSent()[skippedCount:] {
		if slices.Contains(sent.Audience, recipient.self) {
			m.deliver(sent, recipient)
		}
	}
}

func TestMoveReachesAReaderOfWhomItsAuthorDoesNotKnow(t *testing.T) {
	runMission(t, func(m *mission) {
		m.moveMarker(markerEdit{2, "first", ""}, 0) // the move replaces this edit
		m.deliverAll()
		m.moveMarker(markerEdit{1, "first", "h3"}, 0)
		m.deliverAll()
		m.moveMarker(markerEdit{2, "morphine", ""}, 500)
		m.deliverAll()
		m.settle(2 * time.Minute)
		m.requireMarker(m.nodes[3], "first", 500)
		m.requireTextNotStored(m.nodes[3], "morphine")
		m.restart(m.nodes[3])
		m.requireMarker(m.nodes[3], "first", 500)
	})
}

func TestRewordedMarkerMovesAtOnceForItsEarlierReaders(t *testing.T) {
	runMission(t, func(m *mission) {
		for _, edit := range []markerEdit{{1, "draft", ""}, {0, "open", allHands}} {
			m.moveMarker(edit, 0)
			m.deliverAll()
		}
		m.radio.Store(nil)
		for _, eastM := range []float64{500, 0} {
			sentCount := len(m.nodes[1].listSent())
			m.moveMarker(markerEdit{1, "second draft", ""}, eastM)
			m.deliverMessagesOf(m.nodes[1], m.nodes[3], sentCount)
			m.requireMarker(m.nodes[3], "open", eastM)
		}
		m.requireTextNotStored(m.nodes[3], "draft")
	})
}

func TestRepetitionOfAMovedMarkerUndoesNoEdit(t *testing.T) {
	runMission(t, func(m *mission) {
		for _, edit := range []markerEdit{{3, "open", allHands}, {0, "morphine", "h1"}} {
			m.moveMarker(edit, 0)
			m.deliverAll()
		}
		m.moveMarker(markerEdit{1, "morphine 5 mg", ""}, 500)
		m.deliverAll()
		isReplaced, err := m.nodes[3].log.IsReplacedEdit(m.t.Context(), client.Marker{UID: "a", Remarks: "open", Position: getPositionEast(0, 0)})
		require.NoError(m.t, err)
		require.True(m.t, isReplaced)
		m.moveMarker(markerEdit{3, "open", ""}, 500)
		m.deliverAll()
		m.requireMarker(m.nodes[1], "morphine 5 mg", 500)
		m.requireMarker(m.nodes[3], "open", 500)
	})
}

func TestAddressedOrEarlierEditMovesNoOtherReadersMarker(t *testing.T) {
	runMission(t, func(m *mission) {
		m.moveMarker(markerEdit{1, "first", ""}, 0)
		m.moveMarker(markerEdit{1, "first", ""}, 100)
		m.moveMarker(markerEdit{1, "copy", "h3"}, 200)
		m.moveMarker(markerEdit{1, "private", "h2"}, 300)
		m.deliverAll()
		m.settle(2 * time.Minute)
		m.requireMarker(m.nodes[0], "first", 100)
		m.requireMarker(m.nodes[3], "copy", 200)
		m.requireTextNotStored(m.nodes[3], `{"position"`)
	})
}

func TestOversizedEditForAllHandsIsFetchedBeforeTheNextRound(t *testing.T) {
	runMission(t, func(m *mission) {
		m.moveMarker(markerEdit{0, "open", allHands}, 0)
		m.deliverAll()
		m.connect(m.listNodes())
		time.Sleep(5 * time.Second) // ends the comparisons that follow a gap in coverage
		for index := range 3 {      // at most one of them meets a regular comparison
			remarks, sentCount, eastM := strings.Repeat("x", message.MaxAllHandsBodyBytes+index), len(m.nodes[1].listSent()), float64(100+index)
			m.moveMarker(markerEdit{1, remarks, ""}, eastM)
			for _, index := range []int{0, firstPost, 3} {
				m.deliverMessagesOf(m.nodes[1], m.nodes[index], sentCount)
			}
			require.Equal(m.t, getPositionEast(eastM, 0), m.nodes[3].listIncidents("")[0].Position)
			time.Sleep(4 * time.Second)
			m.requireMarker(m.nodes[3], remarks, eastM)
		}
	})
}

func TestMoveOutlastsItsAuthor(t *testing.T) {
	runMission(t, func(m *mission) {
		m.moveMarker(markerEdit{1, "first", ""}, 0)
		m.moveMarker(markerEdit{1, "first", "h3"}, 0)
		m.deliverAll()
		m.moveMarker(markerEdit{2, "second", ""}, 500)
		m.deliverMessagesOf(m.nodes[2], m.nodes[0], 0)
		m.revoke(2)
		m.deliverAll()
		m.requireMarker(m.nodes[3], "first", 500)
	})
}

func TestTextEditGivesAnAddressedPositionToNoOtherReader(t *testing.T) {
	runMission(t, func(m *mission) {
		m.moveMarker(markerEdit{0, "open", allHands}, 0)
		for _, publicEastM := range []float64{0, 100} { // the second round follows a move
			m.moveMarker(markerEdit{0, "morphine", "h1"}, 0)
			m.deliverAll()
			m.moveMarker(markerEdit{1, "morphine 5 mg", ""}, publicEastM)
			m.deliverAll()
			m.moveMarker(markerEdit{0, "morphine is here", "h1"}, 900)
			m.deliverAll()
			m.repeatRoundedMarker(1, "morphine is here, 3 left", 900)
			m.deliverAll()
			m.settle(2 * time.Minute)
			require.Equal(m.t, "morphine is here, 3 left", m.nodes[0].listIncidents("")[0].Text)
			m.requireMarker(m.nodes[3], "open", publicEastM)
		}
	})
}

func TestRoundedRepetitionOfAMovedMarkerUndoesNoEdit(t *testing.T) {
	runMission(t, func(m *mission) {
		for _, edit := range []markerEdit{{3, "open", allHands}, {0, "morphine", "h1"}} {
			m.moveMarker(edit, 0)
			m.deliverAll()
		}
		m.moveMarker(markerEdit{1, "morphine 5 mg", ""}, 500)
		m.deliverAll()
		m.repeatRoundedMarker(3, "open", 500)
		m.deliverAll()
		m.requireMarker(m.nodes[0], "morphine 5 mg", 500)
	})
}

func TestChangedUncertaintyReachesEveryReader(t *testing.T) {
	runMission(t, func(m *mission) {
		m.send(m.nodes[0], "", client.Marker{UID: "a", Remarks: "open", Position: getPositionEast(100, 5)}, allHands)
		m.deliverAll()
		m.send(m.nodes[0], "", client.Marker{UID: "a", Remarks: "morphine", Position: getPositionEast(100, 5)}, "h1")
		m.deliverAll()
		m.send(m.nodes[1], "", client.Marker{UID: "a", Remarks: "morphine 5 mg", Position: getPositionEast(100, 50)})
		m.deliverAll()
		shown := m.nodes[3].listIncidents("")[0]
		require.Equal(m.t, []any{"open", getPositionEast(100, 50)}, []any{shown.Text, shown.Position})
	})
}
