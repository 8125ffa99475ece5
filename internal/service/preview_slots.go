package service

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"image"
	"iter"

	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/store"
)

const (
	// previewPrefix is followed by a slot number. A preview replaces the one in its slot, which bounds
	// their space without an index. A scan with people has a second slot above previewSlotCount, so that
	// the empty frames of a long video do not replace its preview.
	previewPrefix    = "service/preview-slot/"
	previewSlotCount = 2048
	// frameSlotStride spreads the frames of one job over the slots. It is coprime with previewSlotCount.
	frameSlotStride = 1021
	// migratedPreviewPrefix is followed by the idempotency key of a job of format 1.
	migratedPreviewPrefix = "service/preview/"
)

// previewSource reads or makes the previews of one job. It is created on the loop, load runs on one
// other goroutine, and store runs on the loop again.
type previewSource struct {
	handheld *Handheld
	id       job.ID
	input    []byte      // nil if it is no longer cached
	picture  *image.Gray // of frame 0, or nil
	migrated []byte
	slots    map[int][]previewSlot // by frame; a preview is written to the first
	writes   []store.Operation
}

type previewSlot struct {
	key     string
	records iter.Seq2[store.Record, error] // at most one
}

func hasPeople(status job.Status) bool {
	return bytes.Contains(status.Output, []byte(executor.VerdictPeopleFound))
}

func formatPreviewHeader(id job.ID, frame int) []byte { return fmt.Appendf(nil, "%s %d\n", id, frame) }

func (t *JobTable) selectPreviews(status job.Status, frames ...int) *previewSource {
	source := &previewSource{handheld: t.handheld, id: status.ID, slots: map[int][]previewSlot{}}
	source.input = t.service.previews.originals.files.Get(status.ID)
	source.picture = t.service.previews.pictures.pictures.Get(status.ID)
	if cached := t.service.previews.inputs.Get(status.ID); cached != nil && source.input == nil {
		source.input = cached.input
	}
	if len(status.Annotation) == 0 {
		source.migrated, _ = t.member.Store.Get(migratedPreviewPrefix + status.IdempotencyKey) // only the latest jobs had one
	}
	firstSlots := []uint64{0}
	if hasPeople(status) {
		firstSlots = []uint64{previewSlotCount, 0}
	}
	for _, frame := range frames {
		for _, firstSlot := range firstSlots {
			slot := firstSlot + (status.ID.Sequence+uint64(frame)*frameSlotStride)%previewSlotCount
			key := string(binary.BigEndian.AppendUint16([]byte(previewPrefix), uint16(slot)))
			source.slots[frame] = append(source.slots[frame], previewSlot{key, t.member.Store.Read(store.KeyRange{Prefix: key})})
		}
	}
	return source
}

// readPreview returns the stored preview of one of the selected frames, or nil.
func (s *previewSource) readPreview(frame int) (preview []byte, slotIndex int) {
	for index, slot := range s.slots[frame] {
		for record, err := range slot.records { // one that cannot be read is made again
			if preview, isOwn := bytes.CutPrefix(record.Value, formatPreviewHeader(s.id, frame)); isOwn && err == nil {
				return preview, index
			}
		}
	}
	if frame == 0 {
		return s.migrated, 0
	}
	return nil, 0
}

// loadPreview returns the preview of one of the selected frames, or nil if the input is gone or is no image.
// The job's own outcome tells the user what is wrong with an image.
func (s *previewSource) loadPreview(ctx context.Context, frame int) []byte {
	preview, slotIndex := s.readPreview(frame)
	if preview == nil && frame == 0 && s.picture != nil {
		preview = executor.EncodePicture(s.picture)
	} else if preview == nil && s.input != nil {
		var err error
		preview, err = s.handheld.service.config.Imaging.EncodePreview(ctx, s.input, frame, previewSidePixels)
		if err != nil {
			return nil
		}
	} else if slotIndex == 0 {
		return preview
	}
	s.writes = append(s.writes, store.Operation{Key: s.slots[frame][0].key, Value: append(formatPreviewHeader(s.id, frame), preview...), Archive: true, StartsSync: true})
	return preview
}

// storePreviews writes the previews that load has made.
func (s *previewSource) storePreviews() {
	if disk := s.handheld.member.Store; len(s.writes) > 0 && disk.GetFreeBytes() >= minFreeBytes {
		disk.Write(nil, s.writes...) // a lost preview harms no job
	}
}
