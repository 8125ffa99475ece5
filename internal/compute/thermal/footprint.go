package thermal

import (
	"math"

	"github.com/vuhara/swarmnet/internal/base/geo"
)

const (
	// maxFootprintHeights ends the footprint of an oblique view at this many times the camera's height,
	// about 11 degrees below the horizon. Further ground is mostly hidden or too coarse to count as searched.
	maxFootprintHeights = 5
	// minLaserHeightRatio is the laser's height, as a fraction of that above takeoff, below which the laser
	// may have hit an obstacle. The two footprints then have little in common.
	minLaserHeightRatio = 0.5
)

// GetFootprint returns the ground that a frame shows, as a counterclockwise polygon whose first vertex is
// not repeated. aspectRatio is the frame's height divided by its width. It returns nil if c, which may be nil, does not suffice.
func (c *Camera) GetFootprint(aspectRatio float64) (outline []Position) {
	if c == nil || c.Pose == nil || c.FocalLength == 0 {
		return nil
	}
	plane := c.getGroundPlane()
	if plane.heightM <= 0 || plane.heightM < minLaserHeightRatio*c.HeightM {
		return nil
	}
	corners := []ray{c.castRay(-0.5, -aspectRatio/2), c.castRay(-0.5, aspectRatio/2), c.castRay(0.5, aspectRatio/2), c.castRay(0.5, -aspectRatio/2)}
	for side := range 4 {
		east, north := math.Sincos((c.Pose.Yaw + 90*float64(side)) * math.Pi / 180)
		corners = clipPolygon(corners, func(r ray) float64 { return maxFootprintHeights*r.down - east*r.horizontal.X - north*r.horizontal.Y })
	}
	for _, corner := range corners {
		position, isValid := displacePosition(plane.anchor, corner.intersectGround(plane.heightM).Sub(plane.anchorOffset))
		if !isValid {
			return nil
		}
		outline = append(outline, position)
	}
	return outline
}

// clipPolygon returns the part of a convex polygon where the linear function getMargin is positive (Sutherland and Hodgman).
func clipPolygon(vertices []ray, getMargin func(ray) float64) (clipped []ray) {
	for index, start := range vertices {
		end := vertices[(index+1)%len(vertices)]
		startMargin, endMargin := getMargin(start), getMargin(end)
		if startMargin > 0 {
			clipped = append(clipped, start)
		}
		if (startMargin > 0) != (endMargin > 0) {
			interpolate := func(from, to float64) float64 { return from + (to-from)*startMargin/(startMargin-endMargin) }
			horizontal := geo.Point{X: interpolate(start.horizontal.X, end.horizontal.X), Y: interpolate(start.horizontal.Y, end.horizontal.Y)}
			clipped = append(clipped, ray{horizontal, interpolate(start.down, end.down)})
		}
	}
	return clipped
}
