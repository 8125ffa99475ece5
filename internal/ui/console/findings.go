package console

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/mission/advice"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/protocol/telemetry"
)

const (
	// maxNodeFindings bounds the findings of one kind that describe a single node. One more names the rest.
	maxNodeFindings = 20
	maxListedNames  = 8
)

// finding is a problem on the map, or the position where another drone would relieve one.
type finding struct {
	Kind  string `json:"kind"` // partition, gap, overload, silent, fault, unheard or redundancy
	Text  string `json:"text"`
	Names string `json:"names,omitempty"` // of the nodes that Text counts
	// At and Position are nil if no node of the finding has a known position.
	At            *point           `json:"at,omitempty"`
	Position      *client.Position `json:"position,omitempty"`
	RadiusM       float64          `json:"radius_m"`
	HandheldCount int              `json:"handheld_count"`
	AgeS          float64          `json:"age_s"` // of the newest report behind it
	need          advice.Need
}

func (f finding) getNeed() advice.Need { return f.need }

// weightedPoint is a node of a finding.
type weightedPoint struct {
	id       mesh.NodeID
	position geo.Point
	weight   float64
	age      time.Duration
}

func (p weightedPoint) getNeed() advice.Need {
	return advice.Need{Position: p.position, Benefit: p.weight}
}

// clusterHandhelds returns the heaviest groups of handhelds that one drone can cover, heaviest first.
func (a *analysis) clusterHandhelds(getWeight func(handheldIndex int) float64) [][]weightedPoint {
	var points []weightedPoint
	for index, handheld := range a.Handhelds {
		if weight := getWeight(index); weight > 0 && handheld.Position != (geo.Point{}) {
			points = append(points, weightedPoint{handheld.ID, handheld.Position, weight, handheld.Age})
		}
	}
	return advice.FindClusters(points, weightedPoint.getNeed, a.reachM)
}

// listFindings returns the problems, most serious kind first, and the best positions for another drone.
func (a *analysis) listFindings() (findings, sites []finding) {
	findings, sites = []finding{}, []finding{}
	if len(a.Faults) > 0 {
		findings = append(findings, finding{Kind: "fault", Text: "Command post: " + formatFaults(a.Faults)})
	}
	if a.isCollecting() || a.LinkCount == 0 { // silence then says nothing about the swarm
		return findings, sites
	}
	for _, group := range a.partitions {
		partition, bridge := a.describePartition(group)
		findings, sites = append(findings, partition), append(sites, bridge)
	}
	for _, kind := range []struct {
		name, findingFormat, adviceFormat string
		getWeight                         func(handheldIndex int) float64
	}{
		{"gap", "%s out of contact", "Restore contact with %s", a.newCoverageWeight(coverageNone, advice.ContactBenefit)},
		{"overload", "Overloaded site with %s", "Add capacity for %s at an overloaded site", a.getOverloadWeight},
		{"redundancy", "", "Give %s a second drone in reach", a.newCoverageWeight(coverageSingle, advice.RedundancyBenefit)},
	} {
		for _, cluster := range a.clusterHandhelds(kind.getWeight) {
			described := a.describeCluster(kind.name, cluster)
			described.HandheldCount = len(cluster)
			if kind.findingFormat != "" {
				described.Text = fmt.Sprintf(kind.findingFormat, formatRescuers(len(cluster)))
				findings = append(findings, described)
			}
			described.Text = fmt.Sprintf(kind.adviceFormat, formatRescuers(len(cluster)))
			sites = append(sites, described)
		}
	}
	return append(findings, slices.Concat(a.listSilentDrones(), a.listFaults(), a.listUnlocated())...), advice.SelectSites(sites, finding.getNeed, a.reachM)
}

// formatNames returns the first maxListedNames drone IDs or callsigns, and the number of the others.
func (a *analysis) formatNames(ids []mesh.NodeID) string {
	var names []string
	for _, id := range ids[:min(len(ids), maxListedNames)] {
		names = append(names, a.roster.GetContact(id).Callsign)
	}
	if len(ids) > len(names) {
		return fmt.Sprintf("%s and %d more", strings.Join(names, ", "), len(ids)-len(names))
	}
	return strings.Join(names, ", ")
}

