package api_test

import (
	"bytes"
	"image"
	"image/png"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/compute/photo"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
)

// Store format 2 has no attachments, so its record of a large photo is a JPEG that fits the body.
func TestRepeatedPhotoMatchesARecordWithoutAttachment(t *testing.T) {
	sender := newFixture(t, inprocess.Options{}).Connect(inprocess.Alpha1)
	encodeNoise := func(seed byte) []byte {
		noise := image.NewGray(image.Rect(0, 0, 640, 480))
		_, _ = rand.NewChaCha8([32]byte{seed}).Read(noise.Pix)
		var file bytes.Buffer
		require.NoError(t, png.Encode(&file, noise))
		return file.Bytes()
	}
	for to, limitBytes := range map[string]int{"h1": message.MaxBodyBytes, "all": message.MaxAllHandsBodyBytes} {
		sendPhoto := func(contentType string, file []byte) (client.Message, error) {
			return sender.SendMessage(t.Context(), client.MessageRequest{To: []string{to}, IdempotencyKey: to, Content: client.Content{ContentType: contentType, Bytes: file}})
		}
		shrunk, err := photo.Shrink(t.Context(), encodeNoise(1), limitBytes, limitBytes)
		require.NoError(t, err)
		first, err := sendPhoto("image/jpeg", shrunk.Picture)
		require.NoError(t, err)
		repeated, err := sendPhoto("image/png", encodeNoise(1))
		require.NoError(t, err)
		require.Equal(t, first.ID, repeated.ID)
		_, err = sendPhoto("image/png", encodeNoise(2))
		require.ErrorContains(t, err, message.ErrKeyConflict.Error())
	}
}
