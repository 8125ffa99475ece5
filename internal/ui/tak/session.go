package tak

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vuhara/swarmnet/internal/mission/incident"
	"github.com/vuhara/swarmnet/internal/service"
)

const (
	writeTimeout = 30 * time.Second
	// drainTimeout is how long the events that a device has sent are still read after the output to it has failed.
	drainTimeout = 10 * time.Second
	// identityTimeout is how long the output waits for the device's first position event, whose UID a
	// direct chat message must name.
	identityTimeout = 2 * time.Second
	// slotReservation is how long an event keeps its connection from eviction. ATAK pings after 15 s of silence.
	slotReservation = time.Minute
	// markerCrossingTime is how long after its connection a device may repeat a marker without having got the later edits.
	markerCrossingTime = 5 * time.Second
	// cursorName identifies the gateway's position in the handheld's inbox.
	cursorName = "tak"
	// maxPendingSends limits the messages of one connection that await the handheld's disk.
	maxPendingSends = 256
	// defaultTeamColor is the team of a TAK device on which none was chosen.
	defaultTeamColor = "Cyan"
)

// device is what the connected TAK device has said about itself.
type device struct{ uid, teamColor string }

// session is one TAK connection.
type session struct {
	handheld       service.User
	incidents      *incident.Log
	alerts         *alertSet
	findingUIDs    *uidHistory
	chatFindingIDs *uidHistory
	deviceReports  *deviceReportList
	marks          *markList
	connection     net.Conn
	logger         *slog.Logger

	device     atomic.Pointer[device]
	identified chan struct{} // closed by the first position event
	receipts   receiptTracker

	// crossingEndsAt is markerCrossingTime after the start of the connection.
	crossingEndsAt time.Time
	// anonymousID stands for the device until it has sent its UID.
	anonymousID string
	// changedFindings has the UIDs of the survivor markers that the device has moved or deleted.
	changedFindings chan string

	writeMutex sync.Mutex
	writeErr   error // the first failure, after which the stream may end within an event
	outputDone <-chan struct{}

	// announcements describes the latest position event written for each contact, by UID.
	announcements     map[string]announcement
	announcementMutex sync.Mutex

	relayed      map[string]relayedContent // by UID
	relayedMutex sync.Mutex

	sends         chan pendingSend
	hasSendFailed atomic.Bool // makes the reader forget what it has relayed

	// The remaining fields belong to the goroutine that reads the connection.
	savedCursor atomic.Uint64
	refused     map[string]bool // the type and UID of each event that the device was told is not relayed
	hasRelayed  map[string]bool // the UIDs of the markers that the device has sent within markerCrossingTime
}

func newSession(g *Gateway, connection net.Conn, socket *countingSocket, logger *slog.Logger) *session {
	s := &session{
		handheld: service.User{Handheld: g.config.Handheld}, incidents: g.config.Incidents, alerts: &g.alerts, findingUIDs: &g.findingUIDs, chatFindingIDs: &g.chatFindingIDs,
		connection: connection, receipts: receiptTracker{socket: socket}, logger: logger, identified: make(chan struct{}), sends: make(chan pendingSend, maxPendingSends),
		crossingEndsAt: time.Now().Add(g.markerCrossingTime), anonymousID: rand.Text(), changedFindings: make(chan string, maxFindingMarkers),
		announcements: map[string]announcement{}, relayed: map[string]relayedContent{}, refused: map[string]bool{}, hasRelayed: map[string]bool{},
	}
	s.device.Store(&device{teamColor: defaultTeamColor})
	s.deviceReports, s.marks = &g.deviceReports, &g.marks
	return s
}

// getDeviceID returns a short text without a slash that identifies the device across connections.
func (s *session) getDeviceID() string {
	if uid := s.device.Load().uid; uid != "" && uid != unknownUID {
		return fmt.Sprintf("%.8x", sha256.Sum256([]byte(uid)))
	}
	return s.anonymousID
}

