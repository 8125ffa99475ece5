package video

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"
)

// ErrForeignSidecar explains a true result of SidecarIdentity.Excludes to the user.
var ErrForeignSidecar = errors.New("the new .SRT file is ignored because it is not of the recording whose telemetry this video was scanned with; " +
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
}

// IdentifySidecar returns the zero value if the clip has no sidecar file with a position, or one that Reader ignores as too long.
func IdentifySidecar(ctx context.Context, clipPath string) (identity SidecarIdentity, err error) {
	cues, err := readSidecar(clipPath)
	if identity.RecordingID = cues.getRecordingID(); identity.RecordingID == "" {
		return identity, err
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
	// An unknown duration matches nothing. Reader reports a clip that cannot be probed.
	output, _ := readOutput(ctx, "ffprobe", clipPath, "-of", "default=noprint_wrappers=1:nokey=1", "-show_entries", "format=duration")
	duration := convertSeconds(parseNumber(strings.TrimSpace(string(output))))
	identity.MatchesDuration = duration > 0 && !exceedsDuration(duration, cues[len(cues)-1].end)
	mayHaveTruncatedID := !identity.MatchesDuration && cues[:len(cues)-1].getRecordingID() == ""
	if cues.isLongerThan(duration) || mayHaveTruncatedID {
		identity = SidecarIdentity{}
	}
	return identity, ctx.Err()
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
// recording: of two, it is that whose sidecar file was modified nearer to clipModifiedAt. A file that ends early
// replaces one of the clip's duration only after the clip's modification time has changed, as ErrForeignSidecar advises.
func (s SidecarIdentity) Excludes(replacement SidecarIdentity, clipModifiedAt time.Time) bool {
	measureDistance := func(identity SidecarIdentity) time.Duration {
		return clipModifiedAt.Sub(time.Unix(0, identity.ModifiedAtNS)).Abs()
	}
	if s.RecordingID == "" || s.RecordingID == replacement.RecordingID {
		return false
	}
	isExcludedByDuration := s.MatchesDuration && !replacement.MatchesDuration && s.ClipModifiedAtNS == clipModifiedAt.UnixNano()
	return replacement.RecordingID == "" || isExcludedByDuration || measureDistance(replacement) >= measureDistance(s)
}
