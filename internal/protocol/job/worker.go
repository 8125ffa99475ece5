package job

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/audit"
	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/net/transfer"
	"github.com/vuhara/swarmnet/internal/protocol/custody"
	"github.com/vuhara/swarmnet/internal/store"
)

const (
	maxPastTokens = 1024
	// minPause is the gap between two ticks from which this drone counts as having been paused.
	minPause = 2*mesh.IdleTickInterval + 20*time.Millisecond
)

// WorkerConfig holds a Worker's dependencies.
type WorkerConfig struct {
	Environment *mesh.Environment
	Network     mesh.Network
	Transfers   *transfer.Manager
	Custody     *custody.Manager
	Store       store.Store
	Runner      Runner
	// Navigator may be nil on a drone without GPS.
	Navigator geo.Navigator
	// Merge is nil if the Runner's jobs cannot be split.
	Merge  MergeFunc
	Tuning Tuning
	// IsRevoked reports whether a requester is locked out, so that it can never send a receipt.
	IsRevoked func(mesh.NodeID) bool
}

// Worker is a drone's side of the job protocol. It creates and removes the tasks as custody and requesters
// direct, and passes everything else to its parts.
type Worker struct {
	*taskTable
	bidder     *bidder
	leases     *leaseKeeper
	scheduler  *scheduler
	reporter   *reporter
	tombstones tombstones
	// pastTokens holds the last token of removed tasks. A repair may bring such a job back, with only its
	// first token in the header.
	pastTokens ordered.Map[ID, token]
	tickedAt   time.Duration
	starts     []*start // that wait for their turn
}

// NewWorker registers a Worker with the network and with custody.
func NewWorker(config WorkerConfig) *Worker {
	table := &taskTable{port: port{environment: config.Environment, network: config.Network, transfers: config.Transfers}, config: config, self: config.Environment.Self.ID}
	table.coreCount = config.Runner.GetCoreCount()
	w := &Worker{
		taskTable: table, bidder: &bidder{loadMeter: &loadMeter{taskTable: table}}, reporter: &reporter{table},
		tombstones: tombstones{store: config.Store, capacityBytes: maxTombstoneBytes},
	}
	w.scheduler = &scheduler{reporter: w.reporter, crashes: crashLog{store: config.Store}, corrections: correctionOutbox{taskTable: table}}
	w.leases = &leaseKeeper{scheduler: w.scheduler}
	config.Network.Handle(mesh.ProtocolJob, w.handleDatagram)
	config.Custody.Register(mesh.ProtocolJob, w)
	config.Custody.Register(mesh.ProtocolCorrection, &w.scheduler.corrections)
	w.scheduler.corrections.recoverCorrections()
	w.tombstones.loadBounds()
	w.scheduler.crashes.recoverCounts()
	w.scheduler.verifier = newVerifier(w.scheduler)
	return w
}

// Tick feeds the executions and runs the timers that are due.
func (w *Worker) Tick() {
	now := w.getNow()
	if now-w.tickedAt > minPause {
		w.leases.handleResume(now)
	}
	w.tickedAt = now
	if w.config.Custody.IsDraining() && !w.scheduler.isDraining {
		w.beginDrain()
	}
	w.pollProgress(now)
	w.serveStarts(now)
	w.environment.CopyPriority = w.getCopyPriority(now)
	if now >= w.updateAt {
		w.updateTasks(now)
	}
	w.scheduler.feedInputs()
	if v := w.scheduler.verifier; v != nil {
		v.advance(now)
	}
	w.scheduler.corrections.advanceCorrections(now)
	if now >= w.bidder.publishAt {
		w.bidder.publishLoad(now, w.scheduler.collectWork())
	}
	w.environment.WakeBy(w.updateAt)
}

func (w *Worker) updateTasks(now time.Duration) {
	w.updateAt, w.bidder.publishAt = mesh.Never, min(w.bidder.publishAt, w.bidder.sampledAt+loadInterval/4)
	w.scheduler.crashes.trimCounts()
	for _, t := range w.queue {
		w.leases.maintainLease(t, now)
		w.moveToDroneWithKind(t, now)
		w.updateDeferral(t, now)
		w.reporter.reportBlockage(t, now)
		w.addPartners(t, t.copy.GetPartner())
		if t.copy.GetPartner() != t.plannedPartner {
			t.plannedPartner = 0
		}
	}
	for _, t := range w.tasks.All() {
		w.replaceSilentPartner(t, now)
		w.bidder.throttle.judgeStorage(t, now)
		switch {
		case !t.copy.IsComplete() || !w.isDue(t.reportAt, now):
		case w.config.IsRevoked(t.id.Requester.ID):
			w.countEvent("job_released_for_revocation")
			w.releaseTask(t, nil)
		default:
			w.reporter.repeatReport(t, now)
		}
	}
	w.scheduler.openExecutions(now)
	w.leases.sendRenewals(now)
}

