package video

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/vuhara/swarmnet/internal/base/input"
)

const (
	// MaxSidecarBytes holds about four hours of telemetry at 30 cues a second.
	MaxSidecarBytes = 128 << 20
	// maxSubtitleIndex bounds the tracks that are tried for telemetry, since each costs a pass over the file.
	maxSubtitleIndex = 8
)

// clipInfo is what is known of a clip before it is decoded.
type clipInfo struct {
	duration   time.Duration // zero if unknown
	telemetry  telemetry
	trackCount int // of video tracks, without cover pictures
	// hasForeignSidecar is set if the sidecar file was ignored. That of a longer recording gives a trimmed clip wrong positions.
	hasForeignSidecar bool
}

func readOutput(ctx context.Context, program, path string, arguments ...string) ([]byte, error) {
	command, release, err := newCommand(ctx, program, path, arguments...)
	if err != nil {
		return nil, err
	}
	defer release()
	output, err := command.Output()
	if exit, isExit := errors.AsType[*exec.ExitError](err); isExit {
		err = fmt.Errorf("unreadable video: %s", cmp.Or(cleanMessage(string(exit.Stderr)), exit.Error()))
	}
	return output, cmp.Or(ctx.Err(), err)
}

// probeClip prefers the telemetry of a sidecar file to that of a subtitle track.
func probeClip(ctx context.Context, path string) (info clipInfo, err error) {
	output, err := readOutput(ctx, "ffprobe", path, "-of", "json", "-show_entries", "stream=index,codec_type,codec_name,duration:stream_disposition=attached_pic:stream_tags=DURATION")
	if err != nil {
		return info, err
	}
	var probed struct {
		Streams []struct {
			Index       int     `json:"index"`
			Type        string  `json:"codec_type"`
			Codec       string  `json:"codec_name"`
			DurationS   float64 `json:"duration,string"`
			Disposition struct {
				AttachedPicture int `json:"attached_pic"`
			} `json:"disposition"`
			Tags struct {
				Duration string `json:"DURATION"` // Matroska has no other
			} `json:"tags"`
		} `json:"streams"`
	}
	if err := json.Unmarshal(output, &probed); err != nil {
		return info, fmt.Errorf("parse the output of ffprobe: %w", err)
	}
	var subtitleIndexes []int
	for _, stream := range probed.Streams {
		switch {
		case stream.Type == "video" && stream.Disposition.AttachedPicture == 0:
			info.trackCount++
			info.duration = cmp.Or(info.duration, time.Duration(stream.DurationS*1000)*time.Millisecond, parseTimecode(stream.Tags.Duration))
		case (stream.Codec == "mov_text" || stream.Codec == "subrip") && stream.Index <= maxSubtitleIndex:
			subtitleIndexes = append(subtitleIndexes, stream.Index)
		}
	}
	if info.trackCount == 0 {
		return info, errors.New("unreadable video: the file has no video track")
	}
	info.telemetry, err = readSidecar(path)
	if info.duration > 0 && info.telemetry.isLongerThan(info.duration) {
		info.telemetry, info.hasForeignSidecar = nil, true
	}
	for _, index := range subtitleIndexes {
		if len(info.telemetry) > 0 {
			break
		}
		// A damaged track must not prevent the scan. The report counts the frames that have no telemetry.
		subtitles, _ := readOutput(ctx, "ffmpeg", path, "-map", fmt.Sprintf("0:%d", index), "-fs", fmt.Sprint(MaxSidecarBytes), "-f", "srt", "pipe:1")
		info.telemetry = parseSubtitles(subtitles)
	}
	return info, err
}

// ListSidecarPaths returns the paths at which a clip's telemetry may be.
func ListSidecarPaths(clipPath string) []string {
	stem := strings.TrimSuffix(clipPath, filepath.Ext(clipPath))
	return []string{stem + ".SRT", stem + ".srt"}
}

func readSidecar(clipPath string) (telemetry, error) {
	for _, path := range ListSidecarPaths(clipPath) {
		if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
			continue
		}
		content, err := input.ReadFile(path, MaxSidecarBytes)
		if err != nil {
			return nil, fmt.Errorf("read the telemetry in %s: %w", path, err)
		}
		return parseSubtitles(content), nil
	}
	return nil, nil
}

// IsReadable reports whether ffprobe can open a clip. An MP4 file that is still being written has no index yet.
func IsReadable(ctx context.Context, path string) bool {
	_, err := readOutput(ctx, "ffprobe", path)
	return err == nil
}
