// Package video selects the frames of a clip or a live stream that need a scan, and merges their results. The
// external programs ffmpeg and ffprobe do the decoding.
package video

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/vuhara/swarmnet/internal/compute/sandbox"
	"github.com/vuhara/swarmnet/internal/compute/thermal"
)

const (
	// streamTimeout is how long a stream may deliver no frame.
	streamTimeout = 15 * time.Second
	// Several decoder threads conceal damage differently in each run, and a frame's idempotency key depends on its pixels.
	clipThreadCount = 1
	// reorderQueueLength is in RTP packets. Without a queue, which is the default for TCP, ffmpeg does not report a missing packet.
	reorderQueueLength = "16"
	// maxAllocationBytes bounds the tables whose sizes a file's header states.
	maxAllocationBytes = 256 << 20
	// launchScript runs a program at niceness $0, and on Linux as the OOM killer's first choice.
	launchScript = `echo 1000 2>/dev/null >/proc/self/oom_score_adj; exec nice -n "$0" "$@"`
	// fileFormats lists demuxers that open no other file or address, unlike hls, dash or concat. That of mov
	// follows references only with its option enable_drefs.
	fileFormats = "mov,matroska,avi,mpegts,mpeg,asf,flv"
	// inputURL names standard input as a seekable file, so that a file's name never reaches ffmpeg.
	inputURL = "file:/dev/fd/0"
	// downloadSource, which is no valid path, stands for the MJPEG stream that a download writes to standard input.
	downloadSource     = "\x00download"
	downloadChunkBytes = 64 << 10
)

// ErrDecoderKilled is wrapped by the error of a read that a signal to ffmpeg or ffprobe ended. Another attempt may succeed.
var ErrDecoderKilled = errors.New("a signal ended the video's decoder")

// FileExtensions lists the lower-case extensions of clips.
var FileExtensions = []string{".mp4", ".mov", ".m4v", ".mkv", ".webm", ".avi", ".ts", ".mts", ".m2ts", ".mpg", ".mpeg", ".wmv", ".flv", ".3gp"}

var streamScheme = regexp.MustCompile(`^(?i)(rtsps?|https?)://`)

// IsStream reports whether source is the URL of an RTSP stream, or of an MJPEG stream over HTTP.
func IsStream(source string) bool { return streamScheme.MatchString(source) }

// IsRTSP reports whether source is a stream whose frames have the camera's timestamps.
func IsRTSP(source string) bool {
	return strings.HasPrefix(strings.ToLower(streamScheme.FindString(source)), "rtsp")
}

// IsVideo reports whether source is a stream or has one of FileExtensions.
func IsVideo(source string) bool {
	return IsStream(source) || slices.Contains(FileExtensions, strings.ToLower(filepath.Ext(source)))
}

var (
	// secretName matches the start of a password in a URL's path, as in /user=admin&password=SECRET&channel=1 or /user=admin_password=SECRET_channel=1.
	secretName = regexp.MustCompile(`(?i)(?:pass(?:word|wd|code)?|pwd?|loginpas|secret|token|key|auth)(?:=|%3D|:)`)
	// channelParameter matches what tells the streams of one recorder apart.
	channelParameter = regexp.MustCompile(`(?i)[&_;](?:channel|stream|subtype)=\d{1,3}(?:\.sdp)?`)
)

// RedactSource removes the user information, the query and a named password from a stream's URL. A password can contain any
// separator, so only the matches of channelParameter remain after its name. RedactSource returns a path unchanged.
func RedactSource(source string) string {
	scheme := streamScheme.FindString(source)
	if scheme == "" {
		return source
	}
	parsed, err := url.Parse(source)
	if err != nil || hasTruncatedUserInformation(source[len(scheme):]) {
		return scheme
	}
	path := parsed.EscapedPath()
	if match := secretName.FindStringIndex(path); match != nil {
		path = path[:match[1]] + "xxxxx" + strings.Join(channelParameter.FindAllString(path[match[1]:], -1), "")
	}
	return scheme + parsed.Host + path
}

// hasTruncatedUserInformation reports whether the authority of address may end before the end of a password, as in admin:12/34@camera.
func hasTruncatedUserInformation(address string) bool {
	end, atIndex := strings.IndexAny(address, "/?#"), strings.LastIndex(address, "@")
	return end >= 0 && atIndex > end && strings.Contains(address[:atIndex], ":")
}

// ValidateStream checks the URL of a stream. Its error does not repeat the URL.
func ValidateStream(source string) error {
	if parsed, err := url.Parse(source); err != nil || !IsStream(source) || parsed.Hostname() == "" || strings.Contains(source, " ") {
		return errors.New("invalid stream URL: expected rtsp[s] or http[s]://[USER:PASSWORD@]HOST[:PORT]/PATH with special characters percent-encoded")
	}
	return nil
}

