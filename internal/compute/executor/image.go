package executor

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/vuhara/swarmnet/internal/compute/modality"
	"github.com/vuhara/swarmnet/internal/compute/person"
	"github.com/vuhara/swarmnet/internal/compute/rowstream"
	"github.com/vuhara/swarmnet/internal/compute/thermal"
)

// thumbnailSide bounds a frame that is not scanned. Its pixels serve only the preview.
const thumbnailSide = 192

// imageInfo is all that a result needs to know about a file, apart from its pixels. It is the metadata of a row stream.
type imageInfo struct {
	// Width and Height are the size at which the file is shown.
	Width  int         `json:"width,omitempty"`
	Height int         `json:"height,omitempty"`
	Frames []frameInfo `json:"frames,omitempty"`
	// Error says why the file cannot be scanned at all.
	Error string `json:"error,omitempty"`
}

type frameInfo struct {
	// Width and Height are those of the pixels that the detector receives.
	Width         int                   `json:"width"`
	Height        int                   `json:"height"`
	IsRaw         bool                  `json:"raw,omitempty"`
	Normalization *person.Normalization `json:"normalization,omitempty"`
	Camera        *thermal.Camera       `json:"camera,omitempty"`
	MapWidthM     float64               `json:"map_width_m,omitempty"`
	// UnlocatedCamera is the frame's thermal.Frame.UnlocatedCamera.
	UnlocatedCamera *thermal.Camera `json:"unlocated_camera,omitempty"`
	thermal.CaptureTime
	// PixelChecksum is that of those pixels. It is zero for a skipped frame, and in the inputs of earlier releases.
	PixelChecksum uint32 `json:"crc,omitempty"`
	// IsQuantized reports that the uploaded pixels are those of person.Quantize. PixelChecksum is theirs.
	IsQuantized bool `json:"quantized,omitempty"`
	// ExtraNormalizations are the further intensity ranges in which the frame is scanned.
	ExtraNormalizations []person.Normalization `json:"extra_normalizations,omitempty"`
	// Skipped is the verdict of a frame that is not scanned.
	Skipped Verdict `json:"skipped,omitempty"`
	// MissWarnings say that people may be missed. Notes are other warnings.
	MissWarnings []string `json:"doubts,omitempty"`
	Notes        []string `json:"notes,omitempty"`
}

// listNormalizations has the zero value for a missing Normalization, which person.NewScanner refuses.
func (f frameInfo) listNormalizations() []person.Normalization {
	return append([]person.Normalization{*cmp.Or(f.Normalization, &person.Normalization{})}, f.ExtraNormalizations...)
}

// getScanSize returns the resolution at which the person network scans the frame. It measures the work
// of every kind, because the testbed paces every kind as that network.
func (f frameInfo) getScanSize() (width, height int) {
	if f.Skipped != "" {
		return 1, 1
	}
	normalization := cmp.Or(f.Normalization, new(person.GetDefaultNormalization(f.Width, f.Height)))
	return int(normalization.ScanWidth), int(normalization.ScanHeight)
}

// visitFrames decodes one frame of file at a time and passes it to visit as it is to be scanned. A
// damaged frame is skipped, unless all are. So are those whose indexes are in skippedFrames.
func (d Detector) visitFrames(ctx context.Context, file *thermal.File, skippedFrames []int, visit func(*thermal.Frame, *frameInfo) error) (imageInfo, error) {
	image := imageInfo{Width: file.Width, Height: file.Height}
	var decodeErrors []error
	for index, page := range file.Pages {
		var info frameInfo
		var frame *thermal.Frame
		var err error
		if !slices.Contains(skippedFrames, index) {
			frame, err = page.Decode(ctx)
		}
		if index == 0 && frame != nil && d.observeFrame != nil {
			d.observeFrame(file, frame)
		}
		switch {
		case ctx.Err() != nil:
			return imageInfo{}, ctx.Err()
		case frame == nil:
			frame, info.Skipped = &thermal.Frame{Width: 1, Height: 1, Pixels: []uint16{0}}, VerdictInconclusive
			if err != nil {
				decodeErrors, info.MissWarnings = append(decodeErrors, err), []string{err.Error()}
			}
		default:
			frame = d.prepareFrame(frame, &info)
		}
		if len(decodeErrors) == len(file.Pages) {
			return imageInfo{}, decodeErrors[0]
		}
		info.Width, info.Height, info.IsRaw, info.Camera = frame.Width, frame.Height, frame.IsRaw, frame.Camera
		info.CaptureTime, info.MapWidthM, info.UnlocatedCamera = frame.CaptureTime, frame.MapWidthM, frame.UnlocatedCamera
		if info.Skipped == "" {
			info.PixelChecksum = updatePixelChecksum(0, frame.Pixels)
		}
		if err := visit(frame, &info); err != nil {
			return imageInfo{}, err
		}
		image.Frames = append(image.Frames, info)
	}
	return image, nil
}

