// Package flight reads recorded flights and flight plans from the files of autopilots, ground stations
// and mobility generators.
package flight

import (
	"cmp"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/input"
)

const (
	maxFileBytes   = 256 << 20
	maxSpeedMPS    = 150
	maxFlightHours = 7 * 24
)

// Sample is a position at a time. The movement between two samples is linear.
type Sample struct {
	TimeS float64
	// Position is in metres, or holds the longitude in X and the latitude in Y if the recording is geographic.
	Position geo.Point
}

// Recording holds at least one flight. Each flight has at least one sample and is sorted by time.
type Recording struct {
	Flights      [][]Sample
	IsGeographic bool
}

// GetLocalPosition returns the position of sample in metres; origin applies to a geographic recording.
func (r *Recording) GetLocalPosition(sample Sample, origin geo.Origin) geo.Point {
	if r.IsGeographic {
		return origin.Project(sample.Position.Y, sample.Position.X)
	}
	return sample.Position
}

// GetStartTime returns the time of the earliest sample in seconds.
func (r *Recording) GetStartTime() float64 {
	return slices.MinFunc(r.Flights, func(a, b []Sample) int { return compareTimes(a[0], b[0]) })[0].TimeS
}

func compareTimes(a, b Sample) int { return cmp.Compare(a.TimeS, b.TimeS) }

// ReadRecording reads a MAVLink .tlog, GPX, CSV, BonnMotion or ns-2 file, or a flight plan, which it
// flies at planSpeedMPS. A name that ends in .gz is decompressed. The errors do not name path.
func ReadRecording(path string, planSpeedMPS float64) (recording Recording, err error) {
	content, extension, err := readFile(path)
	if err != nil {
		return Recording{}, err
	}
	if extension == ".tlog" {
		recording, err = parseTelemetryLog(content)
	} else {
		recording, err = parseText(input.DecodeText(content), extension, planSpeedMPS)
	}
	if err != nil {
		return Recording{}, err
	}
	recording.Flights = slices.DeleteFunc(recording.Flights, func(samples []Sample) bool { return len(samples) == 0 })
	if len(recording.Flights) == 0 {
		return Recording{}, errors.New("file has no positions")
	}
	for index, samples := range recording.Flights {
		slices.SortStableFunc(samples, compareTimes)
		if err := recording.checkFlight(samples); err != nil {
			return Recording{}, fmt.Errorf("flight %d is impossible: %w", index+1, err)
		}
	}
	return recording, nil
}

// checkFlight refuses movement that no drone makes, which shows that the file was misread.
func (r *Recording) checkFlight(samples []Sample) error {
	// A receiver's clock may count whole seconds, and its first fixes scatter.
	const clockResolutionS, scatterMetres = 1, 20
	first, lengthMetres := samples[0], 0.0
	for index, sample := range samples[1:] {
		previous := samples[index]
		origin := geo.Origin{Latitude: previous.Position.Y, Longitude: previous.Position.X}
		metres, seconds := r.GetLocalPosition(sample, origin).Distance(r.GetLocalPosition(previous, origin)), sample.TimeS-previous.TimeS
		lengthMetres += metres
		if metres > maxSpeedMPS*(seconds+clockResolutionS) {
			return fmt.Errorf("it jumps %.0f m in %.3g s, %.1f s after its start; if the file has several drones, name the column that tells them apart drone", metres, seconds, previous.TimeS-first.TimeS)
		}
	}
	switch seconds := samples[len(samples)-1].TimeS - first.TimeS; {
	case lengthMetres > maxSpeedMPS*seconds+scatterMetres, seconds == 0 && lengthMetres > 0:
		return fmt.Errorf("it covers %.0f m in %.3g s, expected at most %d m/s; check its times", lengthMetres, seconds, maxSpeedMPS)
	case seconds > maxFlightHours*3600:
		return fmt.Errorf("it lasts %.0f hours, expected at most %d; check the unit of its times, and for times from before the clock was set", seconds/3600, maxFlightHours)
	}
	return nil
}

func parseText(text, extension string, planSpeedMPS float64) (Recording, error) {
	switch {
	case extension == ".gpx":
		return parseGPX(text)
	case extension == ".movements":
		return parseBonnMotion(text)
	case extension == ".plan" || strings.Contains(text, waypointFileSignature):
		plan, err := parsePlan(text)
		if err != nil {
			return Recording{}, err
		}
		return plan.simulateFlight(planSpeedMPS)
	case strings.Contains(text, "$node_("):
		return parseNS2(text)
	}
	return parseCSV(text)
}

// readFile returns the decompressed content, and the lower-case extension that precedes any .gz.
func readFile(path string) (content []byte, extension string, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, "", errors.Unwrap(err)
	}
	defer func() { _ = file.Close() }()
	var reader io.Reader = file
	name, isCompressed := strings.CutSuffix(strings.ToLower(path), ".gz")
	if isCompressed {
		reader, err = gzip.NewReader(file)
		if err != nil {
			return nil, "", err
		}
	}
	content, err = input.ReadAll(reader, maxFileBytes)
	if err == nil && len(content) == 0 {
		err = errors.New("file is empty")
	}
	return content, filepath.Ext(name), err
}

// forEachLine passes the whitespace-separated fields of each line that is neither empty nor a comment
// to visit, and adds the line number to its error.
func forEachLine(text string, visit func(fields []string) error) error {
	lineNumber := 0
	for line := range strings.Lines(text) {
		lineNumber++
		line, _, _ = strings.Cut(line, "#")
		if fields := strings.Fields(line); len(fields) > 0 {
			if err := visit(fields); err != nil {
				return fmt.Errorf("line %d: %w", lineNumber, err)
			}
		}
	}
	return nil
}

func parseNumbers(fields ...string) ([]float64, error) {
	numbers := make([]float64, len(fields))
	for index, field := range fields {
		var err error
		numbers[index], err = strconv.ParseFloat(field, 64)
		if err != nil || !(math.Abs(numbers[index]) < 1e11) {
			return nil, fmt.Errorf("expected a number below 1e11 with no unit or digit grouping, found %.40q", field)
		}
	}
	return numbers, nil
}

// checkCoordinate validates a latitude and longitude. Devices write 0, 0 for "no position".
func checkCoordinate(latitude, longitude float64) (hasPosition bool, err error) {
	return geo.IsPosition(latitude, longitude), geo.ValidateCoordinate(latitude, longitude)
}

// flightTable groups samples by a flight's name, in order of first appearance.
type flightTable struct {
	flights [][]Sample
	indexes map[string]int
}

func (t *flightTable) appendSample(name string, sample Sample) {
	if t.indexes == nil {
		t.indexes = map[string]int{}
	}
	if _, exists := t.indexes[name]; !exists {
		t.indexes[name], t.flights = len(t.flights), append(t.flights, nil)
	}
	t.flights[t.indexes[name]] = append(t.flights[t.indexes[name]], sample)
}
