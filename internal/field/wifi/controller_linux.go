package wifi

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mdlayher/netlink"
	rtnetlink "github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/vuhara/swarmnet/internal/net/radio"
)

const (
	// checkInterval is below the 2 s for which a finished check for radar stays valid.
	checkInterval = 500 * time.Millisecond
	// A handheld peers when it hears a drone's beacon, so each handover waits for one. All other beacons are
	// rare, because 150 of them every 100 TU would fill half of a channel.
	accessBeaconIntervalTU, beaconIntervalTU = 100, 1000
)

// hardwarePrefix precedes a radio's IPv4 address in its hardware address. A peer's first packet thus needs no ARP request.
var hardwarePrefix = []byte{0x02, 0x73}

// errListeningForRadar is no fault: the node runs without the radio meanwhile.
var errListeningForRadar = errors.New("listens for radar before it sends")

// controller keeps one interface in the state that the node last requested.
type controller struct {
	kernel           *kernel
	role             radio.Role
	interfaceName    string
	channels         []radio.ChannelInfo
	beaconIntervalTU uint32
	changes          chan struct{}
	overhear         func(*Datagram)

	requested atomic.Pointer[radio.Settings] // nil until a node has connected
	// interfaceIndex and wiphyIndex select the kernel's events.
	interfaceIndex, wiphyIndex atomic.Int64
	hasRadar                   atomic.Bool

	joined radio.Settings // only its channel and width; zero while the radio is off
	// applied holds the attributes that each of parameters last sent, and failures the errors of those commands.
	applied  [len(parameters)][]byte
	failures [len(parameters)]error
	// monitor is nil unless the node overhears, and monitorErr says why it cannot.
	monitor    *monitor
	monitorErr error

	mutex  sync.Mutex
	status status
}

// run reconciles after each change and each checkInterval, and then calls publish.
func (c *controller) run(ctx context.Context, publish func()) error {
	ticker := time.NewTicker(checkInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return errors.Join(c.stopMonitor(), c.kernel.Close())
		case <-ticker.C:
		case <-c.changes:
		}
		if settings := c.requested.Load(); settings != nil {
			hasRadar := c.hasRadar.Swap(false)
			c.recordStatus(c.reconcile(*settings, hasRadar), hasRadar)
			publish()
		}
	}
}

func (c *controller) recordStatus(err error, hasRadar bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.status = status{HasNewRadar: c.status.HasNewRadar || hasRadar}
	if errors.Is(err, errListeningForRadar) {
		c.status.Limitations = []string{err.Error()}
	} else if err != nil {
		c.status.Fault = err.Error()
	}
	for index, failure := range c.failures {
		if failure != nil {
			c.status.Limitations = append(c.status.Limitations, "the driver does not set the "+parameters[index].name)
		}
	}
	if c.monitorErr != nil {
		c.status.Limitations = append(c.status.Limitations, "no overhearing: "+c.monitorErr.Error())
	}
}

func (c *controller) takeStatus() status {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	current := c.status
	c.status.HasNewRadar = false
	return current
}

func (c *controller) reconcile(settings radio.Settings, hasRadar bool) error {
	channel, err := findChannel(c.channels, settings)
	if err != nil {
		return err
	}
	link, err := c.prepareInterface()
	if err != nil {
		return err
	}
	tuning := radio.Settings{Channel: settings.Channel, WidthMHz: settings.WidthMHz}
	// A mesh point has a carrier exactly while it is joined. The kernel refuses a join on a channel that a radar has barred.
	if hasCarrier := link.RawFlags&unix.IFF_LOWER_UP != 0; hasCarrier && (tuning != c.joined || hasRadar || settings.Channel == 0) {
		if err := c.kernel.leaveMesh(link.Index); err != nil {
			return fmt.Errorf("leave the mesh: %w", err)
		}
		c.joined = radio.Settings{}
	} else if !hasCarrier {
		c.joined = radio.Settings{}
	}
	if settings.Channel == 0 || hasRadar {
		return nil
	}
	if c.joined != tuning {
		if err := c.joinChannel(link.Index, settings, channel); err != nil {
			return err
		}
		c.joined = tuning
	}
	if err := c.applyParameters(link.Index, settings, false); err != nil {
		return errors.Join(err, c.kernel.leaveMesh(link.Index))
	}
	return c.updateMonitor(link, settings.IsMonitoring)
}