// isOrigin reports whether the device sent the message with origin; see incident.NewOriginKey.
func (s *session) isOrigin(origin string) bool {
	id, _, _ := strings.Cut(origin, "/")
	return id == s.getDeviceID() || id == s.anonymousID
}

// serveConnection serves the connection and returns the cause of its end. A failed write does not end the
// reading at once, because a device may have sent an emergency just before it left.
func (s *session) serveConnection(gatewayCtx context.Context, recordActivity func()) error {
	defer context.AfterFunc(gatewayCtx, func() { _ = s.connection.Close() })()
	tasks, ctx := errgroup.WithContext(gatewayCtx)
	s.outputDone = ctx.Done()
	context.AfterFunc(ctx, func() { _ = s.connection.SetReadDeadline(time.Now().Add(drainTimeout)) }) // it fails once the connection is closed
	tasks.Go(func() error {
		defer func() { _ = s.connection.Close() }()
		return s.readEvents(gatewayCtx, recordActivity)
	})
	tasks.Go(func() error { return s.confirmSends(ctx) })
	tasks.Go(func() error {
		select {
		case <-s.identified:
		case <-time.After(identityTimeout):
		case <-ctx.Done():
			return nil
		}
		tasks.Go(func() error { return s.forwardPositions(ctx) })
		tasks.Go(func() error { return s.forwardMarks(ctx) })
		return s.forwardMessages(ctx)
	})
	err := tasks.Wait()
	s.deviceReports.removeSession(s)
	return err
}

func (s *session) readEvents(ctx context.Context, recordActivity func()) error {
	reader := newEventReader(s.connection)
	for {
		received, err := reader.readEvent()
		if err == nil {
			s.receipts.recordDeviceEvent()
		}
		// Also at the end, because a device can confirm an event before its write has returned.
		s.marks.removeMarks(s.handheld, s.receipts.takeConfirmedMarks())
		s.saveCursor(ctx)
		if err != nil {
			return err
		}
		recordActivity()
		if err := s.handleEvent(ctx, received); err != nil {
			_ = s.reportFailure(err) // the output ends with its next write
		}
	}
}

func (s *session) reportFailure(cause error) error {
	s.logger.Warn("TAK event was not relayed", "error", cause)
	return s.writeEvent(newNotice(rand.Text(), "Not sent: "+cause.Error()))
}

// saveCursor stores the cursor that the device has confirmed. Later chat is sent again on the next connection.
func (s *session) saveCursor(ctx context.Context) {
	select {
	case <-s.outputDone: // the device sent the event before the failure
		return
	default:
	}
	if cursor := s.receipts.getCursor(); cursor != 0 && s.savedCursor.Swap(cursor) != cursor {
		s.handheld.Records.SaveState(cursorName, binary.AppendUvarint(nil, cursor))
		go func() { // the device's next event may be an emergency, which must not wait for this sync
			if s.handheld.AcknowledgeInbox(context.WithoutCancel(ctx), cursor) != nil {
				s.savedCursor.CompareAndSwap(cursor, 0) // the next event repeats it
			}
		}()
	}
}

func (s *session) writeEvent(outgoing *event) error { return s.writeTrackedEvent(outgoing, func() {}) }

// writeTrackedEvent calls track after the write and before any other, so that s.receipts gets the exact offset of outgoing,
// and gets it before the device has the reply to the event that confirms it.
func (s *session) writeTrackedEvent(outgoing *event, track func()) error {
	encoded, err := encodeEvent(*outgoing)
	if errors.Is(err, errEventTooLarge) {
		s.logger.Warn("event was not sent to the TAK client", "type", outgoing.Type, "error", err.Error())
		track() // a repetition would be as large
		return nil
	}
	if err != nil {
		return err
	}
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.writeErr == nil {
		s.writeErr = s.connection.SetWriteDeadline(time.Now().Add(writeTimeout))
	}
	if s.writeErr == nil {
		_, s.writeErr = s.connection.Write(encoded)
		s.receipts.recordWrite(outgoing.Type)
	}
	if s.writeErr == nil {
		track()
	}
	return s.writeErr
}
