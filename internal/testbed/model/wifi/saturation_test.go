package wifi

import (
	"bytes"
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/testbed/model/channel"
	"github.com/vuhara/swarmnet/internal/testbed/model/trace"
	"github.com/vuhara/swarmnet/internal/testbed/model/wifi/hardware"
)

var (
	ns3Command    = flag.String("ns3", "", "command that runs bench/wifi/saturation.cc, whose figures are then written to -reference")
	referenceFile = flag.String("reference", "testdata/ns3.json", "file of ns-3's Mbit/s by case")
	layoutSeeds   = flag.String("layouts", "11", "comma-separated seeds of the layouts")
)

const (
	saturationCoverageClass = 4
	fixedMCS                = 3
)

// saturationCase is a set of links whose senders always have packets.
type saturationCase struct {
	links          [][2]int // node indexes of a sender and its receiver
	settings       radio.Settings
	packetBytes    int
	isAggregated   bool
	isRateAdaptive bool
}

// listSaturationCases chooses links among the drones and handhelds of peak.yaml's area.
func listSaturationCases(model *channel.Model) map[string]saturationCase {
	e, droneCount := NewEnvironment(model), model.Trace.DroneCount
	e.SetTime(0)
	findNearestDrone := func(index int) (nearest int) {
		nearest = (index + 1) % droneCount
		for drone := range droneCount {
			if drone != index && e.GetDistanceM(index, drone) < e.GetDistanceM(index, nearest) {
				nearest = drone
			}
		}
		return nearest
	}
	uplinks := make([][][2]int, droneCount)
	for handheld := droneCount; handheld < len(e.ids); handheld++ {
		if drone := findNearestDrone(handheld); e.GetDistanceM(handheld, drone) < 700 {
			uplinks[drone] = append(uplinks[drone], [2]int{handheld, drone})
		}
	}
	crowded := slices.MaxFunc(uplinks, func(a, b [][2]int) int { return cmp.Compare(len(a), len(b)) })
	var manyLinks, meshLinks [][2]int
	for drone := 0; len(manyLinks) < 40; drone = (drone + 7) % droneCount {
		manyLinks = append(manyLinks, uplinks[drone][:min(2, len(uplinks[drone]), 40-len(manyLinks))]...)
	}
	for drone := 0; drone < droneCount; drone += 4 {
		meshLinks = append(meshLinks, [2]int{drone, findNearestDrone(drone)})
	}
	access := radio.Settings{Channel: 36, WidthMHz: 20, PowerDBm: 23, CoverageClass: saturationCoverageClass}
	wide := radio.Settings{Channel: 149, WidthMHz: 80, PowerDBm: 27, CoverageClass: saturationCoverageClass}
	cases := map[string]saturationCase{}
	for name, base := range map[string]saturationCase{
		"one_link":     {crowded[:1], access, radio.MTU, true, false},
		"hidden":       {crowded[:4], access, radio.MTU, true, false},
		"forty_links":  {manyLinks, access, radio.MTU, true, false},
		"mesh":         {meshLinks, wide, radio.MTU, true, false},
		"small_frames": {crowded[:10], access, 200, false, false},
	} {
		for rtsName, threshold := range map[string]uint32{"basic": 0, "rts": 1} {
			for rateName, isAdaptive := range map[string]bool{"fixed": false, "adaptive": true} {
				base.settings.RTSThresholdBytes, base.isRateAdaptive = threshold, isAdaptive
				cases[name+"/"+rtsName+"/"+rateName] = base
			}
		}
	}
	return cases
}

// getWarmUp is long with rate adaptation, because ns-3's Minstrel tries a rate only once in 20 to 140 frames.
// At 80 MHz it has three times as many rates.
func (c *saturationCase) getWarmUp() time.Duration {
	switch {
	case c.isRateAdaptive && c.settings.WidthMHz > hardware.SubchannelMHz:
		return 45 * time.Second
	case c.isRateAdaptive:
		return 20 * time.Second
	}
	return time.Second
}

// getDuration is longer with few links, whose throughput varies more.
func (c *saturationCase) getDuration() time.Duration {
	if len(c.links) <= 10 {
		return c.getWarmUp() + 30*time.Second
	}
	return c.getWarmUp() + 4*time.Second
}

