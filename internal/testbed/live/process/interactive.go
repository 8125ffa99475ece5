package process

import (
	"errors"
	"fmt"
	"time"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
	"github.com/vuhara/swarmnet/internal/ui/api"
	"github.com/vuhara/swarmnet/internal/ui/console"
	"github.com/vuhara/swarmnet/internal/ui/tak"
)

// serveAPI serves the HTTP API and the web pages of the process's handhelds until the process stops.
func (h *handheldRole) serveAPI() error {
	p := h.process
	server, err := api.Listen(api.Config{
		Service: h.service, Address: p.APIAddress, Token: p.Interactive.Token, Logger: p.logger,
		AuthorityFile:   p.DataDirectory + "-https-authority.pem",
		VideoPathPrefix: p.DataDirectory + "-videos-",
		MapDirectory:    p.Interactive.MapDirectory,
	})
	if err != nil {
		return err
	}
	for index, node := range h.nodes {
		if node.Telemetry != nil {
			handheld := h.service.GetHandhelds()[index]
			console.Register(server, console.Config{Loop: p.loop, Telemetry: node.Telemetry, Handheld: handheld, Attachments: handheld.Attachments, Incidents: server.GetIncidentLog(handheld), Controls: Controls{p}})
		}
	}
	p.apiURL = server.GetURL()
	go func() { p.stopOnError(server.Serve(p.ctx)) }()
	return h.serveTAK(server)
}

// serveTAK gives the first two handhelds of the swarm a TAK gateway each, so that two clients can talk.
func (h *handheldRole) serveTAK(server *api.Server) error {
	p := h.process
	for index, handheld := range h.service.GetHandhelds() {
		if !p.Interactive.HasTAK || p.Self.First.Index()+index >= 2 {
			break
		}
		config := tak.Config{Handheld: handheld, Incidents: server.GetIncidentLog(handheld), Address: "127.0.0.1:0", CredentialDirectory: p.Interactive.TAKDirectory, Logger: p.logger}
		if config.CredentialDirectory == "" {
			config.Protocol = tak.ProtocolTCP
		}
		gateway, err := tak.Listen(config)
		if err != nil {
			return err
		}
		p.takAddresses = append(p.takAddresses, gateway.GetAddress())
		go func() { p.stopOnError(gateway.Serve(p.ctx)) }()
	}
	return nil
}

// Controls injects faults into the swarm of `swarmnet up`. Its methods are safe on any goroutine, and
// return once the request is on its way to the launcher.
type Controls struct{ process *process }

// KillDrone sends SIGKILL to a drone.
func (c Controls) KillDrone(id mesh.NodeID) error {
	return c.sendDroneEvent(id, scenario.Event{Kind: scenario.EventKill})
}

// RestartDrone starts a drone again with the same disk.
func (c Controls) RestartDrone(id mesh.NodeID) error {
	return c.sendDroneEvent(id, scenario.Event{Kind: scenario.EventRestart, Disk: scenario.DiskSame})
}

// IsolateDrone drops all links of a drone for duration.
func (c Controls) IsolateDrone(id mesh.NodeID, duration time.Duration) error {
	return c.sendDroneEvent(id, scenario.Event{Kind: scenario.EventIsolate, Links: scenario.LinksAll, ForS: scenario.Seconds(duration.Seconds())})
}

// StartStorm flips 30% of the mesh links within one second, for five seconds.
func (c Controls) StartStorm() error {
	return c.sendRequest(Request{Event: &scenario.Event{Kind: scenario.EventLinkStorm, Fraction: 0.3, WindowS: 1, ForS: 5}})
}

// GatherCrowd makes the handhelds nearest to a point offer, for 20 s, the job load of 400 rescuers.
func (c Controls) GatherCrowd(at geo.Point) error { return c.sendRequest(Request{CrowdAt: &at}) }

func (c Controls) sendDroneEvent(id mesh.NodeID, event scenario.Event) error {
	if c.process.scenario.GetDroneGroup(id) == nil {
		return fmt.Errorf("the scenario has no drone %q", id)
	}
	return c.sendRequest(Request{Event: &event, Drone: id})
}

func (c Controls) sendRequest(request Request) error {
	select {
	case c.process.statuses <- Status{Request: &request}:
		return nil
	default:
		return errors.New("the launcher is not reading requests")
	}
}
