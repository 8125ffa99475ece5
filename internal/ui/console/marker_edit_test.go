package console

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/mission/incident"
	"github.com/vuhara/swarmnet/internal/mission/roster"
)

// markerEdit is a deletion if remarks is empty. Its addresses are separated by spaces.
type markerEdit struct {
	senderIndex        int
	remarks, addresses string
}

func (m *mission) sendMarkerEdit(edit markerEdit) {
	m.send(m.nodes[edit.senderIndex], "", client.Marker{UID: "a", Remarks: edit.remarks, Deleted: edit.remarks == ""}, strings.Fields(edit.addresses)...)
}

func (m *mission) requireTextNotStored(p *commandPost, text string) {
	m.t.Helper()
	defer p.lockState()()
	for _, record := range p.records.Values() {
		require.NotContains(m.t, string(record.Value), text)
	}
}

func TestCatchUpGivesAPostTheLatestMarkerEditThatWentToIt(t *testing.T) {
	const shared = "marker h1 active new shared"
	sharedEdit, privateEdit := markerEdit{1, "shared", "command-post north"}, markerEdit{1, "morphine", "h2"}
	for name, test := range map[string]struct {
		edits    []markerEdit
		expected []string
	}{
		"private edit":              {[]markerEdit{sharedEdit, privateEdit, privateEdit}, []string{shared}},
		"edit for a team":           {[]markerEdit{{1, "shared", allHands}, {1, "morphine", "north"}}, []string{shared}},
		"edit of another sender":    {[]markerEdit{sharedEdit, {2, "morphine", "h1"}}, []string{shared}},
		"edit for another post":     {[]markerEdit{sharedEdit, {1, "morphine", "post5"}}, []string{shared}},
		"post by name":              {[]markerEdit{{1, "shared", "Command h2"}, privateEdit}, []string{shared}},
		"later shared edit":         {[]markerEdit{{1, "first", "command-post north"}, privateEdit, {1, "shared", "command-post h2"}}, []string{shared}},
		"shared deletion":           {[]markerEdit{sharedEdit, privateEdit, {2, "", allHands}}, nil},
		"deleted private marker":    {[]markerEdit{privateEdit, {2, "", allHands}}, nil},
		"private edit of a deleted": {[]markerEdit{sharedEdit, {2, "", allHands}, privateEdit}, nil},
		"deletion for this post":    {[]markerEdit{sharedEdit, {1, "", "Command h2"}}, nil},
		"private deletion":          {[]markerEdit{sharedEdit, privateEdit, {1, "", "h2"}}, []string{shared}},
	} {
		for _, revokedIndexes := range [][]int{nil, {firstPost}, {1, firstPost}} {
			t.Run(fmt.Sprint(name, " without ", revokedIndexes), func(t *testing.T) {
				runMission(t, func(m *mission) {
					for _, edit := range test.edits {
						m.sendMarkerEdit(edit)
						m.deliverAll()
					}
					for _, index := range revokedIndexes {
						m.revoke(index)
					}
					for _, p := range m.listNodes() {
						m.restart(p)
					}
					post := m.nodes[0]
					m.eraseDisk(post)
					m.deliverAll()
					require.Equal(m.t, test.expected, summarizeIncidents(post.listIncidents("status=open")))
					m.requireTextNotStored(post, "morphine")
				})
			})
		}
	}
}

func TestSharedMarkerEditThatArrivesAfterAPrivateOneIsPassedOn(t *testing.T) {
	runMission(t, func(m *mission) {
		for _, edit := range []markerEdit{{1, "first", "command-post h2"}, {1, "shared", "command-post h2"}, {1, "morphine", "h2"}} {
			m.sendMarkerEdit(edit)
		}
		for _, sent := range slices.Backward(m.nodes[1].listSent()) {
			m.deliver(sent, m.nodes[2])
		}
		require.Equal(m.t, []string{"marker h1 active new shared"}, summarizeIncidents(m.replacePostsAfterSenderLoss().listIncidents("")))
	})
}

func TestReaderOfAMarkerGetsNoEarlierEdit(t *testing.T) {
	runMission(t, func(m *mission) {
		m.sendMarkerEdit(markerEdit{1, "morphine", "Command h2"})
		m.sendMarkerEdit(markerEdit{1, "later", "Porter@h2"})
		m.deliverAll()
		list, err := m.nodes[2].log.ListIncidents(m.t.Context(), incident.Query{Reader: "Porter"})
		require.NoError(m.t, err)
		record, err := m.nodes[2].log.GetIncident(m.t.Context(), "Porter", list.Incidents[0].ID)
		require.NoError(m.t, err)
		encoded, err := json.Marshal([]any{list, record})
		require.NoError(m.t, err)
		require.NotContains(m.t, string(encoded), "morphine")
	})
}

func TestPostGetsItsMarkerBackAfterALargeEnrollment(t *testing.T) {
	runMission(t, func(m *mission) {
		post := m.nodes[0]
		m.revoke(firstPost)
		m.sendMarkerEdit(markerEdit{0, "hazard", allHands})
		m.deliverAll()
		for index := 10; index < 2500; index++ {
			m.contacts = append(m.contacts, roster.Contact{ID: mesh.HandheldID(index), Callsign: fmt.Sprint("added", index)})
		}
		for index := 1; index <= 3; index++ {
			m.nodes[index].laterRoster.Store(m.buildRoster())
		}
		m.eraseDisk(post)
		m.deliverAll()
		require.Len(m.t, post.listIncidents("status=open"), 1)
	})
}