func formatFaults(faults []telemetry.Fault) string {
	texts := make([]string, len(faults))
	for index, fault := range faults {
		texts[index] = fmt.Sprintf("%s fault (%s)", strings.ReplaceAll(fault.Name, "_", " "), fault.Detail)
	}
	return strings.Join(texts, "; ")
}

func formatRescuers(count int) string { return fold.FormatCount(count, "rescuer") }

func (a *analysis) newCoverageWeight(selected coverage, weight float64) func(int) float64 {
	return func(index int) float64 {
		if a.coverages[index] != selected {
			return 0
		}
		return weight
	}
}

func (a *analysis) getOverloadWeight(index int) float64 {
	serving, _ := a.findDrone(a.Handhelds[index].Drone)
	if a.states[serving] != droneOverloaded || a.coverages[index] == coverageNone {
		return 0
	}
	drone := a.Drones[serving]
	return advice.GetOverloadBenefit(drone.OverloadedPerSecond / max(drone.JobsPerSecond, minOverloadedPerSecond))
}

// describeCluster names the nodes of cluster, which must not be empty, and places a finding at the
// weighted centroid of those that have a position.
func (a *analysis) describeCluster(kind string, cluster []weightedPoint) finding {
	described := finding{Kind: kind, AgeS: math.Inf(1)}
	var ids []mesh.NodeID
	var located []weightedPoint
	for _, member := range cluster {
		ids, described.AgeS = append(ids, member.id), min(described.AgeS, math.Floor(member.age.Seconds()))
		if member.position != (geo.Point{}) {
			located = append(located, member)
		}
	}
	slices.Sort(ids)
	described.Names = a.formatNames(ids)
	if len(located) == 0 {
		return described
	}
	described.need = advice.SumNeeds(located, weightedPoint.getNeed)
	center := described.need.Position
	for _, member := range located {
		described.RadiusM = max(described.RadiusM, math.Ceil(member.position.Distance(center)))
	}
	described.At, described.Position = new(fold.RoundPoint(center)), fold.UnprojectPoint(a.roster.Origin, center)
	return described
}

func newDronePoint(drone telemetry.DroneState) weightedPoint {
	return weightedPoint{drone.ID, getDronePosition(drone), 1, drone.Age}
}

// getDronePosition returns the zero Point for a drone without a fix.
func getDronePosition(drone telemetry.DroneState) geo.Point {
	if !drone.Fix.Valid {
		return geo.Point{}
	}
	return drone.Fix.Position
}

// describePartition counts only the rescuers that no other drone has reported since. If there are any,
// it also returns the advice to bridge the narrowest gap to a reporting drone.
func (a *analysis) describePartition(group []int) (partition, bridge finding) {
	var drones, narrowest []weightedPoint
	isMember, narrowestM := map[mesh.NodeID]bool{}, math.Inf(1)
	for _, index := range group {
		drone := a.Drones[index]
		drones, isMember[drone.ID] = append(drones, newDronePoint(drone)), true
		for otherIndex, other := range a.Drones {
			if distance := drone.Fix.Position.Distance(other.Fix.Position); distance < narrowestM && a.isFresh(otherIndex) && drone.Fix.Valid && other.Fix.Valid {
				narrowest, narrowestM = []weightedPoint{newDronePoint(drone), newDronePoint(other)}, distance
			}
		}
	}
	var rescuers []mesh.NodeID
	for _, handheld := range a.Handhelds {
		if isMember[handheld.Drone] {
			rescuers = append(rescuers, handheld.ID)
		}
	}
	partition = a.describeCluster("partition", drones)
	if len(rescuers) == 0 {
		partition.Text = fmt.Sprintf("%d drones fell silent together; no rescuer lost contact", len(group))
		return partition, bridge
	}
	slices.Sort(rescuers)
	partition.HandheldCount, partition.Names = len(rescuers), partition.Names+"; "+a.formatNames(rescuers)
	partition.Text = fmt.Sprintf("%d drones and %s cut off from the command post", len(group), formatRescuers(len(rescuers)))
	if narrowest != nil {
		bridge = a.describeCluster("partition", narrowest)
		bridge.HandheldCount, bridge.AgeS, bridge.need.Benefit = len(rescuers), partition.AgeS, float64(len(rescuers)+len(group))
		bridge.Text = fmt.Sprintf("Bridge a %.0f m gap to %d cut-off drones and %s", narrowestM, len(group), formatRescuers(len(rescuers)))
	}
	return partition, bridge
}

