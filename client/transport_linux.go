package client

import (
	"syscall"

	"golang.org/x/sys/unix"
)

func setAcknowledgementTimeout(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(acknowledgementTimeout.Milliseconds())) // silenceTimeout remains
	})
}
