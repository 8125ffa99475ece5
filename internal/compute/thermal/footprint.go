package thermal

import (
	"cmp"
	"math"

	"github.com/vuhara/swarmnet/internal/base/geo"
)

const (
	// maxFootprintHeights ends the footprint of an oblique view at this many times the camera's height,
	// about 11 degrees below the horizon. Further ground is mostly hidden.
	maxFootprintHeights = 5
	// minLaserHeightRatio is the laser's height, as a fraction of that above takeoff, below which the laser
	// may have hit an obstacle. The two footprints then have little in common.
	minLaserHeightRatio = 0.5
)

// Visibility selects a part of a footprint. The zero value selects all of it.
type Visibility struct {
	// MaxViewWidthM, unless zero, selects the ground that is so near that the frame's width spans at most this
	// distance, and that each of Camera.OtherPoses shows too.
	MaxViewWidthM float64
	// MarginM leaves out the ground within this distance of the edge of such a view.
	MarginM float64
}

// GetFootprint returns the ground that a frame shows with visibility, as a counterclockwise polygon whose first vertex is not
// repeated. aspectRatio is the frame's height divided by its width. It returns nil if c, which may be nil, does not suffice.
func (c *Camera) GetFootprint(aspectRatio float64, visibility Visibility) (outline []Position) {
	if c == nil || c.Pose == nil || c.FocalLength == 0 {
		return nil
	}
	plane := c.getGroundPlane()
	if plane.heightM <= 0 || plane.heightM < minLaserHeightRatio*c.HeightM {
		return nil
	}
	corners := c.listCorners(aspectRatio)
	for side := range 4 {
		east, north := math.Sincos((c.Pose.Yaw + 90*float64(side)) * math.Pi / 180)
		corners = clipPolygon(corners, func(r ray) float64 { return maxFootprintHeights*r.down - east*r.horizontal.X - north*r.horizontal.Y })
	}
	if visibility.MaxViewWidthM > 0 {
		resolutionRatio := cmp.Or(c.MinFocalLength, c.FocalLength) / c.FocalLength
		corners = clipPolygon(corners, func(r ray) float64 { return r.down*resolutionRatio - c.getMaxHeight()/visibility.MaxViewWidthM })
		for _, view := range c.listViews() {
			corners = clipToView(corners, view.listCorners(aspectRatio), visibility.MarginM/plane.heightM)
		}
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

// GetMaxViewWidth returns the distance that the frame's width spans at the farthest ground in view. It is infinite for a view of the
// horizon, and otherwise zero if c, which may be nil, has no height. An unknown lens counts as the widest, and an unknown direction as straight down.
func (c *Camera) GetMaxViewWidth(aspectRatio float64) (widthM float64) {
	if c == nil {
		return 0
	}
	assumed := *c
	assumed.Pose, assumed.FocalLength = cmp.Or(c.Pose, &Pose{Pitch: -90}), cmp.Or(c.MinFocalLength, c.FocalLength, wideFocalLength)
	for _, view := range assumed.listViews() {
		for _, corner := range view.listCorners(aspectRatio) {
			if corner.down <= 0 {
				return math.Inf(1)
			}
			widthM = max(widthM, c.getMaxHeight()/corner.down)
		}
	}
	return widthM
}

// getMaxHeight allows that the laser has hit a tree or a roof. Without a Pose, the laser's distance bounds the height.
func (c *Camera) getMaxHeight() float64 {
	switch {
	case c.Target == nil:
		return c.HeightM
	case c.Pose == nil:
		return max(c.HeightM, c.Target.DistanceM)
	}
	return max(c.HeightM, c.Target.DistanceM*math.Sin(c.castRay(0, 0).getDepression()))
}

// listCorners returns the rays through the frame's corners, counterclockwise from the top left.
func (c *Camera) listCorners(aspectRatio float64) []ray {
	return []ray{c.castRay(-0.5, -aspectRatio/2), c.castRay(-0.5, aspectRatio/2), c.castRay(0.5, aspectRatio/2), c.castRay(0.5, -aspectRatio/2)}
}

// clipToView returns the part of a polygon that lies within viewCorners, by at least marginHeights times the camera's height.
func clipToView(vertices, viewCorners []ray, marginHeights float64) []ray {
	const roundingTolerance = 1e-9 // keeps the vertices that lie on an edge
	for index, start := range viewCorners {
		end := viewCorners[(index+1)%len(viewCorners)]
		// The cross product of the two rays is the inward normal of one side of the view.
		normal := geo.Point{X: start.horizontal.Y*end.down - start.down*end.horizontal.Y, Y: start.down*end.horizontal.X - start.horizontal.X*end.down}
		normalDown := start.horizontal.X*end.horizontal.Y - start.horizontal.Y*end.horizontal.X
		vertices = clipPolygon(vertices, func(r ray) float64 {
			return normal.X*r.horizontal.X + normal.Y*r.horizontal.Y + (normalDown-marginHeights*normal.Length())*r.down + roundingTolerance
		})
	}
	return vertices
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
