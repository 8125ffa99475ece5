package service

import (
	"bytes"
	"context"
	"image"
	"image/jpeg"
	"slices"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/compute/thermal"
	"github.com/vuhara/swarmnet/internal/protocol/attachment"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

const (
	thumbnailSidePixels = 128
	// maxCropCount is about as many of the smallest crops as fit an attachment.
	maxCropCount = 40
	// maxReportWarningBytes keeps a report within message.MaxBodyBytes whatever an external job kind returns.
	maxReportWarningBytes = 2 << 10
	// maxCameraTimeBytes does the same. It exceeds the length of any notation of a time.
	maxCameraTimeBytes = 64
	// maxSummaryBytes leaves room for a warning that the pictures are missing.
	maxSummaryBytes = message.MaxBodyBytes - 256
	// likelyProbability separates the reports whose crops travel first from the unlikely ones.
	likelyProbability = 0.5
)

// cropSidePixels lists the sizes that are tried until every person's crop fits the attachment.
var cropSidePixels = []int{96, 64, 40}

// Imaging holds the functions that read results and images. The simulator replaces them with a model.
type Imaging struct {
	ParseResult   func(kind string, output []byte) (executor.Result, error)
	EncodePreview func(ctx context.Context, input []byte, frameIndex, maxSide int) ([]byte, error)
	RenderFrame   func(ctx context.Context, input []byte, frameIndex, maxSide int) (*image.Gray, error)
	EncodeCrops   func(ctx context.Context, preview image.Image, result executor.Result, detections []thermal.Detection, side int) ([][]byte, error)
}

// DefaultImaging is that of the built-in job kinds.
var DefaultImaging = Imaging{executor.ParseResult, executor.EncodePreview, executor.RenderFrame, executor.EncodeCrops}

// reportBuilder encodes the survivor report of a job outside the loop.
type reportBuilder struct {
	*Imaging
	final                   Job
	result                  executor.Result
	previews                *previewSource
	sealer                  attachment.Sealer
	recipients, substitutes []mesh.NodeID // of the pictures

	// sentPictures are those of the message that the report is a copy of. They outlast the job's input and preview.
	sentPictures reportPictures
}

// reportPictures holds the parts of a report's two attachments. Either may be nil.
type reportPictures struct{ thumbnail, crops [][]byte }

func listCropped(result executor.Result) []thermal.Detection {
	return result.Detections[:min(len(result.Detections), maxCropCount)]
}

// listFrames returns the frames that a report of result takes crops from.
func listFrames(result executor.Result) (frames []int) {
	for _, detection := range listCropped(result) {
		if !slices.Contains(frames, detection.Frame) {
			frames = append(frames, detection.Frame)
		}
	}
	return frames
}

// prepareReport returns a summary that fits a message, and its pictures. A report whose image is gone is still a report.
func (b reportBuilder) prepareReport(ctx context.Context) *preparedReport {
	report := &preparedReport{final: b.final, summary: b.describeResult()}
	summary, previews := &report.summary, map[int]image.Image{}
	for _, frame := range listFrames(b.result) {
		previews[frame] = b.loadFrame(ctx, frame)
	}
	thumbnail := b.sentPictures.thumbnail
	if thumbnail == nil {
		thumbnail = b.encodeCrops(ctx, previews, b.result.Detections[:1], thumbnailSidePixels)
	}
	summary.ThumbnailAttachment = b.attachPictures(report, attachment.PriorityHigh, thumbnail)
	priority := attachment.PriorityLow
	if summary.GetProbability() >= likelyProbability {
		priority = attachment.PriorityNormal
	}
	for _, side := range cropSidePixels {
		crops := b.sentPictures.crops
		if crops == nil {
			crops = b.encodeCrops(ctx, previews, listCropped(b.result), side)
		}
		summary.CropsAttachment = b.attachPictures(report, priority, crops)
		if summary.CropsAttachment != "" {
			summary.CropCount = len(crops)
			break
		}
	}
	for len(summary.People) > 1 && len(encodeRecord(summary)) > maxSummaryBytes { // describeResult bounds all other fields
		summary.People = summary.People[:len(summary.People)*9/10]
	}
	return report
}

// loadFrame returns a frame of the job's input or, if that is gone, its preview. It returns nil without either.
func (b reportBuilder) loadFrame(ctx context.Context, frame int) image.Image {
	if frame == 0 && b.previews.picture != nil {
		return b.previews.picture
	}
	if b.previews.input != nil {
		if rendered, err := b.RenderFrame(ctx, b.previews.input, frame, previewSidePixels); err == nil {
			return rendered
		}
	}
	preview, _ := b.previews.readPreview(frame)
	decoded, _ := jpeg.Decode(bytes.NewReader(preview)) // a failure returns none
	return decoded
}

// attachPictures adds one attachment to report and returns its reference, or "" if pictures are missing or too large.
func (b reportBuilder) attachPictures(report *preparedReport, priority attachment.Priority, pictures [][]byte) string {
	sealed, err := b.sealer.SealParts(report.summary.JobID, attachment.Addressing{Priority: priority, Recipients: b.recipients, Substitutes: b.substitutes}, pictures...)
	if err != nil || !slices.ContainsFunc(pictures, func(picture []byte) bool { return picture != nil }) {
		return ""
	}
	report.pictures = append(report.pictures, sealed)
	return sealed.String()
}

// encodeCrops returns one JPEG for each of detections, or nil where its frame has no preview.
func (b reportBuilder) encodeCrops(ctx context.Context, previews map[int]image.Image, detections []thermal.Detection, side int) [][]byte {
	crops := make([][]byte, len(detections))
	for frame, preview := range previews {
		inFrame := slices.DeleteFunc(slices.Clone(detections), func(detection thermal.Detection) bool { return detection.Frame != frame })
		if preview == nil || len(inFrame) == 0 {
			continue
		}
		encoded, _ := b.EncodeCrops(ctx, preview, b.result, inFrame, side) // a failure returns none
		for index, detection := range detections {
			if detection.Frame == frame && len(encoded) > 0 {
				crops[index], encoded = encoded[0], encoded[1:]
			}
		}
	}
	return crops
}

func (b reportBuilder) describeResult() client.SurvivorReport {
	report := client.SurvivorReport{
		JobID: b.final.ID.String(), Kind: b.final.Kind, ImageName: b.final.Name, SubmittedBy: b.final.Phone, Batch: b.final.Batch,
		DetectionCount: len(b.result.Detections), Confidence: b.result.Detections[0].Confidence, ImageDigest: b.final.GetImageDigest(),
	}
	if _, err := b.result.CapturedAt.MarshalJSON(); err == nil { // the decoder accepts time zones that the encoder refuses
		report.CapturedAt = b.result.CapturedAt
	}
	if len(b.result.CameraTime) <= maxCameraTimeBytes {
		report.CameraTime = b.result.CameraTime
	}
	if b.final.State != job.Succeeded {
		report.Warnings = []string{"recovered scan: the handheld had lost the outcome of this image, and may have reported it before"}
	} else if b.final.ReportRevision > 0 {
		report.Warnings = []string{"corrected scan: the drones gave different results for this image"}
	}
	if b.result.MayRepeatPeople() && slices.ContainsFunc(b.result.Detections, func(other thermal.Detection) bool { return other.Frame != b.result.Detections[0].Frame }) {
		report.Warnings = append(report.Warnings, "several frames: a person without a ground position counts once in each frame")
	}
	warningBytes := 0
	for _, warning := range b.result.Warnings {
		if warningBytes+len(warning) < maxReportWarningBytes {
			report.Warnings, warningBytes = append(report.Warnings, warning), warningBytes+len(warning)+1
		}
	}
	for _, detection := range b.result.Detections {
		person := client.Person{Confidence: detection.Confidence, Probability: detection.Probability, Frame: detection.Frame}
		report.Probability = max(report.Probability, detection.Probability)
		if position := (*client.Position)(detection.Position); position != nil && position.Validate() == nil {
			person.Position = position
		} else if b.result.FrameCount > 1 || b.result.Detections[0].Position != nil {
			person.Camera = convertCamera(b.result.GetCamera(detection))
		}
		report.People = append(report.People, person)
	}
	camera := convertCamera(b.result.Position)
	switch {
	case report.People[0].Position != nil:
		report.Position, report.PositionSource = report.People[0].Position, client.PositionSourceGround
	case camera != nil:
		report.Position, report.PositionSource = camera, client.PositionSourceImage
	case b.final.Position != nil:
		report.Position, report.PositionSource = b.final.Position, b.final.PositionSource
	}
	return report
}

// convertCamera returns nil for a nil or invalid position.
func convertCamera(position *thermal.Position) *client.Position {
	if position == nil {
		return nil
	}
	camera := &client.Position{Latitude: position.Latitude, Longitude: position.Longitude}
	if camera.Validate() != nil {
		return nil
	}
	return camera
}
