package peer

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/vuhara/swarmnet/bench/tunnel"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/testbed/model/trace"
)

const (
	// airDescriptor is the file descriptor, in a node process, of the socket that hands radios to wifi/air.cc.
	airDescriptor = parentNamespaceDescriptor + 1
	// sensitivityDBm is ns-3's threshold of preamble detection, which a margin of 0 dB maps to.
	sensitivityDBm = -82
	// rawEtherType is IEEE 802's local experimental type.
	rawEtherType   = 0x88b5
	signalFileName = "signal.bin"

	meshBand, accessBand = 0, 1
)

// listBands returns the bands on which a node has a radio.
func listBands(id mesh.NodeID) []int {
	if id.IsDrone() {
		return []int{meshBand, accessBand}
	}
	return []int{accessBand}
}

// getSignal returns the power at which two nodes receive each other on a band, in dBm.
func (p *process) getSignal(a, b mesh.NodeID, band int, step trace.Step) float64 {
	marginDB := p.trace.GetMargin(a, b, step)
	if band == accessBand && a.IsDrone() && b.IsDrone() {
		marginDB += 10 * p.trace.Access.PathLossExponent * math.Log10(p.trace.Access.RangeM/p.trace.Mesh.RangeM)
	}
	return sensitivityDBm + min(marginDB, 50)
}

// measureSignal returns the present signal level of a neighbor with the noise of a driver's report.
func (p *process) measureSignal(neighbor mesh.NodeID, band int) float64 {
	return p.getSignal(p.nodes[0], neighbor, band, p.trace.GetStep(p.getTraceTime())) + p.trace.Mesh.SignalNoiseDB*rand.NormFloat64()
}

// startAir starts ns-3 for the whole run. It returns the socket for airDescriptor, and a function that
// waits for the p99 of ns-3's lag in ms.
func (p *process) startAir(ctx context.Context, directory string) (socket *os.File, waitForLag func() (float64, error), err error) {
	ids := slices.Concat(p.listProcesses()...)
	var values []float32
	for at := -p.Setup; at < p.scenario.DurationS.Duration()+p.Drain; at += trace.StepDuration {
		traceTime := p.toTraceTime(at)
		for _, id := range ids {
			position := p.trace.GetPosition(id, traceTime)
			values = append(values, float32(position.X), float32(position.Y))
		}
		for _, band := range []int{meshBand, accessBand} {
			for _, a := range ids {
				for _, b := range ids {
					values = append(values, float32(p.getSignal(a, b, band, p.trace.GetStep(traceTime))))
				}
			}
		}
	}
	content, err := binary.Append(nil, binary.NativeEndian, values)
	if err != nil {
		return nil, nil, err
	}
	path := filepath.Join(directory, signalFileName)
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	err = errors.Join(err, os.WriteFile(path, content, 0o644))
	if err != nil {
		return nil, nil, err
	}
	var output bytes.Buffer
	command := exec.CommandContext(ctx, p.Air, path, fmt.Sprint(len(ids)), fmt.Sprint(p.trace.DroneCount),
		fmt.Sprint(p.LoadStart.Add(-p.Setup).UnixNano()), fmt.Sprint(max(p.trace.Mesh.RangeM, p.trace.Access.RangeM)*trace.NearbyRangeFactor))
	command.ExtraFiles, command.Stdout, command.Stderr = []*os.File{os.NewFile(uintptr(descriptors[0]), "air")}, &output, os.Stderr
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := errors.Join(command.Start(), command.ExtraFiles[0].Close()); err != nil {
		return nil, nil, err
	}
	// ns-3 is the radio, so it must not wait for the software under test.
	err = unix.Setpriority(unix.PRIO_PROCESS, command.Process.Pid, tickNiceness)
	return os.NewFile(uintptr(descriptors[1]), "air"), func() (float64, error) {
		if err := errors.Join(command.Wait(), os.Remove(path)); err != nil {
			return 0, fmt.Errorf("%s: %w", p.Air, err)
		}
		return strconv.ParseFloat(strings.TrimSpace(output.String()), 64)
	}, err
}

// attachToAir makes the Ethernet frames of descriptor travel on the node's radio for band.
func (p *process) attachToAir(band, descriptor int) error {
	id := p.nodes[0]
	nodeIndex := slices.Index(slices.Concat(p.listProcesses()...), id)
	header := binary.NativeEndian.AppendUint32(binary.NativeEndian.AppendUint32(nil, uint32(nodeIndex)), uint32(band))
	return unix.Sendmsg(airDescriptor, tunnel.AppendHardwareAddress(header, id), unix.UnixRights(descriptor), nil, 0)
}

// frameRadio is a radio.Radio on ns-3 that sends each packet as one frame, with no IP header and no ARP.
type frameRadio struct {
	*process
	descriptors [2]int // by band
	buffer      []byte
}

func (p *process) openFrameRadio() (*frameRadio, error) {
	r := &frameRadio{process: p, buffer: make([]byte, tunnel.EthernetHeaderBytes+radio.MTU)}
	for _, band := range listBands(p.nodes[0]) {
		pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
		if err != nil {
			return nil, err
		}
		r.descriptors[band] = pair[0]
		if err := errors.Join(p.attachToAir(band, pair[1]), unix.Close(pair[1])); err != nil {
			return nil, err
		}
	}
	return r, nil
}

func (r *frameRadio) Send(destination radio.Address, data []byte, _ radio.Marking) {
	self, band := r.nodes[0], accessBand
	frame := tunnel.AppendHardwareAddress(nil, mesh.NodeID(destination))
	if destination == radio.BroadcastMesh || destination == radio.BroadcastAccess {
		frame = bytes.Repeat([]byte{0xff}, len(frame))
	}
	if destination == radio.BroadcastMesh || self.IsDrone() && mesh.NodeID(destination).IsDrone() {
		band = meshBand
	}
	frame = binary.BigEndian.AppendUint16(tunnel.AppendHardwareAddress(frame, self), rawEtherType)
	_, _ = unix.Write(r.descriptors[band], append(frame, data...)) // a full queue drops the packet
}

func (r *frameRadio) Poll(receive func(radio.Packet)) {
	self := r.nodes[0]
	for _, band := range listBands(self) {
		for {
			length, err := unix.Read(r.descriptors[band], r.buffer)
			if err != nil || length <= tunnel.EthernetHeaderBytes {
				break
			}
			// On the access band, a node also hears the nodes of its own kind.
			if source := mesh.NodeID(binary.BigEndian.Uint32(r.buffer[8:])); band == meshBand || source.IsDrone() != self.IsDrone() {
				receive(radio.Packet{Source: radio.Address(source), HasSignal: true, SignalDBm: r.measureSignal(source, band), Data: r.buffer[tunnel.EthernetHeaderBytes:length]})
			}
		}
	}
}
