package video

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"
)

const (
	reasonInterrupted = "the scan was interrupted"
	reasonDamaged     = "damaged video data"
	reasonTruncated   = "the rest of the file is missing or unreadable"
	reasonRescaled    = "the size or format of the frames has changed"
	reasonFrozen      = "the picture is frozen while the camera moves"
	reasonSubtitles   = "the subtitle track cannot be read, so positions may be missing"
	reasonClipped     = "a part of the image is much hotter or colder than the rest, so people may be missed"
)

// Gap is a part of a video that was not scanned, in seconds from its start.
type Gap struct {
	StartS float64 `json:"start_s"`
	EndS   float64 `json:"end_s"`
	Reason string  `json:"reason"`
}

func newGap(start, end time.Duration, reason string) Gap {
	return Gap{ConvertToSeconds(start), ConvertToSeconds(max(start, end)), reason}
}

// ConvertToSeconds returns an offset as reports state it, in whole milliseconds.
func ConvertToSeconds(offset time.Duration) float64 { return float64(offset.Milliseconds()) / 1000 }

func (g Gap) String() string {
	return fmt.Sprintf("not scanned from %s to %s: %s", FormatOffset(g.StartS), FormatOffset(g.EndS), g.Reason)
}

// FormatOffset returns minutes and seconds, as in "61:05.3".
func FormatOffset(seconds float64) string {
	tenths := int(math.Round(max(seconds, 0) * 10))
	return fmt.Sprintf("%d:%02d.%d", tenths/600, tenths/10%60, tenths%10)
}

// IsRepeatedIn reports whether gaps, which are those of another reading of the same clip, have g too. Its cause then lies in
// the file, and is no transient read error.
func (g Gap) IsRepeatedIn(gaps []Gap) bool {
	latestStartS := g.StartS + sampleInterval.Seconds()
	if g.Reason == reasonDamaged { // ffmpeg may report an error at varying frames
		latestStartS = g.EndS
	}
	return slices.ContainsFunc(gaps, func(other Gap) bool {
		return other.Reason == g.Reason && other.StartS <= latestStartS && other.EndS >= g.StartS
	})
}

// AddGap returns gaps with added, sorted and merged. It may reorder gaps.
func AddGap(gaps []Gap, added Gap) []Gap { return mergeGaps(append(gaps, added), math.Inf(1)) }

// mergeGaps sorts gaps, ends them at durationS, and joins those that touch and have the same reason.
func mergeGaps(gaps []Gap, durationS float64) []Gap {
	slices.SortFunc(gaps, func(a, b Gap) int { return cmp.Or(cmp.Compare(a.StartS, b.StartS), cmp.Compare(a.Reason, b.Reason)) })
	merged, latestIndexes := []Gap{}, map[string]int{}
	for _, gap := range gaps {
		gap.StartS, gap.EndS = min(gap.StartS, durationS), min(gap.EndS, durationS)
		if index, exists := latestIndexes[gap.Reason]; exists && gap.StartS <= merged[index].EndS {
			merged[index].EndS = max(merged[index].EndS, gap.EndS)
			continue
		}
		latestIndexes[gap.Reason] = len(merged)
		merged = append(merged, gap)
	}
	return merged
}