// beginDrain prepares for a deliberate stop, which must not count as a crash of the jobs that are running then.
func (w *Worker) beginDrain() {
	w.scheduler.isDraining = true
	for _, t := range w.queue {
		w.scheduler.crashes.clearRunning(t)
	}
	w.config.Store.Write(nil, store.Operation{Key: crashPrefix, Delete: true, StartsSync: true})
}

// GetHeldJobCount returns the number of accepted, unfinished jobs whose holder is this drone.
func (w *Worker) GetHeldJobCount() int {
	count := 0
	for _, t := range w.queue {
		if t.role == roleHolder && t.isStored() {
			count++
		}
	}
	return count
}

// GetUtilization returns the recent share of time that the drone spent executing jobs.
func (w *Worker) GetUtilization() float64 { return w.utilization }

// getOrCreateTask returns the task of c, or nil for a malformed header. The task is about to change.
func (w *Worker) getOrCreateTask(c *custody.Copy) *task {
	h, err := decodeHeader(c.Header)
	if err != nil {
		w.environment.CountUnreadable("job_malformed")
		return nil
	}
	w.requestUpdate()
	if existing := w.tasks.Get(h.id); existing != nil {
		return existing
	}
	now := w.getNow()
	t := &task{id: h.id, specification: h.specification, copy: c, createdAt: now, dueAt: now + h.remaining, plannedStorage: h.ready, plannedPartner: c.GetPartner()}
	w.setEstimates(t)
	t.retryAt = now
	t.scheduleReport(now, idleReportDelay)
	t.crashCounts, t.isRecovered = w.scheduler.crashes.takeCount(t.id), c.IsRecovered()
	t.precedesAcceptance = h.token.attempt == 1 && !c.MayBeAcknowledged()
	if t.crashCount > 0 {
		t.retryAt = now + 2*crashRetryDelay // the links of a restarted drone are not up yet
		t.scheduleReport(now, minQueryTimeout)
	}
	t.planInput(h.ready, h.airtime)
	t.expectedSyncDelay = w.reporter.getSyncDelay(t)
	w.tasks.Set(h.id, t)
	w.assignRank(t, now)
	w.leases.adoptToken(t, w.pastTokens.Get(h.id))
	w.leases.adoptToken(t, h.token)
	return t
}

// FindReceipt implements custody.StreamOwner. A repair or a rolled-back requester may offer a finished job again.
func (w *Worker) FindReceipt(offered *custody.Item) (receipt []byte, mayExist bool) {
	h, err := decodeHeader(offered.Header)
	if err != nil {
		return nil, false
	}
	return w.sendTombstone(h.id, mesh.MaxPayloadBytes)
}

// HandleReserved implements custody.StreamOwner.
func (w *Worker) HandleReserved(c *custody.Copy) {
	if t := w.getOrCreateTask(c); t != nil && c.Revision > 0 {
		w.scheduler.stopExecution(t) // a result is replacing the input
	}
}

// HandleCopy implements custody.Owner.
func (w *Worker) HandleCopy(c *custody.Copy) {
	t := w.getOrCreateTask(c)
	switch {
	case t == nil || t.role == roleFinished:
	case c.Revision == 0:
		w.scheduler.handleInput(t, w.getNow())
		t.reportAt = min(t.reportAt, w.getNow()+2*t.expectedSyncDelay+maxSyncOverrun+2*statusAge+loadInterval) // if a disk stalls
	default:
		reader := wire.NewReader(c.Body)
		finished := readResult(reader)
		if reader.Err() == nil {
			w.scheduler.setResult(t, finished)
			t.storedOn = finished.drones
			w.leases.adoptToken(t, finished.token)
			t.scheduleReport(w.getNow(), w.getTimeout(t.id.Requester.ID))
		} else {
			w.scheduler.stopExecution(t)
		}
	}
}

