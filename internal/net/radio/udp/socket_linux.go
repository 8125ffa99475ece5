package udp

import (
	"encoding/binary"
	"net/netip"
	"unsafe"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

const (
	receiveBatchSize = 16
	sendBatchSize    = 64
	// maxSegmentCount is the number of datagrams that fit one IP packet before segmentation.
	maxSegmentCount    = 44
	receiveBufferBytes = 1 << 16
)

// messageHeader is struct mmsghdr of recvmmsg(2).
type messageHeader struct {
	unix.Msghdr
	length uint32
}

// messageSlot is the memory that one messageHeader points to.
type messageSlot struct {
	vector  unix.Iovec
	control [64]byte
	address [unix.SizeofSockaddrInet6]byte
}

type platformState struct {
	hasSegmentation bool
	sendHeaders     [sendBatchSize]messageHeader
	sendSlots       [sendBatchSize]messageSlot
	receiveHeaders  [receiveBatchSize]messageHeader
	receiveSlots    [receiveBatchSize]messageSlot
	receiveBuffer   []byte
}

func (s *Socket) configurePlatform() {
	// With segmentation and receive offload (UDP_SEGMENT and UDP_GRO in udp(7)), the datagrams to one
	// destination cross the network stack once. They are optimizations, which sandboxed kernels lack.
	s.hasSegmentation = unix.SetsockoptInt(s.descriptor, unix.IPPROTO_UDP, unix.UDP_GRO, 1) == nil &&
		unix.SetsockoptInt(s.descriptor, unix.IPPROTO_UDP, unix.UDP_SEGMENT, 0) == nil
	_ = unix.SetsockoptInt(s.descriptor, unix.SOL_SOCKET, unix.SO_RXQ_OVFL, 1)
	s.receiveBuffer = make([]byte, receiveBatchSize*receiveBufferBytes)
	for i := range s.receiveHeaders {
		s.resetReceiveHeader(i)
	}
}

func (s *Socket) getSegmentLimit() int {
	if s.hasSegmentation {
		return maxSegmentCount
	}
	return 1
}

// getUnsentBytes returns the part of the send buffer that is in use.
func (s *Socket) getUnsentBytes() int {
	unsentBytes, _ := unix.IoctlGetInt(s.descriptor, unix.SIOCOUTQ) // 0 where the kernel does not say
	return unsentBytes
}

// addControl appends a control message of cmsg(3), and returns its value of byteCount bytes.
func (h *messageHeader) addControl(slot *messageSlot, level, kind int32, byteCount int) []byte {
	offset := int(h.Controllen)
	control := (*unix.Cmsghdr)(unsafe.Pointer(&slot.control[offset]))
	control.Level, control.Type = level, kind
	control.SetLen(unix.CmsgLen(byteCount))
	h.Control = &slot.control[0]
	h.SetControllen(offset + unix.CmsgSpace(byteCount))
	return slot.control[offset+unix.CmsgLen(0):][:byteCount]
}

func (h *messageHeader) setBuffers(slot *messageSlot, data []byte) {
	slot.vector.Base = &data[0]
	slot.vector.SetLen(len(data))
	h.Msghdr = unix.Msghdr{Name: &slot.address[0], Namelen: uint32(len(slot.address)), Iov: &slot.vector, Iovlen: 1}
}

func (s *Socket) resetReceiveHeader(index int) {
	header, slot := &s.receiveHeaders[index], &s.receiveSlots[index]
	header.setBuffers(slot, s.receiveBuffer[index*receiveBufferBytes:][:receiveBufferBytes])
	header.Control = &slot.control[0]
	header.SetControllen(len(slot.control))
}

// callBatch makes a raw system call: it cannot block, so the scheduler need not be told.
func (s *Socket) callBatch(number uintptr, headers []messageHeader) (int, error) {
	count, _, errno := unix.RawSyscall6(number, uintptr(s.descriptor), uintptr(unsafe.Pointer(&headers[0])), uintptr(len(headers)), 0, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}

func (s *Socket) sendMessages(messages []outgoingMessage) (int, error) {
	messages = messages[:min(len(messages), sendBatchSize)]
	for i, message := range messages {
		s.sendSlots[i].setAddress(message.destination)
		s.sendHeaders[i].setBuffers(&s.sendSlots[i], message.data)
		if len(message.data) > message.segmentBytes {
			binary.NativeEndian.PutUint16(s.sendHeaders[i].addControl(&s.sendSlots[i], unix.IPPROTO_UDP, unix.UDP_SEGMENT, 2), uint16(message.segmentBytes))
		}
		if message.typeOfService != 0 {
			binary.NativeEndian.PutUint32(s.sendHeaders[i].addControl(&s.sendSlots[i], unix.IPPROTO_IP, unix.IP_TOS, 4), uint32(message.typeOfService))
		}
	}
	count, err := s.callBatch(unix.SYS_SENDMMSG, s.sendHeaders[:len(messages)])
	// A device without checksum offload, or a path whose MTU is below 1,500, refuses segmentation.
	if (err == unix.EIO || err == unix.EINVAL || err == unix.EMSGSIZE) && len(messages[0].data) > messages[0].segmentBytes {
		s.hasSegmentation = false
	}
	return count, err
}

func (s *Socket) receiveMessages(receive func(netip.AddrPort, []byte)) (int, error) {
	count, err := s.callBatch(unix.SYS_RECVMMSG, s.receiveHeaders[:])
	for i := range count {
		header, slot := &s.receiveHeaders[i], &s.receiveSlots[i]
		data := s.receiveBuffer[i*receiveBufferBytes:][:header.length]
		source, segmentBytes := slot.getAddress(), len(data)
		for control := slot.control[:header.Controllen]; len(control) >= unix.CmsgLen(4); {
			kind, value, rest, err := unix.ParseOneSocketControlMessage(control)
			control = rest
			switch {
			case err != nil || len(value) < 4:
			case kind.Level == unix.IPPROTO_UDP && kind.Type == unix.UDP_GRO:
				segmentBytes = max(1, int(binary.NativeEndian.Uint32(value)))
			case kind.Level == unix.SOL_SOCKET && kind.Type == unix.SO_RXQ_OVFL:
				s.receiveDropCount = uint64(binary.NativeEndian.Uint32(value))
			}
		}
		for len(data) > 0 {
			length := min(len(data), segmentBytes)
			receive(source, data[:length:length])
			data = data[length:]
		}
		s.resetReceiveHeader(i)
	}
	return count, err
}

// setAddress writes struct sockaddr_in or struct sockaddr_in6.
func (m *messageSlot) setAddress(address netip.AddrPort) {
	clear(m.address[:])
	binary.BigEndian.PutUint16(m.address[2:], address.Port())
	if address.Addr().Is4() {
		binary.NativeEndian.PutUint16(m.address[:], unix.AF_INET)
		*(*[4]byte)(m.address[4:]) = address.Addr().As4()
	} else {
		binary.NativeEndian.PutUint16(m.address[:], unix.AF_INET6)
		*(*[16]byte)(m.address[8:]) = address.Addr().As16()
	}
}

func (m *messageSlot) getAddress() netip.AddrPort {
	port := binary.BigEndian.Uint16(m.address[2:])
	if binary.NativeEndian.Uint16(m.address[:]) == unix.AF_INET {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte(m.address[4:])), port)
	}
	return netip.AddrPortFrom(netip.AddrFrom16([16]byte(m.address[8:])), port)
}

// SetFilter makes the kernel drop the datagrams that the program of newFilter rejects. Its argument is the offset of the payload.
func (s *Socket) SetFilter(newFilter func(offset uint32) []bpf.Instruction) error {
	const udpHeaderBytes = 8
	assembled, err := bpf.Assemble(newFilter(udpHeaderBytes))
	if err != nil {
		return err
	}
	program := make([]unix.SockFilter, len(assembled))
	for index, instruction := range assembled {
		program[index] = unix.SockFilter{Code: instruction.Op, Jt: instruction.Jt, Jf: instruction.Jf, K: instruction.K}
	}
	return unix.SetsockoptSockFprog(s.descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
}
