package video

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"
)

const (
	// A clip's creation time is in UTC or in local time, and its cues are in local time.
	zoneOffsetStep, maxZoneOffset, maxStartDifference = 15 * time.Minute, 14 * time.Hour, 5 * time.Second
	// maxCopyDuration, plus a clip's duration, is how far apart the modification times of its two files may be.
	maxCopyDuration = 5 * time.Minute
)

// ErrForeignSidecar explains a true result of SidecarIdentity.Excludes to the user.
var ErrForeignSidecar = errors.New("the .SRT file is ignored because its times, or an earlier scan of this video, suggest that it is of another recording; " +
	"if it does belong to this video, set the modification time of both files to the present")

// SidecarIdentity tells a corrected sidecar file from that of another recording with the same name.
type SidecarIdentity struct {
	// RecordingID is the camera's time, or else the position, in the first cue with a position. It is empty without such a cue.
	RecordingID  string `json:"recording_id"`
	ModifiedAtNS int64  `json:"modified_at_ns"`
	// ClipModifiedAtNS is the clip's modification time when the sidecar file was identified.
	ClipModifiedAtNS int64 `json:"clip_modified_at_ns"`
	// MatchesDuration is set if the cues last about as long as the clip.
	MatchesDuration bool `json:"matches_duration"`
	// MatchesCreationTime is set if the cues start at the clip's creation time, in some time zone.
	MatchesCreationTime bool `json:"matches_creation_time,omitempty"`
	// IsStale is set if neither that time nor the modification times tie the file to the clip. Reader ignores such a file.
	IsStale bool `json:"-"`
}

// KnownSidecar selects the telemetry of a clip whose recording is known. The zero value selects the file beside the clip.
type KnownSidecar struct {
	// RecordingID, if set, excludes a file with another SidecarIdentity.RecordingID.
	RecordingID string
	// CopyPath, if set, is read in place of the file beside the clip.
	CopyPath string
}

func (k KnownSidecar) listPaths(clipPath string) []string {
	if k.CopyPath != "" {
		return []string{k.CopyPath}
	}
	return ListSidecarPaths(clipPath)
}

// IdentifySidecar returns the zero value if the clip has no sidecar file with a position, or one that Reader ignores as too long.
// For a stale file it sets only IsStale. A file with knownRecordingID, that of an earlier scan of the same content, is never stale.
func IdentifySidecar(ctx context.Context, clipPath, knownRecordingID string) (identity SidecarIdentity, err error) {
	cues, err := readSidecar(ListSidecarPaths(clipPath))
	if cues.getRecordingID() == "" {
		return identity, err
	}
	// An unknown duration matches nothing. Reader reports a clip that cannot be probed.
	var probed probedFile
	output, _ := readOutput(ctx, "ffprobe", clipPath, "-of", "json", "-show_entries", "format=duration:format_tags=creation_time")
	_ = json.Unmarshal(output, &probed)
	identity = cues.compareWithClip(clipPath, probed, knownRecordingID)
	mayHaveTruncatedID := !identity.MatchesDuration && cues[:len(cues)-1].getRecordingID() == ""
	if identity.IsStale || cues.isLongerThan(convertSeconds(probed.Format.DurationS)) || mayHaveTruncatedID {
		identity = SidecarIdentity{IsStale: identity.IsStale}
	}
	return identity, ctx.Err()
}

// compareWithClip returns the identity of the sidecar file that has the cues t, or the zero value if they have no position.
func (t telemetry) compareWithClip(clipPath string, probed probedFile, knownRecordingID string) (identity SidecarIdentity) {
	if identity.RecordingID = t.getRecordingID(); identity.RecordingID == "" {
		return identity
	}
	for _, path := range ListSidecarPaths(clipPath) {
		if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() {
			identity.ModifiedAtNS = info.ModTime().UnixNano()
			break
		}
	}
	if info, err := os.Stat(clipPath); err == nil {
		identity.ClipModifiedAtNS = info.ModTime().UnixNano()
	}
	duration := convertSeconds(probed.Format.DurationS)
	identity.MatchesDuration = duration > 0 && !exceedsDuration(duration, t[len(t)-1].end)

	createdAt, clipErr := time.Parse(time.RFC3339, probed.Format.Tags.CreationTime)
	localTime, cueErr := time.Parse("2006-01-02T15:04:05", parseCapture(t[0].text).cameraTime)
	hasStartTimes, zoneOffset := clipErr == nil && cueErr == nil, localTime.Add(-t[0].start).Sub(createdAt).Abs()
	identity.MatchesCreationTime = hasStartTimes && zoneOffset <= maxZoneOffset+maxStartDifference && (zoneOffset-zoneOffset.Round(zoneOffsetStep)).Abs() <= maxStartDifference

	// A clip's own file may be copied at any later time, so a newer one is stale only if the start times disagree.
	sidecarAge := time.Duration(identity.ClipModifiedAtNS - identity.ModifiedAtNS)
	identity.IsStale = identity.RecordingID != knownRecordingID && !identity.MatchesCreationTime && sidecarAge.Abs() > duration+maxCopyDuration && (sidecarAge > 0 || hasStartTimes)
	return identity
}

func (t telemetry) getRecordingID() string {
	for _, cue := range t {
		if captured := parseCapture(cue.text); captured.camera != nil {
			return cmp.Or(captured.cameraTime, fmt.Sprint(captured.camera.Latitude, captured.camera.Longitude))
		}
	}
	return ""
}

// Excludes reports whether a clip that was scanned with s must not be scanned with replacement. A clip has one
// recording: of two, it is that which matches its creation time, or else whose sidecar file was modified nearer to clipModifiedAt. A file that ends early
// replaces one of the clip's duration only after the clip's modification time has changed, as ErrForeignSidecar advises.
func (s SidecarIdentity) Excludes(replacement SidecarIdentity, clipModifiedAt time.Time) bool {
	measureDistance := func(identity SidecarIdentity) time.Duration {
		return clipModifiedAt.Sub(time.Unix(0, identity.ModifiedAtNS)).Abs()
	}
	switch {
	case replacement.IsStale:
		return true
	case s.RecordingID == "" || s.RecordingID == replacement.RecordingID:
		return false
	case s.MatchesCreationTime != replacement.MatchesCreationTime:
		return s.MatchesCreationTime
	}
	isExcludedByDuration := s.MatchesDuration && !replacement.MatchesDuration && s.ClipModifiedAtNS == clipModifiedAt.UnixNano()
	return replacement.RecordingID == "" || isExcludedByDuration || measureDistance(replacement) >= measureDistance(s)
}
