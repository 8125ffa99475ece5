package console

import (
	"fmt"
	"net/http"
	"time"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
)

const isolationDuration = 20 * time.Second

// Controls injects faults into an emulated swarm. Its methods are called from any goroutine.
type Controls interface {
	KillDrone(id mesh.NodeID) error
	RestartDrone(id mesh.NodeID) error
	IsolateDrone(id mesh.NodeID, duration time.Duration) error
	StartStorm() error
	GatherCrowd(at geo.Point) error
}

type controlRequest struct {
	Action string      `json:"action"`
	Drone  mesh.NodeID `json:"drone"`
	At     *point      `json:"at"`
}

func (c *Console) serveControl(writer http.ResponseWriter, request *http.Request) error {
	control, err := readRequest[controlRequest](request)
	if err != nil {
		return err
	}
	err = control.applyToControls(c.config.Controls)
	if err != nil {
		return fmt.Errorf("%w: %w", errBadRequest, err)
	}
	writer.WriteHeader(http.StatusNoContent)
	return nil
}

func (r controlRequest) applyToControls(controls Controls) error {
	switch {
	case r.Action == "storm":
		return controls.StartStorm()
	case r.Action == "crowd" && r.At != nil:
		return controls.GatherCrowd(geo.Point(*r.At))
	case r.Action == "kill" && r.Drone.IsDrone():
		return controls.KillDrone(r.Drone)
	case r.Action == "restart" && r.Drone.IsDrone():
		return controls.RestartDrone(r.Drone)
	case r.Action == "isolate" && r.Drone.IsDrone():
		return controls.IsolateDrone(r.Drone, isolationDuration)
	}
	return fmt.Errorf(`invalid action %q: expected storm, crowd with "at", or kill, restart or isolate with "drone"`, r.Action)
}
