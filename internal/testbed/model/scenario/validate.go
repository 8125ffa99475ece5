package scenario

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/yamlfile"
	"github.com/vuhara/swarmnet/internal/protocol/job"
)

// The limits of a scenario, as docs/scenarios.md states them.
const (
	maxSeconds          = 7 * 24 * 3600
	maxLengthM          = 1e6
	maxHandheldCount    = 200_000
	maxRatePerS         = 1e7
	maxMaydaysPerS      = 10_000
	maxEventOccurrences = 1e6
	shareTolerance      = 0.011
)

// validator keeps the first error of a series of checks.
type validator struct {
	*Scenario
	err error
}

func (v *validator) requireCondition(condition bool, path, format string, arguments ...any) {
	if !condition && v.err == nil {
		v.err = v.locations.NewError(path, format, arguments...)
	}
}

func requireRange[T ~int | ~float64](v *validator, path string, value, low, high T) {
	v.requireCondition(value >= low && value <= high, path, "expected a value from %.10g to %.10g, found %.10g", float64(low), float64(high), float64(value))
}

func requireOneOf[T ~string](v *validator, path string, value T, options ...T) {
	v.requireCondition(slices.Contains(options, value), path, "expected one of %v, found %q", options, value)
}

func (v *validator) requireKeys(path string, keys ...string) {
	for _, key := range keys {
		v.requireCondition(v.locations.Has(yamlfile.JoinPath(path, key)), yamlfile.JoinPath(path, key), "required key is missing")
	}
}

func (v *validator) requireInArea(path string, position Position) {
	v.requireCondition(v.Area.GetRegion().Clamp(position.Point()) == position.Point(), path,
		"position %v is outside the area of %g m by %g m", position, v.Area.WidthM, v.Area.HeightM)
}

// validateKeyPresence checks for missing keys, and for keys that do not belong to an event's kind.
func (s *Scenario) validateKeyPresence() error {
	v := &validator{Scenario: s}
	v.requireKeys("", "area", "area.width_m", "area.height_m", "drones")
	for i := range s.Drones {
		v.requireKeys(fmt.Sprintf("drones[%d]", i), "name", "count")
	}
	for i, group := range s.Handhelds {
		path := fmt.Sprintf("handhelds[%d]", i)
		v.requireKeys(path, "name", "count")
		switch group.Placement.Kind {
		case PlacementClustered:
			v.requireKeys(path, "placement.clusters", "placement.radius_m")
		case PlacementPoint:
			v.requireKeys(path, "placement.at")
		case PlacementUniform:
			v.requireCondition(group.Placement == Placement{Kind: PlacementUniform}, path+".placement.kind", "clusters, at and radius_m need kind clustered or point")
		}
	}
	if s.Disk != nil {
		v.requireKeys("disk", "sync_ms", "write_mb_per_s")
	}
	for i := range s.Jobs.Phases {
		v.requireKeys(fmt.Sprintf("jobs.phases[%d]", i), "per_s")
	}
	for i := range s.Messages.Phases {
		v.requireKeys(fmt.Sprintf("messages.phases[%d]", i), "per_s")
	}
	for i := range s.Messages.Maydays {
		v.requireKeys(fmt.Sprintf("messages.maydays[%d]", i), "per_s")
	}
	if s.locations.Has("jobs.work_ms") {
		requireRange(v, "jobs.work_ms", s.Jobs.WorkMS, 0.001, 1000*maxSeconds)
	}
	for i, event := range s.Events {
		v.validateEventKeys(fmt.Sprintf("events[%d]", i), event)
	}
	return v.err
}

