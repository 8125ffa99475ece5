package workload

import (
	"encoding/json"
	"fmt"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

const (
	maydayTextBytes    = 40
	maydayUncertaintyM = 5
)

// maydayPlan is the one arrival process of a scenario's maydays. The handhelds send them in turn, in a random
// order, so none sends a second one before all have sent one.
type maydayPlan struct {
	turns     []int // by handheld index
	remaining Schedule
	// drawn holds the maydays so far, in time order. They are drawn on demand, because a phase may have no end.
	drawn []Operation
}

func newMaydayPlan(s *scenario.Scenario, turns []int) *maydayPlan {
	plan := &maydayPlan{turns: turns, remaining: newEmptySchedule(s.Seed, 0)}
	for _, phase := range s.Messages.Maydays {
		plan.remaining.addArrivals(maydayArrival, phase.PerS, phase.FromS.Duration(), phase.ToS.Duration())
	}
	return plan
}

// getMayday returns the mayday of handheld that follows sentCount earlier ones. Its time is Never if there is none.
func (p *maydayPlan) getMayday(handheld mesh.NodeID, sentCount int) Operation {
	index := p.turns[handheld.Index()] + sentCount*len(p.turns)
	for len(p.drawn) <= index && p.remaining.GetNextTime() != Never {
		p.drawn = append(p.drawn, p.remaining.takeArrival())
	}
	if index >= len(p.drawn) {
		return Operation{At: Never}
	}
	return p.drawn[index]
}

// sendMayday makes the request of the rescuer page: an urgent message to all hands with a text and a position.
func (d *Driver) sendMayday(operation Operation) {
	latitude, longitude := d.Plan.scenario.Origin.Unproject(d.Plan.getPosition(d.Handheld, operation.At))
	// The address of all hands always resolves, and a client.Mayday with a finite position always encodes.
	request, _ := d.client.GetRoster().AddressMessage(d.client.GetContact(), []string{client.AddressAllHands})
	request.Body, _ = json.Marshal(client.Mayday{
		Text: string(generateBody(operation.Seed, maydayTextBytes)), Position: &client.Position{Latitude: latitude, Longitude: longitude, UncertaintyM: maydayUncertaintyM},
	})
	request.ContentType, request.Urgent, request.IdempotencyKey = client.ContentTypeMayday, true, getIdempotencyKey(operation)
	d.SendMessage(request, operation.At)
}

func isMayday(request message.Request) bool { return request.ContentType == client.ContentTypeMayday }

// getRepeatedID returns the ID of the mayday of which delivery is a repeat, or "".
func getRepeatedID(delivery message.Delivery) string {
	var mayday client.Mayday
	if !delivery.IsRepeat || json.Unmarshal(delivery.Body, &mayday) != nil {
		return ""
	}
	return mayday.RepeatOf
}

// getIdempotencyKey returns a key like that of package client.
func getIdempotencyKey(operation Operation) string {
	return fmt.Sprintf("%012x-%016x", operation.At.Microseconds(), operation.Seed)
}
