package wifi

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/testbed/model/wifi/hardware"
)

const (
	// retuneTime is how long a radio is deaf and silent after a change of channel.
	retuneTime = 250 * time.Millisecond
	// A drone listens for radarCheckTime before it first sends on a channel with radar detection. After a radar
	// it must leave within radarMoveTime, and the channel is barred for radarBarTime.
	radarCheckTime, radarMoveTime, radarBarTime = time.Minute, time.Second, 30 * time.Minute
	// radarCheckLifetime is for how long Linux keeps a channel checked after the radio has left it.
	radarCheckLifetime = 2 * time.Second
	// minSurveyInterval is the least time between two readings of a survey, as in field mode.
	minSurveyInterval = 4 * time.Millisecond
	maxWindowSlots    = 1<<15 - 1
)

// defaultWindows are those of 802.11, except that no Min is below the least that its category may have.
var defaultWindows = [radio.CategoryCount]radio.ContentionWindow{
	radio.CategoryBackground: {Min: 15, Max: 1023}, radio.CategoryBestEffort: {Min: 15, Max: 1023},
	radio.CategoryVideo: {Min: 15, Max: 15}, radio.CategoryVoice: {Min: 3, Max: 7},
}

// device implements radio.Device. It enforces the limits of the profile, as a driver does.
type device struct {
	port *Port
	role radio.Role
	// channelIndex is that of the profile, or -1 while the radio is off.
	channelIndex int
	tuning       tuning
	// The state of radar detection, by channel number.
	checkedUntil, barredUntil map[int]time.Duration
	// leaveTime is when a radar turns the radio off, or never.
	leaveTime      time.Duration
	hasRadarNotice bool
	survey         mesh.Channel
	nextSurveyTime time.Duration
}

func newDevice(port *Port, role radio.Role) *device {
	return &device{port: port, role: role, channelIndex: -1, tuning: tuning{TunedAt: -1}, leaveTime: never, checkedUntil: map[int]time.Duration{}, barredUntil: map[int]time.Duration{}}
}

func (d *device) isOn() bool { return d.channelIndex >= 0 }

func (d *device) getChannel() *hardware.Channel { return &d.port.hub.profile[d.channelIndex] }

// listNumbers returns the 20 MHz channels that the radio covers.
func (t *tuning) listNumbers(c *hardware.Channel) []int {
	subchannels := c.GetSubchannels(int(t.Number), int(t.WidthMHz))
	return c.Numbers[bits.TrailingZeros8(subchannels):bits.Len8(subchannels)]
}

// GetRole implements radio.Device.
func (d *device) GetRole() radio.Role { return d.role }

// HasContentionWindows implements radio.Device.
func (*device) HasContentionWindows() bool { return true }

// ListChannels implements radio.Device.
func (d *device) ListChannels() (channels []radio.ChannelInfo) {
	d.renewRadarCheck()
	for index := range d.port.hub.profile {
		c := &d.port.hub.profile[index]
		for position := 0; c.Role == d.role && position < len(c.Numbers); position++ {
			number := c.Numbers[position]
			channels = append(channels, radio.ChannelInfo{
				Number: number, FrequencyMHz: c.GetFrequencyMHz(number), MaxWidthMHz: c.GetWidthMHz(), MaxPowerDBm: c.GetMaxPowerDBm(d.port.id),
				HasRadarDetection: c.HasRadarDetection, State: d.getState(c, number),
			})
		}
	}
	return channels
}

func (d *device) getState(c *hardware.Channel, number int) radio.ChannelState {
	switch barredUntil, wasBarred := d.barredUntil[number]; {
	case wasBarred && d.port.hub.now() < barredUntil:
		return radio.ChannelBarred
	case c.HasRadarDetection && d.port.id.IsDrone() && d.port.hub.now() >= d.checkedUntil[number]:
		return radio.ChannelUnchecked
	}
	return radio.ChannelAvailable
}

// renewRadarCheck marks the present channel as checked, for radarCheckLifetime, if the radio has listened for long enough.
func (d *device) renewRadarCheck() {
	if d.isOn() && d.leaveTime == never && d.port.hub.now() >= d.tuning.SendAt {
		for _, number := range d.tuning.listNumbers(d.getChannel()) {
			d.checkedUntil[number] = d.port.hub.now() + radarCheckLifetime
		}
	}
}

func (t *tuning) validate(c *hardware.Channel, id mesh.NodeID) error {
	width := int(t.WidthMHz)
	switch maxPowerDBm := c.GetMaxPowerDBm(id); {
	case !slices.Contains(c.Numbers, int(t.Number)):
		return fmt.Errorf("channel %d is not one of %v", t.Number, c.Numbers)
	case width != 20 && width != 40 && width != 80 || width > c.GetWidthMHz():
		return fmt.Errorf("the width of channel %d must be 20, 40 or 80 MHz, and at most %d", t.Number, c.GetWidthMHz())
	case !(t.PowerDBm >= 0 && t.PowerDBm <= maxPowerDBm):
		return fmt.Errorf("the power on channel %d must be from 0 to %g dBm, found %g", t.Number, maxPowerDBm, t.PowerDBm)
	}
	for category, window := range t.Windows {
		if least := defaultWindows[category].Min; window.Min < least || window.Max < window.Min || window.Max > maxWindowSlots ||
			window.Min&(window.Min+1) != 0 || window.Max&(window.Max+1) != 0 {
			return fmt.Errorf("the contention window of category %d must be two ascending values from %d to %d, each one less than a power of two, found %v",
				category, least, maxWindowSlots, window)
		}
	}
	return nil
}

