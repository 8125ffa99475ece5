package console

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
)

func TestDismissedImageHidesNoOtherDetection(t *testing.T) {
	newScan := func(kind string, people ...client.Person) client.SurvivorReport {
		return client.SurvivorReport{JobID: "job", Kind: kind, ImageDigest: "same", DetectionCount: len(people), Confidence: people[0].Confidence, People: people}
	}
	rock, locatedRock := client.Person{Confidence: 0.25}, client.Person{Confidence: 0.25, Position: getPositionEast(0, 3)}
	person, nearPerson, farPerson := client.Person{Confidence: 0.99}, client.Person{Confidence: 0.99, Position: getPositionEast(1, 3)}, client.Person{Confidence: 0.99, Position: getPositionEast(40, 3)}
	for name, test := range map[string]struct {
		dismissed, rescan client.SurvivorReport
		isNew             bool
	}{
		"equal result":                {newScan("person", rock), newScan("person", rock), false},
		"result with a pose":          {newScan("person", rock), newScan("person", locatedRock), false},
		"other confidence":            {newScan("person", locatedRock), newScan("person", nearPerson), false},
		"other kind":                  {newScan("person", rock), newScan("second", person), true},
		"other kind with fewer":       {newScan("person", rock, rock), newScan("second", person), true},
		"other kind beside the alarm": {newScan("person", locatedRock), newScan("second", nearPerson), true},
		"other result of the kind":    {newScan("person", rock), newScan("person", person), true},
		"other result with fewer":     {newScan("person", rock, rock), newScan("person", person), true},
		"other position":              {newScan("person", locatedRock), newScan("person", farPerson), true},
	} {
		t.Run(name, func(t *testing.T) {
			runMission(t, func(m *mission) {
				id := m.send(m.nodes[1], "", test.dismissed)
				m.deliverAll()
				m.respond(m.nodes[0], id, client.ResponseClosed, "")
				m.deliverAll()
				m.send(m.nodes[2], "", test.rescan)
				m.deliverAll()
				for _, p := range []*commandPost{m.nodes[0], m.nodes[1], m.nodes[2]} {
					records := p.listIncidents("status=new")
					require.Equal(m.t, test.isNew, len(records) == 1, p.self.String())
					require.True(m.t, !test.isNew || records[0].Probability >= 0.99, p.self.String())
				}
			})
		})
	}
}
