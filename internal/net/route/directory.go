package route

import (
	"cmp"
	"math/rand/v2"
	"time"

	"golang.org/x/time/rate"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

// The directory maps each handheld to its anchor. Two rendezvous drones (ring.go) have each record, because the anchor
// registers it there (registration.go), and a drone asks them when its own record is of no use (lookup.go). That is
// sufficient for delivery. Every other record is a cache that saves the detour: envelopes fill it, and news of the
// changes near by (news.go).

const (
	// maxHandheldCount bounds the directory.
	maxHandheldCount = 1 << 18
	// protocolDirectory carries the directory's datagrams between drones.
	protocolDirectory mesh.Protocol = 0
)

// The first byte of a datagram of protocolDirectory. A record is a handheld's index and its location.
const (
	kindRecords       byte = iota + 1 // records: an answer, or a notice of a change
	kindRegistrations                 // to a neighbor: for each a rendezvous drone, its registrationProgress and a record
	kindLookup                        // indexes of handhelds, to a rendezvous drone
	kindNews                          // records that the neighbor passes on
	kindUnreachable                   // a record, which may be unknown, for which a datagram could not be delivered
	kindCopyRequest                   // whether it is for the origin's records as a rendezvous drone, or else for its vicinity
	kindAnchorLists                   // news in brief; see anchor_list.go
)

// record is the directory entry of one handheld.
type record struct {
	location
	announced    announcement
	registration registration  // if this drone is the anchor
	preferred    preferences   // as of the handheld's latest beacon that this drone received
	linkDownTime time.Duration // when this drone last lost its link to the handheld
	isNews       bool          // the anchor or the absence has changed since it was announced
	wasUsable    bool          // at the latest review
}

// directory is a drone's record of the last known anchor and position of the handhelds that it has heard of.
type directory struct {
	environment *mesh.Environment
	neighbors   *neighborTable
	forwarder   *forwarder
	routes      *routeTable

	records []record // indexed by NodeID.Index
	count   int      // of known records

	ring      ring
	news      news
	registrar registrar
	lookups   lookups
	outboxes  ordered.Map[mesh.NodeID, *outbox] // by drone
	serveTime time.Duration                     // before which serveOutboxes has nothing to do
}

// start initializes d and registers its handler.
func (d *directory) start(config Config, neighbors *neighborTable, forwarder *forwarder, routes *routeTable) {
	environment, now := config.Environment, config.Environment.Clock.Now()
	*d = directory{
		environment: environment, neighbors: neighbors, forwarder: forwarder, routes: routes,
		ring:      ring{drones: []mesh.NodeID{routes.self}, changeTime: now, vicinityCount: cmp.Or(int(config.Tuning.VicinityDrones), defaultVicinityCount), configuredCount: int(config.Tuning.VicinityDrones)},
		news:      news{random: rand.New(rand.NewPCG(environment.Random.Uint64(), 0)), startTime: now + maxStartDelay},
		registrar: registrar{sendTime: now},
		lookups:   lookups{checkLimiter: rate.NewLimiter(rate.Every(checkInterval), checkBurst), noticeLimiter: rate.NewLimiter(rate.Every(noticeInterval), noticeBurst)},
	}
	forwarder.Handle(protocolDirectory, d.handleDatagram)
}

// getRecord returns the record of id, or nil if id is unknown.
func (d *directory) getRecord(id mesh.NodeID) *record {
	if index := id.Index(); id.IsHandheld() && index < len(d.records) && d.records[index].anchor != 0 {
		return &d.records[index]
	}
	return nil
}

// getLocation returns the location of id, whose anchor is zero if id is unknown.
func (d *directory) getLocation(id mesh.NodeID) location {
	if id.IsCamera() { // it never leaves its drone, so it has no record
		return location{anchor: uint16(id.GetDevice())}
	}
	if known := d.getRecord(id); known != nil {
		return known.location
	}
	return location{}
}

// isUsable reports whether datagrams can be expected to reach the handheld at l.
func (d *directory) isUsable(l location) bool {
	return !l.isAbsent && d.routes.isReachable(l.getAnchor())
}

// canHaveRecord reports whether id is a handheld of the mission.
func (d *directory) canHaveRecord(id mesh.NodeID) bool {
	return id.IsHandheld() && !id.IsCamera() && id.Index() < maxHandheldCount && d.routes.isMember(id)
}

// observeLocation merges an observation of id. It reports whether the record differs and would replace the observation at its source.
func (d *directory) observeLocation(id mesh.NodeID, observed location) (isOutdated bool) {
	if observed.anchor == 0 {
		return false
	}
	known := d.getRecord(id)
	if known == nil {
		if !d.canHaveRecord(id) {
			return false
		}
		d.records, d.count = growSlice(d.records, id.Index()+1), d.count+1
		known = &d.records[id.Index()]
		known.time = observed.time
	}
	isNewer := known.anchor == 0 || d.isSuperseded(known.location, observed)
	if observed.hasPosition && (isNewer || !known.hasPosition) {
		known.cell, known.hasPosition = observed.cell, true
	}
	isDifferent := observed.anchor != known.anchor || observed.isAbsent != known.isAbsent
	if !isNewer {
		return isDifferent && d.canCorrect(observed, known.location)
	}
	previous := known.location
	// A record that wins by its epoch keeps its age. One of an earlier run would otherwise never exceed maxAgeError.
	if observed.getEpochLead(known.location) == 0 {
		observed.time = max(known.time, observed.time)
	}
	known.time, known.anchor, known.epoch, known.isStandIn, known.isAbsent = observed.time, observed.anchor, observed.epoch, observed.isStandIn, observed.isAbsent
	known.isNews = known.isNews || isDifferent
	if isDifferent && known.getAnchor() == d.routes.self {
		known.registration = registration{isHandover: !known.isAbsent && d.isUsable(previous)}
	} else if isDifferent && previous.isAbsent && previous.getAnchor() == d.routes.self {
		d.registrar.retracted = append(d.registrar.retracted, id)
	}
	return false
}

// isSuperseded reports whether observed replaces known. If neither epochs nor ages order them, a usable location wins.
func (d *directory) isSuperseded(known, observed location) bool {
	if lead := observed.getEpochLead(known); lead != 0 {
		return lead > 0
	}
	// Both may come from one beacon, so their ages do not order them, and the stand-in may soon lose the handheld.
	if observed.isStandIn != known.isStandIn && observed.anchor != known.anchor && observed.epoch == known.epoch && observed.hasSimilarAge(known) && d.isUsable(known) && d.isUsable(observed) {
		return known.isStandIn
	}
	return observed.time > known.time || observed.time+maxRoundTripAge >= known.time && !d.isUsable(known) && d.isUsable(observed)
}

// canCorrect reports whether the drone that sent observed would replace it with known. Corrections of a tie would never end.
func (d *directory) canCorrect(observed, known location) bool {
	known.time -= maxRoundTripAge
	return d.isSuperseded(observed, known)
}

// runReview sends what is due. It runs once in each reviewInterval.
func (d *directory) runReview(now time.Duration) {
	d.updateRing(now)
	d.startRegistrations(now)
	d.sendLookups(now)
	d.notifyWatchers(now)
	d.distributeNews(now)
}

func (d *directory) appendRecord(buffer wire.Buffer, id mesh.NodeID, now time.Duration) wire.Buffer {
	return appendLocation(buffer.Size(id.Index()), d.getLocation(id), now)
}

// sendRecord tells drone the location of handheld.
func (d *directory) sendRecord(drone, handheld mesh.NodeID, class mesh.Class) bool {
	return d.sendDatagram(drone, class, d.appendRecord(wire.Buffer{kindRecords}, handheld, d.environment.Clock.Now()))
}

func (d *directory) sendDatagram(drone mesh.NodeID, class mesh.Class, payload []byte) bool {
	d.environment.Counters["route_directory_bytes"] += uint64(len(payload))
	return d.forwarder.Send(drone, protocolDirectory, class, payload)
}

// batches holds one datagram for each of a few drones.
type batches []batch

type batch struct {
	drone   mesh.NodeID
	payload wire.Buffer
}

// getPayload returns the payload for drone, which starts with kind. It is valid until the next call.
func (b *batches) getPayload(drone mesh.NodeID, kind byte) *wire.Buffer {
	for index := range *b {
		if current := &(*b)[index]; current.drone == drone && current.payload[0] == kind && len(current.payload) < mesh.PacketPayloadBytes {
			return &current.payload
		}
	}
	*b = append(*b, batch{drone, wire.Buffer{kind}})
	return &(*b)[len(*b)-1].payload
}

func (d *directory) sendBatches(all batches, counter string) {
	for _, current := range all {
		d.environment.Counters[counter]++
		d.sendDatagram(current.drone, mesh.ClassControl, current.payload)
	}
}

func (d *directory) handleDatagram(origin mesh.Peer, payload []byte) {
	reader, now := wire.NewReader(payload), d.environment.Clock.Now()
	switch kind := reader.Byte(); {
	case !origin.ID.IsDrone():
		reader.Fail()
	case kind == kindRecords || kind == kindNews || kind == kindUnreachable:
		d.readRecords(reader, kind, origin.ID, now)
	case kind == kindRegistrations:
		d.readRegistrations(reader, now)
	case kind == kindAnchorLists:
		d.readAnchorLists(reader, origin.ID, now)
	case kind == kindLookup:
		d.handleLookup(reader, origin.ID, now)
	case kind == kindCopyRequest:
		d.handleCopyRequest(reader, origin.ID, now)
	default:
		reader.Fail()
	}
	if reader.Err() != nil {
		d.environment.CountUnreadable("route_malformed")
	}
}

// readRecords merges the records that fill the rest of reader.
func (d *directory) readRecords(reader *wire.Reader, kind byte, origin mesh.NodeID, now time.Duration) {
	for reader.More() {
		id, observed := mesh.HandheldID(reader.Count(maxHandheldCount)), readLocation(reader, now)
		if reader.Err() != nil {
			break
		}
		switch isOutdated := d.observeLocation(id, observed); kind {
		case kindRecords:
			d.recordAnswer(id, origin)
		case kindUnreachable:
			d.recordFailure(id)
		case kindNews:
			d.handleNews(id, origin, observed, detailPosition, isOutdated)
		}
	}
}
