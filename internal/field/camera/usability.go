package camera

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/compute/thermal"
	"github.com/vuhara/swarmnet/internal/compute/video"
)

const (
	// minUnusableDuration exceeds the time for which a camera closes its shutter.
	minUnusableDuration = 20 * time.Second
	// usabilityInterval is the least time between two checks of a usable stream, since each decodes a frame.
	usabilityInterval = 2 * time.Second
	// minFlightHeightM exceeds the drift of a barometer. On the ground, a sound camera may show no contrast.
	minFlightHeightM = 5
)

// usabilityCheck finds a stream that shows nothing which a detector scans. The jobs cannot tell, because equal frames share one.
type usabilityCheck struct {
	// unusableSince is the time of the first of the latest frames that were all unusable and taken in flight, or zero.
	unusableSince time.Time
	checkedAt     time.Time
}

// checkFrame returns the stream's fault after frame, or nil. camera may be nil.
func (c *usabilityCheck) checkFrame(ctx context.Context, frame video.Frame, camera *thermal.Camera) error {
	if c.unusableSince.IsZero() && frame.ReceivedAt.Sub(c.checkedAt).Abs() < usabilityInterval {
		return nil
	}
	c.checkedAt = frame.ReceivedAt
	warning := ""
	if camera != nil && math.Abs(camera.HeightM) >= minFlightHeightM {
		warning = getSkipWarning(ctx, frame.JPEG)
	}
	switch {
	case warning == "":
		c.unusableSince = time.Time{}
	case c.unusableSince.IsZero():
		c.unusableSince = frame.ReceivedAt
	case frame.ReceivedAt.Sub(c.unusableSince) >= minUnusableDuration:
		return fmt.Errorf("no frame of the stream could be checked for people for over %v: %s", minUnusableDuration, warning)
	}
	return nil
}

// getSkipWarning returns "" for an image that does not decode, because its job fails.
func getSkipWarning(ctx context.Context, image []byte) string {
	file, err := thermal.Open(image)
	if err != nil {
		return ""
	}
	decoded, err := file.Pages[0].Decode(ctx)
	if err != nil {
		return ""
	}
	_, warning := executor.GetSkipReason(decoded)
	return warning
}
