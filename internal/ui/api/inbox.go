package api

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/ui/httpserver"
)

const keepAliveInterval = 15 * time.Second

// maxReaderNameBytes bounds the parameter reader.
const maxReaderNameBytes = 64

// selectReader returns the user's program with name. It records an error for checkParameters.
func (e *exchange) selectReader(name string) service.Reader {
	if len(name) > maxReaderNameBytes {
		e.rejectParameter("reader", name, fmt.Sprintf("at most %d bytes", maxReaderNameBytes))
	}
	return service.Reader{User: e.user, Name: name}
}

// parseInboxStart returns the cursor that the after or tail parameter selects, or else the one that a named reader has
// acknowledged. It checks the parameters, so it must be the last parse of the request.
func (e *exchange) parseInboxStart(reader service.Reader) (uint64, error) {
	hasAfter := e.unparsed.Has("after")
	if hasAfter && e.unparsed.Has("tail") {
		e.rejectParameter("tail", e.unparsed.Get("tail"), "no value together with after")
	}
	after, tail := e.parseInteger("after", 0, 0, math.MaxUint64), e.parseInteger("tail", 0, 1, client.MaxPageLimit)
	switch err := e.checkParameters(); {
	case err != nil:
		return 0, err
	case tail > 0:
		return e.user.GetInboxTailCursor(e.request.Context(), int(tail))
	case !hasAfter && reader.Name != "":
		return reader.GetReadCursor(e.request.Context())
	}
	return after, nil
}

// isBesideList reports whether delivery belongs in the list repeats, and not in the ordered one.
func isBesideList(delivery message.Delivery) bool { return delivery.IsRepeat || delivery.Flag != "" }

// readEarlierTimeout bounds how long a page waits for the sync of the acknowledgement that its request has.
const readEarlierTimeout = 5 * time.Second

func readInbox(e *exchange) error {
	isInlined, limit := e.parseInlining(e.parseLimit())
	wait, hasReadEarlier := e.parseDuration("wait", 0, maxWait), e.parseBool("read_earlier", false)
	reader := e.selectReader(e.parseString("reader"))
	after, err := e.parseInboxStart(reader)
	if err != nil {
		return err
	}
	if hasReadEarlier && e.request.Method != http.MethodHead {
		ctx, cancel := context.WithTimeout(e.request.Context(), readEarlierTimeout)
		_ = reader.AcknowledgeInbox(ctx, after) // a bad disk must not hide a mayday, and read_cursor shows the result
		cancel()
	}
	page, err := reader.ReadInbox(e.request.Context(), after, limit, wait)
	if err != nil {
		return err
	}
	var ordered, repeats []message.Delivery
	for _, delivery := range page.Deliveries {
		if isBesideList(delivery) {
			repeats = append(repeats, delivery)
		} else {
			ordered = append(ordered, delivery)
		}
	}
	return e.writeJSON(http.StatusOK, client.InboxPage{
		Deliveries: e.convertDeliveries(ordered, isInlined), Repeats: e.convertDeliveries(repeats, isInlined), NextCursor: page.NextCursor, ReadCursor: page.ReadCursor,
		HasMore: page.HasMore, HasGap: page.HasGap, HasDamage: page.HasDamage,
	})
}

func acknowledgeInbox(e *exchange) error {
	var request client.InboxAcknowledgement
	if _, err := e.readJSON(maxSmallRequestBytes, &request); err != nil {
		return err
	}
	reader := e.selectReader(request.Reader)
	if err := e.checkParameters(); err != nil {
		return err
	}
	if err := reader.AcknowledgeInbox(e.request.Context(), request.Cursor); err != nil {
		return err
	}
	e.writer.WriteHeader(http.StatusNoContent)
	return nil
}

func listDeliveries(e *exchange) error {
	isInlined, limit := e.parseInlining(e.parseLimit())
	before := e.parseInteger("before", math.MaxUint64, 1, math.MaxUint64)
	prefix := strings.ToLower(e.parseString("content_type"))
	isFileOnly := e.parseBool("files", false)
	if err := e.checkParameters(); err != nil {
		return err
	}
	var repeats []message.Delivery
	deliveries, hasMore, err := e.user.ListDeliveries(e.request.Context(), before, limit, func(delivery message.Delivery) bool {
		isSelected := strings.HasPrefix(strings.ToLower(getContentType(delivery.Content)), prefix) && (!isFileOnly || isFile(delivery.Content))
		if isSelected && isBesideList(delivery) {
			repeats = append(repeats, delivery)
		}
		return isSelected && !isBesideList(delivery)
	})
	if err != nil {
		return err
	}
	for hasMore && len(repeats) > 0 && repeats[len(repeats)-1].Cursor < deliveries[len(deliveries)-1].Cursor { // the next page has it
		repeats = repeats[:len(repeats)-1]
	}
	return e.writeJSON(http.StatusOK, client.DeliveryList{Deliveries: e.convertDeliveries(deliveries, isInlined), Repeats: e.convertDeliveries(repeats, isInlined), HasMore: hasMore})
}

