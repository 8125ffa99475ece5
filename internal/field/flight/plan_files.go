package flight

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/bluenviron/gomavlib/v3/pkg/dialects/common"

	"github.com/vuhara/swarmnet/internal/base/input"
)

const waypointFileSignature = "QGC WPL"

// ReadPlan reads a QGroundControl .plan file or a QGC WPL 110 file. The errors do not name path.
func ReadPlan(path string) (*Plan, error) {
	content, _, err := readFile(path)
	if err != nil {
		return nil, err
	}
	return parsePlan(input.DecodeText(content))
}

func parsePlan(text string) (*Plan, error) {
	parse := parsePlanJSON
	if strings.Contains(text, waypointFileSignature) {
		parse = parseWaypointFile
	}
	plan, err := parse(text)
	if err != nil {
		return nil, err
	}
	return plan, plan.validate()
}

// parseWaypointFile reads rows of: index, current, frame, command, seven parameters and autocontinue.
// Item 0 is the home position.
func parseWaypointFile(text string) (*Plan, error) {
	plan := &Plan{}
	err := forEachLine(strings.ReplaceAll(text, ",", "."), func(fields []string) error {
		if version, isHeader := strings.CutPrefix(strings.Join(fields, " "), waypointFileSignature); isHeader {
			if version != " 110" {
				return fmt.Errorf("unsupported version %.20q: expected QGC WPL 110", strings.TrimSpace(version))
			}
			return nil
		}
		if len(fields) != 12 {
			return fmt.Errorf("expected 12 values separated by tabs or spaces, found %d", len(fields))
		}
		for index, field := range fields {
			if strings.EqualFold(field, "nan") { // "use the default"
				fields[index] = "0"
			}
		}
		numbers, err := parseNumbers(fields...)
		if err != nil {
			return err
		}
		if numbers[0] != float64(len(plan.Items)) {
			return fmt.Errorf("expected item index %d, found %s", len(plan.Items), fields[0])
		}
		item, err := newItem(common.MAV_CMD(numbers[3]), common.MAV_FRAME(numbers[2]), numbers[4:])
		plan.Items = append(plan.Items, item)
		plan.Home = plan.Items[0]
		return err
	})
	return plan, err
}

// planEntry is an element of a .plan file's item list. A survey or corridor scan holds the simple
// items that the ground station generated for it.
type planEntry struct {
	Type, ComplexItemType    string
	Command, Frame, DoJumpID uint32
	Params                   []float64 // null, which means "use the default", decodes as 0
	Coordinate               []float64 // older files have the last three parameters here
	TransectStyleComplexItem struct{ Items []planEntry }
}

func parsePlanJSON(text string) (*Plan, error) {
	var document struct {
		Mission struct {
			FirmwareType        uint32
			PlannedHomePosition [2]float64
			Items               []planEntry
		}
	}
	err := json.Unmarshal([]byte(text), &document)
	if err != nil {
		return nil, fmt.Errorf("expected a QGroundControl .plan or QGC WPL 110 file: %w", err)
	}
	mission, plan := document.Mission, &Plan{}
	plan.Home, err = newItem(common.MAV_CMD_NAV_WAYPOINT, common.MAV_FRAME_GLOBAL, append(make([]float64, 4), mission.PlannedHomePosition[:]...))
	if err != nil {
		return nil, fmt.Errorf("plannedHomePosition: %w", err)
	}
	if common.MAV_AUTOPILOT(mission.FirmwareType) == common.MAV_AUTOPILOT_ARDUPILOTMEGA { // which stores home as item 0
		plan.Items = append(plan.Items, plan.Home)
	}
	indexesByJumpID := map[float64]int{}
	for entryIndex, entry := range mission.Items {
		simpleEntries := []planEntry{entry}
		if entry.Type != "SimpleItem" {
			simpleEntries = entry.TransectStyleComplexItem.Items
			if len(simpleEntries) == 0 {
				return nil, fmt.Errorf("mission.items[%d]: unsupported complex item %.40q: the file does not hold its waypoints", entryIndex, entry.ComplexItemType)
			}
		}
		for _, simple := range simpleEntries {
			parameters := slices.Concat(simple.Params, simple.Coordinate)
			if len(parameters) < 7 {
				return nil, fmt.Errorf("mission.items[%d]: expected 7 parameters, found %d", entryIndex, len(parameters))
			}
			item, err := newItem(common.MAV_CMD(simple.Command), common.MAV_FRAME(simple.Frame), parameters)
			if err != nil {
				return nil, fmt.Errorf("mission.items[%d]: %w", entryIndex, err)
			}
			indexesByJumpID[float64(simple.DoJumpID)], plan.Items = len(plan.Items), append(plan.Items, item)
		}
	}
	for index := range plan.Items {
		if item := &plan.Items[index]; item.Command == common.MAV_CMD_DO_JUMP {
			targetIndex, exists := indexesByJumpID[item.Parameters[0]]
			if !exists {
				return nil, fmt.Errorf("item %d jumps to doJumpId %g, which does not exist", index, item.Parameters[0])
			}
			item.Parameters[0] = float64(targetIndex)
		}
	}
	return plan, nil
}
