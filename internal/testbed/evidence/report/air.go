package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/testbed/model/wifi"
)

// busyMapWidth is that of a map of busy time, in SVG units.
const busyMapWidth = 300

// Air holds the figures of the Wi-Fi model during the load. Without that model, its fractions are undefined.
type Air struct {
	// FramesPerMessage is the data frames and broadcasts, with retries, per offered message. It leaves out only
	// the frames that carry nothing but job inputs and pictures.
	FramesPerMessage Figure `json:"frames_per_message"`
	// OverheardFraction is the share of the handhelds' uploaded packets that a monitoring drone decoded too.
	OverheardFraction Figure `json:"overheard_fraction"`
	// Handovers counts the handhelds' changes of channel.
	Handovers uint64 `json:"handovers"`
	// MaxBusyFraction is the largest share of the load in which one drone sensed a carrier on one channel.
	MaxBusyFraction Figure       `json:"max_busy_fraction"`
	Channels        []AirChannel `json:"channels"` // those that carried a frame
}

// AirChannel holds the figures of one channel, or of one block of bonded channels.
type AirChannel struct {
	Channel int `json:"channel"`
	// Airtime is the mean number of frames on the air at once, in the whole area.
	Airtime Figure     `json:"airtime"`
	Kinds   []AirUsage `json:"kinds"`
	// CollisionFraction is the share of the unicast frames that lost a packet although their signal sufficed against the noise.
	CollisionFraction Figure `json:"collision_fraction"`
	Collisions        uint64 `json:"collisions"`
	Retries           uint64 `json:"retries"`
	RetryDrops        uint64 `json:"retry_drops"`
	QueueDrops        uint64 `json:"queue_drops"`
	PeerTableDrops    uint64 `json:"peer_table_drops"`
	// MeanBusyFraction and Drones describe the time in which the drones on the channel sensed a carrier.
	// MeanSendingFraction is the part of it in which they sent.
	MeanBusyFraction    Figure      `json:"mean_busy_fraction"`
	MeanSendingFraction Figure      `json:"mean_sending_fraction"`
	Drones              []BusyDrone `json:"drones"`
}

// AirUsage is the part of a channel's airtime that one kind of packet or of control frame took.
type AirUsage struct {
	Kind    string `json:"kind"`
	Airtime Figure `json:"airtime"`
	Frames  uint64 `json:"frames"`
	Packets uint64 `json:"packets"`
}

// BusyDrone is one point of a map of busy time, at the drone's position in the middle of the load.
type BusyDrone struct {
	Drone        mesh.NodeID `json:"drone"`
	X            Figure      `json:"x_m"`
	Y            Figure      `json:"y_m"`
	BusyFraction Figure      `json:"busy_fraction"`
}

func (b *builder) summarizeAir(report *Report) {
	air := Air{Channels: []AirChannel{}}
	var frameCount, uploadCount, overheardCount uint64
	var channels []wifi.Statistics
	for _, host := range b.Hosts {
		channels = append(channels, host.Air...)
	}
	slices.SortFunc(channels, func(a, b wifi.Statistics) int { return cmp.Compare(a.Channel, b.Channel) })
	for _, statistics := range channels {
		traffic := statistics.GetTraffic()
		for kind, usage := range traffic[:radio.KindCount] {
			if radio.Kind(kind) != radio.KindBulk && radio.Kind(kind) != radio.KindBackground {
				frameCount += usage.Frames
			}
		}
		uploadCount, overheardCount, air.Handovers = uploadCount+statistics.UploadPackets, overheardCount+statistics.OverheardPackets, air.Handovers+statistics.Handovers
		report.Links.MaxControlFraction = max(report.Links.MaxControlFraction, Figure(statistics.MaxControlFraction))
		for _, survey := range statistics.Surveys {
			air.MaxBusyFraction = max(air.MaxBusyFraction, Figure(survey.BusyTime.Seconds()/float64(b.scenario.DurationS)))
		}
		if summary := b.summarizeChannel(&statistics); summary.Airtime > 0 {
			air.Channels = append(air.Channels, summary)
		}
	}
	air.FramesPerMessage, air.OverheardFraction = Figure(frameCount)/Figure(report.Messages.Offered), Figure(overheardCount)/Figure(uploadCount)
	if len(channels) == 0 {
		air.FramesPerMessage, air.MaxBusyFraction = getFraction(0, 0), getFraction(0, 0)
	}
	report.Air, report.Traffic = air, b.summarizeTraffic(channels)
}

