package service

import (
	"image"

	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/protocol/job"
)

// maxOriginalBytes holds the latest 30 radiometric files. It also bounds those of open jobs, whose backlog can be long.
const maxOriginalBytes = 32 << 20

// originalCache holds the latest files whose upload is quantized, so that their pictures have 256 gray levels.
// Without its file, as after a restart, a job's pictures come from the upload and have 128.
type originalCache struct {
	files     ordered.Map[job.ID, []byte]
	sizeBytes int
}

// addFile ignores a nil file.
func (c *originalCache) addFile(id job.ID, file []byte) {
	if file == nil {
		return
	}
	c.sizeBytes += cap(file) - cap(c.files.Get(id))
	c.files.Set(id, file)
	for c.sizeBytes > maxOriginalBytes {
		c.files.Trim(c.files.Len()-1, func(_ job.ID, oldest []byte) { c.sizeBytes -= cap(oldest) })
	}
}

// maxPictureBytes holds the latest 50 standard frames.
const maxPictureBytes = 16 << 20

// pictureCache holds the first frames of the latest jobs as they were decoded for the scan, so that their previews and
// reports need no second decoding.
type pictureCache struct {
	pictures  ordered.Map[job.ID, *image.Gray]
	sizeBytes int
}

// addPicture ignores a nil picture.
func (c *pictureCache) addPicture(id job.ID, picture *image.Gray) {
	if picture == nil {
		return
	}
	c.sizeBytes += len(picture.Pix)
	c.pictures.Set(id, picture)
	for c.sizeBytes > maxPictureBytes {
		c.pictures.Trim(c.pictures.Len()-1, func(_ job.ID, oldest *image.Gray) { c.sizeBytes -= len(oldest.Pix) })
	}
}
