package camera

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/vuhara/swarmnet/internal/compute/batch"
	"github.com/vuhara/swarmnet/internal/compute/video"
	"github.com/vuhara/swarmnet/internal/ui/service"
)

const (
	// clipSettleDelay is how long a video must be unchanged. A camera writes in bursts, and its subtitle file last.
	clipSettleDelay = 3 * time.Second
	// maxDecoderRetryDelay ends the attempts at a video whose decoder is killed each time.
	maxDecoderRetryDelay = 16 * time.Second
	// clipStatePrefix and a digest of a video's content name its clipState. With a digest of its name, size and time, they
	// name a copy of its final state, which spares a restart the reading of the file.
	clipStatePrefix = "camera-video/"
)

// StateStore is the part of service.RecordStore that remembers the submitted videos, so that a restart does not decode them again.
type StateStore interface {
	LoadState(ctx context.Context, name string) ([]byte, error)
	SaveState(name string, value []byte)
}

// clipState says how much of a video has been submitted. The frames' own digests cannot: those of a damaged video
// differ in each decoding, and those of a copy differ without its subtitles.
type clipState struct {
	// NextOffset is past that of every submitted frame.
	NextOffset time.Duration `json:"next_offset_ns,omitempty"`
	IsDone     bool          `json:"done,omitempty"`
	// Fault says why a part was not scanned.
	Fault string `json:"fault,omitempty"`
}

func (d *Directory) loadClipState(ctx context.Context, name string) (state clipState, err error) {
	encoded, err := d.Clips.LoadState(ctx, name)
	if len(encoded) > 0 && json.Unmarshal(encoded, &state) != nil {
		state.IsDone = true // earlier releases stored only a mark
	}
	return state, err
}

func (d *Directory) saveClipState(name string, state clipState) {
	encoded, _ := json.Marshal(state) // no field can fail
	d.Clips.SaveState(name, encoded)
}

// getContentStateName reads the whole file.
func getContentStateName(ctx context.Context, path string) (string, error) {
	const chunkBytes = 16 << 20
	source, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer func() { _ = source.Close() }() // it was only read
	digest := sha256.New()
	for err == nil {
		_, err = io.CopyN(digest, source, chunkBytes)
		err = cmp.Or(ctx.Err(), err)
	}
	if !errors.Is(err, io.EOF) {
		return "", err
	}
	return fmt.Sprintf("%s%x", clipStatePrefix, digest.Sum(nil)), nil
}

// submitClip submits the selected frames of a complete video. It sets file.fault if a part cannot be read.
func (d *Directory) submitClip(ctx context.Context, file *watchedFile) error {
	name := service.ShortenName(filepath.Base(file.path))
	fileStateName := fmt.Sprintf("%s%.16x", clipStatePrefix, sha256.Sum256(fmt.Appendln(nil, name, file.sizeBytes, file.modifiedAt.UnixNano())))
	state, err := d.loadClipState(ctx, fileStateName)
	if err := cmp.Or(err, video.CheckPrograms()); err != nil {
		return err
	}
	if !state.IsDone {
		age := time.Since(file.listedAt)
		if age < clipSettleDelay || age < batch.IncompleteTimeout && (batch.IsOpenForWriting(file.path) || !video.IsReadable(ctx, file.path)) {
			file.retryAt = time.Now().Add(clipSettleDelay)
			return nil
		}
		state, err = d.submitFrames(ctx, file, name)
		if file.setReadError(err); err != nil {
			return nil
		}
		if state.IsDone {
			d.saveClipState(fileStateName, state)
		}
	}
	file.isDone = true
	if state.Fault != "" {
		file.fault = fmt.Errorf("%s: %s", file.path, state.Fault)
	}
	return nil
}

// submitFrames returns an error if another attempt may read more of the video. A state without IsDone leaves that to the next start.
func (d *Directory) submitFrames(ctx context.Context, file *watchedFile, name string) (clipState, error) {
	stateName, err := getContentStateName(ctx, file.path)
	if err != nil {
		return clipState{}, err
	}
	state, err := d.loadClipState(ctx, stateName)
	if state.IsDone || err != nil {
		return state, err
	}
	var gapErr, frameErr error
	label, resumeOffset := name+" "+file.modifiedAt.UTC().Format(time.DateTime), state.NextOffset
	reader := video.Reader{
		Source: file.path,
		OnFrame: func(frame video.Frame) {
			if frame.Offset < resumeOffset || frameErr != nil {
				return
			}
			resumeOffset = 0 // the offsets of a joined video may start again
			image := Image{Name: frame.FormatName(name), File: frame.JPEG, Batch: label, IsTimeEstimated: true}
			if frame.ClipDuration > 0 {
				image.WrittenAt = file.modifiedAt.Add(frame.Offset - frame.ClipDuration)
			}
			frameErr = submitUntilDone(ctx, d.Submit, image, d.SetFault)
			if frameErr == nil && frame.Offset >= state.NextOffset {
				state.NextOffset = frame.Offset + 1
				d.saveClipState(stateName, state)
			}
		},
		OnGap: func(gap video.Gap) { gapErr = cmp.Or(gapErr, fmt.Errorf("%v", gap)) },
	}
	_, err = reader.ReadFrames(ctx)
	switch isKilled := errors.Is(err, video.ErrDecoderKilled); {
	case ctx.Err() != nil, frameErr != nil, isKilled && file.retryDelay < maxDecoderRetryDelay:
		return state, cmp.Or(ctx.Err(), frameErr, err)
	case isKilled, err != nil && state.NextOffset == 0:
		return clipState{Fault: err.Error()}, nil
	}
	if err := cmp.Or(gapErr, err); err != nil {
		state.Fault = err.Error()
	}
	state.IsDone = true
	d.saveClipState(stateName, state)
	return state, nil
}
