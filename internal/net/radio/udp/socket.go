// Package udp provides a non-blocking, batched UDP socket for an event loop, and a radio.Radio on it.
package udp

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// MaxDatagramBytes is the largest datagram that is not fragmented on an IPv4 network with an MTU of 1,500.
	MaxDatagramBytes = 1472
	// socketBufferBytes holds 100 ms of a drone's full rate. The kernel may grant less.
	socketBufferBytes = 4 << 20
	// maxReceiveCount bounds the messages that one Receive reads, so that a flood cannot stall the event loop.
	maxReceiveCount = 4096
)

// Socket is a UDP socket that never blocks. It is not registered with the Go network poller, whose
// wake-up for each datagram costs more than the datagram; see journal/event-loop.md.
// It is not safe for concurrent use.
type Socket struct {
	// TypeOfService is the IPv4 header field of the data that Queue adds. It has an effect only on Linux.
	TypeOfService byte

	descriptor       int
	address          netip.AddrPort
	queue            []outgoingMessage
	sendStatistics   SendStatistics
	receiveCount     uint64
	receiveDropCount uint64
	platformState
}

type outgoingMessage struct {
	destination   netip.AddrPort
	data          []byte
	segmentBytes  int
	typeOfService byte
}

// SendStatistics counts the messages that were passed to the kernel.
type SendStatistics struct {
	AttemptCount, FailureCount uint64
	LastError                  error
}

// Listen binds a socket to address. Port 0 selects a free port.
func Listen(address netip.AddrPort) (*Socket, error) {
	if !address.Addr().IsValid() {
		return nil, errors.New("listen on UDP: address is empty")
	}
	s, family := &Socket{address: unmapAddress(address)}, unix.AF_INET
	if s.address.Addr().Is6() {
		family = unix.AF_INET6
	}
	var err error
	syscall.ForkLock.RLock()
	s.descriptor, err = unix.Socket(family, unix.SOCK_DGRAM, 0)
	if err == nil {
		unix.CloseOnExec(s.descriptor)
	}
	syscall.ForkLock.RUnlock()
	if err != nil {
		return nil, fmt.Errorf("listen on UDP %s: %w", address, err)
	}
	if err := s.setOptions(); err != nil {
		return nil, errors.Join(fmt.Errorf("listen on UDP %s: %w", address, err), s.Close())
	}
	return s, nil
}

func (s *Socket) setOptions() error {
	if err := errors.Join(
		unix.SetNonblock(s.descriptor, true),
		unix.SetsockoptInt(s.descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF, socketBufferBytes),
		unix.SetsockoptInt(s.descriptor, unix.SOL_SOCKET, unix.SO_SNDBUF, socketBufferBytes),
		unix.SetsockoptInt(s.descriptor, unix.SOL_SOCKET, unix.SO_BROADCAST, 1),
		unix.Bind(s.descriptor, encodeAddress(s.address)),
	); err != nil {
		return err
	}
	bound, err := unix.Getsockname(s.descriptor)
	s.address = decodeAddress(bound)
	s.configurePlatform()
	return err
}

// GetAddress returns the bound address.
func (s *Socket) GetAddress() netip.AddrPort { return s.address }

// GetDropCount returns the number of messages that the kernel refused to send or had no buffer space to receive.
func (s *Socket) GetDropCount() uint64 { return s.sendStatistics.FailureCount + s.receiveDropCount }

// GetSendStatistics returns the counts since Listen.
func (s *Socket) GetSendStatistics() SendStatistics { return s.sendStatistics }

// GetReceiveCount returns the number of messages received.
func (s *Socket) GetReceiveCount() uint64 { return s.receiveCount }

// GetDescriptor returns the file descriptor, for an event loop to wait on.
func (s *Socket) GetDescriptor() int { return s.descriptor }

// Close releases the socket.
func (s *Socket) Close() error {
	descriptor := s.descriptor
	s.descriptor = -1
	return unix.Close(descriptor)
}

// Queue adds data to the next Flush, until which it must not change. It is sent as consecutive
// datagrams of segmentBytes; only the last may be shorter.
func (s *Socket) Queue(destination netip.AddrPort, data []byte, segmentBytes int) {
	for limit := s.getSegmentLimit() * segmentBytes; len(data) > 0; {
		length := min(len(data), limit)
		s.queue, data = append(s.queue, outgoingMessage{unmapAddress(destination), data[:length], segmentBytes, s.TypeOfService}), data[length:]
	}
}

// Flush sends the queued data. A message that the network refuses is counted and dropped, like any
// lost packet; only an unusable socket is an error.
func (s *Socket) Flush() error {
	pending := s.queue
	s.queue = s.queue[:0]
	for len(pending) > 0 {
		sentCount, err := s.sendMessages(pending)
		switch {
		case err == unix.EBADF:
			return fmt.Errorf("send on UDP %s: %w", s.address, err)
		case err != nil && len(pending[0].data) > s.getSegmentLimit()*pending[0].segmentBytes: // segmentation was refused
			for _, message := range slices.Clone(pending) {
				s.TypeOfService = message.typeOfService
				s.Queue(message.destination, message.data, message.segmentBytes)
			}
			return s.Flush()
		case err != nil:
			s.sendStatistics.FailureCount++
			s.sendStatistics.LastError = err
			sentCount = 1
		}
		s.sendStatistics.AttemptCount += uint64(sentCount)
		pending = pending[sentCount:]
	}
	return nil
}

// Receive passes each waiting datagram to receive, which may modify it but must not keep it.
func (s *Socket) Receive(receive func(source netip.AddrPort, datagram []byte)) error {
	for total := 0; total < maxReceiveCount; total += receiveBatchSize {
		count, err := s.receiveMessages(receive)
		s.receiveCount += uint64(count)
		switch {
		case err == unix.EAGAIN || err == unix.EINTR:
			return nil
		case err != nil:
			return fmt.Errorf("receive on UDP %s: %w", s.address, err)
		case count < receiveBatchSize:
			return nil
		}
	}
	return nil
}

func unmapAddress(address netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(address.Addr().Unmap(), address.Port())
}

func encodeAddress(address netip.AddrPort) unix.Sockaddr {
	if address.Addr().Is4() {
		return &unix.SockaddrInet4{Port: int(address.Port()), Addr: address.Addr().As4()}
	}
	return &unix.SockaddrInet6{Port: int(address.Port()), Addr: address.Addr().As16()}
}

func decodeAddress(address unix.Sockaddr) netip.AddrPort {
	switch address := address.(type) {
	case *unix.SockaddrInet4:
		return netip.AddrPortFrom(netip.AddrFrom4(address.Addr), uint16(address.Port))
	case *unix.SockaddrInet6:
		return netip.AddrPortFrom(netip.AddrFrom16(address.Addr), uint16(address.Port))
	}
	return netip.AddrPort{}
}
