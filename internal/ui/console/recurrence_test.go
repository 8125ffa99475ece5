package console

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
)

func TestRecurringFindingRanksHigherButKeepsItsProbability(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		p := newHandheld(t, 0, newRoster(firstPost))
		findings := []struct {
			name        string
			probability float64
			delays      []time.Duration // of each sighting's capture time
			rank        float64
		}{
			{"likely", 0.8, []time.Duration{0}, 0},
			{"recurring and almost likely", 0.79, []time.Duration{0, 2 * time.Second}, 0.799},
			{"single and almost likely", 0.795, []time.Duration{0}, 0},
			{"recurring", 0.5, []time.Duration{0, 2 * time.Second}, 0.6},
			{"single", 0.58, []time.Duration{0}, 0},
			{"one image twice", 0.55, []time.Duration{0, 0}, 0},
		}
		for index, finding := range findings {
			for sightingIndex, delay := range finding.delays {
				report := newFinding(fmt.Sprint(finding.name, sightingIndex), "", -500*float64(index+1), finding.probability)
				report.ImageName, report.CapturedAt = finding.name, testTime.Add(delay)
				p.receiveMessage(1, client.ContentTypeSurvivor, report)
			}
		}
		checkOrder := func() {
			listed := p.listIncidents(fmt.Sprint("order=probability&limit=", len(findings)))
			require.Len(t, listed, len(findings))
			for index, finding := range findings {
				require.Equal(t, []any{finding.name, finding.probability, finding.rank}, []any{listed[index].Name, listed[index].Probability, listed[index].Rank})
			}
			require.Len(t, p.listIncidents("min_probability=0.56"), 4)
			require.Equal(t, 1, p.getMap().LikelyCount)
		}
		waitUntilIdle()
		checkOrder()

		for index := range 2500 { // moves the findings to stored pages
			p.receiveMessage(1, client.ContentTypeSurvivor, newFinding(fmt.Sprint(index), "", 50*float64(index), 0.3))
		}
		waitUntilIdle()
		require.NotEmpty(t, p.listKeys(indexPagePrefix))
		p.restartConsole()
		checkOrder()
	})
}
