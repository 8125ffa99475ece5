package localscan

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/vuhara/swarmnet/internal/compute/batch"
	"github.com/vuhara/swarmnet/internal/compute/executor"
)

// The formats that are no table.
const (
	FormatText = "text"
	FormatJSON = "json"
)

// ErrUnknownFormat is wrapped by the error for an invalid Options.Format.
var ErrUnknownFormat = errors.New("unknown format")

// fileReport is one line of JSON output. A file that was not scanned has no detections field, so it
// cannot be mistaken for an image without people.
type fileReport struct {
	File string `json:"file"`
	*executor.Result
	// AnnotatedFile is the first of the files that --annotate wrote.
	AnnotatedFile string `json:"annotated_file,omitempty"`
	Error         string `json:"error,omitempty"`
	Skipped       string `json:"skipped,omitempty"`
}

type printer struct {
	print func(outcome) error
	close func() error
}

func newPrinter(output io.Writer, format string) (printer, error) {
	p := printer{close: func() error { return nil }}
	switch format {
	case FormatText:
		p.print = func(o outcome) error {
			_, err := io.WriteString(output, formatText(o))
			return err
		}
	case FormatJSON:
		p.print = func(o outcome) error {
			return json.NewEncoder(output).Encode(fileReport{o.File, o.Result, append(o.annotatedFiles, "")[0], o.Error, o.SkipReason})
		}
	case batch.FormatCSV, batch.FormatGeoJSON:
		table, err := batch.NewWriter(output, format)
		return printer{func(o outcome) error { return table.WriteRow(o.Row) }, table.Close}, err
	default:
		return p, fmt.Errorf("%w %q: expected %s, %s, %s or %s", ErrUnknownFormat, format, FormatText, FormatJSON, batch.FormatCSV, batch.FormatGeoJSON)
	}
	return p, nil
}

func formatText(o outcome) string {
	if o.SkipReason != "" {
		return fmt.Sprintf("%s: skipped (%s)\n", o.File, o.SkipReason)
	}
	result := o.Result
	if result == nil {
		return o.File + ": not scanned\n"
	}
	size := fmt.Sprintf("%dx%d pixels", result.Width, result.Height)
	if result.FrameCount > 0 {
		size = fmt.Sprintf("%d frames of %s", result.FrameCount, size)
	}
	lines := []string{fmt.Sprintf("%s: %s (%s)", o.File, result.GetSummary(), size)}
	for _, warning := range result.Warnings {
		lines = append(lines, "warning: "+warning)
	}
	if result.Position != nil {
		lines = append(lines, fmt.Sprintf("camera position: %.6f, %.6f", result.Position.Latitude, result.Position.Longitude))
	}
	for _, box := range result.Detections {
		line := fmt.Sprintf("confidence %.2f at x %.0f-%.0f, y %.0f-%.0f", box.Confidence, box.XMin, box.XMax, box.YMin, box.YMax)
		if result.FrameCount > 0 {
			line += fmt.Sprintf(" in frame %d", box.Frame+1)
		}
		if box.Probability > 0 {
			line += fmt.Sprintf(", probability %.2f", box.Probability)
		}
		if ground := box.Position; ground != nil {
			line += fmt.Sprintf(", on the ground within %.0f m of %.6f, %.6f", ground.UncertaintyM, ground.Latitude, ground.Longitude)
		}
		lines = append(lines, line)
	}
	for _, path := range o.annotatedFiles {
		lines = append(lines, "annotated: "+path)
	}
	return strings.Join(lines, "\n  ") + "\n"
}
