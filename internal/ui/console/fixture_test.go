package console

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/btree"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/incident"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/protocol/telemetry"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/ui/api/apitest"
)

const rescuerCount = 5

var (
	testOrigin = geo.Origin{Latitude: -2, Longitude: 29}
	testTime   = time.Date(2020, 1, 2, 3, 4, 5, 0, time.UTC)
)

// commandPost implements every dependency of a Console and its incident log. It is h0, unless self says
// otherwise; h1 and h2 are team north, h3 and h4 team south.
type commandPost struct {
	*http.ServeMux
	t           testing.TB
	self        mesh.NodeID
	log         *incident.Log
	stop        func()
	watchCount  int
	calls       []string
	patterns    []string
	contract    *apitest.Contract
	laterRoster atomic.Pointer[roster.Roster] // replaces roster while the log runs

	network *mission // nil for a handheld without one
	// readDelay is the time of each read of the log, and syncDelay that of each write. They are set while the log is stopped.
	readDelay, syncDelay time.Duration
	recordReadDelay      time.Duration // for each record that ReadEvents returns
	// replicaWriteDelay is the time of each awaited write of the replica. A stop during it loses the write.
	replicaWriteDelay time.Duration

	mutex           sync.Mutex // guards the remaining fields, which the log's goroutine reads
	roster          *roster.Roster
	inbox           []message.Delivery
	deletedCursor   uint64 // the inbox no longer has the entries up to it
	acknowledged    uint64
	outbox          []message.Status
	deletedSequence uint64 // the outbox no longer lists the messages up to it
	incarnation     mesh.Incarnation
	clockOffset     time.Duration
	phonePersonID   uint64       // the event.Event.PersonID of its phones
	hasStreams      bool         // its messages have different IDs by person and channel
	jitter          []*rand.Rand // by jitterSource; nil outside a random history
	process         *process
	runCount        mesh.Incarnation
	ready           []func() // run before the mutex is released
	counters        mesh.Counters
	readCount       int
	records         *btree.Map[string, service.Record]
	capacityBytes   int64 // of records; 0 for no limit
	usedBytes       int64 // caches countUsedBytes
	writeErr        error
	hasLostWrites   bool
	readErrPrefix   string // if set, reads of the keys with it fail with store.ErrUnreadable
	isSyncStalled   bool   // a new message stays pending, and its request times out
	maxBodyBytes    int    // if set, the disk refuses a larger message
	positions       []service.PositionReport
	ownPhones       []service.PositionReport
	ownPosition     *client.Position
}

// The indexes of two further command posts.
const firstPost, secondPost = rescuerCount, rescuerCount + 1

func newRoster(otherPosts ...int) *roster.Roster {
	contacts := []roster.Contact{{ID: mesh.HandheldID(0), Callsign: "Command", IsCommandPost: true}}
	for index := 1; index < rescuerCount; index++ {
		contacts = append(contacts, roster.Contact{ID: mesh.HandheldID(index), Callsign: fmt.Sprint("h", index), Team: []string{"north", "south"}[(index-1)/2]})
	}
	for _, index := range otherPosts {
		contacts = append(contacts, roster.Contact{ID: mesh.HandheldID(index), Callsign: fmt.Sprint("post", index), IsCommandPost: true})
	}
	return roster.New(testOrigin, contacts)
}

func newHandheld(t testing.TB, index int, roster *roster.Roster) *commandPost {
	p := &commandPost{t: t, self: mesh.HandheldID(index), roster: roster, incarnation: 1, records: newRecords(), counters: mesh.Counters{}}
	p.startConsole(false)
	t.Cleanup(func() { p.stop() })
	return p
}

func newCommandPost(t *testing.T, hasControls bool) *commandPost {
	p := newHandheld(t, 0, newRoster())
	p.contract = apitest.LoadContract(t, "../api/openapi.yaml")
	p.stop()
	p.startConsole(hasControls)
	return p
}

