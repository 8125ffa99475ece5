package field

import (
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/mdlayher/wifi"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/net/radio/udp"
)

// minSurveyInterval is the least time between two readings of the surveys.
const minSurveyInterval = 4 * time.Millisecond

// channelSurveys holds the survey of each interface's channel, by interface name.
type channelSurveys map[string]mesh.Channel

// surveyor reads channel surveys on demand, outside the event loop, since a driver may block.
type surveyor struct {
	requests chan struct{}
	surveys  channelSurveys
	subnets  map[string][]net.Addr // by interface name
}

// SurveyChannel implements radio.Surveyor. It returns the latest reading and requests the next.
func (s *surveyor) SurveyChannel(destination radio.Address) mesh.Channel {
	return s.surveyInterface(s.findInterface(destination))
}

func (s *surveyor) surveyInterface(name string) mesh.Channel {
	select {
	case s.requests <- struct{}{}:
	default:
	}
	return s.surveys[name]
}

// findInterface returns the name of the interface whose subnet holds destination, or "".
func (s *surveyor) findInterface(destination radio.Address) string {
	ip := udp.DecodeRadioAddress(destination).Addr().AsSlice()
	for name, addresses := range s.subnets {
		for _, address := range addresses {
			if subnet, isSubnet := address.(*net.IPNet); isSubnet && subnet.Contains(ip) {
				return name
			}
		}
	}
	return ""
}

// startSurveys serves the requests of s from config.SurveyFile, or else from nl80211.
func (p *process) startSurveys(s *surveyor, config RadioConfig) {
	names := config.ListAllInterfaces()
	readSurveys := func() (channelSurveys, error) { return readSurveyFile(config.SurveyFile) }
	if config.SurveyFile == "" {
		client, err := wifi.New()
		if err != nil {
			return
		}
		p.closers = append(p.closers, client.Close)
		readSurveys = func() (channelSurveys, error) { return readDriverSurveys(client, names), nil }
	}
	s.requests = make(chan struct{}, 1)
	s.requests <- struct{}{}
	p.startPolling("channel_survey", minSurveyInterval, func() error {
		select {
		case <-s.requests:
		case <-p.ctx.Done():
			return nil
		}
		surveys, err := readSurveys()
		p.loop.Post(func() { s.surveys = surveys })
		return err
	})
}

// listSubnets returns the addresses of the interfaces that exist.
func listSubnets(names []string) map[string][]net.Addr {
	subnets := map[string][]net.Addr{}
	for _, name := range names {
		device, err := net.InterfaceByName(name)
		if err == nil {
			subnets[name], _ = device.Addrs() // listBroadcastAddresses reports the error
		}
	}
	return subnets
}

// surveyClient is the part of wifi.Client that readDriverSurveys uses.
type surveyClient interface {
	Interfaces() ([]*wifi.Interface, error)
	SurveyInfo(*wifi.Interface) ([]*wifi.SurveyInfo, error)
}

// readDriverSurveys omits an interface whose driver gives no survey, which many do not, and is no fault.
func readDriverSurveys(client surveyClient, names []string) channelSurveys {
	surveys := channelSurveys{}
	devices, _ := client.Interfaces()
	for _, device := range devices {
		if !slices.Contains(names, device.Name) {
			continue
		}
		entries, _ := client.SurveyInfo(device)
		for _, entry := range entries {
			if entry.InUse && entry.ChannelTime > 0 {
				surveys[device.Name] = mesh.Channel{
					ID: uint16(entry.Frequency), SampledAt: entry.ChannelTime, BusyTime: entry.ChannelTimeBusy, TransmitTime: entry.ChannelTimeTx,
				}
			}
		}
	}
	return surveys
}

// readSurveyFile parses lines of an interface name, a frequency in MHz, and the active, busy and transmit times in ms.
func readSurveyFile(path string) (channelSurveys, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	surveys := channelSurveys{}
	for index, line := range strings.Split(string(content), "\n") {
		line, _, _ = strings.Cut(line, "#")
		if strings.TrimSpace(line) == "" {
			continue
		}
		var name string
		var channel mesh.Channel
		var activeMS, busyMS, transmitMS uint64
		_, err := fmt.Sscan(line, &name, &channel.ID, &activeMS, &busyMS, &transmitMS)
		if err != nil {
			return nil, fmt.Errorf("%s: line %d: expected an interface, its frequency in MHz, and its active, busy and transmit times in ms, such as \"wlan0 5180 9000 4100 800\"", path, index+1)
		}
		channel.SampledAt = time.Duration(activeMS) * time.Millisecond
		channel.BusyTime, channel.TransmitTime = time.Duration(busyMS)*time.Millisecond, time.Duration(transmitMS)*time.Millisecond
		surveys[name] = channel
	}
	return surveys, nil
}
