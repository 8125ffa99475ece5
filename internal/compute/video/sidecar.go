package video

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/vuhara/swarmnet/internal/base/input"
)

const (
	// MaxSidecarBytes holds about four hours of telemetry at 30 cues a second.
	MaxSidecarBytes = 128 << 20
	// A clip's creation time is in UTC or in local time, and its cues are in local time.
	zoneOffsetStep, maxZoneOffset, maxStartDifference = 15 * time.Minute, 14 * time.Hour, 5 * time.Second
)

// ErrForeignSidecar is wrapped by the reason for which a sidecar file is ignored.
var ErrForeignSidecar = errors.New("the .SRT file is ignored")

var (
	errLongSidecar      = fmt.Errorf("%w because it is longer than the video; scan the untrimmed recording", ErrForeignSidecar)
	errUnmatchedSidecar = fmt.Errorf("%w because its times do not show that it is of this recording; if it is, scan or submit the video with --trust-srt", ErrForeignSidecar)
)

// Sidecar selects the file with a clip's telemetry. The zero value selects the file beside the clip, if it matches the clip.
type Sidecar struct {
	// Path, if set, is read in place of the file beside the clip.
	Path string
	// IsChosen uses a file that does not match, because the user says that it belongs to the clip.
	IsChosen bool
}

// ListSidecarPaths returns the paths at which a clip's telemetry may be.
func ListSidecarPaths(clipPath string) []string {
	stem := strings.TrimSuffix(clipPath, filepath.Ext(clipPath))
	return []string{stem + ".SRT", stem + ".srt"}
}

// readFile returns nil if there is no regular file.
func (s Sidecar) readFile(clipPath string) ([]byte, error) {
	paths := ListSidecarPaths(clipPath)
	if s.Path != "" {
		paths = []string{s.Path}
	}
	for _, path := range paths {
		if info, err := os.Stat(path); errors.Is(err, os.ErrNotExist) || errors.Is(err, syscall.ENAMETOOLONG) || err == nil && !info.Mode().IsRegular() {
			continue
		}
		content, err := input.ReadFile(path, MaxSidecarBytes)
		if err != nil {
			return nil, fmt.Errorf("read the telemetry in %s: %w", path, err)
		}
		return content, nil
	}
	return nil, nil
}

// ReadUsable returns the file that a Reader takes the clip's positions from, or nil if there is none.
// The error wraps ErrForeignSidecar if the file is ignored. A clip that cannot be read has none, and its Reader reports the cause.
func (s Sidecar) ReadUsable(ctx context.Context, clipPath string) ([]byte, error) {
	content, err := s.readFile(clipPath)
	cues := parseSubtitles(content)
	if !cues.hasPosition() {
		return nil, err
	}
	info, err := probeClip(ctx, clipPath)
	if errors.Is(err, ErrDecoderKilled) || ctx.Err() != nil {
		return nil, errors.Join(err, ctx.Err())
	}
	if err != nil {
		return nil, nil //nolint:nilerr // see above
	}
	if _, err := s.matchCues(cues, info); err != nil {
		return nil, err
	}
	return content, nil
}

// matchCues is the one rule for sidecar files. Cues match a clip if they start at its creation time, or state no time and last
// as long as the clip. Only both verify them, since one start time in 90 matches in some time zone.
// No name or modification time counts, because flights reuse names.
func (s Sidecar) matchCues(cues telemetry, clip clipInfo) (isVerified bool, _ error) {
	startedAt := cues.getStartTime()
	zoneOffset, isComplete := startedAt.Sub(clip.createdAt).Abs(), !exceedsDuration(clip.duration, cues[len(cues)-1].end)
	switch {
	case cues.isLongerThan(clip.duration):
		return false, errLongSidecar
	case !startedAt.IsZero() && zoneOffset <= maxZoneOffset+maxStartDifference && (zoneOffset-zoneOffset.Round(zoneOffsetStep)).Abs() <= maxStartDifference:
		return isComplete, nil
	case s.IsChosen, startedAt.IsZero() && isComplete:
		return false, nil
	}
	return false, errUnmatchedSidecar
}

func (t telemetry) hasPosition() bool {
	return slices.ContainsFunc(t, func(listed cue) bool { return parseCapture(listed.text).camera != nil })
}

// getStartTime returns the camera's clock at the start of the recording, or zero if the cues state none.
func (t telemetry) getStartTime() time.Time {
	for _, listed := range t {
		if localTime, err := time.Parse("2006-01-02T15:04:05", parseCapture(listed.text).cameraTime); err == nil {
			return localTime.Add(-listed.start)
		}
	}
	return time.Time{}
}