// HandleConfirmed implements custody.Owner.
func (w *Worker) HandleConfirmed(c *custody.Copy) {
	t := w.getOrCreateTask(c)
	if t == nil || t.isStored() {
		return
	}
	t.storedOn = [2]mesh.NodeID{w.self, c.GetPartner()}
	w.bidder.throttle.judgeStorage(t, w.getNow())
	if t.crashCount == 0 {
		t.scheduleReport(w.getNow(), idleReportDelay)
	}
	switch {
	case t.role == roleFinished:
		w.reporter.publishResult(t)
	case t.role == roleHolder:
		w.recordEvent(t, audit.Event{Kind: audit.Holding})
		w.reporter.reportStorage(t)
	case c.IsPrimary() && t.holderFinishAt != 0: // otherwise only the holder can tell whether the job is on time
		w.reporter.reportStorage(t)
	}
}

// HandleRemoved implements custody.Owner.
func (w *Worker) HandleRemoved(c *custody.Copy, receipt []byte) {
	if t := w.getOrCreateTask(c); t != nil {
		if receipt != nil && len(receipt) == 0 {
			w.scheduler.corrections.recoverResult(t)
		}
		w.removeTask(t, receipt)
	}
}

// StoreReceipt implements custody.ReceiptOwner. A third holder must not deny a job whose outcome it has seen.
func (w *Worker) StoreReceipt(released *custody.Item, receipt []byte) {
	if h, err := decodeHeader(released.Header); err == nil {
		w.writeTombstone(h.id, receipt, false)
	}
}

func (w *Worker) writeTombstone(id ID, receipt []byte, hasContributed bool) {
	w.tombstones.addTombstone(id, receipt, hasContributed, func(err error) {
		if err == nil && w.environment.Audit != nil {
			w.environment.Record(audit.Event{Kind: audit.Tombstoned, Item: id.String()})
		}
	})
}

func (w *Worker) releaseTask(t *task, receipt []byte) {
	if len(receipt) == 0 {
		w.scheduler.corrections.recoverResult(t) // its write precedes the deletion of the copy
	}
	w.config.Custody.Release(t.copy.ID, receipt)
	w.removeTask(t, receipt)
}

func (w *Worker) removeTask(t *task, receipt []byte) {
	w.scheduler.stopExecution(t)
	w.scheduler.crashes.forgetTask(t)
	w.dequeueTask(t)
	w.tasks.Delete(t.id)
	hasContributed := false
	if v := w.scheduler.verifier; v != nil {
		v.handleRemoval(t, receipt)
		scan := v.recentScans.Get(t.id)
		hasContributed = scan != nil && scan.hasContributed
	}
	if len(receipt) > 0 {
		w.attributeFailure(t, receipt)
		w.writeTombstone(t.id, receipt, hasContributed)
	} else if receipt == nil && t.mayHaveContributed() {
		w.tombstones.addContribution(t.id)
	}
	w.pastTokens.Set(t.id, t.token)
	w.pastTokens.Trim(maxPastTokens, nil)
}

func (w *Worker) handleDatagram(origin mesh.Peer, payload []byte) {
	if now := w.getNow(); now-max(w.tickedAt, w.leases.resumedAt) > minPause { // queued datagrams precede the first tick
		w.leases.handleResume(now)
	}
	reader := wire.NewReader(payload)
	messageType := reader.Byte()
	if origin.ID.IsDrone() {
		w.handleDroneMessage(origin.ID, messageType, reader)
	} else if id := readID(reader); id.Requester.ID == origin.ID {
		w.setContact(origin.ID, contact{heardAt: w.getNow()})
		w.handleRequesterMessage(origin.Incarnation, messageType, id, reader)
	}
	if reader.Err() != nil {
		w.environment.CountUnreadable("job_malformed")
	}
}

func (w *Worker) handleDroneMessage(origin mesh.NodeID, messageType byte, reader *wire.Reader) {
	w.requestUpdate()
	switch messageType {
	case typeKindsQuery:
		w.sendControlMessage(origin, w.appendKindList(w.scratch[:0].Byte(typeKinds)), false)
	case typeKinds:
		w.addKindList(reader.Rest())
	case typePart:
		t, stripCount, output := w.tasks.Get(readID(reader)), reader.Count(StripCount-1), reader.Rest()
		if t != nil && t.role == roleHolder && stripCount > 0 && stripCount == t.standbyStrips && len(output) <= MaxOutputBytes {
			w.scheduler.addPartOutput(t, standbyPart, output, w.getNow())
		}
	case typeRelayedReport:
		if id, holder := readID(reader), reader.Node(); reader.Err() == nil && holder == origin {
			w.sendMessage(id.Requester.ID, append(w.beginMessage(typeRelayedReport, id).Node(holder), reader.Rest()...))
		}
	case typeRenewal:
		w.leases.handleRenewal(origin, reader.Duration(), reader)
	case typeLease:
		w.leases.handleLease(origin, reader.Duration(), reader)
	case typeScanRequest, typeScanAnswer, typeVerdict:
		w.handleDisputeMessage(origin, messageType, readID(reader), reader)
	}
}

