package autopilot

import (
	"bufio"
	"context"
	"net"

	"github.com/bluenviron/gomavlib/v3"
	"github.com/pion/transport/v2/udp"
)

// convertToByteStream makes a UDP endpoint join its datagrams. The library would read only the first frame of each,
// but routers put several frames in one datagram, and serial bridges also cut a frame between two.
func convertToByteStream(endpoint gomavlib.EndpointConf) gomavlib.EndpointConf {
	switch endpoint := endpoint.(type) {
	case gomavlib.EndpointUDPClient:
		return gomavlib.EndpointCustomClient{Label: "udp:" + endpoint.Address, Connect: func(ctx context.Context) (net.Conn, error) {
			return joinDatagrams((&net.Dialer{}).DialContext(ctx, "udp4", endpoint.Address))
		}}
	case gomavlib.EndpointUDPServer:
		return gomavlib.EndpointCustomServer{Label: "udp", Listen: func() (net.Listener, error) {
			address, err := net.ResolveUDPAddr("udp4", endpoint.Address)
			if err != nil {
				return nil, err
			}
			listener, err := udp.Listen("udp4", address)
			return joiningListener{listener}, err
		}}
	}
	return endpoint
}

type joiningListener struct{ net.Listener }

func (l joiningListener) Accept() (net.Conn, error) { return joinDatagrams(l.Listener.Accept()) }

// joinedConnection keeps the rest of a datagram that exceeds the caller's buffer.
type joinedConnection struct {
	net.Conn
	reader *bufio.Reader
}

func joinDatagrams(connection net.Conn, err error) (net.Conn, error) {
	const maxDatagramBytes = 1 << 16
	if err != nil {
		return nil, err
	}
	return joinedConnection{connection, bufio.NewReaderSize(connection, maxDatagramBytes)}, nil
}

func (c joinedConnection) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }
