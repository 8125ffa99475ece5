package predict

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/geo"
)

func newTestMotion(x, speed float64) *Motion {
	return &Motion{Fix: geo.Fix{Valid: true, Position: geo.Point{X: x}, Velocity: geo.Point{X: speed}}}
}

func newTestPredictor(t testing.TB, mode Mode) *Predictor {
	p, err := New(Tuning{Mode: mode})
	require.NoError(t, err)
	return p
}

// newTrainedPredictor returns a predictor that has seen a link break at failureDBm.
func newTrainedPredictor(t testing.TB, mode Mode, failureDBm float64) *Predictor {
	p := newTestPredictor(t, mode)
	var link Link
	p.Update(&link, 0, Observation{Loss: 0.2, Local: &Motion{}, Remote: &Motion{}, SignalDBm: failureDBm, SignalCount: 100})
	p.RecordBreak(&link)
	return p
}

// predictOnce returns the survival over 3 s of a new link. It does not change p.
func predictOnce(p Predictor, observation Observation) float64 {
	var link Link
	observation.Local = newTestMotion(0, 0)
	p.Update(&link, 0, observation)
	return p.PredictSurvival(&link, 0, 3*time.Second, observation)
}

func TestUnknownModeIsRefused(t *testing.T) {
	_, err := New(Tuning{Mode: "oracle"})
	require.ErrorContains(t, err, `mode is "oracle"`)
}

func TestSurvivalFollowsTheLearnedFailureLevel(t *testing.T) {
	for _, failureDBm := range []float64{-70, -100} {
		p := newTrainedPredictor(t, ModeFused, failureDBm)
		observation := Observation{Remote: newTestMotion(1000, 0), SignalDBm: failureDBm + 8, SignalCount: 20}
		require.Greater(t, predictOnce(*p, observation), 0.99)
		observation.SignalDBm = failureDBm + 1
		require.Less(t, predictOnce(*p, observation), 0.7)
	}
}

func TestRecedingAndSilentLinksAreLessLikelyToSurvive(t *testing.T) {
	p := newTrainedPredictor(t, ModeFused, -90)
	predictAt := func(speed float64, missedCount int) float64 {
		return predictOnce(*p, Observation{Remote: newTestMotion(500, speed), SignalDBm: -87, SignalCount: 20, MissedCount: missedCount})
	}
	require.Less(t, predictAt(30, 0), predictAt(-30, 0)-0.05)
	require.Less(t, predictAt(0, 4), predictAt(0, 0)/2)
}

func TestModesUseOnlyTheirEvidence(t *testing.T) {
	for mode, expected := range map[Mode]struct{ usesSignal, usesPositions bool }{
		ModeNone: {}, ModeAge: {}, ModeGeometry: {usesPositions: true}, ModeTrend: {usesSignal: true}, ModeFused: {true, true},
	} {
		p := newTrainedPredictor(t, mode, -90)
		predictAt := func(signalDBm, speed float64) float64 {
			return predictOnce(*p, Observation{Remote: newTestMotion(300, speed), SignalDBm: signalDBm, SignalCount: 20})
		}
		require.Equal(t, expected.usesSignal, predictAt(-88, 0) < predictAt(-80, 0), mode)
		require.Equal(t, expected.usesPositions, predictAt(-88, 40) < predictAt(-88, 0), mode)
	}
}

func TestLinksWithoutSignalLearnBreakRatesByDistance(t *testing.T) {
	p := newTestPredictor(t, ModeFused)
	near, far := Observation{Local: newTestMotion(0, 0), Remote: newTestMotion(500, 0)}, Observation{Remote: newTestMotion(1700, 0)}
	require.Greater(t, predictOnce(*p, near), predictOnce(*p, far))
	const lifetime = 5 * time.Second
	for index := range time.Duration(100) {
		var link Link
		for at := time.Duration(0); at <= lifetime; at += time.Second {
			p.Update(&link, index*lifetime+at, near)
		}
		p.RecordBreak(&link)
	}
	require.InDelta(t, math.Exp(-3/lifetime.Seconds()), predictOnce(*p, near), 0.03)
}

// seedCount is the number of consecutive seeds on which the statistical tests run.
const seedCount = 40

func TestFilterLearnsTheChannel(t *testing.T) {
	for seed := range uint64(seedCount) {
		requireLearnedChannel(t, 1+seed)
	}
}

