package console

import (
	"cmp"
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/service"
)

// sendMaydayAfterReport has h1 send a mayday from eastM, while its handheld is at startM.
func (m *mission) sendMaydayAfterReport(eastM, startM float64, address string) {
	m.nodes[1].applyChange(func() { m.nodes[1].ownPosition = getPositionEast(startM, 0) })
	m.send(m.nodes[1], "", client.Mayday{Position: getPositionEast(eastM, 0)}, address)
	waitUntilIdle()
}

// moveSender gives the handheld h1 a fix, and waits until it has acted on that.
func (m *mission) moveSender(eastM float64) {
	m.nodes[1].applyChange(func() { m.nodes[1].ownPosition = getPositionEast(eastM, 0) })
	waitUntilIdle()
	waitUntilIdle()
}

func (m *mission) requireDestination(eastM float64) {
	m.t.Helper()
	m.deliverAll()
	require.Len(m.t, listAssignments(m.nodes[3]), 1)
	told := listAssignments(m.nodes[3])[0].Briefing
	require.Equal(m.t, getPositionEast(eastM, 0), cmp.Or(told.SenderPosition, told.Position))
}

// assignAndMoveMayday assigns h3 a mayday from 100 m east. Only h0 sees its sender move to 700 m, and absent get no message.
func (m *mission) assignAndMoveMayday(address string, absent ...*commandPost) string {
	id := m.send(m.nodes[1], "", client.Mayday{Text: "swept away", Position: getPositionEast(100, 0)}, address)
	m.deliverAll(absent...)
	m.respond(m.nodes[0], id, client.ResponseAssigned, "h3")
	m.moveSender(100)
	time.Sleep(time.Minute)
	m.moveSender(700)
	return id
}

func TestMaydayWithoutAPositionKeepsTheTrackedOne(t *testing.T) {
	runMission(t, func(m *mission) {
		m.assignAndMoveMayday(allHands)
		for range 2 {
			m.send(m.nodes[1], "", client.Mayday{}, allHands)
			m.requireDestination(700)
			m.restart(m.nodes[0])
		}
		m.send(m.nodes[1], "", client.Mayday{Position: getPositionEast(100, 0)}, allHands)
		m.send(m.nodes[1], "", client.Mayday{}, allHands)
		m.requireDestination(100)
	})
}

func TestPostThatMissedAMoveKeepsTheAssigneesDestination(t *testing.T) {
	for name, takeOver := range map[string]func(m *mission, id string){
		"answer": func(m *mission, id string) {
			m.deliverAll()
			m.respond(m.nodes[firstPost], id, client.ResponseAcknowledged, "")
		},
		"update before the mayday": func(m *mission, id string) {
			m.deliverAll(m.nodes[1])
			m.deliverAll()
			m.respond(m.nodes[firstPost], id, client.ResponseAcknowledged, "")
		},
		"action before the update": func(m *mission, id string) {
			m.deliverAll(m.nodes[0])
			m.respond(m.nodes[firstPost], id, client.ResponseAssigned, "h3")
		},
		"further mayday": func(m *mission, id string) {
			m.send(m.nodes[1], "", client.Mayday{}, client.AddressCommandPost)
			m.deliverAll(m.nodes[0])
			m.deliverAll()
			m.respond(m.nodes[firstPost], id, client.ResponseAcknowledged, "")
		},
		"revocation": func(m *mission, _ string) {
			m.deliverAll()
			m.restart(m.nodes[firstPost])
			m.revoke(0)
		},
	} {
		for _, address := range []string{allHands, client.AddressCommandPost} {
			t.Run(fmt.Sprint(name, " ", address), func(t *testing.T) {
				runMission(t, func(m *mission) {
					takeOver(m, m.assignAndMoveMayday(address, m.nodes[firstPost]))
					m.requireDestination(700)
					m.moveSender(100)
					m.requireDestination(100)
				})
			})
		}
	}
}

func TestTelemetryOfAHandheldDoesNotReplaceThePositionOfItsTAKDevice(t *testing.T) {
	runMission(t, func(m *mission) {
		post, contact := m.nodes[0], m.nodes[1].GetContact()
		post.applyChange(func() {
			post.positions = []service.PositionReport{{Contact: contact, Position: getPositionEast(100, 0), DeviceCallsign: "device", Age: time.Second}}
		})
		m.assignNewIncident(client.Mayday{Position: getPositionEast(100, 0)}, allHands, "h3")
		post.log.SetPositionSource(func(context.Context) ([]service.PositionReport, error) {
			return []service.PositionReport{{Contact: contact, Position: getPositionEast(20, 0)}}, nil
		})
		m.requireDestination(100)
	})
}

