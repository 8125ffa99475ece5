package api

import (
	"net/http"
	"time"

	"github.com/vuhara/swarmnet/internal/protocol/attachment"
	"github.com/vuhara/swarmnet/internal/ui/httpserver"
)

// defaultAttachmentWait is how long a request waits for an attachment that the handheld must fetch.
const defaultAttachmentWait = 10 * time.Second

func getAttachment(e *exchange) error {
	part, wait := e.parseInteger("part", 0, 0, attachment.MaxPartCount-1), e.parseDuration("wait", defaultAttachmentWait, maxWait)
	if err := e.checkParameters(); err != nil {
		return err
	}
	picture, err := e.user.GetAttachment(e.request.Context(), e.request.PathValue("reference"), int(part), wait)
	if err != nil {
		return err
	}
	e.writer.Header().Set("Cache-Control", "private, max-age=86400, immutable")
	httpserver.WriteBody(e.writer, http.StatusOK, "image/jpeg", picture)
	return nil
}
