package planner

import (
	"math/rand/v2"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/planner/area"
	"github.com/vuhara/swarmnet/internal/planner/capacity"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

// The rescuers outside the crowds are in teams, as in the reference scenarios. One of staffDivisor works at the command post.
const (
	teamSize, teamRadiusM      = 10, 200
	staffDivisor, staffRadiusM = 50, 80
	// The estimate has one point for each rescuersPerPoint of a group.
	rescuersPerPoint = 3
)

// The kinds of group.
const kindTeam, kindCrowd, kindStaff = "team", "crowd", "staff"

// group is a team, a crowd or the staff of the command post.
type group struct {
	kind                     string
	center                   geo.Point
	radiusM                  float64
	count                    int
	jobWeight, messageWeight float64 // of each rescuer
}

func (g group) getLoad() float64 { return float64(g.count) * g.jobWeight }

// createTeams spreads rescuerCount over a. The positions are random, because real teams are not evenly spaced either.
func createTeams(a *area.Area, commandPost geo.Point, rescuerCount int) (groups []group) {
	random, staffCount := rand.New(rand.NewPCG(1, 1)), min(rescuerCount/2, 1+rescuerCount/staffDivisor)
	for remaining := rescuerCount - staffCount; remaining > 0; remaining -= teamSize {
		groups = append(groups, group{kindTeam, a.Samples[random.IntN(len(a.Samples))], teamRadiusM, min(remaining, teamSize), 1, 1})
	}
	if staffCount > 0 {
		groups = append(groups, group{kindStaff, commandPost, staffRadiusM, staffCount, 0, 1})
	}
	return groups
}

// listUsers keeps the teams within the bounding box of a, as the scenario does.
func listUsers(a *area.Area, groups []group) (users []capacity.User) {
	for _, g := range groups {
		pointCount := (g.count + rescuersPerPoint - 1) / rescuersPerPoint
		count := float64(g.count) / float64(pointCount)
		for _, position := range spreadOverDisc(g.center, g.radiusM, pointCount) {
			if g.kind == kindTeam {
				position = scenario.Region{0, 0, a.Size.X, a.Size.Y}.Clamp(position)
			}
			users = append(users, capacity.User{Position: position, Count: count, JobWeight: count * g.jobWeight, MessageWeight: count * g.messageWeight})
		}
	}
	return users
}