// validateValues returns an error that names the key and line of the first impossible value.
func (s *Scenario) validateValues() error {
	v := &validator{Scenario: s}
	requireRange(v, "duration_s", s.DurationS, 0.001, maxSeconds)
	requireRange(v, "drain_s", s.DrainS, 0, maxSeconds)
	requireRange(v, "area.width_m", s.Area.WidthM, 1, maxLengthM)
	requireRange(v, "area.height_m", s.Area.HeightM, 1, maxLengthM)
	requireRange(v, "origin.latitude", s.Origin.Latitude, -85, 85)
	requireRange(v, "origin.longitude", s.Origin.Longitude, -180, 180)
	// A file that shrinks the area may inherit a command post that it does not use.
	if s.Messages.Recipients.CommandPost > 0 && s.locations.GetFile("command_post.at") == s.locations.GetFile("area.width_m") {
		v.requireInArea("command_post.at", s.CommandPost.At)
	}
	for _, coordinate := range s.CommandPost.At {
		requireRange(v, "command_post.at", coordinate, -maxLengthM, maxLengthM)
	}
	requireRange(v, "host.machines", v.Host.Machines, 1, 100_000)
	requireRange(v, "host.cores", v.Host.Cores, 0, 100_000)
	requireRange(v, "host.slowdown", v.Host.Slowdown, 0, 1000)
	v.validateDisk()
	v.validateGroups()
	v.validateLoad()
	v.validateChannel("radio.drone", s.Radio.Drone.Channel)
	v.validateChannel("radio.handheld", s.Radio.Handheld.Channel)
	if direct := s.Radio.Direct; direct != nil {
		v.validateChannel("radio.direct", direct.Channel)
		requireRange(v, "radio.direct.device_mbit", direct.DeviceMbit, 0.001, 100_000)
	}
	requireRange(v, "radio.drone.total_mbit", s.Radio.Drone.TotalMbit, 0.001, 100_000)
	requireRange(v, "radio.drone.mean_link_lifetime_s", s.Radio.Drone.MeanLinkLifetimeS, 0.25, 1e9)
	requireRange(v, "radio.handheld.device_mbit", s.Radio.Handheld.DeviceMbit, 0.001, 100_000)
	v.validateWiFi()
	v.validateEvents()
	return v.err
}

func (v *validator) validateGroups() {
	names := map[string]bool{}
	requireUniqueName := func(path, name string) {
		v.requireCondition(name != "" && !names[name], path+".name", "expected a non-empty name that no other group of this list has, found %q", name)
		names[name] = true
	}
	for i, group := range v.Drones {
		path := fmt.Sprintf("drones[%d]", i)
		requireUniqueName(path, group.Name)
		requireRange(v, path+".count", group.Count, 1, int(mesh.MaxDroneID))
		requireOneOf(v, path+".pattern", group.Pattern, PatternPatrol, PatternSurvey, PatternOrbit, PatternWaypoint, PatternTrace)
		v.requireCondition((group.Pattern == PatternTrace) == (group.File != ""), path+".file", "pattern trace requires this key and no other pattern accepts it")
		v.requireCondition(group.Pattern == PatternTrace || !group.Scatter, path+".scatter", "only pattern trace accepts this key")
		requireRange(v, path+".speed_mps[0]", group.SpeedMPS[0], 0, 300)
		requireRange(v, path+".speed_mps[1]", group.SpeedMPS[1], group.SpeedMPS[0], 300)
		requireRange(v, path+".region[0]", group.Region[0], 0, v.Area.WidthM)
		requireRange(v, path+".region[1]", group.Region[1], 0, v.Area.HeightM)
		requireRange(v, path+".region[2]", group.Region[2], group.Region[0], v.Area.WidthM)
		requireRange(v, path+".region[3]", group.Region[3], group.Region[1], v.Area.HeightM)
		requireRange(v, path+".compute_factor", group.ComputeFactor, 0.001, 1000)
		requireRange(v, path+".cores", group.Cores, 1, job.MaxCoreCount)
		requireRange(v, path+".deviate_fraction", group.DeviateFraction, 0, 1)
	}
	v.requireCondition(v.GetDroneCount() >= 1 && v.GetDroneCount() <= int(mesh.MaxDroneID), "drones", "expected 1 to %d drones, found %d", mesh.MaxDroneID, v.GetDroneCount())
	clear(names)
	for i, group := range v.Handhelds {
		path := fmt.Sprintf("handhelds[%d]", i)
		requireUniqueName(path, group.Name)
		requireRange(v, path+".count", group.Count, 1, maxHandheldCount)
		requireRange(v, path+".walk_mps", group.WalkMPS, 0, 100)
		requireRange(v, path+".drone_loss_db", group.DroneLossDB, 0, 200)
		requireRange(v, path+".job_weight", group.JobWeight, 0, 1e9)
		requireRange(v, path+".message_weight", group.MessageWeight, 0, 1e9)
		requireOneOf(v, path+".placement.kind", group.Placement.Kind, PlacementUniform, PlacementClustered, PlacementPoint)
		requireRange(v, path+".placement.radius_m", group.Placement.RadiusM, 0, maxLengthM)
		v.requireInArea(path+".placement.at", group.Placement.At)
		if group.Placement.Kind == PlacementClustered {
			requireRange(v, path+".placement.clusters", group.Placement.Clusters, 1, maxHandheldCount)
		}
	}
	v.requireCondition(v.GetHandheldCount() <= maxHandheldCount, "handhelds", "expected at most %d handhelds, found %d", maxHandheldCount, v.GetHandheldCount())
}

