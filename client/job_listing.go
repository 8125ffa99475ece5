package client

import (
	"context"
	"net/url"
	"strconv"
)

// Finding is what a scan says about its image.
type Finding string

// The findings. Only FindingPeople causes a survivor report.
const (
	FindingPeople     Finding = "people"
	FindingNobody     Finding = "nobody"
	FindingHotSpots   Finding = "hot_spots"
	FindingNoHotSpots Finding = "no_hot_spots"
	FindingNotScanned Finding = "not_scanned" // the detector cannot work on the image, as its warnings explain
)

// JobQuery selects jobs, newest first. Zero values select all.
type JobQuery struct {
	Before          string // the ID of the job that precedes the page
	Limit           int    // 0 selects the handheld's default
	Batch           string
	Source          string // selects the jobs whose Source starts with it
	IdempotencyKey  string
	States          []JobState
	Findings        []Finding
	OmitsSuperseded bool // leave out the jobs that were retried
}

// JobSummary counts jobs. It leaves out those that were retried, so each image counts once.
type JobSummary struct {
	Total    int              `json:"total"`
	States   map[JobState]int `json:"states"`
	Findings map[Finding]int  `json:"findings"`
	// WithdrawnCount is the part of the jobs with FindingPeople whose report is withdrawn.
	WithdrawnCount int `json:"withdrawn_count,omitempty"`
}

// QueryJobs returns one page of the mission's jobs.
func (h *Handheld) QueryJobs(ctx context.Context, query JobQuery) (JobList, error) {
	values := url.Values{
		"before": {query.Before}, "batch": {query.Batch}, "state": {joinNames(query.States)}, "finding": {joinNames(query.Findings)},
		"superseded": {strconv.FormatBool(!query.OmitsSuperseded)},
	}
	for name, value := range map[string]string{"source": query.Source, "idempotency_key": query.IdempotencyKey} {
		if value != "" {
			values.Set(name, value)
		}
	}
	if query.Limit != 0 {
		values.Set("limit", strconv.Itoa(query.Limit))
	}
	return requestJSON[JobList](ctx, h.client, call{path: h.path + "/jobs", query: values})
}

// SummarizeJobs counts the jobs of batch, or all jobs if batch is empty.
func (h *Handheld) SummarizeJobs(ctx context.Context, batch string) (JobSummary, error) {
	return requestJSON[JobSummary](ctx, h.client, call{path: h.path + "/jobs/summary", query: url.Values{"batch": {batch}}})
}

func joinNames[T ~string](names []T) (joined string) {
	for index, name := range names {
		if index > 0 {
			joined += ","
		}
		joined += string(name)
	}
	return joined
}
