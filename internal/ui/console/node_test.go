package console

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/tidwall/btree"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/mission/replica"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/store"
)

// process is one run of a commandPost's replica. It stands in for the event loop, the store, the clock, the keyring and
// the network. The loop is commandPost.mutex.
type process struct {
	store.Store // the methods that a replica does not call
	p           *commandPost
	id          mesh.NodeID
	replica     *replica.Replica
	environment *mesh.Environment
	handler     mesh.Handler
	onReceived  func()
	startedAt   time.Time
	isStopped   bool
}

// startProcess needs the mutex.
func (p *commandPost) startProcess() {
	started := &process{p: p, id: p.self, onReceived: func() {}, startedAt: time.Now()}
	p.process, p.runCount = started, p.runCount+1
	started.environment = &mesh.Environment{
		Self: mesh.Peer{ID: p.self, Incarnation: p.runCount}, Clock: started, Random: rand.New(rand.NewPCG(uint64(p.self), uint64(p.runCount))),
		Logger: slog.New(slog.DiscardHandler), Counters: p.counters,
	}
	started.replica = replica.New(replica.Config{
		Environment: started.environment, Network: started, Store: started, Signer: started, GetRoster: p.GetRoster, After: started.after,
		Acknowledge: func(cursor uint64) bool { p.acknowledged = cursor; return true },
		GetPersonID: p.getPersonID, GetPathDelay: func() time.Duration { return 0 },
		ReadInbox: func(startCursor uint64, limit int, done func([]message.Delivery, error)) {
			started.after(0, func() { done(p.inbox[startCursor-1:min(len(p.inbox), int(startCursor)-1+limit)], nil) })
		},
		Send: func(request message.Request, options replica.Options) { _, _ = p.send(request, options) },
	})
	started.replica.RaiseCursor(uint64(len(p.inbox)))
	for _, delivery := range p.inbox[min(int(max(p.acknowledged, p.deletedCursor)), len(p.inbox)):] {
		started.replica.Receive(delivery)
	}
}

func (r *process) after(delay time.Duration, function func()) {
	run := func() {
		if !r.isStopped {
			function()
		}
	}
	if delay == 0 {
		r.p.ready = append(r.p.ready, run)
	} else if !r.isStopped {
		time.AfterFunc(r.p.addJitter(delay, timerJitter), func() { r.p.applyChange(run) })
	}
}

func (r *process) Now() time.Duration  { return time.Since(r.startedAt) }
func (r *process) WallTime() time.Time { return r.p.getWallTime() }

func (p *commandPost) getWallTime() time.Time {
	return testTime.Add(time.Duration(len(p.outbox))*time.Minute + p.clockOffset)
}

func computeSignature(signer mesh.NodeID, message []byte) []byte {
	digest := sha256.Sum256(append(wire.Buffer(nil).Node(signer), message...))
	return slices.Concat(digest[:], digest[:])
}

func (r *process) Sign(message []byte) []byte { return computeSignature(r.id, message) }

func (r *process) Verify(signer mesh.NodeID, message, signature []byte) bool {
	contact := r.p.GetRoster().GetContact(signer)
	return (contact.IsRevoked || r.p.GetRoster().IsEnrolled(signer)) && bytes.Equal(signature, computeSignature(signer, message))
}

func (r *process) Handle(_ mesh.Protocol, handler mesh.Handler) { r.handler = handler }

func (r *process) Send(destination mesh.NodeID, _ mesh.Protocol, _ mesh.Class, payload []byte) bool {
	return r.p.network != nil && len(payload) <= mesh.MaxPayloadBytes && r.p.network.sendDatagram(r.environment.Self, destination, slices.Clone(payload))
}

func (r *process) ListLinkedDrones() (drones []mesh.NodeID) {
	for _, link := range r.GetDroneLinks() {
		drones = append(drones, link.Peer.ID)
	}
	return drones
}