func (w *Worker) handleDisputeMessage(origin mesh.NodeID, messageType byte, id ID, reader *wire.Reader) {
	switch v := w.scheduler.verifier; {
	case v == nil:
	case messageType == typeScanRequest:
		v.handleScanRequest(origin, id, w.tasks.Has(id) || w.pastTokens.Has(id), reader)
	case messageType == typeScanAnswer:
		v.handleScanAnswer(origin, id, reader.Rest())
	default:
		v.handleVerdict(id, reader)
	}
}

func (w *Worker) handleRequesterMessage(incarnation mesh.Incarnation, messageType byte, id ID, reader *wire.Reader) {
	switch t := w.tasks.Get(id); {
	case messageType == typeOffer:
		offered, links := readSpecification(reader), readAccessLinks(reader)
		if reader.Err() == nil {
			best := w.bidder.planJob(id, &offered, links).best
			w.bidder.offers.addOffer(best.refusal != ReasonOverloaded)
			w.sendMessage(id.Requester.ID, best.appendTo(w.beginMessage(typeBid, id)))
		}
	case messageType == typeStart:
		received := &start{id: id, specification: readSpecification(reader), stream: transfer.StreamID(reader.Uint()), seal: transfer.ReadSeal(reader), accessLinks: readAccessLinks(reader)}
		if reader.Err() == nil {
			w.handleStart(received)
		}
	case messageType == typeQuery, messageType == typeRecoveryQuery:
		w.answerQueries(incarnation, id, reader, messageType == typeRecoveryQuery)
	case messageType == typeFetch && t == nil:
		w.sendTombstone(id, mesh.MaxPayloadBytes)
	case messageType == typeCorrectionReceipt:
		if stored := readCorrectionIdentity(id, reader); reader.Err() == nil {
			w.scheduler.corrections.releaseCorrection(stored.getItemID())
		}
	case messageType == typeReceipt && t == nil:
		w.starts = slices.DeleteFunc(w.starts, func(s *start) bool { return s.id == id })
	case t == nil:
	case messageType == typeFetch:
		if pair := readPair(reader); reader.Err() == nil {
			t.adoptAcceptance(pair)
			w.reporter.sendReportWithin(t, mesh.MaxPayloadBytes, mesh.ClassUrgent)
		}
	case messageType == typeGrant:
		granted, hasLease, echo, isHolderLost, pair := readToken(reader), reader.Bool(), reader.Duration(), reader.Bool(), readPair(reader)
		if reader.Err() == nil {
			t.adoptAcceptance(pair)
			w.leases.handleGrant(t, granted, hasLease, echo, isHolderLost)
			w.requestUpdate()
		}
	case messageType == typeReceipt:
		w.getTaskBudget(t).RecordSuccess(t.isReportRepeated)
		w.releaseTask(t, reader.Rest())
		w.requestUpdate()
	}
}

// answerQueries answers for the job first and for those in reader. With shouldDeny, one message lists the unknown ones.
func (w *Worker) answerQueries(incarnation mesh.Incarnation, first ID, reader *wire.Reader, shouldDeny bool) {
	ids := []ID{first}
	for count := 1; reader.More() && count < MaxOpenJobs; count++ {
		if id := readID(reader); reader.Err() == nil && id.Requester.ID == first.Requester.ID {
			ids = append(ids, id)
		}
	}
	w.sendAges(incarnation, ids)
	var denial wire.Buffer
	for _, id := range ids {
		switch {
		case w.answerQuery(incarnation, id), !shouldDeny:
		case denial == nil:
			denial = id.appendTo(wire.Buffer{typeDenial}).Fixed64(uint64(incarnation))
		default:
			denial = id.appendTo(denial)
		}
	}
	if denial != nil {
		w.sendMessage(first.Requester.ID, denial)
	}
}

