package tak

import "golang.org/x/sys/unix"

func (c *countingSocket) queryAcknowledgedBytes(descriptor int) uint64 {
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil || info.State != unix.BPF_TCP_ESTABLISHED {
		return 0
	}
	return info.Bytes_acked
}
