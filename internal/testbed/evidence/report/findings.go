package report

import (
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
)

// Findings holds the figures of survivor reports. Their latencies run from the scheduled submission of the image
// to the disk of the command post. A job that asked for a report and did not succeed is infinitely late,
// as is one with a wrong result until a report corrects it.
type Findings struct {
	Offered   int `json:"offered"`
	Delivered int `json:"delivered"`
	// MeanBytes is the size of a report with its pictures.
	MeanBytes      Figure `json:"mean_bytes"`
	P50MS          Figure `json:"p50_ms"`
	P99MS          Figure `json:"p99_ms"`
	ThumbnailP50MS Figure `json:"thumbnail_p50_ms"`
	ThumbnailP99MS Figure `json:"thumbnail_p99_ms"`
	CropsP50MS     Figure `json:"crops_p50_ms"`
	CropsP99MS     Figure `json:"crops_p99_ms"`
	// Opened counts the findings whose crops the commander requested at their arrival. That latency runs from the request.
	Opened           int    `json:"opened"`
	OpenedCropsP50MS Figure `json:"opened_crops_p50_ms"`
	OpenedCropsP99MS Figure `json:"opened_crops_p99_ms"`
	// OtherMessagesP99MS is Messages.P99MS without the reports.
	OtherMessagesP99MS Figure `json:"other_messages_p99_ms"`
}

// finding holds the latencies of one job's report.
type finding struct {
	submittedAt               history.Micros
	summary, thumbnail, crops history.Micros
}

// measureLatency returns the time from start to end, which may be history.Never or precede start.
func measureLatency(start, end history.Micros) history.Micros {
	if end == history.Never {
		return end
	}
	return max(0, end-start)
}

// indexFindings returns the first delivery at a command post of each job's report of a right result, by job ID.
func (b *builder) indexFindings() map[string]*history.Delivery {
	firstDeliveries := map[string]*history.Delivery{}
	for _, delivery := range b.Index.Deliveries {
		if first := firstDeliveries[delivery.Message.ReportedJob]; delivery.IsFinding && !delivery.Message.IsWrongReport && (first == nil || delivery.Time < first.Time) {
			firstDeliveries[delivery.Message.ReportedJob] = delivery
		}
	}
	return firstDeliveries
}

func (b *builder) listFindings() (findings []finding) {
	firstDeliveries := b.indexFindings()
	for _, record := range b.jobs {
		if !record.Submitted.Report || record.GetLatency() != history.Never && !record.GetOutcome().Report {
			continue
		}
		current := finding{record.Submitted.Time, history.Never, history.Never, history.Never}
		if delivery := firstDeliveries[record.ID]; delivery != nil {
			current.summary = measureLatency(current.submittedAt, delivery.Time)
			if pictures := delivery.Message.Attachments; len(pictures) == 2 {
				current.thumbnail = max(current.summary, measureLatency(current.submittedAt, pictures[0].ReceivedAt))
				current.crops = max(current.summary, measureLatency(current.submittedAt, pictures[1].ReceivedAt))
			}
		}
		findings = append(findings, current)
	}
	return findings
}

func (b *builder) summarizeFindings() Findings {
	var summaries, thumbnails, crops, opened, others distribution
	var sizes mean
	deliveredCount := 0
	for _, current := range b.listFindings() {
		summaries, thumbnails, crops = append(summaries, current.summary), append(thumbnails, current.thumbnail), append(crops, current.crops)
		if current.summary != history.Never {
			deliveredCount++
		}
	}
	b.visitMessages(func(sent *history.Message, latency history.Micros) {
		if sent.ReportedJob == "" {
			others = append(others, latency)
		}
	})
	for _, sent := range b.Index.Messages {
		if sent.ReportedJob != "" {
			sizes.add(float64(sent.SizeBytes))
		}
		for _, picture := range sent.Attachments {
			if picture.OpenedAt != history.Never {
				opened = append(opened, measureLatency(picture.OpenedAt, picture.ReceivedAt))
			}
		}
	}
	return Findings{
		Offered: len(summaries), Delivered: deliveredCount, MeanBytes: sizes.get(),
		P50MS: summaries.getPercentileMS(0.5), P99MS: summaries.getPercentileMS(0.99),
		ThumbnailP50MS: thumbnails.getPercentileMS(0.5), ThumbnailP99MS: thumbnails.getPercentileMS(0.99),
		CropsP50MS: crops.getPercentileMS(0.5), CropsP99MS: crops.getPercentileMS(0.99),
		Opened: len(opened), OpenedCropsP50MS: opened.getPercentileMS(0.5), OpenedCropsP99MS: opened.getPercentileMS(0.99),
		OtherMessagesP99MS: others.getPercentileMS(0.99),
	}
}
