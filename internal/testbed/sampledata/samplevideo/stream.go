package samplevideo

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/textproto"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// ServeMJPEG returns the URL of a stream that sends each client the frames, five a second, and then ends.
func ServeMJPEG(tb testing.TB, frames ...[]byte) string {
	requireFFmpeg(tb)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "multipart/x-mixed-replace; boundary=frame")
		for _, frame := range frames {
			_, err := fmt.Fprintf(writer, "--frame\r\nContent-Type: image/jpeg\r\nContent-Length: %d\r\n\r\n%s\r\n", len(frame), frame)
			if err != nil || http.NewResponseController(writer).Flush() != nil {
				return
			}
			time.Sleep(200 * time.Millisecond)
		}
	}))
	tb.Cleanup(server.Close)
	return server.URL + "/thermal"
}

// ServeRTSP returns the URL of an endless H.264 stream of sampledata.PersonImage, for one client.
func ServeRTSP(tb testing.TB) string { return ServeRTSPAtRate(tb, 1) }

// ServeRTSPAtRate is ServeRTSP over a link that delivers rate seconds of the stream each second.
func ServeRTSPAtRate(tb testing.TB, rate float64) string { return serveRTSP(tb, rate, false, Loss{}) }

// ServeRTSPOverUDP is ServeRTSP for a camera that refuses RTP over TCP. The link loses every packet of the frames with lostIndexes.
func ServeRTSPOverUDP(tb testing.TB, lostIndexes ...int) string {
	return serveRTSP(tb, 1, true, Loss{FrameIndexes: lostIndexes})
}

// Loss describes the frames that a camera omits. Every tenth frame is a key frame.
type Loss struct {
	FrameIndexes []int
	// IsRenumbered hides the loss from the RTP sequence numbers, as a relay does that packetizes the stream again.
	IsRenumbered bool
	// IsH265 selects that codec, whose parameter sets are never lost.
	IsH265 bool
}

// ServeRTSPWithLoss is ServeRTSP for a camera that omits frames on a TCP connection.
func ServeRTSPWithLoss(tb testing.TB, loss Loss) string { return serveRTSP(tb, 1, false, loss) }

func serveRTSP(tb testing.TB, rate float64, isUDPOnly bool, loss Loss) string {
	codec, library, parameters := "H264", "libx264", "-x264-params"
	if loss.IsH265 {
		codec, library, parameters = "H265", "libx265", "-x265-params"
	}
	packets, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(tb, err)
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(tb, err)
	_, port, err := net.SplitHostPort(packets.LocalAddr().String())
	require.NoError(tb, err)
	encoder := newCommand(tb, "-readrate", fmt.Sprint(rate), "-loop", "1", "-framerate", "10", "-i", "person.jpg", "-vf", "format=yuv420p,noise=c0s=3:c0f=t", "-c:v", library, parameters, "repeat-headers=1", "-preset", "superfast",
		"-tune", "zerolatency", "-g", "10", "-threads", "1", "-f", "rtp", "-rtpflags", "skip_rtcp", "rtp://127.0.0.1:"+port+"?localaddr=127.0.0.1&rtcpport="+port)
	var server sync.WaitGroup
	tb.Cleanup(func() {
		assert.NoError(tb, listener.Close())
		assert.NoError(tb, packets.Close())
		server.Wait()
	})
	server.Go(func() {
		connection, err := listener.Accept()
		if err != nil {
			return
		}
		if clientPort, err := answerUntilPlay(connection, codec, isUDPOnly); err == nil && assert.NoError(tb, encoder.Start()) {
			relayPackets(packets, connection, clientPort, loss)
			_ = encoder.Wait() // the end of the test kills it
		}
		assert.NoError(tb, connection.Close())
	})
	return "rtsp://" + listener.Addr().String() + "/thermal"
}

// answerUntilPlay returns the client's RTP port, or zero if it has chosen TCP.
func answerUntilPlay(connection net.Conn, codec string, isUDPOnly bool) (clientPort int, _ error) {
	description := "v=0\r\no=- 0 0 IN IP4 127.0.0.1\r\ns=thermal\r\nt=0 0\r\nm=video 0 RTP/AVP 96\r\na=rtpmap:96 " + codec + "/90000\r\na=fmtp:96 packetization-mode=1\r\n"
	for reader := textproto.NewReader(bufio.NewReader(connection)); ; {
		line, _ := reader.ReadLine() // the next read repeats an error
		header, err := reader.ReadMIMEHeader()
		if err != nil {
			return 0, err
		}
		method, _, _ := strings.Cut(line, " ")
		status, rest := "200 OK", "\r\n"
		switch method {
		case "DESCRIBE":
			rest = fmt.Sprintf("Content-Type: application/sdp\r\nContent-Length: %d\r\n\r\n%s", len(description), description)
		case "SETUP":
			rest = "Session: 1\r\nTransport: RTP/AVP/TCP;unicast;interleaved=0-1\r\n\r\n"
			_, ports, _ := strings.Cut(header.Get("Transport"), "client_port=")
			if _, err := fmt.Sscanf(ports, "%d", &clientPort); err == nil {
				rest = "Session: 1\r\nTransport: " + header.Get("Transport") + "\r\n\r\n"
			} else if isUDPOnly {
				status, rest = "461 Unsupported Transport", "\r\n"
			}
		}
		_, err = fmt.Fprintf(connection, "RTSP/1.0 %s\r\nCSeq: %s\r\n%s", status, header.Get("CSeq"), rest)
		if err != nil || method == "PLAY" {
			return clientPort, err
		}
	}
}

// relayPackets sends RTP packets to clientPort, or without one interleaves them as in RFC 2326, section 10.12.
func relayPackets(packets *net.UDPConn, connection net.Conn, clientPort int, loss Loss) {
	const headerBytes, h265AggregationType = 12, 48
	for buffer, frameIndex, lostCount := make([]byte, 2048), 0, uint16(0); ; {
		length, err := packets.Read(buffer)
		isLost := slices.Contains(loss.FrameIndexes, frameIndex) && (!loss.IsH265 || buffer[headerBytes]>>1 != h265AggregationType)
		frameIndex += int(buffer[1] >> 7) // the marker bit ends a frame
		if err == nil && isLost {
			lostCount++
			continue
		}
		if loss.IsRenumbered {
			binary.BigEndian.PutUint16(buffer[2:], binary.BigEndian.Uint16(buffer[2:])-lostCount)
		}
		if err == nil && clientPort != 0 {
			_, err = packets.WriteToUDP(buffer[:length], &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: clientPort})
		} else if err == nil {
			_, err = connection.Write(append(binary.BigEndian.AppendUint16([]byte{'$', 0}, uint16(length)), buffer[:length]...))
		}
		if err != nil {
			return
		}
	}
}
