package person

import (
	"image"
	"testing"

	"github.com/stretchr/testify/assert"
	"golang.org/x/image/draw"

	"github.com/vuhara/swarmnet/internal/testbed/knownissue"
)

func TestKnownIssueHalfCoveredPersonIsMissed(t *testing.T) {
	knownissue.Expect(t, "the detector misses many people of whom one half is covered")
	for _, name := range []string{"person-24px", "person-60px", "person-120px", "person-lying"} {
		for _, covered := range []image.Rectangle{image.Rect(0, 0, 640, 256), image.Rect(0, 256, 640, 512), image.Rect(0, 0, 320, 512), image.Rect(320, 0, 640, 512)} {
			picture := loadPicture(t, name)
			draw.Draw(picture, covered, loadPicture(t, "nobody"), covered.Min, draw.Src)
			assert.NotEmpty(t, detectPeople(t, picture), "%s with %v covered", name, covered)
		}
	}
}
