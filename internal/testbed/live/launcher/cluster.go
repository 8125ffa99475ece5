package launcher

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"strings"
	"time"

	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/report"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

const (
	// DefaultBasePort is the base port of a multi-host run that names none.
	DefaultBasePort = 14000
	// minHostPause is the shortest gap in the launcher's own execution that counts as a paused host.
	minHostPause = time.Second
)

// Cluster describes the hosts of a run. The zero value is this host alone, on loopback. All fields
// but Index must be the same on every host.
type Cluster struct {
	Hosts []string // names or IPv4 addresses
	Index int      // of this host in Hosts
	// HandheldHostCount reserves the last hosts for the handheld processes. With zero, every host runs
	// its share of both the drones and the handhelds.
	HandheldHostCount int
	// AirHostCount reserves the first hosts for the channels of the Wi-Fi model. With zero, the first host runs all
	// channels beside its share of the nodes.
	AirHostCount int
	StartTime    time.Time // by the clock of the first host
	// BasePort is the first host's clock port, which the ports of the processes follow. Zero selects
	// free ports on a single host, and DefaultBasePort on several.
	BasePort uint16
	// Secret seeds the mission keys of a multi-host run.
	Secret string
}

func (c Cluster) isMultiHost() bool { return len(c.Hosts) > 1 }

func (c Cluster) getBasePort() uint16 {
	if len(c.Hosts) == 0 {
		return c.BasePort
	}
	return cmp.Or(c.BasePort, DefaultBasePort)
}

func (c Cluster) validate() error {
	switch hostCount := max(1, len(c.Hosts)); {
	case c.Index < 0 || c.Index >= hostCount:
		return fmt.Errorf("--host-index %d is outside the %d entries of --hosts", c.Index, len(c.Hosts))
	case c.HandheldHostCount < 0 || c.HandheldHostCount >= hostCount:
		return fmt.Errorf("--handheld-hosts %d must leave at least one of the %d hosts for drones", c.HandheldHostCount, hostCount)
	case c.AirHostCount < 0 || c.AirHostCount+c.HandheldHostCount >= hostCount:
		return fmt.Errorf("--air-hosts %d must leave at least one of the %d hosts for drones", c.AirHostCount, hostCount)
	case c.isMultiHost() && (c.StartTime.IsZero() || c.Secret == ""):
		return errors.New("a run on several hosts needs the same --start-time and --secret on each")
	}
	return nil
}

// assignHosts returns the host index of each process. Each host gets a consecutive range of the
// drones and of the handheld processes.
func (c Cluster) assignHosts(droneCount, processCount int) (hostIndexes []int) {
	nodeHostCount := len(c.Hosts) - c.AirHostCount
	droneHostCount, handheldHostCount := nodeHostCount-c.HandheldHostCount, cmp.Or(c.HandheldHostCount, nodeHostCount)
	for index := range droneCount {
		hostIndexes = append(hostIndexes, c.AirHostCount+index*droneHostCount/droneCount)
	}
	for index := range processCount - droneCount {
		hostIndexes = append(hostIndexes, len(c.Hosts)-handheldHostCount+index*handheldHostCount/(processCount-droneCount))
	}
	return hostIndexes
}

// getAirHost returns the index of the host that runs a channel of the Wi-Fi model.
func (c Cluster) getAirHost(channelIndex int) int { return channelIndex % max(1, c.AirHostCount) }

func (c Cluster) resolveHosts(ctx context.Context) (addresses []netip.Addr, err error) {
	for _, host := range c.Hosts {
		resolved, err := net.DefaultResolver.LookupNetIP(ctx, "ip4", strings.TrimSpace(host))
		if err != nil {
			return nil, fmt.Errorf("--hosts: %w", err)
		}
		addresses = append(addresses, resolved[0].Unmap())
	}
	return addresses, nil
}

// createMission returns random keys on a single host, and the same keys on each of several.
func (c Cluster) createMission(devices []identity.Device) (*identity.Mission, error) {
	if !c.isMultiHost() {
		return identity.NewMission(devices)
	}
	digest := sha256.Sum256(fmt.Appendf(nil, "%d %s", c.StartTime.UnixNano(), c.Secret))
	return identity.GenerateMission(binary.LittleEndian.Uint64(digest[:]), devices)
}

// recordRejoin records the crash and the restart of all processes of a host that lost power, or the
// restart alone on a host that replaces a destroyed one.
func (l *launcher) recordRejoin() error {
	l.record.LoadStart = l.getMinWarmUp()
	lastSampleAt := history.Never
	if err := history.ReadFile(l.getHostFile(sampleDirectory, "jsonl"), func(sample report.Sample) { lastSampleAt = sample.Time }); err != nil {
		return err
	}
	if lastSampleAt == history.Never {
		l.record.ReplacedAt = history.ToMicros(l.getLoadTime())
		l.addWarning("joined at %.1f s without earlier output, so copies on %v before then cannot be verified", l.getLoadTime().Seconds(), l.record.Drones)
	}
	for _, child := range l.children {
		if lastSampleAt != history.Never {
			l.recordFault(scenario.Event{Kind: scenario.GetKillKind(child.First)}, child.GetNodes(), lastSampleAt.Duration())
		}
		restart := scenario.Event{Kind: scenario.EventRestart, Disk: scenario.DiskSame}
		if _, err := os.Stat(l.getDataDirectory(child)); err != nil {
			restart.Disk = scenario.DiskEmpty
		}
		l.recordFault(restart, child.GetNodes(), l.getLoadTime())
	}
	return nil
}

// recordHostPause records a pause of this host's drones if the launcher itself did not run since idleSince.
func (l *launcher) recordHostPause(idleSince time.Duration) {
	if gap := l.getTraceTime() - idleSince; gap >= minHostPause && l.Cluster.isMultiHost() && l.record.LoadStart > 0 && idleSince > l.record.LoadStart {
		l.addWarning("the whole host was paused for %.1f s", gap.Seconds())
		l.recordFault(scenario.Event{Kind: scenario.EventPause, ForS: scenario.Seconds(gap.Seconds())}, l.record.Drones, idleSince-l.record.LoadStart)
	}
}
