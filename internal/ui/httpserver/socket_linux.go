package httpserver

import (
	"errors"
	"io"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

func allowAbsentAddress(_, _ string, socket syscall.RawConn) error {
	var optionErr error
	err := socket.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_FREEBIND, 1) // applies to IPv6 too
	})
	if errors.Is(optionErr, unix.ENOPROTOOPT) { // the bind itself then reports an absent address
		return err
	}
	return errors.Join(err, optionErr)
}

// Read is net.TCPConn.Read that also adds to readDelay how long the kernel has held the data.
func (c *Connection) Read(buffer []byte) (count int, err error) {
	socket, err := c.SyscallConn()
	if err != nil || len(buffer) == 0 {
		return 0, err
	}
	var readErr error
	err = socket.Read(func(descriptor uintptr) (isDone bool) {
		var info *unix.TCPInfo
		var infoErr error
		readAt := timeQuery(func() { info, infoErr = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO) })
		for readErr = unix.EINTR; errors.Is(readErr, unix.EINTR); {
			count, readErr = unix.Read(int(descriptor), buffer)
		}
		if count > 0 && infoErr == nil {
			c.recordRead(readAt, count, time.Duration(info.Last_data_recv)*time.Millisecond)
		}
		return !errors.Is(readErr, unix.EAGAIN)
	})
	switch {
	case err != nil:
		return 0, err
	case readErr != nil:
		return 0, &net.OpError{Op: "read", Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: readErr}
	case count == 0:
		return 0, io.EOF
	}
	return count, nil
}

// timeQuery runs query and returns when it did. It repeats a query that a pause interrupted, because the idle time
// would include that pause although the returned time precedes it.
func timeQuery(query func()) (startedAt time.Time) {
	const maxDuration, maxAttemptCount = 5 * time.Millisecond, 10
	for range maxAttemptCount {
		startedAt = time.Now()
		query()
		if time.Since(startedAt) <= maxDuration {
			break
		}
	}
	return startedAt
}

// recordRead takes the time since data last arrived before a read of count bytes that began at readAt.
func (c *Connection) recordRead(readAt time.Time, count int, idleTime time.Duration) {
	// maxBufferedBytes is how much a sender's kernel takes at once. An earlier delay also delays the sender.
	const maxBufferedBytes = 4 << 20
	c.readBytes += count
	if c.readBytes > maxBufferedBytes {
		c.readBytes = 0
		c.readDelay.Store(0)
	}
	delay := c.readDelay.Add(int64(min(idleTime, readAt.Sub(c.lastReadAt))))
	c.arrivedAt.Store(new(readAt.Add(-time.Duration(delay))))
	c.lastReadAt = readAt
}
