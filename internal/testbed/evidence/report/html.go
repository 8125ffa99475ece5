package report

import (
	"bytes"
	_ "embed"
	"fmt"
	"html/template"
	"math"
	"os"
	"strings"
)

//go:embed report.html.tmpl
var pageText string

var pageTemplate = template.Must(template.New("report").Funcs(template.FuncMap{"layOutChart": layOutChart, "layOutBusyMap": layOutBusyMap}).Parse(pageText))

// The plot area of a chart, in SVG units.
const (
	plotWidth  = 500
	plotHeight = 180
)

type tick struct {
	Position float64
	Label    string
}

type line struct {
	Name, Path string
	// InfiniteAt lists the x coordinates of infinite values, which are marked at the top of the plot.
	InfiniteAt []float64
}

type chartLayout struct {
	Title          string
	XTicks, YTicks []tick
	Lines          []line
	FaultsAt       []float64
}

// getTickStep returns the value 1, 2 or 5 × 10^n that divides maximum into at most five steps.
func getTickStep(maximum float64) float64 {
	magnitude := math.Pow(10, math.Floor(math.Log10(maximum/5)))
	for _, factor := range []float64{1, 2, 5} {
		if maximum <= 5*factor*magnitude {
			return factor * magnitude
		}
	}
	return 10 * magnitude
}

func layOutChart(chart Chart) chartLayout {
	maxValue, durationS := 0.001, float64(chart.IntervalS*len(chart.Series[0].Values))
	for _, series := range chart.Series {
		for _, value := range series.Values {
			if value.isFinite() {
				maxValue = max(maxValue, float64(value))
			}
		}
	}
	xStep, yStep := getTickStep(durationS), getTickStep(maxValue)
	yStepCount := math.Ceil(maxValue / yStep)
	getX := func(seconds float64) float64 { return math.Round(10*plotWidth*seconds/durationS) / 10 }
	getY := func(value float64) float64 { return math.Round(10*plotHeight*(1-value/yStep/yStepCount)) / 10 }
	layout := chartLayout{Title: chart.Title}
	for step := 0.0; step*xStep <= durationS; step++ {
		layout.XTicks = append(layout.XTicks, tick{getX(step * xStep), fmt.Sprintf("%.6g s", step*xStep)})
	}
	for step := 0.0; step <= yStepCount; step++ {
		layout.YTicks = append(layout.YTicks, tick{getY(step * yStep), fmt.Sprintf("%.6g", step*yStep)})
	}
	for _, seconds := range chart.FaultTimesS {
		layout.FaultsAt = append(layout.FaultsAt, getX(min(seconds, durationS)))
	}
	for _, series := range chart.Series {
		var path strings.Builder
		plotted, command := line{Name: series.Name}, "M"
		for index, value := range series.Values {
			x := getX((float64(index) + 0.5) * float64(chart.IntervalS))
			if math.IsInf(float64(value), 1) {
				plotted.InfiniteAt = append(plotted.InfiniteAt, x)
			}
			if !value.isFinite() {
				command = "M"
				continue
			}
			// The zero-length segment makes an isolated point visible.
			fmt.Fprintf(&path, "%s%g %gh0", command, x, getY(float64(value)))
			command = "L"
		}
		plotted.Path = path.String()
		layout.Lines = append(layout.Lines, plotted)
	}
	return layout
}

func (r *Report) writeHTML(path string) error {
	var page bytes.Buffer
	if err := pageTemplate.Execute(&page, struct {
		*Report
		Sections []section
	}{r, r.getSections()}); err != nil {
		return err
	}
	return os.WriteFile(path, page.Bytes(), 0o644)
}
