package identity

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/vuhara/swarmnet/internal/base/input"
	"github.com/vuhara/swarmnet/internal/base/mesh"
)

const (
	maxDeviceListBytes = 32 << 20
	separators         = ",;\t|"
)

// commentPrefix matches the start of a comment, and not a callsign such as "#7".
var commentPrefix = regexp.MustCompile(`^(#($|\D)|//)`)

// getNamedID returns the ID that the device's callsign spells, such as d1 for "D1", or zero for an ordinary
// callsign. The device must get that ID, because commands and addresses accept both.
func (d Device) getNamedID() (mesh.NodeID, error) {
	id, _ := mesh.ParseNodeID(FoldCallsign(d.Callsign))
	if id != 0 && (id.IsDrone() != (d.Role == RoleDrone) || id.Index() >= MaxDeviceCount) {
		return 0, fmt.Errorf("callsign %q has the form of a device ID that a %s cannot have: add a space or a hyphen before the number", d.Callsign, d.Role)
	}
	return id, nil
}

// AssignIDs gives each device the ID that its callsign spells, or else the lowest unused ID of its role.
func AssignIDs(devices []Device) (err error) {
	isUsed := map[mesh.NodeID]bool{}
	for index, device := range devices {
		devices[index].ID, err = device.getNamedID()
		if err != nil {
			return err
		}
		isUsed[devices[index].ID] = true
	}
	nextDroneID, nextHandheldID := mesh.DroneID(0), mesh.HandheldID(0)
	for index, device := range devices {
		nextID := &nextHandheldID
		if device.Role == RoleDrone {
			nextID = &nextDroneID
		}
		for ; devices[index].ID == 0; *nextID++ {
			if !isUsed[*nextID] {
				devices[index].ID = *nextID
			}
		}
	}
	if nextDroneID-1 > mesh.MaxDroneID {
		return fmt.Errorf("%d drones exceed the limit of %d", nextDroneID-1, mesh.MaxDroneID)
	}
	return nil
}

// DeviceList is the content of a spreadsheet of devices.
type DeviceList struct {
	Devices        []Device // without IDs
	IgnoredColumns []string
}

// ReadDeviceList reads a spreadsheet export with the columns callsign, role (default handheld) and
// team. Other columns, empty rows, rules and the rows above the header are ignored.
func ReadDeviceList(reader io.Reader) (DeviceList, error) {
	content, err := input.ReadAll(reader, maxDeviceListBytes)
	if err != nil {
		return DeviceList{}, err
	}
	text := input.DecodeText(content)
	offset, skippedLineCount := 0, 0
	for line := range strings.Lines(text) {
		if separator, isHeader := findHeaderSeparator(line); isHeader {
			return readDeviceTable(newRowReader(strings.Repeat("\n", skippedLineCount)+text[offset:], separator))
		}
		offset, skippedLineCount = offset+len(line), skippedLineCount+1
	}
	return DeviceList{}, errors.New("no header row with a callsign column")
}

func isWordCharacter(character rune) bool {
	return character >= utf8.RuneSelf || unicode.In(character, unicode.Letter, unicode.Digit)
}

func newRowReader(text string, separator rune) *csv.Reader {
	reader := csv.NewReader(strings.NewReader(text))
	reader.Comma, reader.FieldsPerRecord, reader.TrimLeadingSpace = separator, -1, separator != '\t'
	return reader
}

// findColumn returns the index of the first of names that header has, or -1.
func findColumn(header []string, names ...string) int {
	for _, name := range names {
		if column := slices.IndexFunc(header, func(cell string) bool { return foldName(cell) == name }); column >= 0 {
			return column
		}
	}
	return -1
}

func findHeaderSeparator(line string) (separator rune, isHeader bool) {
	if !strings.Contains(foldName(line), "callsign") {
		return 0, false
	}
	for _, separator := range separators {
		if header, err := newRowReader(line, separator).Read(); err == nil && findColumn(header, "callsign") >= 0 {
			return separator, true
		}
	}
	return 0, false
}