func TestMarkerDeletionReachesAFormerTeam(t *testing.T) {
	runMission(t, func(m *mission) {
		m.sendMarkerEdit(markerEdit{1, "landing zone", ""})
		m.deliverAll()
		require.Len(m.t, m.nodes[2].listIncidents("status=open"), 1)
		m.moveRescuer(1, "south")
		m.sendMarkerEdit(markerEdit{1, "", ""})
		m.deliverAll()
		require.Empty(m.t, m.nodes[0].listIncidents("status=open"))
		require.Empty(m.t, summarizeIncidents(m.nodes[2].listIncidents("status=open")), "the former team keeps the marker")
	})
}

func TestUnaddressedEditGoesAtOnceToTheReadersOfTheMarker(t *testing.T) {
	for _, addresses := range []string{allHands, "south", "h3"} {
		t.Run(addresses, func(t *testing.T) {
			runMission(t, func(m *mission) {
				m.sendMarkerEdit(markerEdit{1, "first", addresses})
				m.deliverAll()
				m.sendMarkerEdit(markerEdit{1, "moved", ""})
				require.Contains(m.t, getLastItem(m.nodes[1].listSent()).Audience, m.nodes[3].self)
				m.deliver(getLastItem(m.nodes[1].listSent()), m.nodes[3])
				require.Equal(m.t, []string{"marker h1 active new moved"}, summarizeIncidents(m.nodes[3].listIncidents("")))
			})
		})
	}
}

func TestDeletionReachesAReaderOfWhomItsAuthorDoesNotKnow(t *testing.T) {
	runMission(t, func(m *mission) {
		m.sendMarkerEdit(markerEdit{1, "shared", ""})
		m.sendMarkerEdit(markerEdit{1, "private", "h3"})
		m.deliverAll()
		m.sendMarkerEdit(markerEdit{2, "", ""})
		m.deliverAll()
		m.requireNothingOpen(m.listNodes()...)
		require.Equal(m.t, "private", m.nodes[3].listIncidents("")[0].Text)
	})
}

func TestRepetitionOfAMarkerKeepsAnEditFromASlowClock(t *testing.T) {
	runMission(t, func(m *mission) {
		m.clockSteps[m.nodes[0].self] = -time.Hour
		m.sendMarkerEdit(markerEdit{1, "first", ""})
		m.deliverAll()
		m.sendMarkerEdit(markerEdit{0, "corrected", ""})
		for range 3 {
			m.sendMarkerEdit(markerEdit{1, "first", ""})
		}
		m.deliverAll()
		require.Equal(m.t, "corrected", m.nodes[2].listIncidents("")[0].Text)
	})
}

func TestUnaddressedEditGivesAPrivateTextToNoEarlierReader(t *testing.T) {
	for _, addresses := range []string{allHands, "south", "h3"} {
		t.Run(addresses, func(t *testing.T) {
			runMission(t, func(m *mission) {
				for _, edit := range []markerEdit{{0, "open", addresses}, {0, "open", "north"}, {0, "morphine", "h1"}, {1, "morphine", ""}, {0, "morphine", ""}, {2, "morphine, bandages", ""}} {
					m.sendMarkerEdit(edit)
					m.deliverAll()
				}
				m.requireTextNotStored(m.nodes[3], "morphine")
				require.Equal(m.t, "morphine, bandages", m.nodes[0].listIncidents("")[0].Text)
				m.moveMarker(markerEdit{0, "morphine, splint", ""}, 500)
				m.deliverAll()
				m.requireMarker(m.nodes[3], "open", 500)
				require.Equal(m.t, m.nodes[0].listIncidents("")[0].Marker.Version, m.nodes[3].listIncidents("")[0].Marker.Version)
				m.requireTextNotStored(m.nodes[3], "morphine")
				m.sendMarkerEdit(markerEdit{0, "open", ""})
				m.deliverAll()
				require.Equal(m.t, m.nodes[0].listIncidents("")[0].Marker.Version, m.nodes[3].listIncidents("")[0].Marker.Version)
			})
		})
	}
}

func TestUnaddressedEditGivesARewordedPrivateTextToNoEarlierReader(t *testing.T) {
	for _, addresses := range []string{allHands, "south", "h3"} {
		for name, laterEdits := range map[string][]markerEdit{
			"reader":                {{1, "morphine 5 mg", ""}},
			"author":                {{0, "morphine 5 mg", ""}},
			"team mate":             {{1, "needs morphine", ""}, {2, "morphine 5 mg", ""}},
			"device with old state": {{0, "closed", addresses}, {1, "morphine 5 mg", ""}},
		} {
			t.Run(addresses+" "+name, func(t *testing.T) {
				runMission(t, func(m *mission) {
					for _, edit := range append([]markerEdit{{0, "open", addresses}, {0, "open", "north"}, {0, "needs morphine", "h1"}}, laterEdits...) {
						m.sendMarkerEdit(edit)
						m.deliverAll()
					}
					m.requireTextNotStored(m.nodes[3], "morphine")
					require.Equal(m.t, "morphine 5 mg", m.nodes[0].listIncidents("")[0].Text)
				})
			})
		}
	}
}
