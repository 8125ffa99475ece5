package wifi

import (
	"errors"
	"net"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"
)

// NewFailureMonitor connects to nl80211, whose station statistics need no privilege. FailureMonitor.Run closes the connection.
func NewFailureMonitor() (*FailureMonitor, error) {
	k, err := dialKernel()
	if err != nil {
		return nil, err
	}
	indexes := map[string]int{} // by interface name
	return newFailureMonitor(func(peer watchedPeer) int {
		if indexes[peer.interfaceName] == 0 {
			device, err := net.InterfaceByName(peer.interfaceName)
			if err != nil {
				return 0
			}
			indexes[peer.interfaceName] = device.Index
		}
		count, err := k.readFailedCount(indexes[peer.interfaceName], peer.address.Addr())
		if errors.Is(err, unix.ENODEV) { // a card that has reset returns with another index
			delete(indexes, peer.interfaceName)
		}
		return count
	}, k.Close), nil
}

// readFailedCount returns the number of packets to the node at ip that the interface has dropped after their last retry. It
// returns 0 if the driver does not count them, and an error if the node is no peer.
func (k *kernel) readFailedCount(interfaceIndex int, ip netip.Addr) (int, error) {
	replies, err := k.execute(unix.NL80211_CMD_GET_STATION, 0, interfaceIndex, func(e *encoder) {
		e.Bytes(unix.NL80211_ATTR_MAC, slices.Concat(hardwarePrefix, ip.Unmap().AsSlice()))
	})
	if err != nil || len(replies) == 0 {
		return 0, err
	}
	attributes, err := decodeAttributes(replies[0].Data)
	if err != nil {
		return 0, err
	}
	statistics, err := decodeAttributes(attributes[unix.NL80211_ATTR_STA_INFO])
	return decodeUint32(statistics[unix.NL80211_STA_INFO_TX_FAILED]), err
}