func requireLearnedChannel(t *testing.T, seed uint64) {
	for _, expected := range []struct{ noise, sigma, correlationS float64 }{{1, 1.5, 30}, {9, 4, 5}} {
		const interval, linkCount = 250 * time.Millisecond, 60
		p, random := newTestPredictor(t, ModeFused), rand.New(rand.NewPCG(seed, 2))
		p.AddEstimate(Estimate{failureLevel, -120, 1})
		decay := math.Exp(-interval.Seconds() / expected.correlationS)
		var links [linkCount]Link
		var shadowing [linkCount]float64
		for now := time.Duration(0); now < 5*time.Minute; now += interval {
			for index := range links {
				shadowing[index] = decay*shadowing[index] + expected.sigma*math.Sqrt(1-decay*decay)*random.NormFloat64()
				distance := 900 + 600*math.Sin(now.Seconds()/20+float64(index))
				signalDBm := 10 - 28*math.Log10(distance) + shadowing[index] + math.Sqrt(expected.noise)*random.NormFloat64()
				p.Update(&links[index], now, Observation{Local: newTestMotion(0, 0), Remote: newTestMotion(distance, 0), SignalDBm: signalDBm, SignalCount: 1})
			}
		}
		require.InEpsilon(t, expected.noise, p.getValue(noiseVariance), 0.1)
		require.InEpsilon(t, 2*expected.sigma*expected.sigma/expected.correlationS, p.getValue(diffusionRate), 0.15)
		require.InEpsilon(t, 1/expected.correlationS, p.getValue(reversionRate), 0.3)
		require.InEpsilon(t, 2.8, p.getValue(lossExponent), 0.1)
	}
}

func TestNewNodeAdoptsItsNeighborsParameters(t *testing.T) {
	trained, restarted := newTrainedPredictor(t, ModeFused, -90), newTestPredictor(t, ModeFused)
	for range parameterCount {
		trained.AddEstimate(restarted.TakeEstimate())
		restarted.AddEstimate(trained.TakeEstimate())
	}
	require.InDelta(t, -90, trained.getFailureLevel(), 0.5)
	require.InDelta(t, trained.getFailureLevel(), restarted.getFailureLevel(), 0.001)
}

func TestInvalidEstimatesAreIgnored(t *testing.T) {
	p := newTrainedPredictor(t, ModeFused, -90)
	before, nan := *p, float32(math.NaN())
	for _, estimate := range []Estimate{
		{}, {parameterCount, 1, 1}, {failureLevel, nan, 1}, {failureLevel, -80, nan}, {failureLevel, -80, -1},
		{failureLevel, -80, float32(math.Inf(1))}, {noiseVariance, 0, 1}, {suddenRate, 1e9, 1},
	} {
		p.AddEstimate(estimate)
		require.Equal(t, before, *p, estimate)
	}
}

func TestSurvivalIsAProbabilityForAnyInput(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for _, mode := range []Mode{ModeFused, ModeTrend, ModeGeometry} {
		p, now := newTestPredictor(t, mode), time.Duration(0)
		var link Link
		for range 100_000 {
			index := random.IntN(meanRate)
			bounds := definitions[index]
			p.AddEstimate(Estimate{uint8(index), float32(bounds.low + (bounds.high-bounds.low)*math.Pow(random.Float64(), 4)), 1000})
			observation := Observation{
				Loss: random.Float64(), Local: newTestMotion(0, 0), Remote: newTestMotion(random.ExpFloat64()*3000, random.NormFloat64()*50),
				SignalDBm: -80 + 20*random.NormFloat64(), SignalCount: random.IntN(3), MissedCount: random.IntN(2) * random.IntN(2000),
			}
			now += time.Duration(random.IntN(3)) * 400 * time.Millisecond
			observation.Remote.Time, observation.Remote.Valid = now, random.IntN(20) > 0
			p.RecordBeacon(&link, random.IntN(3), 100*time.Millisecond)
			p.Update(&link, now, observation)
			survival := p.PredictSurvival(&link, now, time.Duration(math.Pow(random.Float64(), 8)*float64(10*time.Minute)), observation)
			require.True(t, survival >= 0 && survival <= 1, "survival %v of %+v", survival, link)
			if random.IntN(50) == 0 {
				p.RecordBreak(&link)
				link = Link{}
			}
		}
	}
}