func TestAssigneeHasOneCardForAReopenedFindingAndALaterSighting(t *testing.T) {
	for firstIndex := range 2 {
		t.Run(fmt.Sprint(firstIndex), func(t *testing.T) {
			runMission(t, func(m *mission) {
				post := m.nodes[0]
				ids := []string{m.send(m.nodes[1], "", newFinding("a", "", 0, 0.9))}
				m.deliverAll()
				m.respond(post, ids[0], client.ResponseClosed, "")
				ids = append(ids, m.send(m.nodes[2], "", newFinding("b", "", 1, 0.9)))
				m.deliverAll(post)
				m.respond(m.nodes[firstPost], ids[0], client.ResponseAssigned, "h3")
				m.deliverAll(m.nodes[firstPost])
				m.deliverAll()
				require.Len(m.t, post.listIncidents("status=open"), 1)
				require.Len(m.t, listAssignments(m.nodes[3]), 1)
				m.respond(post, ids[firstIndex], client.ResponseClosed, "")
				m.deliverAll()
				require.Empty(m.t, listAssignments(m.nodes[3]))
			})
		})
	}
}

// The other post assigns two sightings as one finding, of which h0 has closed the first before it gets the second.
func TestAssigneeKeepsItsCardUntilBothSightingsOfAnAssignmentAreClosed(t *testing.T) {
	runMission(t, func(m *mission) {
		post, other := m.nodes[0], m.nodes[firstPost]
		firstID := m.send(m.nodes[1], "", newFinding("a", "", 0, 0.9))
		m.deliverAll()
		secondID := m.send(m.nodes[2], "", newFinding("b", "", 1, 0.9))
		m.deliverAll(post)
		m.respond(other, firstID, client.ResponseAssigned, "h3")
		m.deliverAll(post)
		for _, status := range []client.ResponseStatus{client.ResponseAcknowledged, client.ResponseNew, client.ResponseClosed} { // the closure's clock exceeds the assignment's
			m.respond(post, firstID, status, "")
		}
		m.deliverAll()
		require.Len(m.t, listAssignments(m.nodes[3]), 1)
		m.respond(post, secondID, client.ResponseClosed, "")
		m.deliverAll()
		require.Empty(m.t, listAssignments(m.nodes[3]))
	})
}

// reassignSplitFinding has h0 assign h3 a finding with a withdrawn sighting, which the other post has as two findings.
// That post then assigns h2.
func (m *mission) reassignSplitFinding() string {
	m.send(m.nodes[1], "", newFinding("a", "", 0, 0.9))
	m.deliverAll()
	id := m.send(m.nodes[2], "", newFinding("b", "", 0, 0.9))
	m.deliverAll(m.nodes[firstPost])
	m.send(m.nodes[1], "", client.SurvivorReport{JobID: "a", IsWithdrawn: true})
	m.deliverAll(m.nodes[2])
	m.deliverAll()
	m.respond(m.nodes[0], id, client.ResponseAssigned, "h3")
	m.deliverAll()
	m.respond(m.nodes[firstPost], id, client.ResponseAssigned, "h2")
	m.deliverAll()
	return id
}

func TestClosureAfterAReassignmentEndsTheAssignmentOfAWithdrawnSighting(t *testing.T) {
	runMission(t, func(m *mission) {
		m.respond(m.nodes[firstPost], m.reassignSplitFinding(), client.ResponseClosed, "")
		m.deliverAll()
		require.Empty(m.t, listAssignments(m.nodes[3]))
		m.requireNothingOpen(m.listNodes()...)
	})
}

func TestReassignmentEndsTheAssignmentOfAWithdrawnSighting(t *testing.T) {
	runMission(t, func(m *mission) {
		id := m.reassignSplitFinding()
		require.Empty(m.t, listAssignments(m.nodes[3]))
		require.Len(m.t, listAssignments(m.nodes[2]), 1)
		for _, post := range []*commandPost{m.nodes[0], m.nodes[firstPost]} {
			require.Equal(m.t, "h2", post.listIncidents("status=open&message_id=" + id)[0].Assignee)
		}
	})
}

