package planner

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/planner/capacity"
)

// Verdict says whether a plan carries its load.
type Verdict int

// The verdicts. With AtLimit, the load is within the estimate's error of the capacity.
const (
	Fits Verdict = iota
	AtLimit
	DoesNotFit
)

// String returns the verdict as a sentence.
func (v Verdict) String() string {
	return [...]string{"The load fits.", "The load is at the limit, and may not fit.", "The load does not fit."}[v]
}

var resourceNames = map[capacity.Resource]string{
	capacity.Processors: "the drones' processors", capacity.AccessAirtime: "the channels between handhelds and drones", capacity.MeshAirtime: "the channels between drones",
}

// Fact is one line of a plan's description.
type Fact struct{ Subject, Text string }

// GetVerdict also counts holes, an unreliable mesh and stations that no aircraft can hold against the load.
func (p *Plan) GetVerdict() Verdict {
	switch {
	case !p.hasCoverage() || len(p.listUnreachableStations()) > 0 || p.estimate.Headroom < hopelessHeadroom:
		return DoesNotFit
	case p.isSufficient():
		return Fits
	}
	return AtLimit
}

func (p *Plan) listUnreachableStations() (names []string) {
	for index, r := range p.rotations {
		if r.holdTime == 0 {
			names = append(names, mesh.DroneID(index).String())
		}
	}
	return names
}

func (p *Plan) countAllAircraft() (sum int) {
	for _, count := range p.aircraftCounts {
		sum += count
	}
	return sum
}

// ListProblems returns the reasons for a verdict other than Fits, and what would change it.
func (p *Plan) ListProblems() (problems []string) {
	addProblem := func(format string, arguments ...any) { problems = append(problems, fmt.Sprintf(format, arguments...)) }
	if p.areaHoleShare > maxHoleShare {
		addProblem("%.1f%% of the area has no drone in reach.", 100*p.areaHoleShare)
	} else if p.holeShare > maxHoleShare {
		addProblem("%.1f%% of the rescuers have no drone in reach, or only drones that already serve %d handhelds.", 100*p.holeShare, capacity.MaxClientCount)
	}
	if p.network.CountDronesInReach(p.commandPost) == 0 {
		addProblem("The command post has no drone in reach. Stations are only above the area, which may need to include it.")
	}
	if !p.hasReliableMesh {
		addProblem("The stations are too far apart. Some have no good path to the others, or only one, which a blockage or a lost drone cuts.")
	}
	if p.estimate.Headroom < safeHeadroom {
		addProblem("The swarm carries about %.0f%% of the load. The estimate can be too high, so a load fits only from %.0f%%. Simulate the scenario to check it.", 100*p.estimate.Headroom, 100*safeHeadroom)
	}
	if p.sufficientCount > 0 {
		addProblem("With %d drones in the air, the coverage and the capacity suffice.", p.sufficientCount)
	} else if !p.hasReliableMesh {
		addProblem("No fleet of up to %d drones was found to suffice. Stations are only above the area: if it has separate parts, add a corridor between them.", maxDroneCount)
	} else if !p.isSufficient() {
		addProblem("No fleet of up to %d drones was found to suffice. Reduce the load or the area, or use more radios or cores.", maxDroneCount)
	}
	if names := p.listUnreachableStations(); len(names) > 0 {
		const maxListedCount = 8
		addProblem("No aircraft can hold %s, such as %s: the flight there and back leaves under %.0f%% of a battery's time. They have no flight plan. Add a launch site near them.",
			fold.FormatCount(len(names), "station"), strings.Join(names[:min(len(names), maxListedCount)], ", "), 100*minHoldShare)
	}
	return problems
}

// ListFacts describes the plan.
func (p *Plan) ListFacts() (facts []Fact) {
	addFact := func(subject, format string, arguments ...any) {
		facts = append(facts, Fact{subject, fmt.Sprintf(format, arguments...)})
	}
	stationCount, headroom := len(p.network.Stations), p.estimate.Headroom
	addFact("Area", "%s km², of which %.1f%% has no drone in reach", formatRate(math.Round(100*p.area.SquareKM)/100), 100*p.areaHoleShare)
	addFact("Load", "%s jobs/s and %s messages/s from %d rescuers", formatRate(p.load.JobsPerS), formatRate(p.load.MessagesPerS), p.request.Load.Rescuers)
	if headroom > 0 {
		addFact("Capacity", "about %s jobs/s and %s messages/s, limited by %s", formatRate(roundEstimate(headroom*p.load.JobsPerS)), formatRate(roundEstimate(headroom*p.load.MessagesPerS)), resourceNames[p.estimate.Limit])
	}
	addFact("Aircraft", "%d in the air and %d spare for battery swaps, %d in all", stationCount, p.countAllAircraft()-stationCount, p.countAllAircraft())
	for index, count := range p.aircraftCounts {
		addFact(fmt.Sprint("Launch site ", index+1), "%s, with %d aircraft", p.formatPoint(p.launchSites[index]), count)
	}
	channels := []string{"access " + strings.Trim(strings.ReplaceAll(fmt.Sprint(p.channels.config.Access.Channels), " ", ", "), "[]")}
	for role, r := range p.channels.config.ListRadios() {
		if r != nil && radio.Role(role) != radio.RoleAccess {
			channels = append(channels, fmt.Sprintf("%s %d at %d MHz", radio.RoleNames[role], r.Channels[0], r.WidthMHz))
		}
	}
	addFact("Channels", "%s, in %s", strings.Join(channels, "; "), p.request.Country)
	for index, s := range p.sites {
		addFact(fmt.Sprint("Another drone ", index+1), "%s: %s", p.formatPoint(s.Position), s.purpose)
	}
	return facts
}

// ListCautions returns what the operator must check, because the plan cannot.
func (p *Plan) ListCautions() []string {
	cautions := []string{
		"The estimate is for flat, open ground and radios that have not been measured.",
		"The flights ignore terrain, obstacles, airspace and each other. Check each in QGroundControl before it is flown.",
		"The channels follow wireless-regdb, which lacks some limits for the outdoors and all for aircraft. Ask the country's regulator.",
	}
	if p.channels.hasSharedBand() {
		cautions = slices.Insert(cautions, 0, "Two radios of each drone share a band and will disturb each other, which the estimate leaves out. Test that on the bench.")
	}
	return cautions
}

// roundEstimate keeps two significant digits.
func roundEstimate(value float64) float64 {
	rounded, _ := strconv.ParseFloat(strconv.FormatFloat(value, 'e', 1, 64), 64)
	return rounded
}

func formatRate(value float64) string { return strconv.FormatFloat(value, 'f', -1, 64) }

// getCoordinate returns the coordinate of point to about a centimetre.
func (p *Plan) getCoordinate(point geo.Point) geo.Origin {
	latitude, longitude := p.area.Origin.Unproject(point)
	return geo.Origin{Latitude: math.Round(latitude*1e7) / 1e7, Longitude: math.Round(longitude*1e7) / 1e7}
}

func (p *Plan) formatPoint(point geo.Point) string {
	coordinate := p.getCoordinate(point)
	return fmt.Sprintf("%.5f, %.5f", coordinate.Latitude, coordinate.Longitude)
}
