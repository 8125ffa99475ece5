package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

func TestHandheldWithAnEmptyDiskGetsTheEventsAcrossTheMesh(t *testing.T) {
	t.Parallel()
	const markerCount = 100
	f := newFixture(t, 4, "")
	hasAllEvents := func() bool { return f.GetEnvironment(recipient).Counters["mission_events"] >= markerCount }
	for index := range markerCount {
		body := fmt.Appendf(nil, `{"uid":"%d","position":{"latitude":1,"longitude":1}}`, index)
		f.SendMessage(sender, message.Request{Content: message.Content{Channel: message.AllHands, ContentType: client.ContentTypeMarker, Body: body}})
	}
	f.waitUntil(10*time.Second, "delivery", hasAllEvents)
	f.Run(30 * time.Second) // the drones release their copies
	f.Kill(recipient)
	f.Restart(scenario.DiskEmpty, recipient)
	clear(f.GetEnvironment(recipient).Counters)
	f.waitUntil(10*time.Second, "repair", hasAllEvents)
}