func (r *process) GetDroneLinks() []mesh.Link {
	if r.p.network == nil || !r.p.network.hasLink(r.id) {
		return nil
	}
	return []mesh.Link{{BytesPerSecond: 2.5e6}}
}

func (*process) ListDirectPeers() []mesh.NodeID { return nil }

func (*process) HasUplink() bool { return false }

func (r *process) IsInBroadcastBurst() bool {
	return r.p.network != nil && r.p.network.isInBurst.Load()
}

func (r *process) IsHandingOver() bool { return r.p.network != nil && r.p.network.isHandingOver.Load() }

func (r *process) GetChannel(mesh.NodeID) mesh.Channel { return mesh.Channel{} }

func (r *process) HasLostWrites() bool { return r.p.hasLostWrites }

func (r *process) GetRestoreID() []byte { return r.p.getRecord(restoreIDKey).Value }

func (r *process) GetUnusedBytes() int64 {
	return max(0, cmp.Or(r.p.capacityBytes, 1<<40)-r.p.countUsedBytes())
}

// countUsedBytes needs the mutex. It returns 0 for a store without a capacity.
func (p *commandPost) countUsedBytes() int64 {
	if p.capacityBytes == 0 {
		return 0
	}
	if p.usedBytes == 0 {
		p.records.Scan(func(key string, record service.Record) bool {
			p.usedBytes += int64(len(key) + len(record.Value))
			return true
		})
	}
	return p.usedBytes
}

func (r *process) Prefetch(probe, done func()) {
	probe()
	done()
}

func (r *process) Get(key string) ([]byte, error) {
	record := r.p.getRecord(key)
	return record.Value, record.Err
}

func (r *process) Write(done func(error), operations ...store.Operation) {
	if r.p.replicaWriteDelay > 0 && done != nil {
		r.after(r.p.replicaWriteDelay, func() { done(r.p.writeRecords(operations)) })
		return
	}
	err := r.p.writeRecords(operations)
	if done != nil {
		r.after(0, func() { done(err) })
	}
}

func (r *process) Read(keys store.KeyRange) iter.Seq2[store.Record, error] {
	return func(yield func(store.Record, error) bool) {
		r.p.records.Ascend(max(keys.Prefix, keys.Start), func(key string, record service.Record) bool {
			if !strings.HasPrefix(key, keys.Prefix) {
				return false
			}
			if r.p.isUnreadable(key) || errors.Is(record.Err, store.ErrUnreadable) {
				return yield(store.Record{}, store.ErrUnreadable) && false
			}
			return yield(store.Record{Key: key, Value: record.Value}, record.Err)
		})
	}
}

func (p *commandPost) isUnreadable(key string) bool {
	return p.readErrPrefix != "" && strings.HasPrefix(key, p.readErrPrefix)
}

func (p *commandPost) getRecord(key string) service.Record {
	record, isFound := p.records.Get(key)
	switch {
	case p.isUnreadable(key):
		return service.Record{Key: key, Err: store.ErrUnreadable}
	case !isFound:
		return service.Record{Key: key, Err: store.ErrNotFound}
	}
	return record
}

func (p *commandPost) writeRecords(operations []store.Operation) error {
	if p.writeErr != nil && slices.ContainsFunc(operations, func(operation store.Operation) bool { return !operation.Delete }) {
		return p.writeErr
	}
	p.storeRecords(operations)
	return nil
}

func (p *commandPost) storeRecords(operations []store.Operation) {
	p.usedBytes = 0
	for _, operation := range operations {
		if operation.Delete {
			p.records.Delete(operation.Key)
		} else {
			p.records.Set(operation.Key, service.Record{Key: operation.Key, Value: operation.Value})
		}
	}
}

func newRecords() *btree.Map[string, service.Record] { return &btree.Map[string, service.Record]{} }

