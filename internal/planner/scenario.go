package planner

import (
	"fmt"
	"math"

	"go.yaml.in/yaml/v4"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

const (
	scenarioDurationS = 30
	// The walking speed and the blockages are those of the reference scenario wifi.yaml.
	walkMPS, blockagesPerMinute = 0.8, 1.5
)

// encodeScenario returns the plan as a scenario file. Its generated images have the size of an upload, so it needs no other file.
func (p *Plan) encodeScenario() ([]byte, error) {
	type object = map[string]any
	size := geo.Point{X: math.Ceil(p.area.Size.X), Y: math.Ceil(p.area.Size.Y)}
	convertPoint := func(point geo.Point) scenario.Position { // a scenario has no place outside its area
		point = scenario.Region{0, 0, size.X, size.Y}.Clamp(point)
		return scenario.Position{math.Round(point.X), math.Round(point.Y)}
	}
	var drones, handhelds []object
	for index, station := range p.network.Stations {
		at := convertPoint(station)
		drones = append(drones, object{
			"name": fmt.Sprint("station-", mesh.DroneID(index)), "count": 1, "speed_mps": []int{0, 0}, "region": scenario.Region{at[0], at[1], at[0], at[1]}, "cores": p.request.Fleet.Cores,
		})
	}
	for index, g := range p.groups {
		handhelds = append(handhelds, object{
			"name": fmt.Sprint(g.kind, "-", index), "count": g.count, "walk_mps": walkMPS, "job_weight": g.jobWeight, "message_weight": g.messageWeight,
			"placement": object{"kind": scenario.PlacementPoint, "at": convertPoint(g.center), "radius_m": g.radiusM},
		})
	}
	load := p.request.Load
	var root yaml.Node
	err := root.Encode(object{
		"duration_s": scenarioDurationS, "origin": p.area.Origin, "area": scenario.Area{WidthM: size.X, HeightM: size.Y},
		"command_post": scenario.CommandPost{At: convertPoint(p.network.CommandPost)}, "drones": drones, "handhelds": handhelds,
		"jobs":     object{"size_kb": []object{{"value": load.UploadKB}}, "work_ms": load.WorkMS, "phases": []object{{"per_s": load.JobsPerS}}},
		"messages": object{"phases": []object{{"per_s": load.MessagesPerS}}},
		"radio":    object{"wifi": p.channels.model, "drone": object{"blockages_per_minute": blockagesPerMinute}},
	})
	if err != nil {
		return nil, err
	}
	setFlowStyle(&root, false)
	content, err := yaml.Marshal(&root)
	return append([]byte("# Written by swarmnet plan. Run it with swarmnet simulate.\n"), content...), err
}

// setFlowStyle puts each element of a list on one line.
func setFlowStyle(node *yaml.Node, isElement bool) {
	if isElement || node.Kind == yaml.SequenceNode && len(node.Content) > 0 && node.Content[0].Kind == yaml.ScalarNode {
		node.Style = yaml.FlowStyle
		return
	}
	for _, child := range node.Content {
		setFlowStyle(child, node.Kind == yaml.SequenceNode)
	}
}
