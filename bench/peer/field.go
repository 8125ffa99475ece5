package peer

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/bluenviron/gomavlib/v3"
	"github.com/bluenviron/gomavlib/v3/pkg/dialects/common"

	"github.com/vuhara/swarmnet/bench/tunnel"
	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/testbed/model/workload"
)

const (
	missionDirectoryName = "mission"
	autopilotAddress     = "127.0.0.1:14550"
	monitorAddress       = "127.0.0.1:8470"
	sensorInterval       = 200 * time.Millisecond
	// checksumKind takes random bytes, which cannot be compressed, and little processor time.
	checksumKind = "checksum"
)

var bandNames = [...]string{meshBand: "mesh", accessBand: "access"}

func getBandAddress(id mesh.NodeID, band int) netip.Addr {
	return netip.AddrFrom4([4]byte{10, byte(1 + band), byte(id >> 8), byte(id)})
}

func (p *process) saveMission(directory string) error {
	mission, err := identity.GenerateMission(p.scenario.Seed, workload.ListDevices(p.scenario, p.trace.GetPosition))
	if err != nil {
		return err
	}
	mission.Roster.Origin = p.scenario.Origin
	return mission.Save(filepath.Join(directory, missionDirectoryName))
}

// startField runs the swarmnet executable in field mode, with default settings, on TAP devices that lead to ns-3.
func (p *process) startField() error {
	id, commands := p.nodes[0], []string{"link set lo up"}
	for _, band := range listBands(id) {
		name := bandNames[band]
		descriptor, err := tunnel.OpenTAP(name)
		if err != nil {
			return err
		}
		if err := p.attachToAir(band, descriptor); err != nil {
			return err
		}
		commands = append(commands, fmt.Sprintf("link set %s address %s addrgenmode none", name, tunnel.AppendHardwareAddress(nil, id)),
			fmt.Sprintf("address add %s/16 broadcast + dev %s", getBandAddress(id, band), name), "link set "+name+" up")
	}
	if err := errors.Join(tunnel.RunIPCommands(commands), p.writeSignalFile(), os.Setenv(client.ProfileVariable, filepath.Join(p.directory, "profile.json"))); err != nil {
		return err
	}
	p.loop.Every(sensorInterval, func() { p.failOnError(p.writeSignalFile()) })
	p.loop.After(p.scenario.DurationS.Duration()-p.getLoadTime(), func() { go p.saveMetrics() })
	configuration := fmt.Sprintf("id: %s\nmission_directory: ../%s\ndata_directory: %s\n", id, missionDirectoryName, dataDirectoryName)
	sensors := fmt.Sprintf("signal_file: signal, survey_file: ../%s.survey-%d", signalFileName, slices.Index(slices.Concat(p.listProcesses()...), id))
	if id.IsHandheld() {
		latitude, longitude := p.getCoordinate()
		go p.offerFieldLoad()
		return p.startDaemon("swarmnet", configuration+fmt.Sprintf("position: {latitude: %f, longitude: %f}\nradio: {access_interfaces: [access], %s}\n", latitude, longitude, sensors),
			p.Swarmnet, "handhelds", "--config")
	}
	return errors.Join(p.startAutopilot(), p.startDaemon("swarmnet", configuration+fmt.Sprintf(`radio: {mesh_interfaces: [mesh], access_interfaces: [access], %s}
autopilot: {endpoint: "udpin:%s"}
monitor: %s
job_kinds: [{kind: %s, command: [sha256sum]}]
`, sensors, autopilotAddress, monitorAddress, checksumKind), p.Swarmnet, "drone", "--config"))
}

func (p *process) getCoordinate() (latitude, longitude float64) {
	return p.scenario.Origin.Unproject(p.trace.GetPosition(p.nodes[0], p.getTraceTime()))
}

// writeSignalFile reports the nodes in range, as a radio's own tool would.
func (p *process) writeSignalFile() error {
	self, path := p.nodes[0], filepath.Join(p.directory, "signal")
	var lines []byte
	for _, neighbor := range slices.Concat(p.listProcesses()...) {
		band := accessBand
		if self.IsDrone() && neighbor.IsDrone() {
			band = meshBand
		}
		if level := p.measureSignal(neighbor, band); neighbor != self && (self.IsDrone() || neighbor.IsDrone()) && level > sensitivityDBm-10 {
			lines = fmt.Appendf(lines, "%s %.1f\n", getBandAddress(neighbor, band), level)
		}
	}
	return errors.Join(os.WriteFile(path+".new", lines, 0o644), os.Rename(path+".new", path))
}

// startAutopilot reports the drone's flight over MAVLink. It has no mission to download.
func (p *process) startAutopilot() error {
	node := &gomavlib.Node{
		Endpoints: []gomavlib.EndpointConf{gomavlib.EndpointUDPClient{Address: autopilotAddress}},
		Dialect:   common.Dialect, OutVersion: gomavlib.V2, OutSystemID: 1, HeartbeatDisable: true,
	}
	if err := node.Initialize(); err != nil {
		return err
	}
	go func() {
		for range node.Events() {
		}
	}()
	navigator := p.trace.NewNavigator(p.nodes[0], p.getTraceTime)
	p.loop.Every(sensorInterval, func() {
		fix := navigator.GetFix()
		latitude, longitude := p.scenario.Origin.Unproject(fix.Position)
		p.failOnError(errors.Join(
			node.WriteMessageAll(&common.MessageHeartbeat{Type: common.MAV_TYPE_QUADROTOR, Autopilot: common.MAV_AUTOPILOT_ARDUPILOTMEGA, BaseMode: common.MAV_MODE_FLAG_SAFETY_ARMED}),
			node.WriteMessageAll(&common.MessageGlobalPositionInt{
				Lat: int32(latitude * 1e7), Lon: int32(longitude * 1e7), Vx: int16(fix.Velocity.Y * 100), Vy: int16(fix.Velocity.X * 100),
			})))
	})
	return nil
}