// Configure implements radio.Device.
func (d *device) Configure(settings radio.Settings) error {
	d.renewRadarCheck()
	if settings.Channel == 0 {
		d.turnOff()
		return nil
	}
	hub := d.port.hub
	channelIndex := hub.profile.FindChannel(settings.Channel)
	if channelIndex < 0 || hub.profile[channelIndex].Role != d.role {
		return fmt.Errorf("this radio has no channel %d", settings.Channel)
	}
	c, requested := &hub.profile[channelIndex], d.tuning
	requested.Number, requested.WidthMHz, requested.PowerDBm = uint8(settings.Channel), uint8(min(max(settings.WidthMHz, 0), 255)), settings.PowerDBm
	requested.CoverageClass, requested.RTSThresholdBytes = settings.CoverageClass, settings.RTSThresholdBytes
	requested.RateMask, requested.MinSignalDBm, requested.IsMonitoring = settings.RateMask, settings.MinSignalDBm, settings.IsMonitoring
	requested.ReportsFailures = settings.ReportsFailures
	for category, window := range settings.Windows {
		requested.Windows[category] = cmp.Or(window, defaultWindows[category])
	}
	if err := requested.validate(c, d.port.id); err != nil {
		return err
	}
	if !d.isOn() || requested.Number != d.tuning.Number || requested.WidthMHz != d.tuning.WidthMHz {
		if err := d.scheduleTuning(c, &requested); err != nil {
			return err
		}
		d.turnOff()
		d.channelIndex, d.survey = channelIndex, mesh.Channel{ID: uint16(c.GetFrequencyMHz(settings.Channel))}
	}
	d.tuning = requested
	d.sendTuning()
	return nil
}

// scheduleTuning sets the times of a new stay on c.
func (d *device) scheduleTuning(c *hardware.Channel, requested *tuning) error {
	isFirst := d.tuning.Number == 0
	requested.TunedAt = max(d.port.hub.now(), d.tuning.TunedAt+1)
	requested.ListenAt, requested.SendAt, requested.IsChange = 0, 0, !isFirst && requested.Number != d.tuning.Number
	if isFirst && !d.port.isStarted {
		return nil
	}
	requested.ListenAt = d.port.getRecordTime() + retuneTime
	requested.SendAt = requested.ListenAt
	for _, number := range requested.listNumbers(c) {
		switch d.getState(c, number) {
		case radio.ChannelBarred:
			return fmt.Errorf("channel %d is barred after a radar", number)
		case radio.ChannelUnchecked:
			requested.SendAt = requested.ListenAt + radarCheckTime
		}
	}
	return nil
}

func (d *device) sendRecord(record Record) {
	hub := d.port.hub
	hub.record = record
	hub.record.Node, hub.record.Time = d.port.id, max(d.port.getRecordTime(), d.tuning.TunedAt)
	hub.emit(d.channelIndex, &hub.record)
}

func (d *device) sendTuning() {
	hub := d.port.hub
	hub.scratch = d.tuning.appendTo(hub.scratch[:0])
	d.sendRecord(Record{Type: recordTuning, Data: hub.scratch})
}

func (d *device) turnOff() {
	if d.isOn() {
		d.sendRecord(Record{Type: recordLeave})
	}
	d.channelIndex, d.leaveTime, d.survey = -1, never, mesh.Channel{}
}

// Survey implements radio.Device.
func (d *device) Survey() mesh.Channel {
	if now := d.port.hub.now(); d.isOn() && now >= d.nextSurveyTime {
		d.nextSurveyTime = now + minSurveyInterval
		d.sendRecord(Record{Type: recordSurveyRequest})
	}
	return d.survey
}

func (d *device) acceptSurvey(tunedAt time.Duration, survey mesh.Channel) {
	if tunedAt == d.tuning.TunedAt {
		d.survey.SampledAt = survey.SampledAt.Truncate(time.Millisecond)
		d.survey.BusyTime, d.survey.TransmitTime = survey.BusyTime.Truncate(time.Millisecond), survey.TransmitTime.Truncate(time.Millisecond)
	}
}

// detectRadar bars the present channel if a radar covers the drone, and turns the radio off if it stays there.
func (d *device) detectRadar() {
	if !d.isOn() || !d.getChannel().HasRadarDetection {
		return
	}
	switch now := d.port.hub.now(); {
	case now >= d.leaveTime:
		d.turnOff()
	case d.leaveTime == never && now >= d.tuning.ListenAt && d.port.hub.model.IsUnderRadar(d.port.id, now):
		d.leaveTime, d.hasRadarNotice = now+radarMoveTime, true
		for _, number := range d.tuning.listNumbers(d.getChannel()) {
			d.checkedUntil[number], d.barredUntil[number] = 0, now+radarBarTime
		}
	}
}

// TakeRadarNotice implements radio.Device.
func (d *device) TakeRadarNotice() bool {
	hasNotice := d.hasRadarNotice
	d.hasRadarNotice = false
	return hasNotice
}
