package video

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os/exec"
	"regexp"
	"strings"
	"time"
)

// maxSubtitleIndex bounds the tracks that are tried for telemetry, since each costs a pass over the file.
const maxSubtitleIndex = 8

// deepFormatPattern matches the pixel formats that hold sensor counts: gray with more than 8 bits, and color with more than 10.
var deepFormatPattern = regexp.MustCompile(`^(gray|ya)(9|1\d)|(p1[2-6]|48|64)[lb]e$`)

// readErrorPattern matches ffmpeg's messages for a failed read, after which it exits as at the end of the file.
var readErrorPattern = regexp.MustCompile(`Input/output error|Read error`)

// clipInfo is what is known of a clip before it is decoded.
type clipInfo struct {
	packetIndex
	duration  time.Duration
	telemetry telemetry
	// gaps holds the parts that are missing or damaged, whatever the decoder reports.
	gaps            []Gap
	hasCounts       bool
	createdAt       time.Time // zero if it is unknown
	subtitleIndexes []int
	// sidecarErr says why the sidecar file was ignored. isUnverified is set if it is used although its start time does not match.
	sidecarErr   error
	isUnverified bool
}

// probedFile is the output of ffprobe.
type probedFile struct {
	Streams []probedStream `json:"streams"`
	Format  struct {
		Name      string  `json:"format_name"`
		StartS    float64 `json:"start_time,string"`
		DurationS float64 `json:"duration,string"`
		Tags      struct {
			CreationTime string `json:"creation_time"`
		} `json:"tags"`
	} `json:"format"`
}

type probedStream struct {
	Index       int     `json:"index"`
	Type        string  `json:"codec_type"`
	Codec       string  `json:"codec_name"`
	PixelFormat string  `json:"pix_fmt"`
	TimeBase    string  `json:"time_base"` // the seconds of one tick, as in "1/90000"
	DurationS   float64 `json:"duration,string"`
	FrameCount  int64   `json:"nb_frames,string"`
	Disposition struct {
		AttachedPicture int `json:"attached_pic"`
	} `json:"disposition"`
	Tags struct {
		Duration string `json:"DURATION"` // Matroska has no other
	} `json:"tags"`
}

func (s probedStream) convertTicks(tickCount int64) time.Duration {
	numerator, denominator, _ := strings.Cut(s.TimeBase, "/")
	return convertSeconds(float64(tickCount) * parseNumber(numerator) / max(parseNumber(denominator), 1))
}

// convertSeconds rounds to milliseconds.
func convertSeconds(seconds float64) time.Duration {
	return time.Duration(math.Round(seconds*1000)) * time.Millisecond
}

func readOutput(ctx context.Context, program, path string, arguments ...string) ([]byte, error) {
	command, release, err := newCommand(ctx, program, path, arguments...)
	if err != nil {
		return nil, err
	}
	defer release()
	output, err := command.Output()
	reportProgress(ctx)
	if exit, isExit := errors.AsType[*exec.ExitError](err); isExit {
		err = cmp.Or(checkSignal(err), newUnreadableError(cmp.Or(string(exit.Stderr), exit.Error())))
	}
	return output, cmp.Or(ctx.Err(), err)
}

// probeClip returns all but the telemetry.
func probeClip(ctx context.Context, path string) (info clipInfo, err error) {
	output, err := readOutput(ctx, "ffprobe", path, "-of", "json", "-show_entries", "format=format_name,start_time,duration:format_tags=creation_time:"+
		"stream=index,codec_type,codec_name,pix_fmt,time_base,duration,nb_frames:stream_disposition=attached_pic:stream_tags=DURATION")
	if err != nil {
		return info, err
	}
	var probed probedFile
	if err := json.Unmarshal(output, &probed); err != nil {
		return info, fmt.Errorf("parse the output of ffprobe: %w", err)
	}
	var tracks []probedStream
	for _, stream := range probed.Streams {
		switch {
		case stream.Type == "video" && stream.Disposition.AttachedPicture == 0:
			tracks = append(tracks, stream)
			info.duration = cmp.Or(info.duration, convertSeconds(stream.DurationS), parseTimecode(stream.Tags.Duration))
		case (stream.Codec == "mov_text" || stream.Codec == "subrip") && stream.Index <= maxSubtitleIndex:
			info.subtitleIndexes = append(info.subtitleIndexes, stream.Index)
		}
	}
	if len(tracks) == 0 {
		return info, errors.New("unreadable video: the file has no video track")
	}
	if err := inspectClip(ctx, path, probed, tracks[0], &info); err != nil {
		return info, err
	}
	if len(tracks) > 1 {
		info.gaps = append(info.gaps, newGap(0, info.duration, fmt.Sprintf("the file has %d video tracks, and only the first is read", len(tracks))))
	}
	info.hasCounts = deepFormatPattern.MatchString(tracks[0].PixelFormat)
	info.createdAt, _ = time.Parse(time.RFC3339, probed.Format.Tags.CreationTime) // many formats state none
	return info, nil
}

// loadTelemetry prefers the telemetry of a sidecar file to that of a subtitle track.
func (info *clipInfo) loadTelemetry(ctx context.Context, path string, sidecar Sidecar) error {
	content, err := sidecar.readFile(path)
	if cues := parseSubtitles(content); cues.hasPosition() {
		var isVerified bool
		if isVerified, info.sidecarErr = sidecar.matchCues(cues, *info); info.sidecarErr == nil {
			info.telemetry, info.isUnverified = cues, !isVerified
		}
	}
	for _, index := range info.subtitleIndexes {
		if len(info.telemetry) > 0 {
			break
		}
		subtitles, isComplete, trackErr := readSubtitleTrack(ctx, path, index)
		if trackErr != nil {
			return trackErr
		}
		if !isComplete { // it must not prevent the scan, and a further reading may recover the positions
			info.gaps = AddGap(info.gaps, newGap(0, info.duration, reasonSubtitles))
		}
		info.telemetry = parseSubtitles(subtitles)
	}
	return err
}

// readSubtitleTrack returns the SubRip text of the track with index, or the part of it that precedes a failure.
func readSubtitleTrack(ctx context.Context, path string, index int) (subtitles []byte, isComplete bool, _ error) {
	command, release, err := newCommand(ctx, "ffmpeg", path, "-map", fmt.Sprintf("0:%d", index), "-fs", fmt.Sprint(MaxSidecarBytes), "-f", "srt", "pipe:1")
	if err != nil {
		return nil, false, err
	}
	defer release()
	var output bytes.Buffer
	command.Stdout = &output
	log, err := command.StderrPipe()
	if err != nil {
		return nil, false, err
	}
	if err := command.Start(); err != nil {
		return nil, false, err
	}
	hasReadError := false
	visitLines(log, func(line string) { hasReadError = hasReadError || readErrorPattern.MatchString(line) })
	err = command.Wait()
	reportProgress(ctx)
	return output.Bytes(), err == nil && !hasReadError, cmp.Or(ctx.Err(), checkSignal(err))
}

// IsReadable reports whether ffprobe can open a clip. An MP4 file that is still being written has no index yet.
func IsReadable(ctx context.Context, path string) bool {
	_, err := readOutput(ctx, "ffprobe", path)
	return err == nil
}
