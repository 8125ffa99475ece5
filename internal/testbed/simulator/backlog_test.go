package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

// linkSetting is the rate and the delay of every radio.
type linkSetting struct{ rateMbit, delayMS int }

var linkSettings = []linkSetting{{20, 3}, {1, 3}, {50, 1}, {20, 100}, {2, 50}}

// newMessageFixture has the default store, senderCount senders at the west end and one more handheld at the east end.
func newMessageFixture(t *testing.T, seed int, links linkSetting, senderCount int) *fixture {
	ladder := Ladder{ColumnCount: 4, SpacingM: 900, HandheldCells: append(make([]int, senderCount), 2), ComputeFactor: 1}
	parsed, err := scenario.Parse(ladder.FormatScenario() + fmt.Sprintf("seed: %d\nduration_s: 10\n", seed))
	require.NoError(t, err)
	drone, handheld := &parsed.Radio.Drone, &parsed.Radio.Handheld
	drone.RateMbit, drone.TotalMbit, drone.DelayMS = float64(links.rateMbit), 3*float64(links.rateMbit), float64(links.delayMS)
	handheld.DeviceMbit, handheld.RateMbit, handheld.DelayMS = float64(links.rateMbit), 2.5*float64(links.rateMbit), float64(links.delayMS)
	f := startFixture(t, Config{Scenario: parsed})
	f.Run(3 * time.Second)
	return f
}

// getAirtime returns the time that sizeBytes take at the nominal rate.
func (l linkSetting) getAirtime(sizeBytes int) time.Duration {
	return time.Duration(sizeBytes*8/l.rateMbit) * time.Microsecond
}

// requireBacklogWithin requires that count messages and a mayday are stored within limit while their recipient is
// absent, and are then delivered within limit without their sender.
func requireBacklogWithin(t *testing.T, f *fixture, count, sizeBytes int, limit time.Duration) {
	f.isOffline[recipient] = true
	for range count {
		f.sendText(sizeBytes)
	}
	startedAt := f.Now()
	mayday := f.SendMessage(sender, message.Request{Recipients: []mesh.NodeID{recipient}, Content: message.Content{Body: []byte("mayday"), Urgent: true}})
	f.waitUntil(10*limit, "acknowledgement", func() bool { return mayday.AcknowledgedAt != history.Never })
	storeTime := f.Now() - startedAt
	f.Kill(sender)
	clear(f.isOffline)
	f.waitUntil(time.Minute, "first delivery", func() bool { return len(f.Index.Deliveries) > 0 })
	startedAt = f.Now()
	f.waitUntil(10*limit, "delivery", func() bool { return len(mayday.Deliveries) > 0 })
	t.Logf("%d messages: stored in %v, delivered in %v", count, storeTime, f.Now()-startedAt)
	require.Less(t, max(storeTime, f.Now()-startedAt), limit)
	f.finish()
}

func TestBacklogIsStoredAndDeliveredAtTheRateOfTheLink(t *testing.T) {
	for _, links := range linkSettings {
		for _, sizeBytes := range []int{200, 20_000} {
			t.Run(fmt.Sprint(links, sizeBytes), func(t *testing.T) {
				t.Parallel()
				const overheadBytes = 200
				count := min(4000, min(links.rateMbit, 20)*400_000/(sizeBytes+overheadBytes))
				limit := 2*links.getAirtime(count*(sizeBytes+overheadBytes)) + time.Duration(links.delayMS)*80*time.Millisecond + time.Second
				requireBacklogWithin(t, newMessageFixture(t, 1, links, 1), count, sizeBytes, limit)
			})
		}
	}
}

func TestBacklogFillsALongPath(t *testing.T) {
	for seed := 1; seed <= 20; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			requireBacklogWithin(t, newMessageFixture(t, seed, linkSetting{20, 100}, 1), 396, 20_000, 8*time.Second)
		})
	}
}

func TestBacklogOfOnePhoneDoesNotDelayAnother(t *testing.T) {
	for links, count := range map[linkSetting]int{{20, 3}: 500, {2, 3}: 100} {
		f := newMessageFixture(t, 1, links, 1)
		for range count {
			f.sendText(45_000)
		}
		f.Run(500 * time.Millisecond)
		for _, isUrgent := range []bool{true, false} {
			sent := f.SendMessage(sender, message.Request{Recipients: []mesh.NodeID{recipient}, Content: message.Content{SenderPhone: "Anna", Urgent: isUrgent}})
			f.waitUntil(map[bool]time.Duration{true: time.Second, false: 2 * time.Second}[isUrgent], "delivery", func() bool { return len(sent.Deliveries) > 0 })
		}
	}
}

func requireFlatGoodput(t *testing.T, seed int, offeredShare float64) {
	const senderCount, sizeBytes, period = 5, 48_000, 8 * time.Second
	links := linkSettings[0]
	f := newMessageFixture(t, seed, links, senderCount)
	interval := time.Duration(float64(links.getAirtime(sizeBytes)) / offeredShare)
	startedAt := f.Now()
	for number := 0; f.Now() < startedAt+2*period; number++ {
		body := fmt.Appendf(nil, "%0*d", sizeBytes, number)
		f.SendMessage(mesh.HandheldID(number%senderCount), message.Request{Recipients: []mesh.NodeID{mesh.HandheldID(senderCount)}, Content: message.Content{Body: body}})
		f.Run(startedAt + time.Duration(number+1)*interval - f.Now())
	}
	early := slices.IndexFunc(f.Index.Deliveries, func(delivery *history.Delivery) bool { return delivery.Time.Duration() > startedAt+period })
	for _, count := range []int{early, len(f.Index.Deliveries) - early} {
		share := float64(links.getAirtime(count*sizeBytes)) / float64(period)
		t.Logf("goodput %.2f of the link", share)
		require.Greater(t, share, min(0.95*offeredShare, 0.65))
	}
	f.finish()
}

func TestGoodputToOneRecipientIsFlat(t *testing.T) {
	for _, offeredShare := range []float64{0.48, 0.8, 2} {
		t.Run(fmt.Sprint(offeredShare), func(t *testing.T) {
			t.Parallel()
			requireFlatGoodput(t, 1, offeredShare)
		})
	}
}

// On these seeds, the grants of the messages alone make an access radio count as congested.
func TestThrottleKeepsTheGoodputOfARadioWithoutTransfers(t *testing.T) {
	for _, seed := range []int{4, 9, 14} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			requireFlatGoodput(t, seed, 2)
		})
	}
}