func (v *validator) validateLoad() {
	requireRange(v, "jobs.deadline_s", v.Jobs.DeadlineS, 0.001, maxSeconds)
	requireRange(v, "jobs.urgent_fraction", v.Jobs.UrgentFraction, 0, 1)
	requireRange(v, "jobs.noise_counts", v.Jobs.NoiseCounts, 0, 100)
	requireRange(v, "jobs.compute_spread", v.Jobs.ComputeSpread, 0, 3)
	requireRange(v, "messages.all_hands_per_s", v.Messages.AllHandsPerS, 0, 10)
	requireRange(v, "jobs.report_fraction", v.Jobs.ReportFraction, 0, 1)
	requireRange(v, "jobs.name_fraction", v.Jobs.NameFraction, 0, 1)
	requireRange(v, "messages.team_fraction", v.Messages.TeamFraction, 0, 1)
	requireRange(v, "messages.urgent_fraction", v.Messages.UrgentFraction, 0, 1)
	requireRange(v, "messages.zipf_exponent", v.Messages.ZipfExponent, 0, 100)
	for i, path := range v.Jobs.Images {
		v.requireCondition(path != "", fmt.Sprintf("jobs.images[%d]", i), "expected the path of a file or a directory")
	}
	v.validateSizes("jobs.size_kb", v.Jobs.SizeKB, 0.001)
	v.validateSizes("messages.size_bytes", v.Messages.SizeBytes, 1)
	requireRange(v, "messages.recipients.team", v.Messages.Recipients.Team, 0, 1)
	requireRange(v, "messages.recipients.nearby", v.Messages.Recipients.Nearby, 0, 1)
	requireRange(v, "messages.recipients.anywhere", v.Messages.Recipients.Anywhere, 0, 1)
	requireRange(v, "messages.recipients.command_post", v.Messages.Recipients.CommandPost, 0, 1)
	distributions := v.getDistributions()
	for _, path := range slices.Sorted(maps.Keys(distributions)) {
		sum := sumShares(distributions[path])
		v.requireCondition(math.Abs(sum-1) <= shareTolerance, path, "expected shares that sum to 1, including those that `extends` merges in, found a sum of %.4g", sum)
	}
	if v.validatePhases("jobs.phases", v.Jobs.Phases) {
		hasRequester := slices.ContainsFunc(v.Handhelds, func(group HandheldGroup) bool { return group.JobWeight > 0 })
		v.requireCondition(hasRequester, "jobs.phases", "per_s is above 0, but no handheld has a job_weight above 0")
	}
	if v.validatePhases("messages.phases", v.Messages.Phases) {
		hasSender := slices.ContainsFunc(v.Handhelds, func(group HandheldGroup) bool { return group.MessageWeight > 0 })
		v.requireCondition(hasSender && v.GetHandheldCount() > 1, "messages.phases", "per_s above 0 requires two handhelds, one with a message_weight above 0")
	}
	for i, phase := range v.Messages.Maydays {
		requireRange(v, fmt.Sprintf("messages.maydays[%d].per_s", i), phase.PerS, 0, maxMaydaysPerS)
	}
	if v.validatePhases("messages.maydays", v.Messages.Maydays) {
		v.requireCondition(v.GetHandheldCount() > 1, "messages.maydays", "per_s above 0 requires two handhelds")
	}
}

func (v *validator) validateSizes(path string, sizes []Share, minimum float64) {
	for i, size := range sizes {
		requireRange(v, fmt.Sprintf("%s[%d].value", path, i), size.Value, minimum, 1e6)
		requireRange(v, fmt.Sprintf("%s[%d].share", path, i), size.Share, 0, 1)
	}
}

func (v *validator) validatePhases(listPath string, phases Phases) (hasLoad bool) {
	for i, phase := range phases {
		path := fmt.Sprintf("%s[%d]", listPath, i)
		requireRange(v, path+".from_s", phase.FromS, 0, maxSeconds)
		v.requireCondition(phase.ToS > phase.FromS, path+".to_s", "expected a value above from_s (%g), found %g", phase.FromS, phase.ToS)
		requireRange(v, path+".per_s", phase.PerS, 0, maxRatePerS)
		hasLoad = hasLoad || phase.PerS > 0
	}
	return hasLoad
}