func listChannelSenders(e *exchange) error {
	channel, before := e.parseString("channel"), e.parseInteger("before", math.MaxUint64, 1, math.MaxUint64)
	if channel == "" {
		e.rejectParameter("channel", channel, "a team name or all")
	}
	if err := e.checkParameters(); err != nil {
		return err
	}
	roster, ownAddress := e.user.GetRoster(), e.user.GetContact().Address()
	deliveries, err := e.user.ListChannelSenders(e.request.Context(), before, func(delivery message.Delivery) bool {
		if delivery.Channel != channel {
			return false
		}
		contentType := convertContent(delivery.Content).ContentType
		return (strings.HasPrefix(contentType, "text/") || isPhoto(contentType)) && roster.GetSender(delivery).Address() != ownAddress
	})
	if err != nil {
		return err
	}
	return e.writeJSON(http.StatusOK, client.DeliveryList{Deliveries: e.convertDeliveries(deliveries, false), Repeats: []client.Delivery{}})
}

// streamInbox sends the inbox as server-sent events whose IDs are cursors.
func streamInbox(e *exchange) error {
	// A reconnecting client repeats its first URL, so the header outranks the parameters.
	if lastEventID := e.request.Header.Get("Last-Event-ID"); lastEventID != "" {
		e.unparsed.Del("tail")
		e.unparsed.Set("after", lastEventID)
	}
	isInlined, limit := e.parseInlining(defaultPageLimit)
	reader := e.selectReader(e.parseString("reader"))
	after, err := e.parseInboxStart(reader)
	if err != nil {
		return err
	}
	stream := httpserver.NewEventStream(e.writer)
	// The opening event gives a client that has received nothing yet a cursor to resume from.
	err = stream.Send(strconv.FormatUint(after, 10), "start", struct{}{})
	for err == nil && e.request.Method != http.MethodHead {
		var page service.InboxPage
		page, err = reader.ReadInbox(e.request.Context(), after, limit, keepAliveInterval)
		if err == nil {
			after, err = page.NextCursor, e.sendInboxPage(stream, page, isInlined)
		}
	}
	return nil // the response has begun, and the client resumes from its last event
}

func (e *exchange) sendInboxPage(stream *httpserver.EventStream, page service.InboxPage, isInlined bool) error {
	if page.HasGap {
		// A client that reconnects now continues where this page begins.
		resumeCursor := page.NextCursor
		if len(page.Deliveries) > 0 {
			resumeCursor = page.Deliveries[0].Cursor - 1
		}
		if err := stream.Send(strconv.FormatUint(resumeCursor, 10), "gap", map[string]bool{"damaged": page.HasDamage}); err != nil {
			return err
		}
	} else if len(page.Deliveries) == 0 {
		return stream.SendKeepAlive()
	}
	for _, delivery := range e.convertDeliveries(page.Deliveries, isInlined) {
		event := "message"
		if delivery.IsRepeat || delivery.Flag != "" {
			event = "repeat"
		}
		if err := stream.Send(strconv.FormatUint(delivery.Cursor, 10), event, delivery); err != nil {
			return err
		}
	}
	return nil
}

func (e *exchange) convertDeliveries(deliveries []message.Delivery, isInlined bool) []client.Delivery {
	roster, self := e.user.GetRoster(), e.user.GetContact().ID
	converted := convertAll(deliveries, func(delivery message.Delivery) client.Delivery {
		var addressees []client.Contact
		for _, phone := range delivery.RecipientPhones {
			if phone.Handheld == self {
				addressees = append(addressees, convertContact(roster.GetPhone(self, phone.Callsign)))
			}
		}
		converted := client.Delivery{
			Cursor: delivery.Cursor, ID: delivery.ID.String(), From: convertContact(roster.GetSender(delivery)),
			To: addressees, Channel: delivery.Channel, Content: convertContent(delivery.Content),
			SentAt: delivery.SentAt.UTC(), ReceivedAt: delivery.ReceivedAt.UTC(), IsRepeat: delivery.IsRepeat,
			Flag: client.DeliveryFlag(delivery.Flag), WasEarly: delivery.WasEarly, MayBeRepeat: delivery.MayBeRepeat, IsSuperseded: delivery.IsSuperseded,
		}
		if original, isCopy := event.FindOriginal(delivery.Content); isCopy {
			converted.SentAt, converted.ResendOf = original.SentAt, original.ID.String()
		}
		return converted
	})
	if isInlined {
		e.inlineAttachments(converted)
	}
	return converted
}
