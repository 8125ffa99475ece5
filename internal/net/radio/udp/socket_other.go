//go:build !linux

package udp

import (
	"net/netip"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

// Systems other than Linux make one system call per datagram.
const receiveBatchSize = 1

type platformState struct{ buffer [1 << 16]byte }

func (s *Socket) configurePlatform() {}

func (s *Socket) getSegmentLimit() int { return 1 }

func (s *Socket) getUnsentBytes() int { return 0 }

func (s *Socket) sendMessages(messages []outgoingMessage) (int, error) {
	return 1, unix.Sendto(s.descriptor, messages[0].data, 0, encodeAddress(messages[0].destination))
}

func (s *Socket) receiveMessages(receive func(netip.AddrPort, []byte)) (int, error) {
	length, source, err := unix.Recvfrom(s.descriptor, s.buffer[:], 0)
	if err != nil {
		return 0, err
	}
	receive(decodeAddress(source), s.buffer[:length])
	return 1, nil
}

// SetFilter needs Linux. Elsewhere every datagram arrives.
func (s *Socket) SetFilter(func(offset uint32) []bpf.Instruction) error { return nil }
