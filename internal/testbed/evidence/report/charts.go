package report

import (
	"math"
	"slices"

	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
)

// maxPointCount bounds the points of a series; a longer run gets wider intervals.
const maxPointCount = 300

// The titles of the charts that the recovery trials read.
const JobRateTitle, MessageLatencyTitle = "Jobs per second", "Message latency (ms)"

// Chart is a set of series over the time of the load.
type Chart struct {
	Title     string   `json:"title"`
	IntervalS int      `json:"interval_s"` // point i covers the time from i × IntervalS
	Series    []Series `json:"series"`
	// FaultTimesS marks the events of the run.
	FaultTimesS []float64 `json:"-"`
}

// Series is one line of a chart.
type Series struct {
	Name   string   `json:"name"`
	Values []Figure `json:"values"`
}

// interval collects what was scheduled or sampled in one interval of the load.
type interval struct {
	jobs, messages                   distribution
	findings, thumbnails             distribution
	onTime, refused, failed, dropped int
	droneCores, copies               mean
	drones, handheldProcesses        resourceUsage
}

func (b *builder) collectIntervals(widthS int) []interval {
	intervals := make([]interval, int(math.Ceil(float64(b.scenario.DurationS)/float64(widthS))))
	getInterval := func(at history.Micros) *interval {
		if index := int(at/history.Second) / widthS; at >= 0 && index < len(intervals) {
			return &intervals[index]
		}
		return &interval{}
	}
	for _, record := range b.jobs {
		current := getInterval(record.Submitted.Time)
		current.jobs = append(current.jobs, record.GetLatency())
		switch outcome := record.GetOutcome(); {
		case isOnTime(record):
			current.onTime++
		case outcome != nil && outcome.Status == job.Refused:
			current.refused++
		default:
			current.failed++
		}
	}
	b.visitMessages(func(sent *history.Message, latency history.Micros) {
		current := getInterval(sent.SubmittedAt)
		current.messages = append(current.messages, latency)
		if latency == history.Never {
			current.dropped++
		}
	})
	for _, reported := range b.listFindings() {
		current := getInterval(reported.submittedAt)
		current.findings, current.thumbnails = append(current.findings, reported.summary), append(current.thumbnails, reported.thumbnail)
	}
	b.visitUsage(func(sample Sample, cores float64) {
		if current := getInterval(sample.Time); sample.Node.IsDrone() {
			current.droneCores.add(cores)
			current.copies.add(float64(sample.CopyCount))
			current.drones.addSample(sample)
		} else {
			current.handheldProcesses.addSample(sample)
		}
	})
	return intervals
}

func (b *builder) buildCharts() []Chart {
	widthS := int(math.Ceil(float64(b.scenario.DurationS) / maxPointCount))
	intervals := b.collectIntervals(widthS)
	var faultTimesS []float64
	for _, fault := range b.Index.Faults {
		faultTimesS = append(faultTimesS, fault.Time.Duration().Seconds())
	}
	newChart := func(title string, names []string, getValues func(*interval) []Figure) Chart {
		chart := Chart{Title: title, IntervalS: widthS, Series: make([]Series, len(names)), FaultTimesS: faultTimesS}
		for index := range intervals {
			for column, value := range getValues(&intervals[index]) {
				chart.Series[column] = Series{names[column], append(chart.Series[column].Values, value)}
			}
		}
		return chart
	}
	percentileNames, usageNames := []string{"p50", "p90", "p99"}, []string{"mean", "maximum"}
	getPercentiles := func(d distribution) []Figure {
		return []Figure{d.getPercentileMS(0.5), d.getPercentileMS(0.9), d.getPercentileMS(0.99)}
	}
	getUsage := func(m mean) []Figure {
		if m.count == 0 {
			return []Figure{m.get(), m.get()} // both undefined
		}
		return []Figure{m.get(), Figure(m.maximum)}
	}
	charts := []Chart{
		newChart("Job latency (ms)", percentileNames, func(i *interval) []Figure { return getPercentiles(i.jobs) }),
		newChart(JobRateTitle, []string{"on time", "refused", "failed, late or missing"}, func(i *interval) []Figure {
			return []Figure{getFraction(i.onTime, widthS), getFraction(i.refused, widthS), getFraction(i.failed, widthS)}
		}),
		newChart(MessageLatencyTitle, percentileNames, func(i *interval) []Figure { return getPercentiles(i.messages) }),
		newChart("Messages per second", []string{"delivered", "rejected or undelivered"}, func(i *interval) []Figure {
			return []Figure{getFraction(len(i.messages)-i.dropped, widthS), getFraction(i.dropped, widthS)}
		}),
		newChart("CPU per drone (cores)", usageNames, func(i *interval) []Figure { return getUsage(i.droneCores) }),
		newChart("Copies in custody per drone", usageNames, func(i *interval) []Figure { return getUsage(i.copies) }),
	}
	if slices.ContainsFunc(intervals, func(i interval) bool { return len(i.findings) > 0 }) {
		charts = slices.Insert(charts, 2,
			newChart("Finding latency (ms)", percentileNames, func(i *interval) []Figure { return getPercentiles(i.findings) }),
			newChart("Thumbnail latency (ms)", percentileNames, func(i *interval) []Figure { return getPercentiles(i.thumbnails) }))
	}
	for index, kind := range resourceKinds {
		charts = append(charts,
			newChart(kind.title+" per drone (MB)", usageNames, func(i *interval) []Figure { return getUsage(i.drones[index]) }),
			newChart(kind.title+" per handheld process (MB)", usageNames, func(i *interval) []Figure { return getUsage(i.handheldProcesses[index]) }))
	}
	return charts
}
