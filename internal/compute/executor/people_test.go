package executor

import (
	"encoding/json"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/compute/thermal"
	"github.com/vuhara/swarmnet/internal/protocol/job"
)

// generateSightings returns the frames of a flight that hovers above sites 1 km apart. XMin identifies each person.
func generateSightings(random *rand.Rand) (result Result, personCount int) {
	outline := slices.Repeat([]thermal.Position{{Latitude: 10.123456, Longitude: 20.123456}}, 4)
	maxSitePersonCount := []int{1, 8, 40, 200}[random.IntN(4)]
	for site := 0; result.FrameCount < 90; site++ {
		confidence, sitePersonCount := 0.2+0.7*random.Float64(), random.IntN(maxSitePersonCount+1)
		for range 1 + random.IntN(10) {
			for index := range sitePersonCount {
				latitude, longitude := geo.Origin(cameraPosition).Unproject(geo.Point{X: 1000*float64(site) + 2*float64(index), Y: random.Float64() / 2})
				result.Detections = append(result.Detections, thermal.Detection{
					XMin: float64(personCount + index), Confidence: confidence + random.Float64()/10, Frame: result.FrameCount,
					Position: &thermal.GroundPosition{Latitude: latitude, Longitude: longitude, UncertaintyM: 8},
				})
			}
			result.Footprints = append(result.Footprints, Footprint{result.FrameCount, QualityGood, outline})
			result.FrameCount++
		}
		personCount += sitePersonCount
	}
	thermal.SortByConfidence(result.Detections)
	return result, personCount
}

func TestResultListsEachPersonOnceOrMarksNoGroundAsSearched(t *testing.T) {
	listFrames := func(detections []thermal.Detection) map[int]bool {
		frames := map[int]bool{}
		for _, detection := range detections {
			frames[detection.Frame] = true
		}
		return frames
	}
	var truncatedCount, incompleteCount int
	for seed := range uint64(40) {
		whole, personCount := generateSightings(rand.New(rand.NewPCG(seed, 0)))
		whole.markRepeats()
		result := whole
		require.NoError(t, result.truncateDetections())
		encoded, err := json.Marshal(result)
		require.NoError(t, err)
		require.LessOrEqual(t, len(encoded), job.MaxOutputBytes, "seed %d", seed)
		require.False(t, result.Detections[0].IsRepeat, "seed %d", seed)
		isListed := map[float64]bool{}
		for _, person := range result.ListPeople() {
			require.False(t, isListed[person.XMin], "seed %d: person %v counts twice", seed, person.XMin)
			isListed[person.XMin] = true
		}
		hadPeople, hasPeople := listFrames(whole.Detections), listFrames(result.Detections)
		for _, footprint := range result.Footprints {
			require.Equal(t, hadPeople[footprint.Frame], hasPeople[footprint.Frame], "seed %d, frame %d", seed, footprint.Frame)
		}
		if len(isListed) < personCount {
			incompleteCount++
			require.Greater(t, len(isListed), 200, "seed %d: only the size of a result may cost a person", seed)
			require.Empty(t, result.Footprints, "seed %d", seed)
			require.Contains(t, result.Warnings[0], "no ground counts as searched")
			require.Equal(t, listFrames(whole.ListPeople()), hasPeople, "seed %d: a crowd has displaced another frame", seed)
		} else if len(result.Detections) < len(whole.Detections) {
			truncatedCount++
		}
	}
	require.Positive(t, min(truncatedCount, incompleteCount), "expected seeds that omit repeats, and seeds that omit people")
}
