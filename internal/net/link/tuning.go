package link

import (
	"cmp"
	"fmt"
)

// Tuning holds the adjustable parameters. The zero value is the default.
type Tuning struct {
	MeshBeaconMS     int `yaml:"mesh_beacon_ms"`     // drone to drones; default 100
	AccessBeaconMS   int `yaml:"access_beacon_ms"`   // drone to handhelds; default 250
	HandheldBeaconMS int `yaml:"handheld_beacon_ms"` // handheld to drones; default 1000
	// BreakProbeCount is the minimum number of consecutive unanswered probes that is a break. Most
	// are 2 ms apart. The default is 10; raise it for radios that stall for more than 60 ms.
	BreakProbeCount int `yaml:"break_probe_count"`
	// DisableIdleBeacons keeps the full mesh beacon rate on a drone that carries no data, so that routes are three times
	// fresher at the first datagram. It is off because each beacon wakes every drone that hears it. Turn it
	// on where processor time is ample; see journal/overload-loops.md.
	DisableIdleBeacons bool `yaml:"disable_idle_beacons"`
	// DisableStallTolerance declares breaks regardless of CPU starvation, which detects a true break sooner
	// for about 10 s after a stall. It is off because each stall then breaks the links (up to 20 breaks against 1).
	// Turn it on only for comparison; see journal/link-transport.md.
	DisableStallTolerance bool `yaml:"disable_stall_tolerance"`
	// DisableParity leaves losses at the end of a transfer to retransmission, which saves up to 3% of the
	// airtime. It is off because an upload's p99 rises by 20 to 90 ms. Turn it on only for comparison; see
	// journal/link-transport.md.
	DisableParity bool `yaml:"disable_parity"`
	// EqualSharePercent is the part of a radio that its bulk flows share equally; the rest goes to the
	// oldest first. The default is 50 on a mesh radio that is hardly faster than one link, and 0 elsewhere,
	// where it only raises the median. Set it only for comparison; see journal/delay-window.md.
	EqualSharePercent int `yaml:"equal_share_percent"`
	// DisableGrants makes receivers advertise the full link rate to every bulk sender. It gains nothing, and
	// is off because on one shared radio 75% of jobs are then on time instead of 99%. Turn it on only for
	// comparison; see journal/link-transport.md.
	DisableGrants bool `yaml:"disable_grants"`
}

func (t Tuning) applyDefaults() (Tuning, error) {
	for _, field := range []struct {
		key   string
		value int
	}{
		{"mesh_beacon_ms", t.MeshBeaconMS}, {"access_beacon_ms", t.AccessBeaconMS},
		{"handheld_beacon_ms", t.HandheldBeaconMS}, {"break_probe_count", t.BreakProbeCount},
	} {
		if field.value < 0 {
			return t, fmt.Errorf("tuning.link.%s is %d: expected a positive number", field.key, field.value)
		}
	}
	if t.EqualSharePercent < 0 || t.EqualSharePercent > 100 {
		return t, fmt.Errorf("tuning.link.equal_share_percent is %d: expected 0 to 100", t.EqualSharePercent)
	}
	t.MeshBeaconMS = cmp.Or(t.MeshBeaconMS, 100)
	t.AccessBeaconMS = cmp.Or(t.AccessBeaconMS, 250)
	t.HandheldBeaconMS = cmp.Or(t.HandheldBeaconMS, 1000)
	t.BreakProbeCount = cmp.Or(t.BreakProbeCount, 10)
	return t, nil
}

// Validate reports an out-of-range value.
func (t Tuning) Validate() error {
	_, err := t.applyDefaults()
	return err
}