// setRecordError makes each read of the records under prefix fail with err, or succeed again if that is nil.
func (p *commandPost) setRecordError(prefix string, err error) {
	for _, key := range p.listKeys(prefix) {
		p.applyChange(func() {
			record, _ := p.records.Get(key)
			if record.Err = err; errors.Is(err, store.ErrCorrupt) {
				record.Value = nil
			}
			p.records.Set(key, record)
		})
	}
}

func (p *commandPost) listKeys(prefix string) (keys []string) {
	defer p.lockState()()
	p.records.Ascend(prefix, func(key string, _ service.Record) bool {
		if strings.HasPrefix(key, prefix) {
			keys = append(keys, key)
		}
		return strings.HasPrefix(key, prefix)
	})
	return keys
}

func (p *commandPost) ReadRecords(_ context.Context, keys []string) (records []service.Record, _ error) {
	time.Sleep(p.readDelay)
	defer p.lockState()()
	for _, key := range keys {
		records = append(records, p.getRecord(key))
	}
	p.readCount += len(keys)
	return records, nil
}

func (p *commandPost) VisitRecords(ctx context.Context, prefix string, visit func(service.Record) error) error {
	records, err := p.ReadRecords(ctx, p.listKeys(prefix))
	for index := 0; index < len(records) && err == nil; index++ {
		if errors.Is(records[index].Err, store.ErrUnreadable) { // as store.Store.Read, without a key
			return visit(service.Record{Err: records[index].Err})
		}
		err = visit(records[index])
	}
	return err
}

func (p *commandPost) WriteRecords(_ context.Context, operations []store.Operation) error {
	time.Sleep(p.syncDelay)
	defer p.lockState()()
	return p.writeRecords(operations)
}

// callReplica calls start on the loop, and returns what that passes to done.
func callReplica[T any](ctx context.Context, p *commandPost, start func(r *replica.Replica, done func(T, error))) (value T, err error) {
	type result struct {
		value T
		err   error
	}
	results := make(chan result, 1)
	p.applyChange(func() { start(p.process.replica, func(value T, err error) { results <- result{value, err} }) })
	if len(results) > 0 { // a select would choose at random between it and the end of ctx
		ctx = context.WithoutCancel(ctx)
	}
	select {
	case done := <-results:
		return done.value, done.err
	case <-ctx.Done():
		return value, ctx.Err()
	}
}

func (p *commandPost) FollowEvents(_ context.Context, onChange func(replica.Change), onReceived func()) error {
	defer p.lockState()()
	p.process.replica.Subscribe(onChange)
	p.process.onReceived = onReceived
	return nil
}

func (p *commandPost) AwaitEvents(ctx context.Context) (replica.Status, error) {
	return callReplica(ctx, p, (*replica.Replica).AwaitStatus)
}

func (p *commandPost) FlushEvents(ctx context.Context) error {
	_, err := callReplica(ctx, p, func(r *replica.Replica, done func(any, error)) { r.Flush(func(err error) { done(nil, err) }) })
	return err
}

func (p *commandPost) ReadEvents(ctx context.Context, ids []message.ID) ([]*event.Record, error) {
	time.Sleep(p.readDelay)
	p.delayRefold(ctx)
	records, err := callReplica(ctx, p, func(r *replica.Replica, done func([]*event.Record, error)) { r.ReadRelated(ids, done) })
	unlock := p.lockState()
	delay := time.Duration(len(records)) * p.recordReadDelay
	unlock()
	time.Sleep(delay)
	return records, err
}

func (p *commandPost) ListTopic(_ context.Context, topic string) ([]message.ID, error) {
	defer p.lockState()()
	return p.process.replica.ListTopic(topic)
}

// getPersonID needs the mutex.
func (p *commandPost) getPersonID(phone string) uint64 {
	if phone == "" {
		return 0
	}
	return p.phonePersonID
}

func (p *commandPost) IdentifyAuthor(_ context.Context, phone string) (event.Event, error) {
	defer p.lockState()()
	return p.process.replica.IdentifyAuthor(phone)
}

