package tak

import (
	"net"
	"sync/atomic"
	"syscall"
)

// countingSocket is the TCP connection of a device, below TLS.
type countingSocket struct {
	net.Conn
	writtenBytes atomic.Uint64
}

func (c *countingSocket) Write(data []byte) (int, error) {
	count, err := c.Conn.Write(data)
	c.writtenBytes.Add(uint64(count))
	return count, err
}

// getAcknowledgedBytes returns how many bytes the peer's kernel has acknowledged, or 0 once the peer has closed the connection.
func (c *countingSocket) getAcknowledgedBytes() (count uint64) {
	if connection, isSocket := c.Conn.(syscall.Conn); isSocket {
		if socket, err := connection.SyscallConn(); err == nil {
			_ = socket.Control(func(descriptor uintptr) { count = c.queryAcknowledgedBytes(int(descriptor)) }) // it fails on a closed socket
		}
	}
	return count
}