func TestAssigneeGetsAMoveThatOnlyAnotherPostSaw(t *testing.T) {
	runMission(t, func(m *mission) {
		m.assignNewIncident(client.Mayday{Position: getPositionEast(100, 0)}, allHands, "h3")
		m.moveSender(100)
		m.moveSender(700)
		m.requireDestination(700)
	})
}

func TestNewPostGetsTheTrackedPositionOfAnUnassignedMayday(t *testing.T) {
	for name, position := range map[string]*client.Position{"with a position": getPositionEast(100, 0), "without a position": nil} {
		t.Run(name, func(t *testing.T) {
			runMission(t, func(m *mission) {
				id := m.send(m.nodes[1], "", client.Mayday{Position: position}, allHands)
				m.deliverAll()
				m.moveSender(100)
				m.moveSender(600)
				m.moveSender(1100)
				post := m.enrollEmptyPost("new post")
				m.deliverAll()
				m.respond(post, id, client.ResponseAssigned, "h3")
				m.deliverAll(m.nodes[0], m.nodes[firstPost])
				told := listAssignments(m.nodes[3])[0].Briefing
				require.Equal(m.t, getPositionEast(1100, 0), cmp.Or(told.SenderPosition, told.Position))
			})
		})
	}
}

func TestEnrolledTeamMateGetsTheTrackedPositionOfASilentSender(t *testing.T) {
	runMission(t, func(m *mission) {
		m.send(m.nodes[1], "", client.Mayday{Position: getPositionEast(100, 0)}, allHands)
		m.deliverAll()
		m.moveSender(100)
		m.moveSender(600)
		m.moveSender(1100)
		m.deliverAll()
		mate := m.enroll(roster.Contact{ID: mesh.HandheldID(7), Callsign: "medic", Team: "north"})
		m.deliverAll(m.nodes[1])
		require.Equal(m.t, getPositionEast(1100, 0), mate.listIncidents("")[0].SenderPosition)
		m.moveSender(1500)
		m.restart(mate)
		m.deliverAll()
		require.Equal(m.t, getPositionEast(1500, 0), mate.listIncidents("")[0].SenderPosition)
		m.deliverAll()
		require.Nil(m.t, m.nodes[3].listIncidents("")[0].SenderPosition, "no later report would replace it in another team")
	})
}

func TestLateRelayOfAMaydayReplacesNoTrackedPosition(t *testing.T) {
	runMission(t, func(m *mission) {
		m.assignNewIncident(client.Mayday{Position: getPositionEast(100, 0)}, allHands, "h3")
		m.moveSender(100)
		m.send(m.nodes[1], "", client.Mayday{Position: getPositionEast(900, 0)}, "post5")
		m.moveSender(1700)
		m.deliverAll(m.nodes[firstPost])
		m.deliverAll(m.nodes[1])
		m.requireDestination(1700)
	})
}

func TestMaydayByNameReplacesAnEarlierTrackedPosition(t *testing.T) {
	for _, address := range []string{"h0", "post5"} {
		t.Run(address, func(t *testing.T) {
			runMission(t, func(m *mission) {
				m.assignAndMoveMayday(allHands)
				m.requireDestination(700)
				m.sendMaydayAfterReport(1700, 1700, address)
				m.requireDestination(1700)
				m.moveSender(2000)
				m.requireDestination(2000)
			})
		})
	}
}

func TestPostWithALateMaydayAdoptsThePositionThatWasTrackedAfterIt(t *testing.T) {
	for name, isConcurrent := range map[string]bool{"action after contact": false, "action before contact": true} {
		t.Run(name, func(t *testing.T) {
			runMission(t, func(m *mission) {
				id := m.assignNewIncident(client.Mayday{Position: getPositionEast(100, 0)}, allHands, "h3")
				m.moveSender(100)
				m.sendMaydayAfterReport(900, 900, "post5")
				m.moveSender(1700)
				m.deliverAll(m.nodes[0])
				if !isConcurrent {
					m.requireDestination(1700)
				}
				m.respond(m.nodes[firstPost], id, client.ResponseAcknowledged, "")
				m.requireDestination(1700)
			})
		})
	}
}

func TestLaterReportFromTheSendersStartReplacesNoMaydayByName(t *testing.T) {
	runMission(t, func(m *mission) {
		id := m.assignAndMoveMayday(allHands)
		m.requireDestination(700)
		m.sendMaydayAfterReport(1700, 700, "post5")
		m.moveSender(700)
		m.deliverAll(m.nodes[0])
		m.respond(m.nodes[0], id, client.ResponseAcknowledged, "")
		m.requireDestination(1700)
	})
}

