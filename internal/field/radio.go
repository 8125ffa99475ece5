package field

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"time"

	"github.com/vuhara/swarmnet/internal/net/link"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/net/radio/udp"
)

const (
	interfacePollInterval = time.Second
	sendCheckInterval     = time.Second
	signalPollInterval    = 100 * time.Millisecond
)

// signalRadio adds polled signal levels to the packets of a UDP radio. Each reading is attached to
// one packet only, so that the predictor does not count it as many independent samples.
type signalRadio struct {
	*udp.Radio
	surveyor
	levels signalLevels
}

func (r *signalRadio) Poll(receive func(radio.Packet)) {
	r.Radio.Poll(func(packet radio.Packet) {
		r.takeLevel(&packet)
		receive(packet)
	})
}

func (r *signalRadio) takeLevel(packet *radio.Packet) {
	if len(r.levels) > 0 {
		source := udp.DecodeRadioAddress(packet.Source).Addr()
		packet.SignalDBm, packet.HasSignal = r.levels[source]
		delete(r.levels, source)
	}
}

func (p *process) openRadio(config RadioConfig, isDrone bool) error {
	socket, err := udp.Listen(config.Listen)
	if err != nil {
		return err
	}
	p.closers = append(p.closers, socket.Close)
	if !isDrone {
		if err := socket.SetFilter(link.NewHandheldFilter); err != nil {
			p.logger.Info("no socket filter; the beacons of other handhelds wake this one", "cause", err.Error())
		}
	}
	r := &signalRadio{Radio: udp.NewRadio(socket)}
	r.SetPeers(config.MeshPeers, config.AccessPeers)
	p.radio = r
	p.loop.WatchSocket(socket)
	p.watchSends(socket)
	p.loop.AfterTick(func() {
		if err := r.Flush(); err != nil {
			p.stop(err)
		}
	})
	// An interface may get its address after this process has started, or lose it.
	waitForChange, isCurrent := func() { <-p.ctx.Done() }, false
	if len(config.ListAllInterfaces()) > 0 {
		waitForChange = subscribeToInterfaceChanges(p.ctx)
	}
	p.startPolling("interface", interfacePollInterval, func() error {
		if isCurrent {
			waitForChange()
		}
		mesh, meshErr := listBroadcastAddresses(config.listInterfaces(radio.RoleMesh), config.Listen.Port())
		access, accessErr := listBroadcastAddresses(config.listInterfaces(radio.RoleAccess), config.Listen.Port())
		third, thirdErr := listBroadcastAddresses(config.listInterfaces(radio.RoleThird), config.Listen.Port())
		subnets := listSubnets(config.ListAllInterfaces())
		p.loop.Post(func() {
			r.MeshBroadcast, r.AccessBroadcast, r.ThirdBroadcast, r.subnets = mesh, access, third, subnets
		})
		err := errors.Join(meshErr, accessErr, thirdErr)
		isCurrent = err == nil
		return err
	})
	p.startSurveys(&r.surveyor, config)
	if config.WiFi != nil {
		if err := p.openWiFi(config, r); err != nil {
			return err
		}
	}

	readLevels := (&signalFile{path: config.SignalFile}).readLevels
	if config.SignalFile == "" {
		stations, err := openStationReader(config.ListAllInterfaces())
		if err != nil {
			p.logger.Info("no signal levels from nl80211; link prediction uses loss and geometry", "cause", err.Error())
			return nil
		}
		readLevels, p.closers = stations.readLevels, append(p.closers, stations.client.Close)
	}
	p.startPolling("signal_levels", signalPollInterval, func() error {
		levels, err := readLevels()
		if levels != nil {
			p.loop.Post(func() { r.levels = levels })
		}
		return err
	})
	return nil
}

// watchSends counts the packets that the kernel refuses, and reports a fault while it refuses a tenth or more.
func (p *process) watchSends(socket *udp.Socket) {
	var previous udp.SendStatistics
	p.loop.Every(sendCheckInterval, func() {
		current := socket.GetSendStatistics()
		attemptCount, failureCount := current.AttemptCount-previous.AttemptCount, current.FailureCount-previous.FailureCount
		p.environment.Counters["radio_send_errors"] += failureCount
		var err error
		if failureCount > 0 && failureCount >= attemptCount/10 {
			err = fmt.Errorf("%d of %d sends failed: %w", failureCount, attemptCount, current.LastError)
		}
		previous = current
		p.setFault("radio", err)
	})
}

// listBroadcastAddresses returns the IPv4 broadcast addresses of the interfaces that have one, also after an error.
func listBroadcastAddresses(names []string, port uint16) (broadcasts []netip.AddrPort, err error) {
	for _, name := range names {
		var addresses []net.Addr
		device, deviceErr := net.InterfaceByName(name)
		if deviceErr == nil {
			addresses, deviceErr = device.Addrs()
		}
		previousCount := len(broadcasts)
		for _, address := range addresses {
			if prefix, err := netip.ParsePrefix(address.String()); err == nil && prefix.Addr().Is4() && prefix.Bits() < 31 {
				ip := prefix.Addr().As4()
				binary.BigEndian.PutUint32(ip[:], binary.BigEndian.Uint32(ip[:])|^uint32(0)>>prefix.Bits())
				broadcasts = append(broadcasts, netip.AddrPortFrom(netip.AddrFrom4(ip), port))
			}
		}
		if deviceErr == nil && len(broadcasts) == previousCount {
			deviceErr = errors.New("no IPv4 subnet of /30 or larger")
		}
		if deviceErr != nil {
			err = errors.Join(err, fmt.Errorf("interface %s: %w", name, deviceErr))
		}
	}
	return broadcasts, err
}