func (p *commandPost) ListInheritedMaydayIDs(_ context.Context, phone string) ([]message.ID, error) {
	defer p.lockState()()
	return p.process.replica.ListInheritedMaydayIDs(phone)
}

func (p *commandPost) HasOtherHolder(_ context.Context, handheld mesh.NodeID, callsign string, personID uint64) (bool, error) {
	defer p.lockState()()
	return p.process.replica.HasOtherHolder(handheld, callsign, personID)
}

func (p *commandPost) ImportEvents(ctx context.Context, records []*event.Record) error {
	_, err := callReplica(ctx, p, func(r *replica.Replica, done func(any, error)) { r.Import(records, func() { done(nil, nil) }) })
	return err
}

func (p *commandPost) EvictEvents(ctx context.Context, ended replica.EndedIncident) (int64, error) {
	return callReplica(ctx, p, func(r *replica.Replica, done func(int64, error)) { r.Evict(ended, done) })
}

func (p *commandPost) AskEverybody(context.Context) error {
	defer p.lockState()()
	p.process.replica.AskEverybody()
	return nil
}

func (p *commandPost) ReportAllEvents(context.Context) error {
	defer p.lockState()()
	p.process.replica.ReportAllEvents()
	return nil
}

func (p *commandPost) SendEvent(_ context.Context, request message.Request, options replica.Options) (message.Status, error) {
	defer p.lockState()()
	return p.send(request, options)
}

func (p *commandPost) SendMessage(ctx context.Context, request message.Request) (message.Status, error) {
	return p.SendEvent(ctx, request, replica.Options{})
}

// send needs the mutex.
func (p *commandPost) send(request message.Request, options replica.Options) (_ message.Status, err error) {
	if request.IdempotencyKey != "" && slices.ContainsFunc(p.outbox, func(sent message.Status) bool { return sent.IdempotencyKey == request.IdempotencyKey }) {
		return message.Status{}, message.ErrKeyConflict
	}
	if p.maxBodyBytes > 0 && len(request.Body) > p.maxBodyBytes {
		return message.Status{}, message.ErrOutboxFull
	}
	if request.ContentType == client.ContentTypeMayday && request.SenderPhone == "" {
		options.SenderStart = p.ownPosition
	}
	if request, err = p.process.replica.Prepare(request, options); err != nil {
		return message.Status{}, err
	}
	id := message.ID{Sender: mesh.Peer{ID: p.self, Incarnation: p.incarnation}, Sequence: uint64(len(p.outbox) + 1)}
	if p.hasStreams {
		stream := sha256.Sum256(fmt.Append(nil, request.SenderPhone, request.Channel == message.AllHands))
		id.Sender.Incarnation += mesh.Incarnation(stream[0]) << 16
	}
	sent := message.Status{ID: id, Request: request, SentAt: p.getWallTime(), State: message.Queued, Audience: request.Recipients}
	for _, contact := range p.GetRoster().Contacts {
		if request.Channel == message.AllHands && (contact.ID != p.self || request.IncludesSender) {
			sent.Audience = append(sent.Audience, contact.ID)
		}
	}
	if request.BuildEvent != nil {
		var operations []store.Operation
		if sent.Event, operations, err = request.BuildEvent(id, sent.SentAt, message.MaxBodyBytes); err != nil {
			return message.Status{}, err
		}
		p.storeRecords(operations)
	}
	if p.isSyncStalled {
		sent.State, err = message.Pending, store.ErrFull
	}
	p.outbox = append(p.outbox, sent)
	p.process.replica.HandleSent(sent)
	return sent, err
}

func (p *commandPost) ListOwnPositions(context.Context) ([]service.PositionReport, error) {
	defer p.lockState()()
	return append([]service.PositionReport{{Contact: p.GetContact(), Position: p.ownPosition}}, p.ownPhones...), nil
}

// CopyToLaterMembers sends nothing, so that only a repair gives a mayday to a handheld that is enrolled later.
func (*commandPost) CopyToLaterMembers(context.Context, message.ID) error { return nil }
