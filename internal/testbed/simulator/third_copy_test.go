package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

func (f *fixture) waitForThreeCopies(timeout time.Duration, sent *history.Message) {
	f.t.Helper()
	f.waitUntil(timeout, "third copy", func() bool {
		status, err := f.GetHandheld(sender).Messages.ReadStatus(sent.ID)
		return err == nil && status.CopyCount == 3
	})
}

func TestMessageOutlivesItsSenderAndAllDronesAroundIt(t *testing.T) {
	t.Parallel()
	for name, wrapNavigator := range map[string]func(*Config){"GPS": func(*Config) {}, "no GPS": func(config *Config) { config.WrapNavigator = RemoveFix }} {
		ladder := Ladder{ColumnCount: 12, SpacingM: 900, HandheldCells: []int{0, 10}, ComputeFactor: 0.01}
		parsed, err := scenario.Parse(ladder.FormatScenario() + "seed: 1\nduration_s: 10\n")
		require.NoError(t, err)
		config := Config{Scenario: parsed}
		wrapNavigator(&config)
		f := startFixture(t, config)
		f.isOffline[recipient] = true
		sent := f.storeMessages(5)
		f.waitForThreeCopies(3*time.Second, sent[len(sent)-1])
		f.Run(100 * time.Millisecond)
		f.Kill(sender)
		for _, current := range f.drones {
			if f.GetPosition(current.id).Distance(ladder.getPosition(2, 0.5)) <= regionRadiusM {
				f.Kill(current.id)
			}
		}
		require.Len(t, f.FindCopies(sent[0].ID), 1, name)
		f.Run(RepairLimit)
		f.CheckRedundancy()
		f.finish(name)
		f.requireDeliveredOnce(sent...)
	}
}

func TestMaydayGetsItsThirdCopyAtOnce(t *testing.T) {
	for _, request := range []message.Request{{Recipients: []mesh.NodeID{recipient}}, {Content: message.Content{Channel: message.AllHands}}} {
		f := newFixture(t, 8, "")
		f.isOffline[recipient] = true // the directory shows that only after 3 s
		request.Urgent, request.BuildRepeatBody = true, func(message.ID) []byte { return nil }
		sent := f.SendMessage(sender, request)
		f.waitForThreeCopies(400*time.Millisecond, sent)
		require.True(t, slices.ContainsFunc(sent.Copies, func(stored history.Copy) bool {
			return f.GetPosition(stored.Drone).Distance(f.GetPosition(sender)) > 2*regionRadiusM
		}))
		f.finish()
	}
}

func TestSenderThatWasAbsentLearnsOfTheThirdCopy(t *testing.T) {
	f := newFixture(t, 3, "")
	f.isOffline[recipient] = true
	toAll := f.SendMessage(sender, message.Request{Content: message.Content{Channel: message.AllHands}})
	sent := append(f.storeMessages(3), toAll)
	f.isOffline[sender] = true
	f.Run(time.Minute)
	f.isOffline[sender] = false
	for _, record := range sent {
		f.waitForThreeCopies(20*time.Second, record)
	}
	f.finish()
}

func TestLongJobShowsThreeCopiesAndOutlivesBothOfItsDrones(t *testing.T) {
	f := newFixture(t, 3, neverSplit)
	record, holder, standby := f.startJob(4*time.Second, time.Minute, false)
	hasThreeCopies := func() bool {
		status, err := f.GetHandheld(sender).Jobs.Find(record.ID)
		return err == nil && status.GetCopyCount() == 3
	}
	f.waitUntil(3900*time.Millisecond, "third copy", hasThreeCopies)
	f.Restart(scenario.DiskSame, sender) // it no longer has the input
	require.True(t, hasThreeCopies())
	f.Restart(scenario.DiskEmpty, holder, standby)
	f.finish()
	f.requireOutcome(record, job.Succeeded)
}

// They must not look like congestion, which postpones the third copies.
func TestManyTeamMessagesWithAnAbsentMemberGetThirdCopiesSoon(t *testing.T) {
	f := newFixture(t, 3, "")
	f.isOffline[recipient] = true
	f.Run(5 * time.Second)
	for index := range 100 {
		request := message.Request{Recipients: []mesh.NodeID{sender, recipient}, Content: message.Content{Body: []byte{byte(index)}}}
		f.waitForThreeCopies(1500*time.Millisecond, f.SendMessage(sender, request))
	}
	f.finish()
}
