package video

import (
	"math"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/compute/thermal"
)

// staleView bounds how far a damaged frame misplaces a person. A decoder fills the lost parts from earlier pictures, which show other ground.
type staleView struct {
	// origin is the center of the last whole picture, or else of the first damaged one. It is nil while no frame had a position.
	origin *thermal.GroundPosition
	// distanceM is the farthest that the center has been from origin during the damage, in whole meters.
	distanceM float64
}

// addSample takes each sample of a clip. camera may be nil.
func (v *staleView) addSample(camera *thermal.Camera, isDamaged bool) {
	switch center := camera.Locate(0, 0); {
	case !isDamaged || v.origin == nil:
		*v = staleView{origin: center}
	case center != nil:
		offset := geo.Origin{Latitude: v.origin.Latitude, Longitude: v.origin.Longitude}.Project(center.Latitude, center.Longitude)
		v.distanceM = max(v.distanceM, math.Round(offset.Length()))
	}
}
