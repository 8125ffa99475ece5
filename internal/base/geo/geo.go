// Package geo defines positions, GPS fixes and flight plans in a mission's local frame.
package geo

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
)

// Point is a position in metres east (X) and north (Y) of the mission's origin, or a displacement.
type Point struct{ X, Y float64 }

// Add returns p + q.
func (p Point) Add(q Point) Point { return Point{p.X + q.X, p.Y + q.Y} }

// Sub returns p - q.
func (p Point) Sub(q Point) Point { return Point{p.X - q.X, p.Y - q.Y} }

// Scale returns p multiplied by factor.
func (p Point) Scale(factor float64) Point { return Point{p.X * factor, p.Y * factor} }

// Length returns the Euclidean norm of p.
func (p Point) Length() float64 { return math.Sqrt(p.X*p.X + p.Y*p.Y) }

// Distance returns the distance between p and q in metres.
func (p Point) Distance(q Point) float64 { return p.Sub(q).Length() }

// Fix is a GPS reading.
type Fix struct {
	Valid    bool
	Position Point
	Velocity Point // metres per second
}

// Waypoint is a position of a filed flight plan and the time until the drone is due there.
type Waypoint struct {
	Position Point
	DueIn    time.Duration
}

// Navigator gives a node its own position and filed plan.
type Navigator interface {
	// GetFix returns the latest GPS reading.
	GetFix() Fix
	// AppendPlan appends the filed plan's upcoming waypoints, up to and including the first one
	// beyond horizon. It appends none if the node has no plan.
	AppendPlan(waypoints []Waypoint, horizon time.Duration) []Waypoint
}

// Origin is the WGS 84 coordinate, in degrees, of a mission's Point{0, 0}.
type Origin struct{ Latitude, Longitude float64 }

// ValidateCoordinate returns an error if latitude or longitude is out of range or NaN.
func ValidateCoordinate(latitude, longitude float64) error {
	if math.Abs(latitude) <= 90 && math.Abs(longitude) <= 180 {
		return nil
	}
	return fmt.Errorf("latitude %v and longitude %v must be within ±90 and ±180 degrees", latitude, longitude)
}

// ParseOrigin reads "LATITUDE,LONGITUDE" in decimal degrees.
func ParseOrigin(text string) (Origin, error) {
	latitudeText, longitudeText, _ := strings.Cut(text, ",")
	latitude, latitudeErr := strconv.ParseFloat(strings.TrimSpace(latitudeText), 64)
	longitude, longitudeErr := strconv.ParseFloat(strings.TrimSpace(longitudeText), 64)
	if latitudeErr != nil || longitudeErr != nil {
		return Origin{}, fmt.Errorf("got %q, expected a latitude and a longitude in decimal degrees, such as -6.16,35.75", text)
	}
	return Origin{Latitude: latitude, Longitude: longitude}, ValidateCoordinate(latitude, longitude)
}

// IsPosition reports whether a device's coordinate is valid and is not 0, 0, which stands for no fix.
func IsPosition(latitude, longitude float64) bool {
	return ValidateCoordinate(latitude, longitude) == nil && (latitude != 0 || longitude != 0)
}

// metresPerDegree is the length of one degree of a great circle on the mean Earth sphere.
const metresPerDegree = 6_371_008.8 * math.Pi / 180

// Project converts a coordinate to the local frame with an equirectangular projection.
func (o Origin) Project(latitude, longitude float64) Point {
	return Point{math.Remainder(longitude-o.Longitude, 360) * o.getLongitudeScale(), (latitude - o.Latitude) * metresPerDegree}
}

// Unproject is the inverse of Project.
func (o Origin) Unproject(p Point) (latitude, longitude float64) {
	return o.Latitude + p.Y/metresPerDegree, math.Remainder(o.Longitude+p.X/o.getLongitudeScale(), 360)
}

func (o Origin) getLongitudeScale() float64 {
	return metresPerDegree * math.Cos(o.Latitude*math.Pi/180)
}
