package peer

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"runtime"

	"golang.org/x/sys/unix"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/live/emulator"
	"github.com/vuhara/swarmnet/internal/testbed/model/channel"
)

// configureKernel sets parameters that belong to the process's own network namespace.
func (p *process) configureKernel() (err error) {
	for name, value := range map[string]any{
		"tcp_congestion_control": p.CongestionControl, "tcp_rto_min_us": p.MinRTO.Microseconds(), "tcp_rto_max_ms": p.MaxRTO.Milliseconds(),
		"tcp_slow_start_after_idle": 0, "tcp_no_metrics_save": 1, "tcp_thin_linear_timeouts": 1, "tcp_retries2": 100,
		"tcp_wmem": "4096 1048576 4194304", "tcp_rmem": "4096 1048576 6291456",
		"conf/all/rp_filter": 0, "conf/default/rp_filter": 0, "conf/all/send_redirects": 0, "conf/default/send_redirects": 0,
	} {
		err = errors.Join(err, os.WriteFile("/proc/sys/net/ipv4/"+name, fmt.Append(nil, value), 0))
	}
	return err
}

func (p *process) getEmulatorConfig() emulator.Config {
	return emulator.Config{
		Model: channel.NewModel(p.scenario, p.trace), Nodes: p.nodes, Now: p.getTraceTime, AirAddresses: p.listChannelAddresses(),
		Locate: func(id mesh.NodeID) netip.AddrPort {
			index := id.Index()
			if id.IsHandheld() {
				index = p.trace.DroneCount + index/handheldsPerProcess
			}
			return netip.AddrPortFrom(p.Backplane, uint16(firstBackplanePort+index))
		},
	}
}

// startEmulator binds the emulator's socket in the launcher's namespace, which the software under test cannot reach.
func (p *process) startEmulator() error {
	runtime.LockOSThread()
	ownNamespace, err := unix.Open("/proc/thread-self/ns/net", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	if err := unix.Setns(parentNamespaceDescriptor, unix.CLONE_NEWNET); err != nil {
		return err
	}
	p.emulator, err = emulator.New(p.getEmulatorConfig())
	if err := errors.Join(err, unix.Setns(ownNamespace, unix.CLONE_NEWNET), unix.Close(ownNamespace), unix.Close(parentNamespaceDescriptor)); err != nil {
		return err
	}
	runtime.UnlockOSThread()
	p.loop.BeforeTick(func() { p.failOnError(p.emulator.Receive()) })
	p.loop.AfterTick(func() { p.failOnError(p.emulator.Transmit()) })
	p.loop.After(-p.getLoadTime(), p.emulator.ResetLag)
	return nil
}
