package scenario

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/scenarios"
)

func mustParse(t *testing.T, text string) *Scenario {
	t.Helper()
	s, err := Parse(text)
	require.NoError(t, err)
	return s
}

func TestBuiltInScenariosSurviveSaveAndLoad(t *testing.T) {
	names, err := fs.Glob(scenarios.Files, "*.yaml")
	require.NoError(t, err)
	require.Contains(t, names, "demo.yaml")
	for _, name := range names {
		original, err := Parse("extends: " + name)
		require.NoError(t, err)
		path := filepath.Join(t.TempDir(), name)
		require.NoError(t, original.Save(path))
		loaded, err := Load(path)
		require.NoError(t, err)
		original.locations, loaded.locations = nil, nil
		require.Equal(t, original, loaded, name)
	}
}

func TestOmittedRadioKeysHaveTheValuesOfPeak(t *testing.T) {
	minimal := mustParse(t, "area: {width_m: 10, height_m: 10}\ndrones: [{name: a, count: 1}]")
	require.Equal(t, mustParse(t, "extends: peak.yaml").Radio, minimal.Radio)
}

func TestDirectRadioHasTheDefaultsOfAHandheldAndAShortRange(t *testing.T) {
	peak := mustParse(t, "extends: peak.yaml").Radio
	require.Nil(t, peak.Direct)
	expected := DirectRadio(peak.Handheld)
	expected.RangeM = 200
	require.Equal(t, &expected, mustParse(t, "extends: peak.yaml\nradio: {direct: {}}").Radio.Direct)
	expected.Loss = 0
	require.Equal(t, &expected, mustParse(t, "extends: basement.yaml\nradio: {direct: {loss: 0}}").Radio.Direct)
}

func TestExtendsMergesMapsAndReplacesLists(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(filepath.Join(directory, "base"), scenarios.Files))
	writeFile := func(name, text string) {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(text), 0o644))
	}
	writeFile("base/middle.yaml", "extends: single-radio.yaml\njobs: {images: pictures}\ntuning: {link: {window: 3, timeout: 1s}}")
	writeFile("top.yaml", "\ufeffextends: base/middle.yaml\r\narea: {width_m: 9000}\r\ndrones:\r\n- &a {name: a, count: 010}\r\n- {<<: *a, name: b}\r\ntuning: {link: {window: 4}}\r\n")
	s, err := Load(filepath.Join(directory, "top.yaml"))
	require.NoError(t, err)
	require.Equal(t, Area{9000, 12000}, s.Area)
	require.Equal(t, 20.0, s.Radio.Drone.TotalMbit)
	require.Equal(t, 20, s.GetDroneCount())
	require.Equal(t, DroneGroup{Name: "b", Count: 10, Pattern: PatternPatrol, SpeedMPS: [2]float64{12, 22}, Region: Region{0, 0, 9000, 12000}, ComputeFactor: 1, Cores: 1}, *s.GetDroneGroup(mesh.DroneID(10)))
	require.Equal(t, Paths{filepath.Join(directory, "base", "pictures")}, s.Jobs.Images)
	writeFile("list.yaml", "extends: top.yaml\njobs: {images: [a.jpg, base/b]}")
	listed, err := Load(filepath.Join(directory, "list.yaml"))
	require.NoError(t, err)
	require.Equal(t, Paths{filepath.Join(directory, "a.jpg"), filepath.Join(directory, "base", "b")}, listed.Jobs.Images)

	require.NoError(t, s.Save(filepath.Join(directory, "saved.yaml")))
	saved, err := Load(filepath.Join(directory, "saved.yaml"))
	require.NoError(t, err)
	var tuning struct {
		Link struct {
			Window  int
			Timeout time.Duration
		}
	}
	require.NoError(t, saved.DecodeTuning(&tuning))
	require.Equal(t, 4, tuning.Link.Window)
	require.Equal(t, time.Second, tuning.Link.Timeout)
	require.ErrorContains(t, s.DecodeTuning(&struct{ Link struct{ Window int } }{}), "middle.yaml: line 3: tuning.link.timeout: unknown key")

	writeFile("base/middle.yaml", "extends: ../top.yaml")
	_, err = Load(filepath.Join(directory, "top.yaml"))
	require.ErrorContains(t, err, "extends itself")
}

