package planner

import (
	"bytes"
	_ "embed"
	"fmt"
	"html/template"
	"math"
	"slices"
	"strings"

	"github.com/vuhara/swarmnet/internal/base/geo"
)

// The longer side of the map and its margin, in SVG units.
const mapSize, mapMargin = 1000, 45

//go:embed page.html.tmpl
var pageText string

var pageTemplate = template.Must(template.New("plan").Parse(pageText))

// marker is a circle or a symbol on the map, in SVG units.
type marker struct {
	X, Y, Radius        float64
	Class, Label, Title string
}

type mapView struct {
	Width, Height float64
	// Coverage holds the paths of the ground with no drone in reach, with one and with more.
	Coverage [3]string
	Outline  string
	// FontSize shrinks with the distance between the stations.
	FontSize                                float64
	Stations, Crowds, Sites, Launches, Post []marker
	ScaleLength                             float64
	ScaleLabel                              string
}

func (p *Plan) encodePage() ([]byte, error) {
	var page bytes.Buffer
	err := pageTemplate.Execute(&page, map[string]any{"Plan": p, "Verdict": int(p.GetVerdict()), "Map": p.layOutMap(), "Stations": p.listStations()})
	return page.Bytes(), err
}

func (p *Plan) layOutMap() (view mapView) {
	low, high := geo.Point{}, p.area.Size
	points := append(slices.Clone(p.launchSites), p.commandPost)
	for _, crowd := range p.crowds {
		points = append(points, crowd.center)
	}
	for _, point := range points {
		low, high = geo.Point{X: min(low.X, point.X), Y: min(low.Y, point.Y)}, geo.Point{X: max(high.X, point.X), Y: max(high.Y, point.Y)}
	}
	size := high.Sub(low)
	scale := mapSize / max(size.X, size.Y)
	view.Width, view.Height = math.Ceil(size.X*scale+2*mapMargin), math.Ceil(size.Y*scale+2*mapMargin)
	newMarker := func(point geo.Point, label, title string) marker {
		return marker{X: math.Round(10*(mapMargin+(point.X-low.X)*scale)) / 10, Y: math.Round(10*(mapMargin+(high.Y-point.Y)*scale)) / 10, Label: label, Title: title}
	}

	// Each run of equal samples in a row is one rectangle. It overlaps the next row, so that no seam shows.
	var paths [len(view.Coverage)]strings.Builder
	samples, stepM := p.area.Samples, p.area.StepM
	for start, end := 0, 1; start < len(samples); start, end = end, end+1 {
		count := p.network.CountDronesInReach(samples[start])
		for end < len(samples) && samples[end].Y == samples[start].Y && samples[end].X-samples[end-1].X < 1.5*stepM && p.network.CountDronesInReach(samples[end]) == count {
			end++
		}
		corner, width := newMarker(samples[start].Add(geo.Point{X: -stepM / 2, Y: stepM / 2}), "", ""), float64(end-start)*stepM*scale+0.5
		_, _ = fmt.Fprintf(&paths[count], "M%v %vh%.1fv%.1fh-%.1fz", corner.X, corner.Y, width, stepM*scale+0.5, width)
	}
	for count := range paths {
		view.Coverage[count] = paths[count].String()
	}
	var outline strings.Builder
	for _, ring := range slices.Concat(p.area.Polygons...) {
		outline.WriteString("M")
		for _, point := range ring {
			corner := newMarker(point, "", "")
			_, _ = fmt.Fprintf(&outline, "%v %v ", corner.X, corner.Y)
		}
		outline.WriteString("z")
	}
	view.Outline = outline.String()

	spacing := scale * math.Sqrt(1e6*p.area.SquareKM/float64(len(p.network.Stations)))
	radius := math.Round(min(max(min(spacing/4, 0.7*scale*findClosestPair(p.network.Stations)), 6), 19))
	view.FontSize = 0.75 * radius
	for _, s := range p.listStations() {
		m := newMarker(s.Point, s.ID.String(), fmt.Sprintf("%s: %d%% of its limit, channel %d", s.ID, s.LoadPercent, s.Channel))
		m.Radius, m.Class = radius, s.GetLoadClass()
		view.Stations = append(view.Stations, m)
	}
	for index, crowd := range p.crowds {
		m := newMarker(crowd.center, p.request.Crowds[index].Name, fmt.Sprint(crowd.count, " rescuers"))
		m.Radius = math.Ceil(crowd.radiusM * scale)
		view.Crowds = append(view.Crowds, m)
	}
	for index, s := range p.sites {
		view.Sites = append(view.Sites, newMarker(s.Position, fmt.Sprint("+", index+1), s.purpose))
	}
	for index, point := range p.launchSites {
		view.Launches = append(view.Launches, newMarker(point, fmt.Sprint("L", index+1), fmt.Sprint("Launch site ", index+1)))
	}
	view.Post = []marker{newMarker(p.commandPost, "CP", "Command post")}
	barM := math.Pow(10, math.Floor(math.Log10(max(size.X, size.Y)/2)))
	view.ScaleLength, view.ScaleLabel = math.Round(barM*scale), fmt.Sprintf("%v km", barM/1000)
	return view
}

// GetLoadClass returns the style of the station, by the thresholds of the verdict.
func (s station) GetLoadClass() string {
	switch share := float64(s.LoadPercent) / 100; {
	case share > 1:
		return "over"
	case share > 1/safeHeadroom:
		return "near"
	}
	return "under"
}
