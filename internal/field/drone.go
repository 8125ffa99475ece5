package field

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"time"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/field/autopilot"
	"github.com/vuhara/swarmnet/internal/field/camera"
	"github.com/vuhara/swarmnet/internal/node/assembly"
	"github.com/vuhara/swarmnet/internal/ui/httpserver"
	"github.com/vuhara/swarmnet/internal/ui/monitor"
)

const (
	supervisionInterval = 50 * time.Millisecond
	// resumeDelay is how long the reason for a hand-over must be absent before the drone takes work again.
	resumeDelay = 5 * time.Second
)

// errResume stops a drained node so that a new incarnation can replace it; a drain cannot be undone.
var errResume = errors.New("the reason for the hand-over has ended")

// errIncompleteHandOver ends a drone whose data directory may hold the only copy of an acknowledged item.
var errIncompleteHandOver = errors.New("the hand-over did not finish")

// RunDrone runs a drone until ctx ends, and then hands its copies over. It returns an error if any remain.
func RunDrone(ctx context.Context, config DroneConfig, logger *slog.Logger) error {
	poses := &camera.PoseHistory{Mount: config.CameraMount} // images wait through a hand-over
	for {
		err := runProcess(config.Config, true, logger, func(p *process) error { return assembleDrone(ctx, p, config, poses) })
		if !errors.Is(err, errResume) {
			return err
		}
	}
}

// droneSupervisor starts the hand-over before a landing or a shutdown.
type droneSupervisor struct {
	*process
	shutdown context.Context
	node     *assembly.Drone
	vehicle  *autopilot.Vehicle // nil without an autopilot

	reason       string        // of the hand-over; empty until it starts
	reasonTime   time.Duration // when a reason was last present
	isHandedOver bool
	isStopping   bool
}

func assembleDrone(shutdown context.Context, p *process, config DroneConfig, poses *camera.PoseHistory) error {
	s := &droneSupervisor{process: p, shutdown: shutdown}
	var navigator geo.Navigator = p.newFixNavigator(config.Position)
	if config.Autopilot.Endpoint != "" {
		var err error
		s.vehicle, err = p.startAutopilot(config.Autopilot, config.MissionDirectory)
		if err != nil {
			return err
		}
		navigator = s.vehicle
	}
	runner, err := executor.NewRunner(executor.RunnerConfig{Post: p.loop.Post, CoreCount: cmp.Or(config.Cores, executor.CountSpareCores()), Commands: p.selectJobKinds(config)})
	if err != nil {
		return err
	}
	p.closers = append(p.closers, func() error {
		runner.Close()
		return nil
	})
	stackConfig := p.newStackConfig(config.Config, navigator)
	stackConfig.IsFixed = config.Position != nil
	if config.Camera != "" {
		if err := assembleCamera(p, config, &stackConfig, s.vehicle, poses); err != nil {
			return err
		}
	}
	s.node, err = assembly.NewDrone(stackConfig, runner)
	if err != nil {
		return err
	}
	p.addNode(s.node, p.environment)
	p.loop.Every(supervisionInterval, s.superviseDrone)
	if config.Monitor != "" {
		listener, err := httpserver.Listen(config.Monitor, httpserver.MaxConnectionCount)
		if err != nil {
			return err
		}
		routes := p.getDroneRoutes(config.API.TokenFile)
		p.startTask(func(ctx context.Context) error { return monitor.Serve(ctx, listener, s.getSample, routes, p.logger) })
	}
	return nil
}

func (s *droneSupervisor) superviseDrone() {
	now, reason := s.loop.Clock().Now(), ""
	if s.vehicle != nil {
		reason = s.vehicle.GetHandOverReason()
		s.environment.SetFault("autopilot", s.vehicle.GetFault())
	}
	if s.shutdown.Err() != nil {
		reason = "shutdown"
		if !s.isStopping {
			s.isStopping = true
			s.loop.After(assembly.DrainTimeout, s.abandonHandOver)
		}
	}
	if reason != "" {
		if s.reason == "" {
			s.logger.Info("hand-over started", "reason", reason)
			s.node.Drain()
		}
		s.reason, s.reasonTime = reason, now
	}
	if s.node.IsDrained() && !s.isHandedOver {
		s.isHandedOver = true
		s.logger.Info("hand-over finished")
	}
	switch {
	case s.isStopping && s.node.IsDrained():
		s.stop(nil)
	case s.reason != "" && now-s.reasonTime >= resumeDelay:
		s.logger.Info("resuming work")
		s.stop(errResume)
	}
}

// abandonHandOver stops the drone at the timeout. A confirmed partner is no excuse, because it may be stopping too.
func (s *droneSupervisor) abandonHandOver() {
	if s.node.IsDrained() {
		s.superviseDrone() // stops the drone without an error
		return
	}
	copyCount := s.node.GetSnapshot().CopyCount
	s.logger.Warn("stopping before the hand-over finished", "timeout", assembly.DrainTimeout.String(), "copies", copyCount)
	s.stop(fmt.Errorf("%w within %v: the data directory still holds jobs, messages or pictures (copy count %d), and may have their only copies; "+
		"keep it, and start this drone again near two other drones", errIncompleteHandOver, assembly.DrainTimeout, copyCount))
}

// getSample implements monitor.Source.
func (s *droneSupervisor) getSample(ctx context.Context) (sample mesh.Sample, err error) {
	err = s.loop.Call(ctx, func() {
		snapshot := s.node.GetSnapshot()
		sample = mesh.Sample{Counters: maps.Clone(s.environment.Counters), Faults: maps.Clone(s.environment.Faults), Limitations: s.environment.Limitations, Gauges: map[string]float64{
			"neighbor_drones":    float64(snapshot.NeighborCount),
			"neighbor_handhelds": float64(len(s.node.Router.GetHandheldLinks())),
			"copies":             float64(snapshot.CopyCount),
			"unconfirmed_copies": float64(snapshot.UnconfirmedCount),
			"held_jobs":          float64(snapshot.HeldJobCount),
			"stored_bytes":       float64(snapshot.StoredBytes),
			"revoked_devices":    float64(s.keyring.GetRevocationCount()),
		}}
		sample.Versions, sample.Unreadable = s.environment.Versions, maps.Clone(s.environment.Unreadable)
		if s.vehicle != nil && s.vehicle.GetBatteryPercent() >= 0 {
			sample.Gauges["battery_percent"] = float64(s.vehicle.GetBatteryPercent())
		}
		switch {
		case s.isHandedOver:
			sample.NotReady = "handed over: " + s.reason
		case s.reason != "":
			sample.NotReady = "handing over: " + s.reason
		case snapshot.NeighborCount == 0:
			sample.NotReady = "no link to another drone"
		}
	})
	return sample, err
}