func (p *commandPost) startConsole(hasControls bool) {
	p.applyChange(p.startProcess)
	p.ServeMux, p.patterns, p.log = http.NewServeMux(), nil, incident.New(p, slog.New(slog.DiscardHandler))
	config := Config{Loop: p, Handheld: p, Attachments: p, Telemetry: p, Incidents: p.log}
	if hasControls {
		config.Controls = p
	}
	Register(p, config)
	ctx, cancel := context.WithCancel(context.WithValue(context.Background(), logContextKey{}, true))
	var tasks sync.WaitGroup
	tasks.Go(func() { config.Incidents.Run(ctx) })
	started := p.process
	p.stop = func() {
		cancel()
		tasks.Wait()
		p.applyChange(func() { started.isStopped = true })
	}
}

// restartConsole loses the changes that the log has not written.
func (p *commandPost) restartConsole() {
	p.stop()
	p.startConsole(false)
}

func (p *commandPost) lockState() (unlock func()) {
	p.mutex.Lock()
	return func() {
		defer p.mutex.Unlock()
		for ; len(p.ready) > 0; p.ready = p.ready[1:] {
			p.ready[0]()
		}
	}
}

func (p *commandPost) applyChange(change func()) {
	defer p.lockState()()
	change()
}

func (p *commandPost) waitUntil(description string, condition func() bool) {
	p.t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !condition(); time.Sleep(10 * time.Millisecond) {
		require.True(p.t, time.Now().Before(deadline), "timeout: %s", description)
	}
}

// deleteInbox deletes every inbox entry once the log has acknowledged it.
func (p *commandPost) deleteInbox() {
	p.waitUntil("the log acknowledges the inbox", func() bool {
		defer p.lockState()()
		p.deletedCursor = p.acknowledged
		return p.acknowledged == uint64(len(p.inbox))
	})
}

func (p *commandPost) Call(_ context.Context, function func()) error {
	function()
	return nil
}

func (p *commandPost) ReadAllDeliveries(_ context.Context, after uint64, limit int, _ time.Duration) (service.InboxPage, error) {
	defer p.lockState()()
	start := min(int(max(after, p.deletedCursor)), len(p.inbox))
	end := min(start+limit, len(p.inbox))
	return service.InboxPage{Deliveries: p.inbox[start:end], NextCursor: uint64(end), HasMore: end < len(p.inbox)}, nil
}

func (p *commandPost) ListAllMessages(_ context.Context, beforeID string, limit int) ([]message.Status, bool, error) {
	sent := p.listSent()
	before, err := message.ParseID(beforeID)
	if err == nil {
		sent = sent[:min(len(sent), int(before.Sequence-1))]
	}
	defer p.lockState()()
	sent = slices.DeleteFunc(sent, func(status message.Status) bool {
		return status.ID.Sequence <= p.deletedSequence || strings.HasPrefix(status.IdempotencyKey, service.AutomaticKeyPrefix)
	})
	slices.Reverse(sent)
	return sent[:min(limit, len(sent))], len(sent) > limit, nil
}

func (p *commandPost) listSent() []message.Status {
	defer p.lockState()()
	return slices.Clone(p.outbox)
}

func (p *commandPost) ListPositions(context.Context) ([]service.PositionReport, error) {
	defer p.lockState()()
	return p.positions, nil
}

func (p *commandPost) ListAddressees(delivery message.Delivery) (callsigns []string) {
	for _, phone := range delivery.RecipientPhones {
		if phone.Handheld == p.self {
			callsigns = append(callsigns, phone.Callsign)
		}
	}
	return callsigns
}

func (p *commandPost) GetAttachment(_ context.Context, reference string, _ int, _ time.Duration) ([]byte, error) {
	return []byte("JPEG of " + reference), nil
}

func (p *commandPost) PostRecords(operations []store.Operation) {
	_ = p.WriteRecords(context.Background(), operations)
}