func (v *validator) validateChannel(path string, channel Channel) {
	requireRange(v, path+".range_m", channel.RangeM, 1, maxLengthM)
	requireRange(v, path+".rate_mbit", channel.RateMbit, 0.001, 100_000)
	requireRange(v, path+".loss", channel.Loss, 0, 1)
	requireRange(v, path+".delay_ms", channel.DelayMS, 0, 10_000)
	requireRange(v, path+".path_loss_exponent", channel.PathLossExponent, 1, 10)
	requireRange(v, path+".shadowing_sigma_db", channel.ShadowingSigmaDB, 0, 12)
	requireRange(v, path+".signal_noise_db", channel.SignalNoiseDB, 0, 30)
	requireRange(v, path+".edge_rate_fraction", channel.EdgeRateFraction, 0.01, 1)
	requireRange(v, path+".blockages_per_minute", channel.BlockagesPerMinute, 0, 60)
	requireRange(v, path+".correlation_time_s", channel.CorrelationTimeS, 0, 1000)
}

func (v *validator) validateEventKeys(path string, event Event) {
	v.requireKeys(path, "at_s", "kind")
	requireOneOf(v, path+".kind", event.Kind, slices.Sorted(maps.Keys(eventKeys))...)
	v.requireKeys(path, eventKeys[event.Kind].required...)
	allowed := event.Kind.getKeys()
	for _, kind := range slices.Sorted(maps.Keys(eventKeys)) {
		for _, key := range slices.Concat(eventKeys[kind].required, eventKeys[kind].optional) {
			if v.locations.Has(path+"."+key) && !slices.Contains(allowed, key) {
				v.requireCondition(false, path+"."+key, "unknown key for kind %s; expected one of %s", event.Kind, strings.Join(allowed, ", "))
			}
		}
	}
	if event.Disk == DiskStale {
		v.requireKeys(path, "stale_by_s")
	}
	if v.locations.Has(path + ".for_s") {
		requireRange(v, path+".for_s", event.ForS, 0.001, maxSeconds)
	}
	if v.locations.Has(path + ".every_s") {
		requireRange(v, path+".every_s", event.EveryS, 0.001, maxSeconds)
	}
}

func (v *validator) validateEvents() {
	labelTimes := map[string]Seconds{}
	for _, event := range v.Events {
		if earliest, exists := labelTimes[event.Label]; event.Label != "" && event.Drone != (Selector{}) && (!exists || event.AtS < earliest) {
			labelTimes[event.Label] = event.AtS
		}
	}
	occurrenceCount := 0.0
	for i, event := range v.Events {
		path, keys := fmt.Sprintf("events[%d]", i), event.Kind.getKeys()
		requireRange(v, path+".at_s", event.AtS, 0, maxSeconds)
		requireRange(v, path+".window_s", event.WindowS, 0, maxSeconds)
		requireRange(v, path+".stale_by_s", event.StaleByS, 0, maxSeconds)
		requireRange(v, path+".offset_s", event.OffsetS, -2e9, 2e9)
		requireRange(v, path+".drift_ppm", event.DriftPPM, -500_000, 500_000)
		requireRange(v, path+".fraction", event.Fraction, 0, 1)
		requireRange(v, path+".loss", event.Loss, 0, 1)
		requireRange(v, path+".radius_m", event.RadiusM, 0, maxLengthM)
		for j := range 2 {
			requireRange(v, path+".center", event.Center[j], -maxLengthM, maxLengthM)
			requireRange(v, path+".line", event.Line[j][0], -maxLengthM, maxLengthM)
			requireRange(v, path+".line", event.Line[j][1], -maxLengthM, maxLengthM)
		}
		if event.EveryS > 0 {
			occurrenceCount += float64(max(0, v.DurationS-event.AtS) / event.EveryS)
			v.requireCondition(occurrenceCount <= maxEventOccurrences, path+".every_s", "events repeat more than %.0f times", maxEventOccurrences)
		}
		if slices.Contains(keys, "drone") {
			v.validateSelector(path+".drone", event, labelTimes)
		}
		if slices.Contains(keys, "group") {
			isKnown := slices.ContainsFunc(v.Handhelds, func(group HandheldGroup) bool { return group.Name == event.Group })
			v.requireCondition(isKnown, path+".group", "no handheld group is named %q", event.Group)
		}
		if slices.Contains(keys, "disk") {
			requireOneOf(v, path+".disk", event.Disk, DiskSame, DiskEmpty, DiskStale)
			v.requireCondition(event.Disk == DiskStale || event.StaleByS == 0, path+".stale_by_s", "requires disk: stale, found disk: %s", event.Disk)
		}
		if event.Kind == EventIsolate {
			requireOneOf(v, path+".links", event.Links, LinksAll, LinksMesh)
		}
		if event.Kind == EventGray {
			requireOneOf(v, path+".fault", event.Fault, GrayWrongResults, GrayFlippedWeights, GrayFlippedActivations, GrayLargePacketLoss, GraySlowScan, GraySlowDisk)
			v.requireCondition(event.Fault.CorruptsScans() || event.Share == nil, path+".share",
				"requires fault: wrong_results, flipped_weights or flipped_activations, found fault: %s", event.Fault)
			requireRange(v, path+".share", event.GetShare(), 0, 1)
		}
		if event.Kind == EventLinkChange {
			v.validateLinkChange(path, event)
		}
		v.requireCondition(event.Kind != EventPartition || event.Line[0] != event.Line[1], path+".line", "expected two different points")
	}
}

