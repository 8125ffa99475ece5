// Package peer runs a scenario's load on a stack of existing software: babeld for routing, NATS
// JetStream for messages, and either TCP or a JetStream work queue for jobs. See docs/peers.md.
package peer

import (
	"time"

	"github.com/spf13/pflag"
)

// The values of Settings.Jobs and Settings.Delivery.
const (
	JobsTCP           = "tcp"
	JobsJetStream     = "jetstream"
	JobsSwarmnet      = "swarmnet"
	JobsUDP           = "udp"
	DeliveryConsumer  = "consumer"
	DeliveryRepublish = "republish"
)

// Settings are the tunable parameters of the peer stack. journal/peers.md has the effect of each.
type Settings struct {
	UDPCopy string
	Jobs    string
	// Air is the executable of wifi/air.cc, or empty for the emulator. Swarmnet is that of JobsSwarmnet.
	Air, Swarmnet string
	// Delivery is DeliveryConsumer by default. DeliveryRepublish gains 10 ms at the median but never
	// redelivers, so use it only to measure the cost of consumers (journal/peers.md).
	Delivery            string
	ShareJobs           bool
	JobRetryTimeout     time.Duration
	CopyTimeout         time.Duration
	PublishTimeout      time.Duration
	HelloInterval       time.Duration
	UpdateInterval      time.Duration
	SmoothingHalfLifeS  int
	RoamingHysteresisDB float64
	AccessBackoffDB     float64
	DirectCopy          bool
	MaxConnectionAge    time.Duration
	CongestionControl   string
	InitialWindow       int
	MaxPacingMbit       float64
	CopyCandidates      int
	MinRTO, MaxRTO      time.Duration
	Setup, Drain        time.Duration
}

// AddFlags defines a flag for each setting, with the tuned value as its default.
func (s *Settings) AddFlags(flags *pflag.FlagSet) {
	flags.StringVar(&s.UDPCopy, "udp-copy", CopyMesh, "second copy of --jobs udp: mesh, broadcast or overheard")
	flags.StringVar(&s.Jobs, "jobs", JobsTCP, "job transport: tcp, jetstream, udp (the radios' capacity) or, with --air, swarmnet (field mode)")
	flags.StringVar(&s.Air, "air", "", "executable of wifi/air.cc, to run on ns-3's 802.11 model instead of the emulator")
	flags.StringVar(&s.Swarmnet, "swarmnet", "swarmnet", "executable for --jobs swarmnet")
	flags.StringVar(&s.Delivery, "delivery", DeliveryConsumer, "message delivery: consumer (redelivers) or republish (does not)")
	flags.BoolVar(&s.ShareJobs, "share-jobs", true, "let a drone that holds a copy run the job when the first drone is busy")
	flags.DurationVar(&s.JobRetryTimeout, "job-retry-timeout", 1500*time.Millisecond, "time after which a handheld submits an unfinished job again")
	flags.DurationVar(&s.CopyTimeout, "copy-timeout", 800*time.Millisecond, "time after an upload at which a drone copies the image to another neighbor (tcp)")
	flags.DurationVar(&s.PublishTimeout, "publish-timeout", time.Second, "time after which a handheld publishes an unacknowledged message again")
	flags.DurationVar(&s.HelloInterval, "hello-interval", 100*time.Millisecond, "babeld hello-interval")
	flags.DurationVar(&s.UpdateInterval, "update-interval", time.Second, "babeld update-interval")
	flags.IntVar(&s.SmoothingHalfLifeS, "smoothing-half-life", 0, "babeld smoothing-half-life in seconds")
	flags.Float64Var(&s.RoamingHysteresisDB, "roaming-hysteresis", 3, "signal advantage in dB at which a handheld changes drones")
	flags.Float64Var(&s.AccessBackoffDB, "access-backoff", 6, "dB by which a drone's access radio stays below its power limit, with radio.wifi.profile")
	flags.BoolVar(&s.DirectCopy, "direct-copy", true, "copy images over link-local addresses, not over Babel's routes (tcp)")
	flags.DurationVar(&s.MaxConnectionAge, "max-connection-age", 7*time.Second, "age at which an idle job connection is replaced; from 10 s on, BBR's RTT probe stalls an upload for 200 ms")
	flags.StringVar(&s.CongestionControl, "congestion-control", "bbr", "net.ipv4.tcp_congestion_control")
	flags.IntVar(&s.InitialWindow, "initial-window", 32, "initial congestion window of handhelds in packets")
	flags.Float64Var(&s.MaxPacingMbit, "max-pacing", 17, "SO_MAX_PACING_RATE of client connections and image copies, in Mbit/s")
	flags.IntVar(&s.CopyCandidates, "copy-candidates", 3, "number of strongest neighbors among which copies are spread (tcp)")
	flags.DurationVar(&s.MinRTO, "min-rto", 20*time.Millisecond, "net.ipv4.tcp_rto_min_us")
	flags.DurationVar(&s.MaxRTO, "max-rto", time.Second, "net.ipv4.tcp_rto_max_ms")
	flags.DurationVar(&s.Setup, "setup", 60*time.Second, "time for routes, clusters, streams and connections to form before the load")
	flags.DurationVar(&s.Drain, "drain", 10*time.Second, "time for open messages after the load")
}