func listInputArguments(source string) []string {
	// Each further decoder thread would delay a stream by one frame.
	decoding := []string{"-threads", "1", "-fpsprobesize", "0", "-analyzeduration", "500000", "-copyts"}
	scheme := strings.ToLower(streamScheme.FindString(source))
	connection := []string{"-timeout", strconv.FormatInt(streamTimeout.Microseconds(), 10), "-i", scheme + source[len(scheme):]}
	switch {
	case source == downloadSource: // a frame's timestamp is the Unix time of its arrival
		return append(decoding, "-protocol_whitelist", "pipe", "-f", "mpjpeg", "-use_wallclock_as_timestamps", "1", "-i", "pipe:0")
	case scheme == "":
		return []string{"-protocol_whitelist", "file", "-format_whitelist", fileFormats, "-threads", strconv.Itoa(clipThreadCount), "-i", inputURL}
	case IsRTSP(source): // UDP loses packets under load, so it serves only a camera that refuses TCP
		return slices.Concat([]string{"-protocol_whitelist", "tcp,tls,udp,rtp", "-f", "rtsp", "-rtsp_flags", "prefer_tcp", "-allowed_media_types", "video", "-reorder_queue_size", reorderQueueLength}, decoding, connection)
	}
	return append([]string{"-protocol_whitelist", "http,https,tcp,tls", "-f", "data", "-probesize", "32", "-raw_packet_size", strconv.Itoa(downloadChunkBytes)}, connection...)
}

// CheckPrograms returns an error that wraps exec.ErrNotFound if ffmpeg or ffprobe is not installed, or sandbox.ErrUnisolated if they may not run.
func CheckPrograms() error {
	for _, program := range []string{"ffmpeg", "ffprobe"} {
		if _, err := exec.LookPath(program); err != nil {
			return fmt.Errorf("video needs ffmpeg 5.1 or later (on Debian: apt install ffmpeg): %w", err)
		}
	}
	if err := sandbox.CheckIsolation(); err != nil {
		return fmt.Errorf("ffmpeg may not run: %w", err)
	}
	return nil
}

// RunPrograms is CheckPrograms, and also returns an error if ffmpeg or ffprobe cannot start, as during an upgrade of their libraries.
func RunPrograms(ctx context.Context) error {
	for _, program := range []string{"ffmpeg", "ffprobe"} {
		command, err := newProgramCommand(ctx, program, "-version")
		if err != nil {
			return err
		}
		if err := command.Run(); err != nil {
			return fmt.Errorf("%s does not start: %w", program, err)
		}
	}
	return nil
}

// newProgramCommand returns a command that runs program isolated and at a low priority.
func newProgramCommand(ctx context.Context, program string, arguments ...string) (*exec.Cmd, error) {
	if err := CheckPrograms(); err != nil {
		return nil, err
	}
	command := exec.CommandContext(ctx, "/bin/sh", append([]string{"-c", launchScript, strconv.Itoa(sandbox.Niceness), program}, arguments...)...)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // an interrupt must not look like the end of the input
	sandbox.IsolateCommand(command)
	return command, nil
}

// newCommand returns a command in which program reads source. The caller must call release after it has ended.
func newCommand(ctx context.Context, program, source string, outputArguments ...string) (command *exec.Cmd, release func(), err error) {
	arguments := []string{"-loglevel", "repeat+error", "-max_alloc", strconv.Itoa(maxAllocationBytes), "-max_pixels", strconv.Itoa(thermal.MaxPixelCount)}
	if program == "ffmpeg" {
		arguments = append(arguments, "-nostdin", "-nostats", "-noautorotate") // telemetry describes the sensor, and not the display
	}
	command, err = newProgramCommand(ctx, program, slices.Concat(arguments, listInputArguments(source), outputArguments)...)
	if err != nil {
		return nil, nil, err
	}
	if source == downloadSource {
		return command, func() {}, nil
	}
	if IsStream(source) {
		return command, func() {}, ValidateStream(source)
	}
	if info, err := os.Stat(source); err == nil && !info.Mode().IsRegular() {
		return nil, nil, errors.New("a clip must be a regular file")
	}
	file, err := os.Open(source)
	command.Stdin = file
	return command, func() { _ = file.Close() }, err // it was only read
}

// checkSignal returns nil unless waitErr, an error of exec.Cmd.Wait, reports a signal.
func checkSignal(waitErr error) error {
	const exitCodeAfterHandledSignal = 255 // of ffmpeg, after SIGTERM or SIGINT
	if exit, isExit := errors.AsType[*exec.ExitError](waitErr); isExit && (!exit.Exited() || exit.ExitCode() == exitCodeAfterHandledSignal) {
		return fmt.Errorf("%w: %w", ErrDecoderKilled, waitErr)
	}
	return nil
}