func TestErrorsNameKeyAndLine(t *testing.T) {
	for text, expected := range map[string]string{
		"events:\n- {at_s: 1, kind: kill, drone: {randon: 1}}":                    "line 3: events[0].drone.randon: unknown key; expected one of count, fraction",
		"area:\n  width_m:\n    a: 1":                                             "line 3: area.width_m: expected a number, found a map",
		"command_post: {at: [1]}":                                                 "line 2: command_post.at: expected a list of 2 values",
		"sede: 3":                                                                 "line 2: sede: unknown key",
		"seed: -1":                                                                "line 2: seed: expected a non-negative integer",
		"seed: 1\nseed: 2":                                                        "line 3: seed: duplicate key",
		"duration_s:":                                                             "line 2: duration_s: expected a number, found no value",
		"duration_s: .nan":                                                        "line 2: duration_s: expected a value from",
		"radio:\n  drone:\n    loss: 1.5":                                         "line 4: radio.drone.loss: expected a value from 0 to 1, found 1.5",
		"drones:\n- {name: a, count: 1.5}":                                        "line 3: drones[0].count: expected an integer",
		"drones:\n- {name: a}":                                                    "line 3: drones[0].count: required key is missing",
		"drones:\n- {name: a, count: 1, speed_mps: [9, 3]}":                       "line 3: drones[0].speed_mps[1]",
		"drones:\n- {name: a, count: 1, pattern: trace}":                          "line 3: drones[0].file",
		"drones: []":                                                              "line 2: drones: expected 1 to",
		"jobs: {size_kb: [{value: 4, share: 0.5}]}":                               "line 2: jobs.size_kb: expected shares that sum to 1",
		"jobs: {phases: [{from_s: 9, to_s: 3, per_s: 1}]}":                        "line 2: jobs.phases[0].to_s",
		"events:\n- {at_s: 1, kind: explode}":                                     "line 3: events[0].kind: expected one of",
		"events:\n- {at_s: 1, kind: kill}":                                        "line 3: events[0].drone: required key is missing",
		"events:\n- {at_s: 1, kind: kill, drone: x}":                              `line 3: events[0].drone: no earlier event has the label "x"`,
		"events:\n- {at_s: 1, kind: kill, drone: {group: fleet}}":                 "line 3: events[0].drone: expected a label",
		"events:\n- {at_s: 1, kind: heal, loss: 1}":                               "line 3: events[0].loss: unknown key for kind heal",
		"events:\n- {at_s: 1, kind: heal, every_s: 0}":                            "line 3: events[0].every_s",
		"events:\n- {at_s: 1, kind: kill_handhelds, group: visitors}":             "line 3: events[0].group: no handheld group",
		"radio:\n  direct:\n    loss: 2":                                          "line 4: radio.direct.loss: expected a value from 0 to 1",
		"radio: {direct: {total_mbit: 2}}":                                        "line 2: radio.direct.total_mbit: unknown key",
		"drones:\n- {name: a, count: 1, cores: 0}":                                "line 3: drones[0].cores: expected a value from 1",
		"handhelds:\n- {name: a, count: 2, drone_loss_db: -1}":                    "line 3: handhelds[0].drone_loss_db: expected a value from 0",
		"jobs: {images: {a: 1}}":                                                  "line 2: jobs.images: expected a list",
		"jobs: {images: [a, '']}":                                                 "line 2: jobs.images[1]: expected the path",
		"drain_s: -1":                                                             "line 2: drain_s: expected a value from 0",
		"jobs: {work_ms: 0}":                                                      "line 2: jobs.work_ms: expected a value from",
		"messages: {maydays: [{from_s: 1}]}":                                      "line 2: messages.maydays[0].per_s: required key",
		"events:\n- {at_s: 1, kind: kill, drone: {random: 1, count: 2}}":          "line 3: events[0].drone.count: requires nearest_to",
		"events:\n- {at_s: 1, kind: kill, drone: {nearest_to: [0, 0], count: 0}}": "line 3: events[0].drone.count: expected a value from 1",
		"events:\n- {at_s: 1, kind: gray, drone: {random: 1}, for_s: 1, fault: smoke}":               "line 3: events[0].fault: expected one of",
		"events:\n- {at_s: 1, kind: gray, drone: {random: 1}, for_s: 1, fault: slow_disk, share: 1}": "line 3: events[0].share: requires fault: wrong_results",
		"tuning: &loop {a: *loop}": "levels of nesting",
		"---\nseed: 2":             "expected one YAML document",
	} {
		_, err := Parse("extends: peak.yaml\n" + text)
		require.ErrorContains(t, err, expected, text)
	}
}

