package flight

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/input"
	"github.com/vuhara/swarmnet/internal/identity"
)

// leadingErrorCell matches a row that starts with a spreadsheet error, and would otherwise be skipped as a comment.
var leadingErrorCell = regexp.MustCompile(`^#(N/A|DIV/0!|NAME\?|NULL!|NUM!|REF!|VALUE!)`)

// columnPatterns match a lower-case column name whose punctuation is replaced by single spaces. They
// list the accepted units, so that a column in minutes or feet is not misread.
var columnPatterns = map[string]*regexp.Regexp{
	"time":      timeColumnPattern,
	"x":         regexp.MustCompile(`^x( m)?$`),
	"y":         regexp.MustCompile(`^y( m)?$`),
	"latitude":  regexp.MustCompile(`^(lat|latitude)( deg| degrees)?$`),
	"longitude": regexp.MustCompile(`^(lon|lng|long|longitude)( deg| degrees)?$`),
	"drone":     regexp.MustCompile(`^((drone|node|uav|vehicle|aircraft|flight|track) ?(id|name|no|number)?|(mav )?sys(tem)? ?id|system|call ?sign|serial( number)?)$`),
	"id":        regexp.MustCompile(`^id$`),
}

// missingValues is what loggers and spreadsheets write for a position without a fix.
var missingValues = []string{"", "nan", "na", "n/a", "#n/a", "null"}

var punctuationPattern = regexp.MustCompile(`[^a-z0-9]+`)

// maxPreambleLineCount is how far into a file the header may be.
const maxPreambleLineCount = 100

// csvLayout is the meaning of a CSV file's columns. droneColumn is -1 if the file has one flight.
type csvLayout struct {
	separator                                 rune
	timeColumn, xColumn, yColumn, droneColumn int
	isGeographic                              bool
	timeUnit                                  time.Duration // of numbers in timeColumn; zero if its name has none
	columnNames                               []string
}

func simplifyName(columnName string) string {
	return strings.TrimSpace(punctuationPattern.ReplaceAllString(strings.NewReplacer("µ", "u", "μ", "u").Replace(columnName), " "))
}

// findHeader returns the layout of the first line that names the required columns, and that line's index.
func findHeader(lines []string) (csvLayout, int, error) {
	for lineIndex, line := range lines[:min(len(lines), maxPreambleLineCount)] {
		for _, separator := range ",;\t" {
			names := strings.Split(strings.ToLower(line), string(separator))
			findColumn := func(meaning string) int {
				return slices.IndexFunc(names, func(name string) bool { return columnPatterns[meaning].MatchString(simplifyName(name)) })
			}
			layout := csvLayout{separator, findColumn("time"), findColumn("x"), findColumn("y"), findColumn("drone"), false, 0, names}
			if layout.droneColumn < 0 {
				layout.droneColumn = findColumn("id")
			}
			if min(layout.xColumn, layout.yColumn) < 0 {
				layout.xColumn, layout.yColumn, layout.isGeographic = findColumn("longitude"), findColumn("latitude"), true
			}
			if min(layout.timeColumn, layout.xColumn, layout.yColumn) >= 0 {
				layout.timeUnit = getTimeUnit(simplifyName(names[layout.timeColumn]))
				return layout, lineIndex, nil
			}
		}
	}
	return csvLayout{}, 0, errors.New("unsupported format: expected .tlog, .gpx, .movements, ns-2 movements, .plan, QGC WPL 110, " +
		"or CSV with the columns time_s and either latitude, longitude or x_m, y_m")
}

func parseCSV(text string) (Recording, error) {
	lines := strings.SplitN(text, "\n", maxPreambleLineCount+1)
	layout, headerIndex, err := findHeader(lines)
	if err != nil {
		return Recording{}, err
	}
	header := strings.TrimSpace(lines[headerIndex])
	clear(lines[:headerIndex+1]) // empty lines keep the line numbers
	if index := slices.IndexFunc(lines, leadingErrorCell.MatchString); index >= 0 {
		return Recording{}, fmt.Errorf("line %d: the first column has the spreadsheet error %s", index+1, leadingErrorCell.FindString(lines[index]))
	}
	reader := csv.NewReader(strings.NewReader(strings.Join(lines, "\n")))
	reader.Comma, reader.Comment, reader.FieldsPerRecord, reader.LazyQuotes = layout.separator, '#', -1, true
	var table flightTable
	for {
		record, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return Recording{table.flights, layout.isGeographic}, layout.checkAssumptions(table.flights)
		} else if err != nil {
			return Recording{}, err
		}
		if strings.EqualFold(strings.Join(record, string(layout.separator)), header) {
			continue // files that were joined repeat it
		}
		if err := layout.appendRecord(&table, record); err != nil {
			lineNumber, _ := reader.FieldPos(0)
			return Recording{}, fmt.Errorf("line %d: %w", lineNumber, err)
		}
	}
}