func (v *validator) validateLinkChange(path string, event Event) {
	requireOneOf(v, path+".links", event.Links, LinksMesh, LinksAccess)
	v.requireCondition(event.DelayMS != nil || event.RateMbit != nil, path+".kind", "link_change requires delay_ms, rate_mbit or both")
	if event.DelayMS != nil {
		requireRange(v, path+".delay_ms", *event.DelayMS, 0, 10_000)
	}
	if event.RateMbit != nil {
		requireRange(v, path+".rate_mbit", *event.RateMbit, 0.001, 100_000)
	}
}

func (v *validator) validateSelector(path string, event Event, labelTimes map[string]Seconds) {
	selector, formCount := event.Drone, 0
	for _, isSet := range []bool{selector.Label != "", selector.Random != 0, selector.NearestTo != nil, selector.HoldingJobs != 0, selector.Index != nil, selector.Fraction != nil} {
		if isSet {
			formCount++
		}
	}
	v.requireCondition(formCount == 1 && (selector.Group != "") == (selector.Index != nil || selector.Fraction != nil), path,
		"expected a label, {random: N}, {nearest_to: [x, y], count: N}, {holding_jobs: N}, {group, index} or {group, fraction}, with N of at least 1")
	requireRange(v, path+".random", selector.Random, 0, v.GetDroneCount())
	requireRange(v, path+".holding_jobs", selector.HoldingJobs, 0, v.GetDroneCount())
	if selector.Label != "" {
		earliest, exists := labelTimes[selector.Label]
		v.requireCondition(exists && earliest <= event.AtS, path, "no earlier event has the label %q", selector.Label)
	}
	if selector.NearestTo != nil {
		for _, coordinate := range selector.NearestTo {
			requireRange(v, path+".nearest_to", coordinate, -maxLengthM, maxLengthM)
		}
	}
	if selector.Count != nil {
		v.requireCondition(selector.NearestTo != nil, path+".count", "requires nearest_to")
		requireRange(v, path+".count", *selector.Count, 1, v.GetDroneCount())
	}
	if selector.Fraction != nil {
		requireRange(v, path+".fraction", *selector.Fraction, 0, 1)
	}
	if selector.Group != "" {
		index := slices.IndexFunc(v.Drones, func(group DroneGroup) bool { return group.Name == selector.Group })
		v.requireCondition(index >= 0, path+".group", "no drone group is named %q", selector.Group)
		if index >= 0 && selector.Index != nil {
			requireRange(v, path+".index", *selector.Index, 0, v.Drones[index].Count-1)
		}
	}
}

func (v *validator) validateDisk() {
	if v.Disk == nil {
		return
	}
	requireRange(v, "disk.sync_ms", v.Disk.SyncMS, 0, 60_000)
	requireRange(v, "disk.write_mb_per_s", v.Disk.WriteMBPerS, 0.001, 1e6)
	requireRange(v, "disk.stalls_per_minute", v.Disk.StallsPerMinute, 0, 60_000)
	requireRange(v, "disk.stall_ms", v.Disk.StallMS[0], 0, 600_000)
	requireRange(v, "disk.stall_ms", v.Disk.StallMS[1], v.Disk.StallMS[0], 600_000)
	stalledMS := v.Disk.StallsPerMinute * (v.Disk.StallMS[0] + v.Disk.StallMS[1]) / 2
	v.requireCondition(v.Disk.StallsPerMinute == 0 || stalledMS > 0, "disk.stalls_per_minute", "stalls need a positive stall_ms")
	v.requireCondition(stalledMS < 60_000, "disk.stalls_per_minute", "the stalls add up to %.0f ms a minute, expected less than 60000", stalledMS)
}