func (c *saturationCase) listNodes() (nodes []int) {
	for _, link := range c.links {
		nodes = append(nodes, link[:]...)
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

func (c *saturationCase) getFixedRateIndex() int {
	return slices.IndexFunc(hardware.Rates[:], func(r hardware.Rate) bool { return r.MCS == fixedMCS && r.WidthMHz == c.settings.WidthMHz })
}

// measureModel returns the Mbit/s that the receivers get.
func (c *saturationCase) measureModel(t *testing.T, model *channel.Model) float64 {
	f := newFixture(t, model)
	medium, queuedPackets := f.getMedium(c.settings.Channel), 1
	ids, data := medium.environment.ids, make([]byte, c.packetBytes)
	for _, index := range c.listNodes() {
		f.configure(c.settings, ids[index])
	}
	f.advanceTime(250 * time.Millisecond)
	for _, index := range c.listNodes() {
		if !c.isRateAdaptive {
			medium.stations[index].rateIndexes = []uint8{uint8(c.getFixedRateIndex())}
		}
	}
	interval, packetCount := 10*time.Microsecond, 0
	if c.isAggregated {
		interval, queuedPackets = time.Millisecond, 2*hardware.MaxFramePackets
	}
	for ; f.now < c.getDuration(); f.advanceTime(interval) {
		for _, link := range c.links {
			for range queuedPackets - medium.stations[link[0]].packetCount {
				f.getPort(ids[link[0]]).Send(getAddress(ids[link[1]], medium.channel.Role), data, radio.Marking{})
			}
			f.getPort(ids[link[1]]).Poll(func(radio.Packet) {
				if f.now > c.getWarmUp() {
					packetCount++
				}
			})
		}
	}
	return float64(8*c.packetBytes*packetCount) / 1e6 / (c.getDuration() - c.getWarmUp()).Seconds()
}

// formatCase returns the input of saturation.cc.
func (c *saturationCase) formatCase(model *channel.Model) *bytes.Buffer {
	e, nodes, profile := NewEnvironment(model), c.listNodes(), model.Scenario.GetWiFiProfile()
	mcs, maxFrameBytes := fixedMCS, hardware.Rates[c.getFixedRateIndex()].GetMaxFrameBytes()
	if c.isRateAdaptive {
		mcs, maxFrameBytes = -1, hardware.MaxFramePackets*(radio.MTU+hardware.HeaderBytes+4)
	}
	if !c.isAggregated {
		maxFrameBytes = 0
	}
	text := &bytes.Buffer{}
	fmt.Fprintln(text, len(nodes), len(c.links), int(c.getDuration()/trace.StepDuration), trace.StepDuration.Seconds(), c.getWarmUp().Seconds(), c.settings.WidthMHz,
		c.settings.PowerDBm, (baseSlotTime + saturationCoverageClass*coverageSlotTime).Microseconds(), c.packetBytes, maxFrameBytes, mcs, c.settings.RTSThresholdBytes)
	for _, link := range c.links {
		fmt.Fprintln(text, slices.Index(nodes, link[0]), slices.Index(nodes, link[1]))
	}
	e.SetTime(0)
	for _, index := range nodes {
		fmt.Fprintln(text, e.positions[index].X, e.positions[index].Y, hardware.GetSquaredDistance(e.ids[index], mesh.HandheldID(0), 0)/hardware.FlightHeightM)
	}
	for at := time.Duration(0); at < c.getDuration(); at += trace.StepDuration {
		e.SetTime(at)
		for position, a := range nodes {
			for _, b := range nodes[:position] {
				fmt.Fprintf(text, "%.2f ", profile[profile.FindChannel(c.settings.Channel)].Band.LossAt1MDB-hardware.ToDecibels(e.GetGain(a, b)))
			}
		}
	}
	return text
}

func (c *saturationCase) measureNS3(t *testing.T, model *channel.Model) float64 {
	arguments := strings.Fields(*ns3Command)
	command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	command.Stdin, command.Stderr = c.formatCase(model), t.Output()
	output, err := command.Output()
	require.NoError(t, err)
	mbit, err := strconv.ParseFloat(strings.TrimSpace(string(output)), 64)
	require.NoError(t, err)
	return mbit
}

// docs/wifi.md gives the command that records the figures of ns-3, and the results on other layouts.
func TestSaturatedThroughputIsWithinAFifthOfNS3(t *testing.T) {
	var mutex sync.Mutex
	reference := map[string]float64{}
	if content, err := os.ReadFile(*referenceFile); *ns3Command == "" || err == nil {
		require.NoError(t, cmp.Or(err, json.Unmarshal(content, &reference)))
	}
	for seed := range strings.SplitSeq(*layoutSeeds, ",") {
		layout := newModel(t, "extends: peak.yaml\nduration_s: 1\ndrain_s: 1\nradio: {wifi: {profile: two_radio}}\nhandhelds: [{name: all, count: 1500}]\nseed: "+seed)
		for name, c := range listSaturationCases(layout) {
			name = seed + "/" + name
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				model := channel.NewModel(layout.Scenario, layout.Trace)
				if *ns3Command != "" {
					mbit := c.measureNS3(t, model)
					mutex.Lock()
					reference[name] = mbit
					content, err := json.MarshalIndent(reference, "", "  ")
					assert.NoError(t, cmp.Or(err, os.WriteFile(*referenceFile, append(content, '\n'), 0o644)))
					mutex.Unlock()
				}
				actual := c.measureModel(t, model)
				mutex.Lock()
				defer mutex.Unlock()
				t.Logf("%s: model %.2f, ns-3 %.2f Mbit/s, ratio %.2f", name, actual, reference[name], actual/reference[name])
				require.InEpsilon(t, reference[name], actual, 0.2)
			})
		}
	}
}
