package main

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/planner/capacity"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
	"github.com/vuhara/swarmnet/internal/testbed/model/trace"
)

// sampleTime is the time of the trace at which the positions are taken, during the load of a short run.
const sampleTime = 18 * time.Second

// describeScenario returns s as the planner sees a swarm. A positive uploadKB replaces the size of generated images.
func describeScenario(s *scenario.Scenario, uploadKB float64) (*capacity.Network, capacity.Load, error) {
	load := capacity.Load{
		JobsPerS: s.Jobs.Phases.GetRate(0), MessagesPerS: s.Messages.Phases.GetRate(0),
		UploadBytes: s.Jobs.GetMeanBytes(), WorkS: s.Jobs.WorkMS / 1000 / float64(s.Drones[0].Cores) / s.Drones[0].ComputeFactor,
	}
	if uploadKB > 0 {
		load.UploadBytes = 1000 * uploadKB
	}
	movement, err := trace.Generate(s)
	if err != nil {
		return nil, load, err
	}
	layout := capacity.Layout{CommandPost: s.CommandPost.At.Point(), Profile: s.GetWiFiProfile(), GroundLossDB: s.Radio.WiFi.GroundLossDB}
	for index := range s.GetDroneCount() {
		layout.Stations = append(layout.Stations, movement.GetPosition(mesh.DroneID(index), sampleTime))
	}
	for index := range s.GetHandheldCount() {
		id := mesh.HandheldID(index)
		group := s.GetHandheldGroup(id)
		layout.Users = append(layout.Users, capacity.User{Position: movement.GetPosition(id, sampleTime), Count: 1, JobWeight: group.JobWeight, MessageWeight: group.MessageWeight})
	}
	return capacity.NewNetwork(layout), load, nil
}