// answerQuery answers the incarnation of the requester of the job id, and reports whether this drone may have the job or its tombstone.
func (w *Worker) answerQuery(incarnation mesh.Incarnation, id ID) (isKnown bool) {
	t, hasRestarted := w.tasks.Get(id), incarnation != id.Requester.Incarnation
	if t == nil {
		_, isKnown = w.sendTombstone(id, getUnrequestedBytes(hasRestarted))
		return isKnown
	}
	if hasRestarted {
		t.queriedBy = incarnation
	}
	w.reporter.sendReport(t)
	return true
}

// sendTombstone tells the requester the outcome that it once committed, or only its size if that exceeds maxBytes. It
// returns the receipt, and whether there may be one, so that a failed read does not run a finished job again.
func (w *Worker) sendTombstone(id ID, maxBytes int) (receipt []byte, mayExist bool) {
	receipt, err := w.tombstones.findReceipt(id)
	if receipt != nil {
		message := w.beginMessage(typeTombstone, id).Size(len(receipt))
		if len(receipt) <= maxBytes {
			message = append(message, receipt...)
		}
		w.sendMessage(id.Requester.ID, message)
	}
	return receipt, receipt != nil || err != nil
}

// getPathDelay returns the part of a deadline that the start and the result spend between requester and
// holder. The first minTimeout of it is left to the deadline's margin.
func (w *Worker) getPathDelay(requester, holder mesh.NodeID) time.Duration {
	access, _ := w.network.GetLink(requester)
	relay, _ := w.network.GetLink(holder) // zero if this drone is the holder
	return max(0, access.RoundTrip+relay.RoundTrip-minTimeout)
}

// admitJob plans the job again, now that the requester has chosen this drone, and reserves the plan.
func (w *Worker) admitJob(started *start) {
	id, s, stream := started.id, &started.specification, started.stream
	existing := w.tasks.Get(id)
	_, mayBeFinished := w.sendTombstone(id, mesh.MaxPayloadBytes)
	if mayBeFinished || existing != nil && existing.token.attempt >= s.attempt {
		return
	}
	now, requester := w.getNow(), id.Requester.ID
	p := w.bidder.planJob(id, s, started.accessLinks)
	plan := p.best
	if plan.refusal == "" {
		h := header{id, *s, token{attempt: s.attempt, drone: plan.holder}, p.second.finish, p.second.airtime}
		h.remaining -= min(w.getPathDelay(requester, plan.holder), s.remaining/2)
		upload := custody.Upload{
			Item:      custody.Item{ID: id.String(), Protocol: mesh.ProtocolJob, Origin: requester, Destination: requester, Class: mesh.ClassUrgent, Header: h.encode()},
			SizeBytes: s.sizeBytes, Stream: stream, Partner: plan.holder + plan.standby - w.self, IsDirect: plan.isDirect, DueAt: s.getStreamDueTime(now),
			Attempt: s.attempt, ReplacesPartner: !w.offersKind(s.kind) || existing != nil && w.reporter.isBlocked(existing, now),
			Overhearing: p.second.overhearing, Seal: started.seal,
		}
		if c, err := w.config.Custody.AddUpload(upload); err != nil {
			plan.refusal = getCustodyRefusal(err)
		} else if existing == nil {
			created := w.tasks.Get(id)
			created.planInput(p.upload.finish, p.upload.airtime)
			created.precedesAcceptance = s.acceptedOn[0] == 0
		} else {
			if c.GetPartner() != upload.Partner {
				h.token.drone = w.self // the earlier pair is intact and keeps the job
			}
			w.leases.adoptToken(existing, h.token)
			existing.reportAt, existing.transferredAt = now, now
		}
		if plan.refusal == "" && w.transfers.IsShared(requester) {
			w.transfers.GrantInTurn(requester, stream, upload.DueAt)
			w.bidder.throttle.recordGrant(w.tasks.Get(id), w.network, p.second.overhearing.Share, w.environment.GetCellWeight(), now)
		}
		if plan.refusal == "" && p.isProbe {
			w.bidder.uploadRate.recordProbe(now, requester)
		}
		if plan.refusal == "" && p.isWithoutNeighbor {
			w.tasks.Get(id).adoptAcceptance(s.acceptedOn)
		}
	}
	w.sendMessage(requester, plan.appendTo(w.beginMessage(typePlacement, id)))
}