// GetSkipReason returns the verdict and the warning of a frame that no detector scans, and zero values for any other.
func GetSkipReason(frame *thermal.Frame) (verdict Verdict, warning string) {
	switch {
	case frame.IsBlank():
		return VerdictBlank, "blank image: it has no contrast"
	case frame.Class == modality.Document:
		return VerdictNotThermal, "not a thermal image: it looks like a document or a screenshot"
	case frame.Class == modality.TestPattern:
		return VerdictNotThermal, "not a thermal image: it looks like a color test pattern; check the camera and its video link"
	case !frame.Class.IsThermal():
		return VerdictNotThermal, "not a thermal image: it looks like a visible-light photo; send the thermal camera's file"
	}
	return "", ""
}

func (d Detector) prepareFrame(frame *thermal.Frame, info *frameInfo) *thermal.Frame {
	switch verdict, warning := GetSkipReason(frame); {
	case verdict != "":
		info.Skipped, info.MissWarnings = verdict, []string{warning}
	case frame.Class == modality.FalseColor:
		info.MissWarnings = []string{"false-color palette: its colors give only approximate intensities, so people may be missed; set the camera to white-hot or send the raw file"}
	case frame.Class != modality.Thermal:
		info.MissWarnings = []string{"this may be a gray visible-light photo, in which the detector cannot find people"}
	case frame.IsOffsetFromPicture:
		info.Notes = []string{"the sensor data covers another view than the file's own picture: the boxes match the preview, not that picture"}
	}
	if frame.HasAmbiguousPosition {
		info.Notes = append(info.Notes, "the file's GPS coordinates are ignored because they lack GPSLatitudeRef or GPSLongitudeRef")
	}
	if frame.MissWarning != "" {
		info.MissWarnings = append(info.MissWarnings, frame.MissWarning)
	}
	if info.Skipped != "" {
		return frame.Resize(fitSize(frame.Width, frame.Height, thumbnailSide))
	}
	return d.prepare(frame, info)
}

// fitSize reduces width and height in proportion until neither exceeds maxSide.
func fitSize(width, height, maxSide int) (fittedWidth, fittedHeight int) {
	longerSide := max(width, height, maxSide)
	return max(width*maxSide/longerSide, 1), max(height*maxSide/longerSide, 1)
}

// readStream parses the header of a row stream, which may come from another node.
func readStream(input []byte) (*rowstream.Header, imageInfo, error) {
	var image imageInfo
	header, err := rowstream.ParseHeader(input)
	if err != nil {
		return nil, image, err
	}
	if err := json.Unmarshal(header.Metadata, &image); err != nil {
		return nil, image, fmt.Errorf("row stream metadata: %w", err)
	}
	if image.Error != "" {
		return nil, image, errors.New(image.Error)
	}
	pixelCount := 0
	isConsistent := slices.EqualFunc(header.Frames, image.Frames, func(layout rowstream.Layout, info frameInfo) bool {
		pixelCount += layout.Width * layout.Height
		return layout.Width == info.Width && layout.Height == info.Height && layout.Width*layout.Height <= thermal.MaxPixelCount
	})
	if !isConsistent || !image.isValid() || pixelCount > thermal.MaxTotalPixelCount {
		return nil, image, errors.New("row stream metadata contradicts its frames, or exceeds the limits of an image")
	}
	return header, image, nil
}

func (i imageInfo) isValid() bool {
	return min(i.Width, i.Height, len(i.Frames)) > 0 && max(i.Width, i.Height) <= thermal.MaxSide && len(i.Frames) <= thermal.MaxFrameCount &&
		!slices.ContainsFunc(i.Frames, func(frame frameInfo) bool {
			return min(frame.Width, frame.Height) <= 0 || len(frame.ExtraNormalizations) >= thermal.MaxRangeCount
		})
}