func TestDestinationOfAnEarlierMaydayReplacesNoMaydayByName(t *testing.T) {
	for lastReportM, expectedM := range map[float64]float64{300: 420, 800: 800} {
		t.Run(fmt.Sprint("last report at ", lastReportM), func(t *testing.T) {
			runMission(t, func(m *mission) {
				post := m.nodes[0]
				id := m.send(m.nodes[1], "", client.Mayday{Position: getPositionEast(100, 0)}, allHands)
				m.deliverAll()
				m.moveSender(100)
				m.moveSender(300)
				m.sendMaydayAfterReport(350, 300, allHands)
				m.sendMaydayAfterReport(420, 300, "post5")
				m.deliverAll()
				m.moveSender(300)
				m.moveSender(lastReportM)
				m.respond(post, id, client.ResponseAssigned, "h3")
				m.requireDestination(expectedM)
			})
		})
	}
}

func TestReturnAfterALateMaydayByNameIsAdopted(t *testing.T) {
	runMission(t, func(m *mission) {
		m.sendMaydayAfterReport(100, 100, allHands)
		id := m.nodes[1].listSent()[0].ID.String()
		m.deliverAll()
		m.respond(m.nodes[0], id, client.ResponseAssigned, "h3")
		m.deliverAll()
		m.moveSender(900)
		m.sendMaydayAfterReport(900, 900, "post5")
		m.moveSender(100)
		m.deliverAll(m.nodes[0])
		m.deliverAll()
		m.respond(m.nodes[firstPost], id, client.ResponseAcknowledged, "")
		m.requireDestination(100)
	})
}

func TestMaydayByNameReplacesATrackedPositionOfAnEarlierRun(t *testing.T) {
	runMission(t, func(m *mission) {
		m.assignAndMoveMayday(allHands)
		m.restart(m.nodes[1])
		m.sendMaydayAfterReport(1700, 1700, "h0")
		m.requireDestination(1700)
	})
}

func TestLateMaydayByNameReplacesNoTrackedPositionOfALaterRun(t *testing.T) {
	runMission(t, func(m *mission) {
		m.assignAndMoveMayday(allHands)
		m.restart(m.nodes[1])
		m.sendMaydayAfterReport(1700, 1700, "h0")
		m.restart(m.nodes[1])
		m.moveSender(2000)
		m.requireDestination(2000)
	})
}

func TestRecoveryKeepsATeamMatesPositionAfterADirectedMayday(t *testing.T) {
	for _, address := range []string{client.AddressCommandPost, "h0"} {
		t.Run(address, func(t *testing.T) {
			runMission(t, func(m *mission) {
				mate := m.nodes[2]
				m.send(m.nodes[1], "", client.Mayday{Position: getPositionEast(100, 0)}, allHands)
				m.deliverAll()
				m.moveSender(100)
				m.moveSender(900)
				m.sendMaydayAfterReport(900, 900, address)
				m.deliverAll()
				m.moveSender(900)
				m.restart(mate)
				m.deliverAll()
				require.Equal(m.t, getPositionEast(900, 0), mate.listIncidents("")[0].SenderPosition)
			})
		})
	}
}

func TestErasedTeamMateGetsTheLatestPositionAfterADirectedMayday(t *testing.T) {
	runMission(t, func(m *mission) {
		mate := m.nodes[2]
		m.send(m.nodes[1], "", client.Mayday{Position: getPositionEast(100, 0)}, allHands)
		m.deliverAll()
		m.moveSender(100)
		m.sendMaydayAfterReport(900, 900, client.AddressCommandPost)
		m.deliverAll()
		m.moveSender(1700)
		m.eraseDisk(mate)
		m.deliverAll()
		require.Equal(m.t, getPositionEast(1700, 0), mate.listIncidents("")[0].SenderPosition)
	})
}

func TestSmallStepsOfASenderAddUpToAMove(t *testing.T) {
	runMission(t, func(m *mission) {
		post := m.nodes[0]
		m.assignAndMoveMayday(allHands)
		previous := post.listIncidents("")[0].TrackedAt
		m.moveSender(720)
		m.moveSender(740)
		m.deliverAll()
		require.True(m.t, post.listIncidents("")[0].TrackedAt.After(previous))
		m.requireDestination(740)
	})
}

