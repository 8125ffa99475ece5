// Command plan-check compares the planner's estimate of the capacity of Wi-Fi scenarios with the simulator's.
//
//	plan-check [-seed N] [-upload-kb SIZE] SCENARIO...
//
// A capacity is the highest multiple of the scenario's load at which 99% of the jobs and of the messages arrive within 3 s.
// Each line has both capacities in jobs per second, their ratio, and the estimated use of the processors, the access
// channels and the mesh at the simulated capacity. The highest of those three is 1 if the estimate is right.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math"
	"time"

	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
	"github.com/vuhara/swarmnet/internal/testbed/simulator"
)

const (
	// The search multiplies the load by searchFactor until the outcome changes, and then halves the interval bisectionCount times.
	searchFactor, bisectionCount = 1.4, 2
	minFactor                    = 0.01
	minOnTimeFraction, maxP99MS  = 0.99, 3000
)

func main() {
	seed := flag.Uint64("seed", 1, "seed of the scenarios")
	uploadKB := flag.Float64("upload-kb", 0, "mean size of an upload, for a scenario with jobs.images")
	flag.Parse()
	for _, path := range flag.Args() {
		s, err := scenario.LoadWithOverrides(path, []string{fmt.Sprint("seed=", *seed), "duration_s=20", "drain_s=4"})
		if err != nil {
			log.Fatal(err)
		}
		if !s.HasWiFi() || s.GetDroneCount() < 2 || s.Jobs.WorkMS == 0 || len(s.Jobs.Images) > 0 && *uploadKB <= 0 {
			log.Fatalf("%s needs radio.wifi, two drones, jobs.work_ms, and a positive -upload-kb for jobs.images", path)
		}
		network, load, err := describeScenario(s, *uploadKB)
		if err != nil {
			log.Fatal(err)
		}
		estimate := network.EstimateLoad(load)
		factor := searchCapacity(estimate.Headroom, func(factor float64) bool { return isCarried(*s, factor*load.JobsPerS, factor*load.MessagesPerS) })
		usages := estimate.MeanUsages
		fmt.Printf("%s: estimated %.1f, simulated %.1f jobs/s, ratio %.2f; use %.2f %.2f %.2f\n",
			path, estimate.Headroom*load.JobsPerS, factor*load.JobsPerS, estimate.Headroom/factor, usages[0]*factor, usages[1]*factor, usages[2]*factor)
	}
}

// searchCapacity returns the factor at which isCarried becomes false.
func searchCapacity(first float64, isCarried func(factor float64) bool) float64 {
	var low, high float64
	for factor := first; (low == 0 || high == 0) && factor > minFactor; {
		if isCarried(factor) {
			low, factor = factor, factor*searchFactor
		} else {
			high, factor = factor, factor/searchFactor
		}
	}
	for count := 0; count < bisectionCount && low > 0; count++ {
		if middle := math.Sqrt(low * high); isCarried(middle) {
			low = middle
		} else {
			high = middle
		}
	}
	return math.Sqrt(low * high)
}

func isCarried(s scenario.Scenario, jobsPerS, messagesPerS float64) bool {
	s.Jobs.Phases, s.Messages.Phases = scenario.Phases{{ToS: s.DurationS, PerS: jobsPerS}}, scenario.Phases{{ToS: s.DurationS, PerS: messagesPerS}}
	result, err := simulator.RunScenario(context.Background(), simulator.Config{Scenario: &s, WorkerCount: 3}, "", func(time.Duration) {})
	if err != nil {
		log.Fatal(err)
	}
	log.Printf("%.1f jobs/s: %.2f%% on time, message p99 %.0f ms", jobsPerS, 100*result.Jobs.OnTimeFraction, result.Messages.P99MS)
	return (jobsPerS == 0 || result.Jobs.OnTimeFraction >= minOnTimeFraction) && (messagesPerS == 0 || result.Messages.P99MS <= maxP99MS)
}
