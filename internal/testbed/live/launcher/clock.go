package launcher

import (
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"net/netip"
	"time"

	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
)

// A clock probe holds the client's send time and, in the reply, the server's time.
const (
	probeBytes        = 16
	probeCount        = 16
	probeTimeout      = 250 * time.Millisecond
	minMeasureTimeout = 3 * time.Second
)

// serveClock answers the other hosts' clock probes. A run goes on without it, with uncorrected clocks.
func (l *launcher) serveClock() error {
	connection, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(l.clockAddress))
	if err != nil {
		return err
	}
	l.closers = append(l.closers, connection.Close)
	go func() {
		for probe := make([]byte, probeBytes); ; {
			length, client, err := connection.ReadFromUDPAddrPort(probe)
			if err != nil {
				return
			}
			if length == probeBytes {
				binary.LittleEndian.PutUint64(probe[8:], uint64(time.Now().UnixNano()))
				_, _ = connection.WriteToUDPAddrPort(probe, client)
			}
		}
	}()
	return nil
}

// measureClock returns the server's clock minus the local one, by the probe with the shortest round trip.
func measureClock(ctx context.Context, server netip.AddrPort, timeout time.Duration) (offset, roundTrip time.Duration, err error) {
	connection, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(server))
	if err != nil {
		return 0, 0, err
	}
	defer func() { _ = connection.Close() }()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	replyCount := 0
	for probe := make([]byte, probeBytes); replyCount < probeCount && ctx.Err() == nil; {
		binary.LittleEndian.PutUint64(probe, uint64(time.Now().UnixNano()))
		_ = connection.SetDeadline(time.Now().Add(probeTimeout))
		_, err = connection.Write(probe)
		if err == nil {
			_, err = connection.Read(probe)
		}
		if err != nil {
			time.Sleep(probeTimeout / 4) // the server may not have started yet
			continue
		}
		sentAt, serverTime := time.Unix(0, int64(binary.LittleEndian.Uint64(probe))), time.Unix(0, int64(binary.LittleEndian.Uint64(probe[8:])))
		elapsed := time.Since(sentAt)
		replyCount++
		if replyCount == 1 || elapsed < roundTrip {
			offset, roundTrip = serverTime.Sub(sentAt.Add(elapsed/2)), elapsed
		}
	}
	if replyCount == 0 {
		return 0, 0, fmt.Errorf("the clock of %s did not answer within %v: %w", server, timeout.Round(time.Second), err)
	}
	return offset, roundTrip, nil
}

// synchronizeClock measures this host's offset from the first host, by which the start time is corrected.
func (l *launcher) synchronizeClock(ctx context.Context) {
	if l.Cluster.Index == 0 {
		return
	}
	offset, roundTrip, err := measureClock(ctx, l.clockAddress, max(minMeasureTimeout, time.Until(l.Cluster.StartTime)))
	if err != nil {
		l.addWarning("the clock offset is unknown: %v", err)
		return
	}
	l.record.ClockOffset, l.record.ClockError = history.ToMicros(offset), history.ToMicros(roundTrip/2)
}

// measureClockDrift measures the offset again, and adds any proven change to the recorded clock error.
func (l *launcher) measureClockDrift(ctx context.Context) {
	if l.Cluster.Index == 0 {
		return
	}
	measured := make(chan struct{})
	var offset, roundTrip time.Duration
	var err error
	go func() {
		defer close(measured)
		offset, roundTrip, err = measureClock(ctx, l.clockAddress, minMeasureTimeout)
	}()
	if l.waitUntil(ctx, func() bool { return isClosed(measured) }) != nil || err != nil {
		return
	}
	// The processes follow the monotonic clock, so a step of the local wall clock is no drift.
	now := time.Now()
	wallClockStep := now.Round(0).Sub(l.spec.StartTime) - now.Sub(l.origin)
	l.record.ClockError += history.ToMicros(max(0, (offset+wallClockStep-l.record.ClockOffset.Duration()).Abs()-roundTrip/2))
}

func isClosed(channel chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}
