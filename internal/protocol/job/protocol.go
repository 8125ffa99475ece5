package job

import (
	"bytes"
	"math"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

// Message types. Those between a requester and a drone continue with the job ID.
const (
	typeOffer      byte = iota + 1 // requester: specification, its links; asks for a bid and reserves nothing
	typeStart                      // requester: specification, stream ID, its links; the upload follows at once
	typeQuery                      // requester: asks for a report or a tombstone; further job IDs may follow
	typeGrant                      // requester: the ledger's token, the echoed time if it carries a lease, whether the holder is lost, and the accepted pair
	typeReceipt                    // requester: the committed outcome, or nothing for an unknown job
	typeBid                        // drone: answers an offer
	typePlacement                  // drone: answers a start, in the form of a bid
	typeReport                     // drone: its state of the job, with the result if it has one
	typeTombstone                  // drone: the size of the outcome that an earlier receipt named, and that outcome unless it must be fetched
	typeRenewal                    // holder to standby: asks for a lease on the listed jobs
	typeLease                      // standby to holder: answers a renewal
	typePart                       // standby to holder: the job ID, the standby's number of strips and their output
	typeFetch                      // requester: the accepted pair; asks for the result or tombstone that a drone has announced
	typeKindsQuery                 // drone to neighbor: asks for its kind list
	typeKinds                      // drone to neighbor: its kind list
	// A silent drone may have a job's tombstone, so a restarted requester needs a denial before it refuses the job.
	typeRecoveryQuery // requester: typeQuery, which also asks for a typeDenial
	typeDenial        // drone: the incarnation that asked, and further job IDs; it has neither these jobs nor their tombstones
	// No single processor is trusted; see verifier. Those between two drones continue with the job ID too.
	typeScanRequest       // drone to neighbor: its build ID, the kind, the work, the input's size and stream, and whether it is idle work; asks for a third scan
	typeScanAnswer        // drone to neighbor: the output of a third scan, or nothing
	typeVerdict           // drone to the job's other drones: its build ID, the digest of its output, which a third scan has confirmed, and its parts
	typeCorrection        // drone: a Correction
	typeCorrectionReceipt // requester: the state and the drone of a Correction that it has stored
	// On a shared channel, a holder that did not take the upload would have to look its requester up.
	typeRelayedReport // holder to its partner, and that drone to the requester: the job ID, the holder and its report
	// Earlier releases ignore it, and then go by their wall clock.
	typeAges // drone, before its reports to a restarted requester: for each job, its ID, the time for which it has had it, and task.precedesAcceptance
)

func (id ID) appendTo(buffer wire.Buffer) wire.Buffer {
	return buffer.Peer(id.Requester).Uint(id.Sequence)
}

func readID(reader *wire.Reader) ID { return ID{reader.Peer(), reader.Uint()} }

// specification describes one attempt of a job. Its times are relative to the moment of sending.
type specification struct {
	attempt      uint64
	kind         string
	sizeBytes    int // as uploaded
	work         Work
	remaining    time.Duration // until the deadline
	uploadWithin time.Duration // until the job is admitted or refused; it orders the uploads
	queuedBytes  int           // uploads of the same handheld that go first
	isUrgent     bool
	allowsLate   bool
	isAdmitted   bool           // it can no longer be refused, so any plan that meets the deadline is better than none
	isFrequent   bool           // see submissionMeter
	acceptedOn   [2]mesh.NodeID // the pair on which an earlier attempt was accepted, or zeros
}

func (s *specification) appendTo(buffer wire.Buffer) wire.Buffer {
	return appendPair(s.work.AppendTo(s.appendVersion1(buffer)).Bool(s.isAdmitted).Bool(s.isFrequent), s.acceptedOn)
}

// appendVersion1 appends the fields that every stored header has.
func (s *specification) appendVersion1(buffer wire.Buffer) wire.Buffer {
	return buffer.Uint(s.attempt).Text(s.kind).Size(s.sizeBytes).Size(s.work.Bytes).Duration(s.remaining).Duration(s.uploadWithin).
		Size(s.queuedBytes).Bool(s.isUrgent).Bool(s.allowsLate)
}

func readSpecification(reader *wire.Reader) specification {
	s := readVersion1Specification(reader)
	s.work, s.isAdmitted, s.isFrequent, s.acceptedOn = ReadWork(reader), reader.Bool(), reader.Bool(), readPair(reader)
	return s
}

func readVersion1Specification(reader *wire.Reader) specification {
	s := specification{
		attempt: reader.Uint(), kind: reader.Text(), sizeBytes: reader.Size(), work: Work{Bytes: reader.Size()},
		remaining: reader.Duration(), uploadWithin: reader.Duration(), queuedBytes: reader.Size(),
		isUrgent: reader.Bool(), allowsLate: reader.Bool(),
	}
	if s.sizeBytes == 0 || max(s.sizeBytes, s.work.Bytes) > MaxInputBytes || len(s.kind) > MaxKindBytes || s.remaining > MaxDeadline {
		reader.Fail()
	}
	return s
}

// header is the custody header of a job. The body is the input at revision 0 and the result afterwards.
type header struct {
	id ID
	specification
	token   token
	ready   time.Duration // until both drones have the input
	airtime time.Duration // the part of ready that is no wait for other transfers
}

func (h *header) encode() []byte {
	return h.work.AppendTo(h.token.appendTo(h.appendVersion1(h.id.appendTo(nil))).Duration(h.ready)).Duration(h.airtime)
}

func decodeHeader(value []byte) (header, error) {
	reader := wire.NewReader(value)
	h := header{readID(reader), readVersion1Specification(reader), readToken(reader), reader.Duration(), 0}
	if reader.More() { // a stored header of version 1 ends before it
		h.work = ReadWork(reader)
	}
	if reader.More() { // and one of version 2 before this
		h.airtime = reader.Duration()
	}
	return h, reader.Err()
}

// accessLink is the requester's view of its link to a drone.
type accessLink struct {
	drone          mesh.NodeID
	bytesPerSecond float64
	survival       float64
}

// maxAccessLinks bounds the links in one offer.
const maxAccessLinks = 16

func appendCandidates(buffer wire.Buffer, links []candidate) wire.Buffer {
	for _, link := range links {
		buffer = appendProbability(buffer.Node(link.drone).Size(int(link.bytesPerSecond)), link.survival)
	}
	return buffer
}

func readAccessLinks(reader *wire.Reader) (links []accessLink) {
	for reader.More() && len(links) < maxAccessLinks {
		links = append(links, accessLink{reader.Node(), float64(reader.Size()), readProbability(reader)})
	}
	return links
}

// bid is a drone's best plan for a job, or its reason for having none.
type bid struct {
	attempt         uint64
	refusal         Reason // empty if the job is admitted
	holder, standby mesh.NodeID
	ready           time.Duration // until both drones have the input
	finish          time.Duration // until the result; on a refusal, until a retry may succeed
	service         time.Duration // see delays
	cost            time.Duration // finish plus penalties for risk and for load on other jobs
	survival        float64
	isDirect        bool // the requester uploads to the standby too
}

func (b *bid) appendTo(buffer wire.Buffer) wire.Buffer {
	buffer = buffer.Uint(b.attempt).Text(string(b.refusal)).Node(b.holder).Node(b.standby)
	return appendProbability(buffer.Duration(b.ready).Duration(b.finish).Duration(b.service).Duration(b.cost), b.survival).Bool(b.isDirect)
}

func readBid(reader *wire.Reader) bid {
	return bid{
		attempt: reader.Uint(), refusal: Reason(reader.Text()), holder: reader.Node(), standby: reader.Node(),
		ready: reader.Duration(), finish: reader.Duration(), service: reader.Duration(), cost: reader.Duration(),
		survival: readProbability(reader), isDirect: reader.Bool(),
	}
}

const probabilityScale = 10_000

func appendProbability(buffer wire.Buffer, probability float64) wire.Buffer {
	return buffer.Uint(uint64(math.Round(probability * probabilityScale)))
}

func readProbability(reader *wire.Reader) float64 { return float64(reader.Uint()) / probabilityScale }

// outcome is what the ledger commits.
type outcome struct {
	state  State
	reason Reason
	detail string
	output []byte
	drones [2]mesh.NodeID // the two drones that synced the input, or zeros
}

func newOutcome(state State, reason Reason) outcome {
	return outcome{state: state, reason: reason, detail: reasonDetails[reason]}
}

func (o *outcome) appendTo(buffer wire.Buffer) wire.Buffer {
	return appendPair(buffer.Text(string(o.state)).Text(string(o.reason)).Text(o.detail).Bytes(o.output), o.drones)
}

func readOutcome(reader *wire.Reader) outcome {
	o := outcome{State(reader.Text()), Reason(reader.Text()), reader.Text(), bytes.Clone(reader.Bytes()), readPair(reader)}
	if !o.state.IsFinal() {
		reader.Fail()
	}
	return o
}

func appendPair(buffer wire.Buffer, drones [2]mesh.NodeID) wire.Buffer {
	return buffer.Node(drones[0]).Node(drones[1])
}

func readPair(reader *wire.Reader) [2]mesh.NodeID {
	return [2]mesh.NodeID{reader.Node(), reader.Node()}
}

// result is the product of one execution.
type result struct {
	outcome
	token            token
	queued, executed time.Duration
}

func (r *result) appendTo(buffer wire.Buffer) wire.Buffer {
	return r.token.appendTo(r.outcome.appendTo(buffer)).Duration(r.queued).Duration(r.executed)
}

func readResult(reader *wire.Reader) *result {
	r := &result{readOutcome(reader), readToken(reader), reader.Duration(), reader.Duration()}
	if r.state != Succeeded && r.state != Failed {
		reader.Fail()
	}
	return r
}

// report is a drone's state of a job.
type report struct {
	token         token
	canFinish     bool // see taskTable.canFinish
	requestsLease bool
	sentAt        time.Duration    // the drone's clock, echoed in a grant
	storedOn      [2]mesh.NodeID   // both storage confirmations, or zeros
	finish        time.Duration    // until the drone expects the result, or zero if it cannot tell
	isStalled     bool             // the disk of one of the two drones has stalled before the input was synced
	crashCount    int              // of executions on this drone
	queriedBy     mesh.Incarnation // see task.queriedBy
	resultBytes   int              // about the size of the drone's result, also if it is left out, or zero without one
	// isHolderElsewhere marks a standby whose partner is not the holder. Only grants keep it from taking over.
	isHolderElsewhere bool
	isArriving        bool // the drone's copy of the input is incomplete and not too slow, or its syncs are not yet overdue
	hasThirdCopy      bool
	result            *result
}

func (r *report) appendTo(buffer wire.Buffer) wire.Buffer {
	buffer = appendPair(r.token.appendTo(buffer).Bool(r.canFinish).Bool(r.requestsLease).Duration(r.sentAt), r.storedOn)
	buffer = buffer.Duration(r.finish).Bool(r.isStalled).Size(r.crashCount).Uint(uint64(r.queriedBy)).Size(r.resultBytes).Bool(r.isHolderElsewhere).Bool(r.isArriving).Bool(r.hasThirdCopy)
	if r.result != nil {
		buffer = r.result.appendTo(buffer)
	}
	return buffer
}

func readReport(reader *wire.Reader) report {
	r := report{
		token: readToken(reader), canFinish: reader.Bool(), requestsLease: reader.Bool(), sentAt: reader.Duration(),
		storedOn: readPair(reader), finish: reader.Duration(), isStalled: reader.Bool(), crashCount: reader.Size(),
		queriedBy: mesh.Incarnation(reader.Uint()), resultBytes: reader.Size(), isHolderElsewhere: reader.Bool(), isArriving: reader.Bool(),
		hasThirdCopy: reader.Bool(),
	}
	if reader.More() {
		r.result = readResult(reader)
	}
	return r
}

// leaseEntry is one job in a renewal or in its answer.
type leaseEntry struct {
	id       ID
	token    token
	duration time.Duration // until the next renewal is overdue, from the sending of this one
	// finish is the time until the holder's result, in a renewal. In an answer it is the time until the
	// output of the standby's part, or zero if it has no work left.
	finish time.Duration
	division
	crashCount  int             // of executions on the sender
	mayHandOver bool            // renewal: the standby may claim the job
	finishes    []time.Duration // renewal: see listFinishes; empty if the division is final
}

// appendTo uses milliseconds, because the size of an entry limits the queue that a link's control budget can renew.
func (e *leaseEntry) appendTo(buffer wire.Buffer) wire.Buffer {
	buffer = e.token.appendTo(e.id.appendTo(buffer)).Size(e.standbyStrips).Bool(e.takesBoth).Size(e.crashCount).Bool(e.mayHandOver).Size(len(e.finishes))
	for _, duration := range append([]time.Duration{e.duration, e.finish}, e.finishes...) {
		buffer = buffer.Size(int(duration.Milliseconds()))
	}
	return buffer
}

func readLeaseEntry(reader *wire.Reader) *leaseEntry {
	e := &leaseEntry{
		id: readID(reader), token: readToken(reader),
		division:   division{standbyStrips: reader.Count(StripCount - 1), takesBoth: reader.Bool()},
		crashCount: reader.Size(), mayHandOver: reader.Bool(),
	}
	durations := make([]time.Duration, 2+reader.Count(StripCount))
	for index := range durations {
		durations[index] = time.Duration(reader.Size()) * time.Millisecond
	}
	e.duration, e.finish, e.finishes = min(durations[0], nonPartnerTimeout), durations[1], durations[2:]
	return e
}