// describeNodes returns a finding for each of the first maxNodeFindings nodes, and one for the rest.
func (a *analysis) describeNodes(kind string, nodes []weightedPoint, getText func(index int) string, restFormat string) (findings []finding) {
	for index := range min(len(nodes), maxNodeFindings) {
		described := a.describeCluster(kind, nodes[index:index+1])
		described.Text, described.Names = getText(index), ""
		findings = append(findings, described)
	}
	if rest := nodes[len(findings):]; len(rest) > 0 {
		findings = append(findings, finding{Kind: kind, Text: fmt.Sprintf(restFormat, len(rest)), Names: a.describeCluster(kind, rest).Names})
	}
	return findings
}

func (a *analysis) listSilentDrones() []finding {
	var silent []weightedPoint
	for index, drone := range a.Drones {
		if a.states[index] == droneSilent {
			silent = append(silent, newDronePoint(drone))
		}
	}
	slices.SortStableFunc(silent, func(x, y weightedPoint) int { return cmp.Compare(x.age, y.age) })
	return a.describeNodes("silent", silent, func(index int) string { return fmt.Sprintf("Drone %s is silent", silent[index].id) }, "Further silent drones: %d")
}

// listFaults describes the faults of the nodes that still report.
func (a *analysis) listFaults() []finding {
	var nodes []weightedPoint
	var texts []string
	for index, drone := range a.Drones {
		if a.isFresh(index) && len(drone.Faults) > 0 {
			nodes, texts = append(nodes, newDronePoint(drone)), append(texts, fmt.Sprintf("Drone %s: %s", drone.ID, formatFaults(drone.Faults)))
		}
	}
	for _, handheld := range a.Handhelds {
		if handheld.Age < a.SilenceLimit && len(handheld.Faults) > 0 {
			nodes = append(nodes, weightedPoint{handheld.ID, handheld.Position, 1, handheld.Age})
			texts = append(texts, fmt.Sprintf("Handheld %s: %s", a.roster.GetContact(handheld.ID).Callsign, formatFaults(handheld.Faults)))
		}
	}
	return a.describeNodes("fault", nodes, func(index int) string { return texts[index] }, "Further nodes with faults: %d")
}

// listUnlocated names the nodes that are out of contact and that the map cannot show.
func (a *analysis) listUnlocated() (findings []finding) {
	var drones, rescuers, lostRescuers []mesh.NodeID
	for _, id := range a.Unheard {
		if id.IsDrone() {
			drones = append(drones, id)
		} else {
			rescuers = append(rescuers, id)
		}
	}
	for index, handheld := range a.Handhelds {
		if a.coverages[index] == coverageNone && handheld.Position == (geo.Point{}) {
			lostRescuers = append(lostRescuers, handheld.ID)
		}
	}
	addFinding := func(kind string, ids []mesh.NodeID, noun, predicate string) {
		if len(ids) > 0 {
			findings = append(findings, finding{Kind: kind, Text: fold.FormatCount(len(ids), noun) + predicate, Names: a.formatNames(ids)})
		}
	}
	addFinding("gap", lostRescuers, "rescuer", " out of contact, with no known position")
	addFinding("unheard", drones, "drone", " never reported")
	addFinding("unheard", rescuers, "rescuer", " never reported")
	return findings
}
