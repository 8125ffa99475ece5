package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/testbed/model/wifi"
)

// The text form of Traffic has at most this many rows of datagrams, and this many counters. report.json has all.
const maxPrintedDatagrams, maxPrintedCounters = 24, 30

// Traffic says what the nodes sent during the load, without warm-up and drain. Each list descends by its cost.
type Traffic struct {
	// Frames is empty without the Wi-Fi model. Only the simulator has Datagrams and CountersPerS.
	Frames       []FrameRate       `json:"frames"`
	Datagrams    []DatagramRate    `json:"datagrams"`
	CountersPerS map[string]Figure `json:"counters_per_s"`
}

// FrameRate describes one kind of packet or of control frame that one kind of radio sent, on all its channels.
type FrameRate struct {
	// Radio is "handheld", or the role of a drone's radio.
	Radio string `json:"radio"`
	Kind  string `json:"kind"`
	// Airtime is the mean number of frames on the air at once. It and the next three rates include retries.
	Airtime        Figure `json:"airtime"`
	FramesPerS     Figure `json:"frames_per_s"`
	PacketsPerS    Figure `json:"packets_per_s"`
	BytesPerS      Figure `json:"bytes_per_s"`
	RetriesPerS    Figure `json:"retries_per_s"`
	RetryDropsPerS Figure `json:"retry_drops_per_s"`
	QueueDropsPerS Figure `json:"queue_drops_per_s"`
	// MeanQueueMS and MaxQueueMS last from a packet's arrival at the radio to the end of its last attempt.
	MeanQueueMS Figure `json:"mean_queue_ms"`
	MaxQueueMS  Figure `json:"max_queue_ms"`
}

// DatagramRate describes the datagrams of one type that reached their destination's handler, each once whatever its hops.
type DatagramRate struct {
	Protocol string `json:"protocol"`
	// Type is the first byte of the payload.
	Type byte `json:"type"`
	// Path has "d" for a drone or "h" for a handheld at each end, as in "h>d".
	Path          string `json:"path"`
	DatagramsPerS Figure `json:"datagrams_per_s"`
	BytesPerS     Figure `json:"bytes_per_s"`
}

// DatagramCounts holds the datagrams that nodes have received.
type DatagramCounts map[datagramKey]datagramCount

type datagramKey struct {
	protocol                   mesh.Protocol
	firstByte                  byte
	isFromDrone, isSentToDrone bool
}

type datagramCount struct{ count, byteCount int }

// AddDatagram counts a datagram, unless it is one that a node sent to itself.
func (c DatagramCounts) AddDatagram(origin, destination mesh.NodeID, protocol mesh.Protocol, payload []byte) {
	if origin != destination && len(payload) > 0 {
		c.addCount(datagramKey{protocol, payload[0], origin.IsDrone(), destination.IsDrone()}, datagramCount{1, len(payload)})
	}
}

// Merge adds other to c.
func (c DatagramCounts) Merge(other DatagramCounts) {
	for key, added := range other {
		c.addCount(key, added)
	}
}

func (c DatagramCounts) addCount(key datagramKey, added datagramCount) {
	total := c[key]
	c[key] = datagramCount{total.count + added.count, total.byteCount + added.byteCount}
}

var protocolNames = [mesh.ProtocolCount]string{
	mesh.ProtocolCustody: "custody", mesh.ProtocolTransfer: "transfer", mesh.ProtocolJob: "job", mesh.ProtocolMessage: "message",
	mesh.ProtocolPresence: "presence", mesh.ProtocolTelemetry: "telemetry", mesh.ProtocolBulletin: "bulletin", mesh.ProtocolAttachment: "attachment",
	mesh.ProtocolDuplicate: "duplicate", mesh.ProtocolMissionLog: "mission_log", mesh.ProtocolAllHands: "all_hands", mesh.ProtocolDelivery: "delivery",
}

func (b *builder) getRate(count uint64) Figure { return Figure(count) / Figure(b.scenario.DurationS) }

func (b *builder) summarizeTraffic(channels []wifi.Statistics) Traffic {
	traffic := Traffic{Frames: b.summarizeFrames(channels), Datagrams: []DatagramRate{}, CountersPerS: map[string]Figure{}}
	letters := map[bool]string{true: "d", false: "h"}
	for key, total := range b.Datagrams {
		traffic.Datagrams = append(traffic.Datagrams, DatagramRate{
			cmp.Or(protocolNames[key.protocol], fmt.Sprint("protocol", uint8(key.protocol))), key.firstByte, letters[key.isFromDrone] + ">" + letters[key.isSentToDrone],
			b.getRate(uint64(total.count)), b.getRate(uint64(total.byteCount)),
		})
	}
	slices.SortFunc(traffic.Datagrams, func(a, b DatagramRate) int {
		return cmp.Or(cmp.Compare(b.getAirBytesPerS(), a.getAirBytesPerS()), cmp.Compare(a.Protocol, b.Protocol), cmp.Compare(a.Type, b.Type), cmp.Compare(a.Path, b.Path))
	})
	for name, count := range b.LoadCounters {
		if count > 0 {
			traffic.CountersPerS[name] = b.getRate(count)
		}
	}
	return traffic
}