// prepareInterface makes the interface a mesh point that is up, and whose hardware address holds its IPv4 address.
func (c *controller) prepareInterface() (*rtnetlink.LinkAttrs, error) {
	link, err := rtnetlink.LinkByName(c.interfaceName)
	if err != nil {
		return nil, fmt.Errorf("find the interface: %w", err)
	}
	current := link.Attrs()
	attributes, err := c.kernel.queryAttributes(unix.NL80211_CMD_GET_INTERFACE, current.Index)
	if err != nil {
		return nil, fmt.Errorf("the interface is no Wi-Fi radio: %w", err)
	}
	c.interfaceIndex.Store(int64(current.Index))
	c.wiphyIndex.Store(int64(decodeUint32(attributes[unix.NL80211_ATTR_WIPHY])))
	addresses, err := rtnetlink.AddrList(link, rtnetlink.FAMILY_V4)
	if len(addresses) == 0 {
		return nil, errors.Join(errors.New("the interface has no IPv4 address"), err)
	}
	hardwareAddress := net.HardwareAddr(slices.Concat(hardwarePrefix, addresses[0].IP.To4()))
	if decodeUint32(attributes[unix.NL80211_ATTR_IFTYPE]) == unix.NL80211_IFTYPE_MESH_POINT && bytes.Equal(current.HardwareAddr, hardwareAddress) && current.Flags&net.FlagUp != 0 {
		return current, nil
	}
	if err := errors.Join(c.stopMonitor(), rtnetlink.LinkSetDown(link)); err != nil {
		return nil, fmt.Errorf("set the interface down: %w", err)
	}
	if err := c.kernel.runCommand(unix.NL80211_CMD_SET_INTERFACE, current.Index, func(e *encoder) { e.Uint32(unix.NL80211_ATTR_IFTYPE, unix.NL80211_IFTYPE_MESH_POINT) }); err != nil {
		return nil, fmt.Errorf("the driver must support 802.11s mesh points: %w", err)
	}
	if err := errors.Join(rtnetlink.LinkSetHardwareAddr(link, hardwareAddress), rtnetlink.LinkSetUp(link)); err != nil {
		return nil, fmt.Errorf("set the interface up: %w", err)
	}
	current.HardwareAddr, current.RawFlags = hardwareAddress, 0
	return current, nil
}

func (c *controller) joinChannel(interfaceIndex int, settings radio.Settings, channel radio.ChannelInfo) error {
	clear(c.applied[:])
	if err := c.applyParameters(interfaceIndex, settings, true); err != nil { // the first beacon must already keep the limit
		return err
	}
	err := c.kernel.joinMesh(interfaceIndex, settings, c.beaconIntervalTU, channel.HasRadarDetection)
	if channel.HasRadarDetection && errors.Is(err, unix.EINVAL) {
		err = c.kernel.runCommand(unix.NL80211_CMD_RADAR_DETECT, interfaceIndex, func(e *encoder) { encodeChannel(e, settings) })
		switch {
		case err == nil || errors.Is(err, unix.EBUSY):
			return errListeningForRadar
		case errors.Is(err, unix.EINVAL):
			return fmt.Errorf("a radar has barred channel %d for 30 minutes, or the driver cannot use it", settings.Channel)
		}
	}
	if err != nil {
		return fmt.Errorf("join channel %d at %d MHz wide: %w", settings.Channel, settings.WidthMHz, err)
	}
	return nil
}

// applyParameters sends the parameters that have changed. It returns an error only for a legal limit.
func (c *controller) applyParameters(interfaceIndex int, settings radio.Settings, isOnlyLegalLimits bool) error {
	for index, p := range parameters {
		attributes := netlink.NewAttributeEncoder()
		attributes.Uint8(0, 0) // distinguishes an empty command from none
		p.encode(attributes, settings)
		encoded, err := attributes.Encode()
		if err != nil {
			return err
		}
		if bytes.Equal(encoded, c.applied[index]) || isOnlyLegalLimits && !p.isLegalLimit {
			continue
		}
		err = c.kernel.runCommand(p.command, interfaceIndex, func(e *encoder) { p.encode(e, settings) })
		if err != nil && p.isLegalLimit {
			return fmt.Errorf("the driver does not limit the %s, so the radio stays off: %w", p.name, err)
		}
		c.applied[index], c.failures[index] = encoded, err
	}
	return nil
}

// handleEvent takes an event of nl80211. It runs beside run.
func (c *controller) handleEvent(command uint8, attributes map[uint16][]byte) {
	if command == unix.NL80211_CMD_RADAR_DETECT {
		if decodeUint32(attributes[unix.NL80211_ATTR_RADAR_EVENT]) == unix.NL80211_RADAR_DETECTED && c.interfaceIndex.Load() != 0 &&
			int64(decodeUint32(attributes[unix.NL80211_ATTR_WIPHY])) == c.wiphyIndex.Load() {
			c.hasRadar.Store(true)
			signalChange(c.changes)
		}
		return
	}
	interfaceIndex, hardwareAddress := decodeUint32(attributes[unix.NL80211_ATTR_IFINDEX]), attributes[unix.NL80211_ATTR_MAC]
	ip, isNode := bytes.CutPrefix(hardwareAddress, hardwarePrefix)
	if !isNode || int64(interfaceIndex) != c.interfaceIndex.Load() {
		return
	}
	// After an error, ARP still finds the peer.
	neighbor := &rtnetlink.Neigh{LinkIndex: interfaceIndex, State: rtnetlink.NUD_PERMANENT, IP: ip, HardwareAddr: hardwareAddress}
	switch command {
	case unix.NL80211_CMD_NEW_STATION:
		_ = rtnetlink.NeighSet(neighbor)
	case unix.NL80211_CMD_DEL_STATION:
		_ = rtnetlink.NeighDel(neighbor)
	}
}
