package console

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/incident"
	"github.com/vuhara/swarmnet/internal/mission/replica"
	"github.com/vuhara/swarmnet/internal/store"
)

// createMarkedBackup is createBackup for swarmnet restore, which gives the store a new restore ID.
func (m *mission) createMarkedBackup(p *commandPost) (restoreBackup func()) {
	defer p.lockState()()
	records, inbox, outbox, acknowledged := p.records.Copy(), p.inbox[:len(p.inbox):len(p.inbox)], p.outbox[:len(p.outbox):len(p.outbox)], p.acknowledged
	return func() {
		p.stop()
		p.applyChange(func() {
			m.erasedSent = append(m.erasedSent, p.outbox[len(outbox):]...)
			p.records, p.inbox, p.outbox, p.acknowledged = records.Copy(), inbox, outbox, acknowledged
			p.storeRecords([]store.Operation{{Key: restoreIDKey, Value: []byte(rand.Text())}})
		})
		m.restart(p)
	}
}

func (p *commandPost) isCatchingUp() bool {
	defer p.lockState()()
	return p.process.replica.GetCatchUp().IsActive
}

func TestRestoredPostSendsNothingToTheAssigneeOfItsBackup(t *testing.T) {
	runMission(t, func(m *mission) {
		m.revoke(firstPost)
		post, sender, former, present := m.nodes[0], m.nodes[1], m.nodes[2], m.nodes[3]
		id := m.send(sender, "", client.Mayday{Text: "first"}, client.AddressCommandPost)
		m.send(sender, "", client.Marker{UID: "school", Name: "first", Position: &client.Position{}}, client.AddressCommandPost)
		m.deliverAll()
		m.respond(post, id, client.ResponseAssigned, "h2")
		task := postJSON[fold.Task](post, "tasks", incident.TaskRequest{Incident: fold.MarkerPrefix + "school", Assignee: "h2"}, http.StatusOK)
		m.deliverAll()
		restoreBackup := m.createMarkedBackup(post)
		m.respond(post, id, client.ResponseAssigned, "h3")
		postJSON[fold.Task](post, "tasks/"+task.ID, incident.TaskAnswer{State: fold.TaskReleased}, http.StatusOK)
		m.deliverAll()
		restoreBackup()
		m.send(sender, "", client.Mayday{Text: privateText}, client.AddressCommandPost)
		m.send(sender, "", client.Marker{UID: "school", Name: privateText, Position: &client.Position{}}, client.AddressCommandPost)
		for _, sent := range sender.listSent()[2:] {
			m.deliver(sent, post)
		}
		time.Sleep(time.Minute) // without coverage
		m.deliverAll()
		m.requireTextNotReceived(former, privateText)
		require.True(m.t, canReadText(present, "", privateText))
	})
}

func TestCatchUpEndsWithoutAPostAfterContact(t *testing.T) {
	runMission(t, func(m *mission) {
		for _, p := range []*commandPost{m.nodes[0], m.nodes[1]} {
			m.deliverAll()
			m.createMarkedBackup(p)()
			time.Sleep(time.Hour)
			require.True(m.t, p.isCatchingUp(), "without contact")
			m.connect([]*commandPost{p, m.nodes[2]})
			time.Sleep(10 * time.Second)
			require.True(m.t, p.isCatchingUp())
			time.Sleep(time.Minute)
			require.False(m.t, p.isCatchingUp())
		}
	})
}

func TestAnswerAfterARestoreOutlastsTheCatchUp(t *testing.T) {
	for _, state := range fold.ProgressStates {
		for _, isRestarted := range []bool{false, true} {
			t.Run(fmt.Sprint(state, isRestarted), func(t *testing.T) {
				runMission(t, func(m *mission) {
					post, assignee := m.nodes[0], m.nodes[1]
					id := postJSON[sectorChange](post, "sectors", map[string]any{"outline": newSquare(0)}, http.StatusOK).IDs[0]
					task := postJSON[fold.Task](post, "tasks", incident.TaskRequest{Incident: id, Assignee: "h1"}, http.StatusOK)
					answerTask := func(state fold.TaskState) {
						_, err := assignee.log.AnswerTask(m.t.Context(), getPerson(assignee, new("")), task.ID, incident.TaskAnswer{State: state})
						require.NoError(m.t, err)
					}
					requireState := func(expected fold.TaskState) {
						m.deliverAll()
						require.Equal(m.t, expected, listTasks(post, nil)[0].State)
						require.Equal(m.t, expected, listTasks(assignee, new(""))[0].State)
					}
					m.deliverAll()
					answerTask(fold.TaskAccepted)
					m.deliverAll()
					restoreBackup := m.createMarkedBackup(assignee)
					answerTask(fold.TaskDone)
					answerTask(fold.TaskOnScene)
					m.deliverAll()
					restoreBackup()
					requireState(fold.TaskOnScene) // the answer of the backup is not repeated
					restoreBackup = m.createMarkedBackup(assignee)
					answerTask(fold.TaskAccepted)
					answerTask(fold.TaskDone)
					m.deliverAll()
					restoreBackup()
					answerTask(state)
					if waitUntilIdle(); isRestarted {
						m.restart(assignee)
					}
					requireState(state)
				})
			})
		}
	}
}

func TestCatchUpOfAReplacementWithABackupOutlastsARestart(t *testing.T) {
	runMission(t, func(m *mission) {
		lost := m.nodes[0]
		m.send(m.nodes[1], "", client.Mayday{Text: "first"}, client.AddressCommandPost)
		m.deliverAll()
		var values [][]byte
		lost.applyChange(func() {
			for _, record := range lost.records.Values() {
				if replica.IsEventKey(record.Key) {
					values = append(values, record.Value)
				}
			}
		})
		require.NotEmpty(m.t, values)
		lost.stop()
		post, adopted := m.replaceHandheld(lost), make(chan error, 1)
		post.applyChange(func() { post.process.replica.Adopt(values, func(err error) { adopted <- err }) })
		require.NoError(m.t, <-adopted)
		m.restart(post)
		time.Sleep(time.Hour)
		require.True(m.t, post.isCatchingUp(), "without contact")
		m.connect([]*commandPost{post, m.nodes[1], m.nodes[2]})
		time.Sleep(2 * time.Minute)
		require.False(m.t, post.isCatchingUp())
		m.restart(post)
		require.False(m.t, post.isCatchingUp(), "after a complete catch-up")
	})
}
