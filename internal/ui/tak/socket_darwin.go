package tak

import "golang.org/x/sys/unix"

// tcpStateEstablished is TCPS_ESTABLISHED of netinet/tcp_fsm.h.
const tcpStateEstablished = 4

func (c *countingSocket) queryAcknowledgedBytes(descriptor int) uint64 {
	writtenBytes := c.writtenBytes.Load() // before the query, so that a concurrent write lowers the result
	info, err := unix.GetsockoptTCPConnectionInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_CONNECTION_INFO)
	if err != nil || info.State != tcpStateEstablished {
		return 0
	}
	return writtenBytes - min(writtenBytes, uint64(info.Snd_sbbytes))
}