func TestExpandEventsRepeatsUntilTheEndOfTheLoad(t *testing.T) {
	s := mustParse(t, "extends: storm.yaml\nduration_s: 40")
	events := s.ExpandEvents()
	require.Len(t, events, 2)
	require.Equal(t, Event{AtS: 25, Kind: EventLinkStorm, Fraction: 0.3, WindowS: 1, ForS: 5}, events[1])
}

// lineFleet has drone i at x = 100 i. Drone 3 is down, and drones 2 to 4 hold jobs.
type lineFleet struct{}

func (lineFleet) IsRunning(id mesh.NodeID) bool     { return id.Index() != 3 }
func (lineFleet) IsHoldingJobs(id mesh.NodeID) bool { return id.Index() >= 2 && id.Index() <= 4 }
func (lineFleet) GetPosition(id mesh.NodeID) geo.Point {
	return geo.Point{X: 100 * float64(id.Index())}
}

func TestTargetSelector(t *testing.T) {
	s := mustParse(t, `
extends: demo.yaml
events:
- {at_s: 1, kind: kill, drone: {holding_jobs: 3}, label: holders}
- {at_s: 2, kind: restart, drone: holders}
- {at_s: 3, kind: kill, drone: {nearest_to: [310, 0]}}
- {at_s: 4, kind: kill, drone: {random: 6}}
- {at_s: 5, kind: kill, drone: {group: fleet, index: 0}}
- {at_s: 6, kind: kill, drone: {group: fleet, fraction: 1}}
- {at_s: 7, kind: kill_handhelds, group: staff}
- {at_s: 8, kind: kill, drone: {nearest_to: [310, 0], count: 3}}
- {at_s: 9, kind: kill, drone: {nearest_to: [310, 0], count: 6}}`)
	selector := NewTargetSelector(s)
	var actual []string
	for _, event := range s.ExpandEvents() {
		var names []string
		for _, id := range selector.Select(event, lineFleet{}) {
			names = append(names, id.String())
		}
		actual = append(actual, strings.Join(names, " "))
	}
	require.Equal(t, []string{"d2 d4", "d2 d4", "d4", "d0 d1 d2 d4 d5", "d0", "d0 d1 d2 d3 d4 d5", "h20 h21 h22 h23", "d2 d4 d5", "d0 d1 d2 d4 d5"}, actual)
}

func TestListStaleAges(t *testing.T) {
	events := mustParse(t, `
extends: demo.yaml
events:
- {at_s: 1, kind: kill, drone: {random: 1}, label: first}
- {at_s: 2, kind: drain, drone: {group: fleet, index: 0}}
- {at_s: 3, kind: restart, drone: {group: fleet, index: 0}, disk: stale, stale_by_s: 7}
- {at_s: 4, kind: restart, drone: first, disk: stale, stale_by_s: 8}
- {at_s: 5, kind: restart, drone: {random: 1}, disk: stale, stale_by_s: 9}
- {at_s: 6, kind: kill_handhelds, group: staff, for_s: 1, disk: stale, stale_by_s: 10}`).ExpandEvents()
	for index, expected := range [][]Seconds{{7, 8}, {7}, {7}, nil, {9}, {10}} {
		require.Equal(t, expected, ListStaleAges(events, index), "event %d", index)
	}
}

func TestDroneAndHandheldGroupsMayShareAName(t *testing.T) {
	s, err := Parse("{area: {width_m: 9, height_m: 9}, drones: [{name: north, count: 2}], handhelds: [{name: south, count: 1}, {name: north, count: 1}]}")
	require.NoError(t, err)
	require.Equal(t, []mesh.NodeID{mesh.DroneID(0), mesh.DroneID(1)}, s.GetDroneMembers("north"))
	require.Equal(t, []mesh.NodeID{mesh.HandheldID(1)}, s.GetHandheldMembers("north"))
}

func TestCopyOfABuiltInScenarioLoadsInAnyDirectory(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, os.WriteFile("copy.yaml", []byte("extends: hotspot.yaml"), 0o600))
	_, err := Load("copy.yaml")
	require.NoError(t, err)
	_, err = Load("hotspot.yaml")
	require.ErrorIs(t, err, os.ErrNotExist)
}
