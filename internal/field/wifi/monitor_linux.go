package wifi

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"sync/atomic"

	"github.com/mdlayher/socket"
	rtnetlink "github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// maxFrameBytes exceeds a frame with one full packet and its radiotap header.
const maxFrameBytes = 4096

// monitor is a second interface of a radio, which receives the frames for other nodes.
type monitor struct {
	name       string
	connection *socket.Conn // nil unless it has started
	hasEnded   atomic.Bool  // its interface went down
}

// updateMonitor starts or stops the monitor. A radio that has refused one is tried again only after a reset.
func (c *controller) updateMonitor(link *rtnetlink.LinkAttrs, isMonitoring bool) error {
	if !isMonitoring {
		return c.stopMonitor()
	}
	if c.monitor != nil && c.monitor.hasEnded.Load() {
		if err := c.stopMonitor(); err != nil {
			return err
		}
	}
	if c.monitor == nil {
		c.monitor = &monitor{name: fmt.Sprint("swarmmon", c.wiphyIndex.Load())}
		c.monitorErr = c.startMonitor(link)
	}
	return nil
}

func (c *controller) startMonitor(link *rtnetlink.LinkAttrs) error {
	if err := c.deleteInterface(c.monitor.name); err != nil { // an earlier process may have left it
		return err
	}
	if _, err := c.kernel.execute(unix.NL80211_CMD_NEW_INTERFACE, 0, link.Index, func(e *encoder) {
		e.String(unix.NL80211_ATTR_IFNAME, c.monitor.name)
		e.Uint32(unix.NL80211_ATTR_IFTYPE, unix.NL80211_IFTYPE_MONITOR)
		encodeNested(e, unix.NL80211_ATTR_MNTR_FLAGS, func(e *encoder) { e.Flag(unix.NL80211_MNTR_FLAG_OTHER_BSS, true) })
	}); err != nil {
		return fmt.Errorf("add a monitor interface: %w", err)
	}
	created, err := rtnetlink.LinkByName(c.monitor.name)
	if err == nil {
		err = rtnetlink.LinkSetUp(created)
	}
	if err == nil {
		c.monitor.connection, err = socket.Socket(unix.AF_PACKET, unix.SOCK_RAW, 0, "packet", nil)
	}
	if err == nil {
		allProtocols := binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, unix.ETH_P_ALL))
		err = c.monitor.connection.Bind(&unix.SockaddrLinklayer{Protocol: allProtocols, Ifindex: created.Attrs().Index})
	}
	if err != nil {
		return fmt.Errorf("open %s: %w", c.monitor.name, err)
	}
	go c.monitor.readFrames(link.HardwareAddr, c.overhear)
	return nil
}

// readFrames runs until m.connection is closed or its interface goes down.
func (m *monitor) readFrames(self net.HardwareAddr, overhear func(*Datagram)) {
	defer m.hasEnded.Store(true)
	for buffer := make([]byte, maxFrameBytes); ; {
		length, err := m.connection.Read(buffer)
		if err != nil {
			return
		}
		if datagram := decodeOverheardFrame(buffer[:length], self); datagram != nil {
			overhear(datagram)
		}
	}
}

func (c *controller) stopMonitor() (err error) {
	if c.monitor == nil {
		return nil
	}
	if c.monitor.connection != nil {
		err = c.monitor.connection.Close()
	}
	err = errors.Join(err, c.deleteInterface(c.monitor.name))
	c.monitor, c.monitorErr = nil, nil
	return err
}

func (c *controller) deleteInterface(name string) error {
	link, err := rtnetlink.LinkByName(name)
	if errors.As(err, new(rtnetlink.LinkNotFoundError)) {
		return nil
	} else if err != nil {
		return err
	}
	return c.kernel.runCommand(unix.NL80211_CMD_DEL_INTERFACE, link.Attrs().Index, nil)
}