func TestLateMaydayReplacesNoPositionThatAnotherPostTrackedAfterIt(t *testing.T) {
	runMission(t, func(m *mission) {
		m.assignNewIncident(client.Mayday{Position: getPositionEast(100, 0)}, allHands, "h3")
		m.send(m.nodes[1], "", client.Mayday{Position: getPositionEast(900, 0)}, allHands)
		m.deliverAll(m.nodes[0])
		m.moveSender(900)
		m.moveSender(1700)
		m.deliverAll(m.nodes[1])
		m.requireDestination(1700)
	})
}

func TestReturnToTheMaydaysPositionIsRelayed(t *testing.T) {
	runMission(t, func(m *mission) {
		m.assignAndMoveMayday(allHands)
		m.moveSender(100)
		m.requireDestination(100)
		m.moveSender(400)
		m.requireDestination(400)
	})
}

func TestPostThatMissedTheSendersStartRelaysNoReturn(t *testing.T) {
	runMission(t, func(m *mission) {
		m.assignNewIncident(client.Mayday{Position: getPositionEast(100, 0)}, allHands, "h3")
		m.moveSender(100)
		m.moveSender(700)
		m.moveSender(700)
		m.requireDestination(700)
	})
}

func TestAssigneeLearnsOfAReturnIfTheSenderStartedElsewhere(t *testing.T) {
	runMission(t, func(m *mission) {
		m.assignNewIncident(client.Mayday{Position: getPositionEast(100, 0)}, allHands, "h3")
		m.moveSender(300)
		m.moveSender(700)
		m.moveSender(100)
		m.requireDestination(100)
	})
}

func TestAssignmentAfterAMissedMoveGetsThePositionFromAnotherPost(t *testing.T) {
	runMission(t, func(m *mission) {
		id := m.send(m.nodes[1], "", client.Mayday{Text: privateText, Position: getPositionEast(100, 0)}, client.AddressCommandPost)
		m.deliverAll()
		m.moveSender(100)
		m.moveSender(700)
		m.restart(m.nodes[firstPost])
		m.respond(m.nodes[0], id, client.ResponseAssigned, "h3")
		m.requireDestination(700)
		m.requireSubject(m.nodes[3], privateText)
	})
}

func TestDelayedMoveOfAnotherPostReplacesNoLaterPosition(t *testing.T) {
	for name, reportLater := range map[string]func(m *mission){
		"move":                     func(m *mission) { m.moveSender(100) },
		"move after a restart":     func(m *mission) { m.restart(m.nodes[1]); m.moveSender(100) },
		"mayday":                   func(m *mission) { m.send(m.nodes[1], "", client.Mayday{Position: getPositionEast(100, 0)}, allHands) },
		"move and restart of post": func(m *mission) { m.moveSender(100); m.restart(m.nodes[0]) },
	} {
		t.Run(name, func(t *testing.T) {
			runMission(t, func(m *mission) {
				m.assignNewIncident(client.Mayday{Position: getPositionEast(100, 0)}, allHands, "h3")
				m.moveSender(100)
				m.moveSender(700)
				reportLater(m)
				m.deliverAll(m.nodes[firstPost])
				m.requireDestination(100)
			})
		})
	}
}

func TestAssigneeGetsAMoveAfterTheSendersRestartWhateverItsClock(t *testing.T) {
	for _, clockStep := range []time.Duration{-time.Hour, 0, time.Hour} {
		t.Run(fmt.Sprint(clockStep), func(t *testing.T) {
			runMission(t, func(m *mission) {
				m.assignAndMoveMayday(allHands)
				m.nodes[1].applyChange(func() { m.nodes[1].clockOffset += clockStep })
				m.restart(m.nodes[1])
				m.moveSender(400)
				m.moveSender(1100)
				m.requireDestination(1100)
			})
		})
	}
}

func TestAssigneeGetsAMoveAfterTheSenderHasLostItsDiskAndItsTime(t *testing.T) {
	runMission(t, func(m *mission) {
		m.moveSender(100)
		m.assignAndMoveMayday(client.AddressCommandPost)
		m.deliverAll()
		m.nodes[1].applyChange(func() { m.nodes[1].clockOffset -= time.Hour })
		m.eraseDisk(m.nodes[1])
		m.moveSender(1100)
		m.requireDestination(1100)
	})
}