func (b *builder) summarizeChannel(statistics *wifi.Statistics) AirChannel {
	summary := AirChannel{
		Channel: statistics.Channel, CollisionFraction: Figure(statistics.Collisions) / Figure(statistics.Unicasts), Collisions: statistics.Collisions,
		PeerTableDrops: statistics.PeerTableDrops,
	}
	for kind, usage := range statistics.GetTraffic() {
		airtime := Figure(usage.Airtime.Seconds() / float64(b.scenario.DurationS))
		summary.Airtime, summary.Kinds = summary.Airtime+airtime, append(summary.Kinds, AirUsage{wifi.GetKindName(kind), airtime, usage.Frames, usage.Packets})
		summary.Retries, summary.RetryDrops, summary.QueueDrops = summary.Retries+usage.Retries, summary.RetryDrops+usage.RetryDrops, summary.QueueDrops+usage.QueueDrops
	}
	var busy, sending mean
	for _, drone := range slices.Sorted(maps.Keys(statistics.Surveys)) {
		if survey := statistics.Surveys[drone]; survey.SampledAt > 0 {
			fraction, position := float64(survey.BusyTime)/float64(survey.SampledAt), b.Model.Trace.GetPosition(drone, b.LoadStart+b.scenario.DurationS.Duration()/2)
			busy.add(fraction)
			sending.add(float64(survey.TransmitTime) / float64(survey.SampledAt))
			summary.Drones = append(summary.Drones, BusyDrone{drone, Figure(position.X), Figure(position.Y), Figure(fraction)})
		}
	}
	summary.MeanBusyFraction, summary.MeanSendingFraction = busy.get(), sending.get()
	return summary
}

func (a *Air) getSections() (sections []section) {
	if len(a.Channels) > 0 {
		sections = append(sections, section{"air", fmt.Sprintf("%v frames per message, %s of uploads overheard, %d handovers, busy at most %s",
			a.FramesPerMessage, a.OverheardFraction.FormatPercent(), a.Handovers, a.MaxBusyFraction.FormatPercent())})
	}
	for _, c := range a.Channels {
		var shares []string
		for _, usage := range slices.SortedStableFunc(slices.Values(c.Kinds), func(a, b AirUsage) int { return cmp.Compare(b.Airtime, a.Airtime) }) {
			if share := usage.Airtime / c.Airtime; share >= 0.005 {
				shares = append(shares, fmt.Sprintf("%s %.0f%%", usage.Kind, 100*share))
			}
		}
		sections = append(sections, section{"channel", fmt.Sprintf("%d: %v frames at once (%s), busy %s, sending %s; %s collided, %d retries; dropped %d after retries, %d by queues, %d by peer tables",
			c.Channel, c.Airtime, strings.Join(shares, ", "), c.MeanBusyFraction.FormatPercent(), c.MeanSendingFraction.FormatPercent(), c.CollisionFraction.FormatPercent(), c.Retries, c.RetryDrops, c.QueueDrops, c.PeerTableDrops)})
	}
	return sections
}

// busyMap is an AirChannel's drones in SVG units.
type busyMap struct {
	Width, Height Figure
	Points        []BusyDrone
}

func layOutBusyMap(run Run, drones []BusyDrone) busyMap {
	scale := busyMapWidth / max(run.WidthM, run.HeightM)
	layout := busyMap{Width: scale * run.WidthM, Height: scale * run.HeightM}
	for _, point := range drones {
		point.X, point.Y = scale*point.X, layout.Height-scale*point.Y
		layout.Points = append(layout.Points, point)
	}
	return layout
}
