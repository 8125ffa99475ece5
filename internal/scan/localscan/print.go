package localscan

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/vuhara/swarmnet/internal/base/safejson"
	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/compute/video"
	"github.com/vuhara/swarmnet/internal/scan/batch"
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
	*video.Coverage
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
			return safejson.WriteLine(output, fileReport{o.File, o.Result, o.coverage, append(o.annotatedFiles, "")[0], o.Error, o.SkipReason})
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
	lines := o.FormatLines()
	for _, path := range o.annotatedFiles {
		lines = append(lines, "annotated: "+path)
	}
	return strings.Join(lines, "\n  ") + "\n"
}
