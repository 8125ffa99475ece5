package assembly

// WiFiTuning is the `tuning.wifi` key. It applies to the radios that a node configures itself.
type WiFiTuning struct {
	Handheld DeviceTuning `yaml:"handheld"`
	Access   DeviceTuning `yaml:"access"` // of a drone
	Mesh     DeviceTuning `yaml:"mesh"`
	Third    DeviceTuning `yaml:"third"`
	// DisableOverhearing makes a drone forward every input in full, and spares it the packets for other drones. It is off because
	// that doubles the bytes between drones. Turn it on to measure a swarm whose drivers cannot monitor (journal/overhearing.md).
	DisableOverhearing bool `yaml:"disable_overhearing"`
	// DisableContentionWindows leaves the driver's default windows on all radios. It is off because wider ones spare a large swarm many
	// collisions. Turn it on to simulate Linux, which refuses them on 802.11s (journal/linux-limits.md).
	DisableContentionWindows bool `yaml:"disable_contention_windows"`
}

// DeviceTuning overrides fields of radio.Settings. A zero field keeps its default.
type DeviceTuning struct {
	Channel           int     `yaml:"channel"`
	WidthMHz          int     `yaml:"width_mhz"`
	PowerDBm          float64 `yaml:"power_dbm"`
	CoverageClass     uint8   `yaml:"coverage_class"`
	RTSThresholdBytes uint32  `yaml:"rts_threshold_bytes"`
	RateMask          uint8   `yaml:"rate_mask"`
	MinSignalDBm      int8    `yaml:"min_signal_dbm"`
	MinWindowSlots    uint16  `yaml:"min_window_slots"`
}

const maxWindowSlots = 1023
