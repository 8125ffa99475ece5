package radio

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// Role says what a Wi-Fi radio is for. A handheld has only RoleAccess.
type Role uint8

// The roles, whose broadcast addresses are BroadcastAccess, BroadcastMesh and BroadcastThird.
const (
	RoleAccess Role = iota
	RoleMesh
	RoleThird
	RoleCount
)

// RoleNames holds the name of each role in configurations and scenarios.
var RoleNames = [RoleCount]string{"access", "mesh", "third"}

// CoverageClassM is the distance that each step of Settings.CoverageClass adds.
const CoverageClassM = 450

// FailurePollInterval is the time between two readings of the counters of Settings.ReportsFailures.
const FailurePollInterval = 25 * time.Millisecond

// Device controls one Wi-Fi radio of a node with the operations of Linux's nl80211. Its packets pass through
// the node's Radio. It is off until it is configured. No method blocks.
type Device interface {
	GetRole() Role
	// ListChannels returns the 20 MHz channels that the hardware and the law allow (NL80211_CMD_GET_WIPHY).
	ListChannels() []ChannelInfo
	// Configure applies settings, or returns an error and changes nothing. A change of Channel or WidthMHz
	// discards the queued packets, and leaves the radio deaf and silent for a while.
	Configure(settings Settings) error
	// HasContentionWindows reports whether the driver applies Settings.Windows. Linux does so only on an access point.
	HasContentionWindows() bool
	// Survey returns the latest survey of the present channel, in whole milliseconds, and requests the next
	// (NL80211_CMD_GET_SURVEY).
	Survey() mesh.Channel
	// TakeRadarNotice reports whether the radio has detected a radar since the previous call
	// (NL80211_CMD_RADAR_DETECT). The radio turns off unless it is given another channel within a second.
	TakeRadarNotice() bool
}

// ChannelState is the outcome of radar detection on a channel (NL80211_FREQUENCY_ATTR_DFS_STATE).
type ChannelState uint8

// The states of a channel.
const (
	ChannelAvailable ChannelState = iota
	ChannelUnchecked              // the radio must listen for radar before it sends
	ChannelBarred                 // after a radar
)

// ChannelInfo describes one 20 MHz channel of a Device.
type ChannelInfo struct {
	Number, FrequencyMHz int
	// MaxWidthMHz is that of the widest channel of which this one can be the primary.
	MaxWidthMHz       int
	MaxPowerDBm       float64 // conducted
	HasRadarDetection bool
	State             ChannelState
}

// Settings is the configuration of a Device.
type Settings struct {
	// Channel is the number of the primary channel, or 0 to turn the radio off. WidthMHz is 20, 40 or 80.
	Channel, WidthMHz int
	PowerDBm          float64 // conducted
	// CoverageClass lengthens the slot. A unicast beyond CoverageClass times CoverageClassM gets no acknowledgement.
	CoverageClass uint8
	// RTSThresholdBytes is the frame length above which RTS and CTS precede a frame. Zero turns them off.
	RTSThresholdBytes uint32
	// RateMask has bit i set if unicasts may use MCS i. Zero allows all.
	RateMask uint8
	// Windows holds the contention windows by Category. A zero element selects the driver's default.
	Windows [CategoryCount]ContentionWindow
	// MinSignalDBm discards the weaker broadcasts of a node with which the radio has exchanged no unicast, as
	// NL80211_MESHCONF_RSSI_THRESHOLD keeps a weak station from becoming a peer. Zero discards none.
	MinSignalDBm int8
	// IsMonitoring also delivers the unicasts for other nodes that the radio decodes.
	IsMonitoring bool
	// ReportsFailures delivers a Packet with IsFailureReport for each peer whose count of dropped unicasts
	// (NL80211_STA_INFO_TX_FAILED) has grown. The counts are read once in each FailurePollInterval.
	ReportsFailures bool
}

// ContentionWindow bounds a back-off, in slots. Each value is one less than a power of two.
type ContentionWindow struct{ Min, Max uint16 }