func (p *commandPost) GetRoster() *roster.Roster {
	return cmp.Or(p.laterRoster.Load(), p.roster)
}

func (p *commandPost) GetRevokedPairingID(string) string { return "" }
func (p *commandPost) GetContact() roster.Contact        { return p.GetRoster().GetContact(p.self) }
func (p *commandPost) Watch()                            { p.watchCount++ }
func (p *commandPost) GetPicture() telemetry.Picture     { return telemetry.Picture{} }
func (p *commandPost) HandlePage(string, fs.FS)          {}
func (p *commandPost) KillDrone(id mesh.NodeID) error    { return p.recordCall("kill", id) }
func (p *commandPost) RestartDrone(id mesh.NodeID) error { return p.recordCall("restart", id) }
func (p *commandPost) StartStorm() error                 { return p.recordCall("storm", "") }
func (p *commandPost) GatherCrowd(at geo.Point) error    { return p.recordCall("crowd", at) }

func (p *commandPost) HandleAPI(pattern string, handler http.Handler) {
	p.patterns = append(p.patterns, pattern)
	p.Handle(pattern, handler)
}

func (p *commandPost) IsolateDrone(id mesh.NodeID, _ time.Duration) error {
	return p.recordCall("isolate", id)
}

func (p *commandPost) recordCall(action string, target any) error {
	p.calls = append(p.calls, fmt.Sprint(action, " ", target))
	return nil
}

func (p *commandPost) addDelivery(delivery message.Delivery) {
	defer p.lockState()()
	delivery.Cursor = uint64(len(p.inbox) + 1)
	p.inbox = append(p.inbox, delivery)
	if !p.process.isStopped {
		p.process.replica.Receive(delivery)
		p.process.onReceived()
	}
}

// receiveContent returns the ID of the message.
func (p *commandPost) receiveContent(senderIndex int, content message.Content) string {
	id := message.ID{Sender: mesh.Peer{ID: mesh.HandheldID(senderIndex)}, Sequence: uint64(len(p.inbox) + 1)}
	p.addDelivery(message.Delivery{ID: id, Content: content, SentAt: testTime, ReceivedAt: testTime})
	return id.String()
}

func (p *commandPost) receiveMessage(senderIndex int, contentType string, body any) string {
	encoded, err := json.Marshal(body)
	require.NoError(p.t, err)
	return p.receiveContent(senderIndex, message.Content{ContentType: contentType, Body: encoded})
}

func (p *commandPost) callEndpoint(method, path, body string) *httptest.ResponseRecorder {
	request, response := httptest.NewRequest(method, "/v1/console/"+path, strings.NewReader(body)), httptest.NewRecorder()
	p.ServeHTTP(response, request)
	if request.Pattern != "" && p.contract != nil {
		p.contract.CheckResponse(request, response.Code, response.Header(), response.Body.Bytes())
	}
	return response
}

func (p *commandPost) getJSON(path string, target any) {
	require.NoError(p.t, json.Unmarshal(p.callEndpoint(http.MethodGet, path, "").Body.Bytes(), target))
}

func (p *commandPost) listIncidents(query string) []*fold.Incident {
	var list incident.List
	p.getJSON("incidents?"+query, &list)
	return list.Incidents
}

func summarizeIncidents(records []*fold.Incident) (summaries []string) {
	for _, record := range records {
		summaries = append(summaries, strings.Join(strings.Fields(fmt.Sprintln(record.Kind, record.Callsign, record.State, record.Status, record.Assignee, record.Text)), " "))
	}
	return summaries
}

func (p *commandPost) getMap() *mapView {
	var view mapView
	p.getJSON("map", &view)
	return &view
}

func (p *commandPost) sendResponse(request incident.ResponseRequest) int {
	body, err := json.Marshal(request)
	require.NoError(p.t, err)
	return p.callEndpoint(http.MethodPost, "responses", string(body)).Code
}