func TestMotionFollowsThePlanOnlyWhileTheDroneDoes(t *testing.T) {
	plan := []geo.Waypoint{{Position: geo.Point{X: 100}, DueIn: 5 * time.Second}, {Position: geo.Point{X: 100, Y: 200}, DueIn: 15 * time.Second}}
	onPlan, offPlan := NewMotion(0, newTestMotion(0, 20).Fix, plan), NewMotion(0, newTestMotion(0, -20).Fix, plan)
	require.Equal(t, geo.Point{X: 100, Y: 100}, onPlan.GetPosition(10*time.Second))
	require.Equal(t, geo.Point{X: -200}, offPlan.GetPosition(10*time.Second))
}

// BenchmarkRefresh measures what the router does per beacon, on links with margins of 0 to 15 dB.
func BenchmarkRefresh(b *testing.B) {
	p, now := newTrainedPredictor(b, ModeFused, -90), time.Duration(0)
	var links [16]Link
	observation := Observation{Local: newTestMotion(0, 0), Remote: newTestMotion(1000, 0), SignalCount: 1}
	random := rand.New(rand.NewPCG(5, 6))
	for index := 0; b.Loop(); index = (index + 1) % len(links) {
		now += 10 * time.Millisecond
		observation.SignalDBm = float64(index-90) + 2*random.NormFloat64()
		p.Update(&links[index], now, observation)
		p.PredictSurvival(&links[index], now, 3*time.Second, observation)
	}
}

func TestGapsInTheBeaconsOfAStrongLinkAreLearnedAsOutages(t *testing.T) {
	for _, outageRate := range []float64{0, 0.01} {
		learnedMean := 0.0
		for seed := range uint64(seedCount) {
			learnedRate, occurredRate := learnOutageRate(t, outageRate, 1+seed)
			require.InDelta(t, occurredRate, learnedRate, 0.002, "seed %d", 1+seed)
			learnedMean += learnedRate / seedCount
		}
		require.InDelta(t, outageRate, learnedMean, 0.0005)
	}
}

// learnOutageRate runs a strong link whose outages begin at outageRate per second.
func learnOutageRate(t *testing.T, outageRate float64, seed uint64) (learnedRate, occurredRate float64) {
	const interval, loss, duration = 250 * time.Millisecond, 0.02, 5 * time.Hour
	p, random := newTrainedPredictor(t, ModeFused, -90), rand.New(rand.NewPCG(seed, 2))
	var link Link
	lostCount, outageEnd := 0, time.Duration(0)
	for now := time.Duration(0); now < duration; now += interval {
		if random.Float64() < outageRate*interval.Seconds() {
			start := now - time.Duration(random.Float64()*float64(interval))
			outageEnd = start + time.Duration(random.ExpFloat64()*1.5*float64(time.Second))
			occurredRate += 1 / duration.Seconds()
		}
		if now < outageEnd || random.Float64() < loss {
			lostCount++
			continue
		}
		p.RecordBeacon(&link, lostCount, interval)
		// A constant time keeps the evidence from being forgotten, so that the estimate is precise.
		p.Update(&link, 0, Observation{Loss: loss, Local: &Motion{}, Remote: &Motion{}, SignalDBm: -70, SignalCount: 1})
		lostCount = 0
	}
	return p.getValue(suddenRate), occurredRate
}

func TestRateShareFollowsTheMeasuredRatesOfLinksWithTheSameMargin(t *testing.T) {
	p := newTrainedPredictor(t, ModeFused, -90)
	newLink := func(signalDBm float64) *Link {
		var link Link
		p.Update(&link, 0, Observation{Local: &Motion{}, Remote: &Motion{}, SignalDBm: signalDBm, SignalCount: 100})
		return &link
	}
	p.RecordThroughput(newLink(-87.5), 8)
	require.Equal(t, 1.0, p.PredictRateShare(newLink(-87.5)))
	p.RecordThroughput(newLink(-70), 16)
	require.InDelta(t, 0.5, p.PredictRateShare(newLink(-87.5)), 0.01)
	require.InDelta(t, 0.5, p.PredictRateShare(newLink(-90)), 0.01)
	require.Equal(t, 1.0, p.PredictRateShare(newLink(-75)))
}