// appendRecord skips totals, and a record without a position, which is an empty row or a time without a GPS fix.
func (l *csvLayout) appendRecord(table *flightTable, record []string) error {
	getField := func(column int) string {
		if column < 0 || column >= len(record) {
			return ""
		}
		field := strings.ReplaceAll(strings.TrimSpace(record[column]), "−", "-")
		if l.separator != ',' {
			return strings.Replace(field, ",", ".", 1) // decimal comma
		}
		return field
	}
	isMissing := func(column int) bool { return slices.Contains(missingValues, strings.ToLower(getField(column))) }
	if isMissing(l.xColumn) && isMissing(l.yColumn) || input.IsSummaryLabel(getField(0)) {
		return nil
	}
	timeS, err := parseTime(getField(l.timeColumn), cmp.Or(l.timeUnit, time.Second))
	if err != nil {
		return err
	}
	var numbers []float64
	for _, column := range []int{l.xColumn, l.yColumn} {
		number, err := parseNumbers(getField(column))
		if err != nil {
			return fmt.Errorf("column %s: %w", strings.TrimSpace(l.columnNames[column]), err)
		}
		numbers = append(numbers, number...)
	}
	if l.isGeographic {
		if hasPosition, err := checkCoordinate(numbers[1], numbers[0]); !hasPosition {
			return err
		}
	}
	if _, err := strconv.ParseFloat(getField(l.timeColumn), 64); err != nil {
		l.timeUnit = time.Second // a date leaves no doubt
	}
	table.appendSample(identity.FoldCallsign(getField(l.droneColumn)), Sample{timeS, geo.Point{X: numbers[0], Y: numbers[1]}})
	return nil
}

// checkAssumptions refuses flights that suggest another meaning of a column with a vague name.
func (l *csvLayout) checkAssumptions(flights [][]Sample) error {
	// A receiver logs more often than this, and one second in milliseconds or any smaller unit is more.
	const maxUnitlessStepS = 15
	var steps []float64
	for _, samples := range flights {
		for index := 1; index < len(samples); index++ {
			steps = append(steps, math.Abs(samples[index].TimeS-samples[index-1].TimeS))
		}
	}
	slices.Sort(steps)
	switch {
	case len(steps) == 0 && len(flights) > 1 && flights[0][0].TimeS != flights[1][0].TimeS:
		return fmt.Errorf("column %s has another value in each row, expected the name of a drone; rename it if it counts rows", strings.TrimSpace(l.columnNames[l.droneColumn]))
	case len(steps) > 0 && l.timeUnit == 0 && steps[len(steps)/2] > maxUnitlessStepS:
		return fmt.Errorf("column %s advances by %.0f a row and has no unit: name it time_s, time_ms or time_us", strings.TrimSpace(l.columnNames[l.timeColumn]), steps[len(steps)/2])
	}
	return nil
}

// WriteCSV writes the recording in the form that ReadRecording reads.
func (r *Recording) WriteCSV(output io.Writer) error {
	header, decimalCount := []string{"drone", "time_s", "x_m", "y_m"}, 2
	if r.IsGeographic {
		header, decimalCount = []string{"drone", "time_s", "longitude", "latitude"}, 7
	}
	records := [][]string{header}
	for index, samples := range r.Flights {
		for _, sample := range samples {
			records = append(records, []string{
				strconv.Itoa(index), strconv.FormatFloat(sample.TimeS, 'f', 3, 64),
				strconv.FormatFloat(sample.Position.X, 'f', decimalCount, 64), strconv.FormatFloat(sample.Position.Y, 'f', decimalCount, 64),
			})
		}
	}
	return csv.NewWriter(output).WriteAll(records)
}
