package camera

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"time"

	"github.com/vuhara/swarmnet/internal/compute/batch"
	"github.com/vuhara/swarmnet/internal/compute/video"
	"github.com/vuhara/swarmnet/internal/ui/service"
)

const (
	// clipSettleDelay is how long a video must be unchanged. A camera writes in bursts, and its subtitle file last.
	clipSettleDelay = 3 * time.Second
	// clipStatePrefix and a digest of a video's name, size and time name the state that marks it as submitted.
	clipStatePrefix = "camera-video/"
)

// StateStore is the part of service.RecordStore that remembers the submitted videos, so that a restart does not decode them again.
type StateStore interface {
	LoadState(ctx context.Context, name string) ([]byte, error)
	SaveState(name string, value []byte)
}

// submitClip submits the selected frames of a complete video. It sets file.fault if a part cannot be read.
func (d *Directory) submitClip(ctx context.Context, file *watchedFile) error {
	name := service.ShortenName(filepath.Base(file.path))
	stateName := fmt.Sprintf("%s%.16x", clipStatePrefix, sha256.Sum256(fmt.Appendln(nil, name, file.sizeBytes, file.modifiedAt.UnixNano())))
	state, err := d.Clips.LoadState(ctx, stateName)
	file.isDone, err = len(state) > 0, cmp.Or(err, video.CheckPrograms())
	if file.isDone || err != nil {
		return err
	}
	age := time.Since(file.listedAt)
	if age < clipSettleDelay || age < batch.IncompleteTimeout && (batch.IsOpenForWriting(file.path) || !video.IsReadable(ctx, file.path)) {
		file.retryAt = time.Now().Add(clipSettleDelay)
		return nil
	}
	var gapErr error
	label := name + " " + file.modifiedAt.UTC().Format(time.DateTime)
	reader := video.Reader{
		Source: file.path,
		OnFrame: func(frame video.Frame) {
			image := Image{Name: frame.FormatName(name), File: frame.JPEG, Batch: label, IsTimeEstimated: true}
			if frame.ClipDuration > 0 {
				image.WrittenAt = file.modifiedAt.Add(frame.Offset - frame.ClipDuration)
			}
			submitUntilDone(ctx, d.Submit, image, d.SetFault)
		},
		OnGap: func(gap video.Gap) { gapErr = cmp.Or(gapErr, fmt.Errorf("%v", gap)) },
	}
	_, err = reader.ReadFrames(ctx)
	file.isDone, err = true, cmp.Or(ctx.Err(), gapErr, err)
	if err != nil {
		file.fault = fmt.Errorf("%s: %w", file.path, err)
	} else {
		d.Clips.SaveState(stateName, []byte{1})
	}
	return nil
}