func (d *DatagramRate) getAirBytesPerS() Figure {
	return d.BytesPerS + radio.PacketOverheadBytes*d.DatagramsPerS
}

func (b *builder) summarizeFrames(channels []wifi.Statistics) []FrameRate {
	var handhelds wifi.Traffic
	var drones [radio.RoleCount]wifi.Traffic
	for _, statistics := range channels {
		profile := b.scenario.GetWiFiProfile()
		handhelds.Merge(&statistics.Handhelds)
		drones[profile[profile.FindChannel(statistics.Channel)].Role].Merge(&statistics.Drones)
	}
	rates := []FrameRate{}
	appendRates := func(name string, sent wifi.Traffic) {
		start := len(rates)
		for kind, usage := range sent {
			if usage != (wifi.Usage{}) {
				rates = append(rates, FrameRate{
					name, wifi.GetKindName(kind), Figure(usage.Airtime.Seconds() / float64(b.scenario.DurationS)),
					b.getRate(usage.Frames), b.getRate(usage.Packets), b.getRate(usage.Bytes), b.getRate(usage.Retries), b.getRate(usage.RetryDrops), b.getRate(usage.QueueDrops),
					Figure(usage.QueueTime) / Figure(time.Millisecond) / Figure(max(usage.FinishedPackets, 1)), Figure(usage.MaxQueueTime) / Figure(time.Millisecond),
				})
			}
		}
		slices.SortStableFunc(rates[start:], func(a, b FrameRate) int { return cmp.Compare(b.Airtime, a.Airtime) })
	}
	appendRates("handheld", handhelds)
	appendRates("access", drones[radio.RoleAccess])
	appendRates("mesh", drones[radio.RoleMesh])
	appendRates("third", drones[radio.RoleThird])
	return rates
}

func (t *Traffic) formatTables() string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	addRow := func(format string, arguments ...any) { _, _ = fmt.Fprintf(table, format+"\n", arguments...) }
	addRow("radio\tkind\tairtime\tframes/s\tpackets/s\tKB/s\tMbit/s\tretries/s\tretry drops/s\tqueue drops/s\tqueue ms\tmax ms")
	for _, f := range t.Frames {
		addRow("%s\t%s\t%.3f\t%.0f\t%.0f\t%.0f\t%.1f\t%.0f\t%.0f\t%.0f\t%.1f\t%.0f", f.Radio, f.Kind, float64(f.Airtime), float64(f.FramesPerS), float64(f.PacketsPerS), float64(f.BytesPerS/1e3),
			float64(f.BytesPerS*8/1e6/max(f.Airtime, 1e-9)), float64(f.RetriesPerS), float64(f.RetryDropsPerS), float64(f.QueueDropsPerS), float64(f.MeanQueueMS), float64(f.MaxQueueMS))
	}
	if len(t.Datagrams) > 0 {
		addRow("\nprotocol/type\tpath\tdatagrams/s\tKB/s\tmean bytes")
	}
	for _, d := range t.Datagrams[:min(len(t.Datagrams), maxPrintedDatagrams)] {
		addRow("%s/%d\t%s\t%.1f\t%.1f\t%.0f", d.Protocol, d.Type, d.Path, float64(d.DatagramsPerS), float64(d.BytesPerS/1e3), float64(d.BytesPerS/d.DatagramsPerS))
	}
	names := slices.SortedFunc(maps.Keys(t.CountersPerS), func(a, b string) int {
		return cmp.Or(cmp.Compare(t.CountersPerS[b], t.CountersPerS[a]), cmp.Compare(a, b))
	})
	var counters []string
	for _, name := range slices.Sorted(slices.Values(names[:min(len(names), maxPrintedCounters)])) {
		counters = append(counters, fmt.Sprintf("%s %v", name, t.CountersPerS[name]))
	}
	if len(counters) > 0 {
		addRow("\ncounters/s: %s", strings.Join(counters, ", "))
	}
	_ = table.Flush() // A strings.Builder returns no error.
	return text.String() + "\n"
}