// checkIgnoredCells refuses a role outside usedColumns, which would silently become a handheld.
func checkIgnoredCells(header, row []string, usedColumns []int) error {
	for column, cell := range row[:min(len(row), len(header))] {
		if role, err := ParseRole(cell); err == nil && role != RoleHandheld && !slices.Contains(usedColumns, column) {
			return fmt.Errorf("the column %q holds the role %q: expected the column name role", header[column], cell)
		}
	}
	return nil
}

// teamSynonyms are column names that probably mean the team.
var teamSynonyms = regexp.MustCompile(`team|unit|squad|group|crew|section|platoon|[eé]quip|trupp|einheit`)

func readDeviceTable(reader *csv.Reader) (list DeviceList, err error) {
	header, err := reader.Read()
	if err != nil {
		return list, err
	}
	columns := [...]int{findColumn(header, "callsign"), findColumn(header, "role"), findColumn(header, "team", "teams", "teamname")}
	for column, name := range header {
		name = normalizeName(name)
		if name == "" || slices.Contains(columns[:], column) {
			continue
		}
		if columns[2] < 0 && teamSynonyms.MatchString(foldName(name)) {
			return list, fmt.Errorf("the column %q would be ignored: rename it to team, or add a column team beside it", name)
		}
		list.IgnoredColumns = append(list.IgnoredColumns, name)
	}
	list.Devices, err = readDeviceRows(reader, header, columns)
	return list, err
}

// readDeviceRows reads the rows below header. columns holds the indexes of the callsign, the role and the team.
func readDeviceRows(reader *csv.Reader, header []string, columns [3]int) (devices []Device, err error) {
	var bareRowErrors []error // of the rows that have a callsign and no other cell
	detailedRowCount := 0     // of the handhelds that have another cell
	for err == nil {
		var row []string
		row, err = reader.Read()
		if err != nil {
			break
		}
		var cells [len(columns)]string
		for index, column := range columns {
			if column >= 0 && column < len(row) {
				cells[index] = normalizeDeviceName(row[column])
			}
		}
		device := Device{Role: RoleHandheld, Callsign: cells[0], Team: cells[2]}
		switch {
		case !strings.ContainsFunc(strings.Join(cells[:], ""), isWordCharacter) || slices.Equal(row, header):
			continue
		case len(row) > len(header) && strings.TrimSpace(strings.Join(row[len(header):], "")) != "":
			err = fmt.Errorf("%d cells, but the header has %d", len(row), len(header))
		case !utf8.ValidString(strings.Join(cells[:], "")):
			err = errors.New(`the text is not UTF-8; save the file as "CSV UTF-8"`)
		case device.Callsign == "":
			err = errors.New("callsign is empty")
		case input.IsSummaryLabel(strings.TrimSpace(row[0])) && cells[1] == "":
			err = fmt.Errorf("%q looks like a summary row: delete it, or give it a role if it is a device", row[0])
		case len(row) == 1 && len(header) > 1 && strings.ContainsAny(row[0], separators):
			err = fmt.Errorf("%q has another separator than the header's %q", row[0], reader.Comma)
		case commentPrefix.MatchString(normalizeDeviceName(row[0])) && cells[1] == "":
			err = fmt.Errorf("%q looks like a comment: delete it, or give it a role if it is a device", row[0])
		case columns[1] < 0:
			err = checkIgnoredCells(header, row, columns[:])
		case cells[1] != "":
			device.Role, err = ParseRole(cells[1])
		}
		if err == nil {
			err = device.validateNames()
		}
		devices = append(devices, device)
		line, _ := reader.FieldPos(0)
		switch {
		case err != nil:
			return nil, fmt.Errorf("line %d: %w", line, err)
		case normalizeDeviceName(strings.Join(row, "")) == device.Callsign:
			bareRowErrors = append(bareRowErrors, fmt.Errorf("line %d: %q has no other cell, like a heading: delete it, or give it a role if it is a device", line, device.Callsign))
		case device.Role == RoleHandheld:
			detailedRowCount++
		}
	}
	switch {
	case !errors.Is(err, io.EOF):
		return nil, err
	case len(bareRowErrors) > 0 && len(bareRowErrors) <= detailedRowCount: // where most rows are bare, that is the list's style
		return nil, errors.Join(bareRowErrors...)
	}
	return devices, nil
}
