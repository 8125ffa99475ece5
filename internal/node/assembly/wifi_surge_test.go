package assembly

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/net/route"
)

func TestSurgeWidensTheWindowsOfBothRadiosOfACrowdedDrone(t *testing.T) {
	channel := radio.ChannelInfo{Number: 149, MaxWidthMHz: 80}
	third := &thirdRadio{channel: channel}
	for _, getSettings := range []func(route.MeshSurroundings) radio.Settings{third.getSettings, (&meshRadio{channel: channel, third: third}).getSettings} {
		for _, c := range []struct {
			heardCount           int
			surgeShare           float64
			factor, urgentFactor uint16
		}{{100, 0.05, 1, 1}, {100, 0.07, 2, 2}, {100, 0.1, 4, 2}, {100, 0.5, 8, 2}, {24, 0.5, 1, 1}} {
			usual := getSettings(route.MeshSurroundings{HeardCount: c.heardCount}).Windows
			damped := getSettings(route.MeshSurroundings{HeardCount: c.heardCount, SurgeShare: c.surgeShare}).Windows
			for category, factor := range map[radio.Category]uint16{radio.CategoryBestEffort: c.factor, radio.CategoryBackground: c.factor, radio.CategoryVoice: c.urgentFactor} {
				require.Equal(t, (usual[category].Min+1)*factor, damped[category].Min+1, "%+v, category %d", c, category)
			}
		}
	}
}
