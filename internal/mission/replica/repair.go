package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/protocol/setsync"
)

const (
	// A handheld compares its sets with a command post every minRoundInterval, or every roundIntervalPerHandheld for each
	// handheld of the mission if that is longer. A post thus answers at most 20 comparisons a second.
	minRoundInterval, roundIntervalPerHandheld = 30 * time.Second, 50 * time.Millisecond
	// postInterval is the time between two comparisons of two command posts.
	postInterval = 5 * time.Second
	// idleInterval and busyInterval are the times between two ticks without and with a session.
	idleInterval, busyInterval = time.Second, 100 * time.Millisecond
	// maxSessionCount bounds the comparisons that this handheld runs at a time.
	maxSessionCount = 32
	// startPeerCount is the number of team mates, or of rescuers for a post, that are asked besides the posts after a start.
	startPeerCount = 8
	// minSharedPathDelay exceeds most round trips across a mesh on a shared channel. A handheld may have measured only those to its team.
	minSharedPathDelay = 4 * time.Second
)

// repairer decides when, and with whom, the replica compares its sets.
//
// Every set that the command posts are in reaches every member through a post. The other sets, and all of them while no
// post answers, go from member to member, one peer in each round.
type repairer struct {
	syncer   *setsync.Syncer
	dueAt    ordered.Map[mesh.NodeID, time.Duration]
	sessions ordered.Map[mesh.NodeID, *session]
	// directories holds recent results of setTable.newDirectory, by peer.
	directories ordered.Map[mesh.NodeID, directory]

	nextRoundAt, nextPostRoundAt time.Duration
	roundCount                   int
	turns                        []mesh.NodeID // the peers of the next rounds, besides the posts
	hasLink, hasPostAnswered     bool
	membership                   event.Membership // of this handheld, at the last tick
	hasAskedEverybody            bool
	startedAt                    time.Time
	isTickScheduled              bool
	airtime                      airtimeBudget
	nextNearbyAt                 time.Duration
	compared                     []mesh.NodeID // of the handhelds that are reached without a drone
}

func (r *Replica) startRepair() {
	p := &r.repair
	p.syncer = setsync.NewSyncer(setsync.Config{
		Environment: r.config.Environment, Timeout: time.Second, GetSet: r.getSharedSet, OnDifference: r.handleDifference, OnDone: r.handleComparison,
		Send:         func(peer mesh.NodeID, packet []byte) { r.sendPacket(peer, append([]byte{kindCompare}, packet...)) },
		GetPathDelay: func(mesh.NodeID) time.Duration { return r.getPathDelay() },
		IsBusy: func(peer mesh.NodeID) bool {
			current := p.sessions.Get(peer)
			return current == nil || len(current.missing)+len(current.surplus) > maxBatchCount
		},
	})
	p.startedAt, p.nextNearbyAt = r.getWallTime(), r.getNow()
	r.config.Network.Handle(mesh.ProtocolMissionLog, r.handlePacket)
	var tick func()
	tick = func() {
		r.config.After(idleInterval, tick)
		r.scheduleRounds()
		r.advanceCatchUp()
		r.reportImportedActions()
		r.advanceSessions()
	}
	r.config.After(idleInterval, tick)
	r.loadSets(2 * idleInterval)
}

// isOnSharedChannel reports whether the handheld's radio gives a survey, as on Wi-Fi, or is between two channels.
func (r *Replica) isOnSharedChannel() bool {
	links := r.config.Network.GetDroneLinks()
	return r.config.Network.IsHandingOver() || len(links) > 0 && r.config.Network.GetChannel(links[0].Peer.ID).ID != 0
}

// getPathDelay returns the time by which the timeouts of the repair grow.
func (r *Replica) getPathDelay() time.Duration {
	if r.isOnSharedChannel() {
		return max(r.config.GetPathDelay(), minSharedPathDelay)
	}
	return r.config.GetPathDelay()
}

// loadSets takes many turns of the event loop for a large log. Until its end the replica answers no comparison.
// A turn on a large set blocks the loop for tens of milliseconds, so it leaves time for the first queries and for messages.
func (r *Replica) loadSets(largeSetDelay time.Duration) {
	previousCount := len(r.sets.loading)
	switch {
	case r.sets.load():
	case len(r.sets.loading) == previousCount:
		r.config.After(largeSetDelay, func() { r.loadSets(busyInterval) })
	default:
		r.config.After(busyInterval/10, func() { r.loadSets(largeSetDelay) })
	}
}

func (r *Replica) isPost(id mesh.NodeID) bool {
	return r.config.GetRoster().GetContact(id).IsCommandPost
}

func (r *Replica) getRoundInterval() time.Duration {
	return max(minRoundInterval, roundIntervalPerHandheld*time.Duration(len(r.config.GetRoster().Contacts)))
}

// schedule starts a comparison with peer within delay, or after the one that runs.
func (r *Replica) schedule(peer mesh.NodeID, delay time.Duration) {
	if dueAt := r.getNow() + delay; peer != r.self && (!r.repair.dueAt.Has(peer) || dueAt < r.repair.dueAt.Get(peer)) {
		r.repair.dueAt.Set(peer, dueAt)
	}
}

func (r *Replica) listTeamMates(contacts *roster.Roster) []mesh.NodeID {
	if team := contacts.GetContact(r.self).Team; team != "" {
		return event.ListMembers(contacts, event.NewTeamScope(team))
	}
	return nil
}

// drawStartDelay spreads the comparisons that all handhelds begin together. They thus stay within five times the usual rate
// at a post, and twice on a shared channel.
func (r *Replica) drawStartDelay() time.Duration {
	spacing := roundIntervalPerHandheld / 5
	if r.isOnSharedChannel() {
		spacing = roundIntervalPerHandheld / 2
	}
	return time.Duration(r.config.Environment.Random.Int64N(int64(spacing) * int64(1+len(r.config.GetRoster().Contacts))))
}

// scheduleRounds runs once in each idleInterval.
func (r *Replica) scheduleRounds() {
	p, now, contacts := &r.repair, r.getNow(), r.config.GetRoster()
	hadLink, previous := p.hasLink, p.membership
	// A handover loses no message, so it needs no comparison.
	if p.hasLink = len(r.config.Network.ListLinkedDrones()) > 0 || hadLink && r.config.Network.IsHandingOver(); !p.hasLink {
		r.scheduleNearby()
		return
	}
	posts, interval := contacts.ListCommandPosts(), r.getRoundInterval()
	p.membership = r.getMembership(r.self)
	if isNewMember := !slices.Equal(previous.Present, p.membership.Present); isNewMember || !hadLink {
		delay := r.drawStartDelay()
		peers := slices.Clone(posts)
		if isNewMember {
			others := r.listTeamMates(contacts)
			if r.isPost(r.self) || len(contacts.Contacts) <= startPeerCount {
				others = append(others, event.ListMembers(contacts, event.All)...)
			} else if len(posts) > 0 { // the events of a team alone are rare, and come with its rounds
				others = nil
			}
			peers = append(peers, others[:min(len(others), startPeerCount)]...)
		}
		for _, peer := range peers {
			r.schedule(peer, delay)
		}
		p.nextRoundAt = now + delay + interval/2 + time.Duration(r.config.Environment.Random.Int64N(int64(interval/2)))
	}
	if r.isPost(r.self) && now >= p.nextPostRoundAt {
		p.nextPostRoundAt = now + postInterval
		for _, post := range posts {
			r.schedule(post, 0)
		}
	}
	if now < p.nextRoundAt {
		return
	}
	p.nextRoundAt, p.roundCount = now+interval, p.roundCount+1
	if len(posts) > 0 {
		r.schedule(posts[(p.roundCount+r.self.Index())%len(posts)], 0)
	}
	if len(p.turns) == 0 {
		p.turns = r.listTurns(contacts)
	}
	if len(p.turns) > 0 {
		r.schedule(p.turns[0], 0)
		p.turns = p.turns[1:]
	}
	p.hasPostAnswered = false
}

// listTurns returns, in random order, the members of the private sets, and the team if no post answers.
func (r *Replica) listTurns(contacts *roster.Roster) (turns []mesh.NodeID) {
	if !r.repair.hasPostAnswered {
		turns = r.listTeamMates(contacts)
	}
	for _, scope := range r.sets.privateScopes {
		turns = append(turns, event.ListMembers(contacts, scope)...)
	}
	turns = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(turns))), func(id mesh.NodeID) bool { return id == r.self || r.isPost(id) })
	r.config.Environment.Random.Shuffle(len(turns), func(i, j int) { turns[i], turns[j] = turns[j], turns[i] })
	return turns
}

// AskEverybody compares the sets with every handheld now, instead of waiting for its round. It also checks the stored indexes.
func (r *Replica) AskEverybody() {
	r.startScrub()
	r.scheduleEverybody()
	r.advanceSessions()
}

func (r *Replica) scheduleEverybody() {
	r.repair.hasAskedEverybody = true
	for _, contact := range r.config.GetRoster().Contacts {
		r.schedule(contact.ID, 0)
	}
}

// scheduleFollowUp takes each new event, and starts the comparisons that it shows to be needed.
func (r *Replica) scheduleFollowUp(step *input, t *transaction) {
	added := step.record
	if step.peer != 0 && !r.repair.hasAskedEverybody && r.isPost(r.self) && added.SentAt.Before(r.repair.startedAt) {
		r.scheduleEverybody() // this post's disk is blank or old
	}
	if !added.IsDecision() || !event.Intersects(r.getMembership(r.self).Present, event.ParseScope(added.AssigneeAddress)) {
		return
	}
	if slices.ContainsFunc(added.ListSubjects(), func(id message.ID) bool { return t.events[id] == nil }) {
		// The delay lets the peer write the assignment, after which it offers the roots.
		r.schedule(cmp.Or(step.peer, added.GetAuthor()), idleInterval)
	}
}

// advanceSessions starts the sessions that are due, and continues those that run.
func (r *Replica) advanceSessions() {
	p, now := &r.repair, r.getNow()
	for peer, dueAt := range p.dueAt.All() {
		if !p.hasLink && !r.isNearby(peer) || !r.sets.isLoaded() || p.sessions.Len() >= maxSessionCount && !r.isPost(peer) {
			continue
		}
		if now >= dueAt && !p.sessions.Has(peer) {
			if p.dueAt.Delete(peer); r.shouldPostpone() {
				r.schedule(peer, time.Duration(r.config.Environment.Random.Int64N(int64(r.getRoundInterval()))))
			} else if r.shouldDefer() {
				r.schedule(peer, time.Duration(r.config.Environment.Random.Int64N(int64(r.config.Environment.Deferral))))
			} else {
				r.startSession(peer)
			}
		}
	}
	for _, current := range p.sessions.All() {
		r.advanceSession(current)
	}
	p.syncer.Tick()
	if p.sessions.Len() > 0 && !p.isTickScheduled {
		p.isTickScheduled = true
		r.config.After(busyInterval, func() {
			p.isTickScheduled = false
			r.advanceSessions()
		})
	}
}

// shouldPostpone holds for nearly all comparisons of a rescuer during a mass mayday on a shared channel. The posts then have hundreds of
// maydays that are still on their way to all hands, and would send them to each handheld that asks.
func (r *Replica) shouldPostpone() bool {
	const comparisonsPerStart = 256 // so that an endless burst stops no repair
	return r.config.Network.IsInBroadcastBurst() && !r.isPost(r.self) && r.config.Environment.Random.IntN(comparisonsPerStart) > 0
}

// shouldDefer holds for most comparisons of a rescuer on a congested mesh. They would fetch the events of the messages that
// flow control delays.
func (r *Replica) shouldDefer() bool {
	const comparisonsPerStart = 8
	return r.config.Environment.Deferral > 0 && !r.isPost(r.self) && r.config.Environment.Random.IntN(comparisonsPerStart) > 0
}

// endSession lets the next command post stand in for one that did not answer.
func (r *Replica) endSession(ended *session) {
	p := &r.repair
	p.sessions.Delete(ended.peer)
	r.recordComparison(ended)
	posts := r.config.GetRoster().ListCommandPosts()
	index := slices.Index(posts, ended.peer)
	switch {
	case !ended.hasFailed:
		r.config.Environment.Counters["mission_repairs"]++
		p.hasPostAnswered = p.hasPostAnswered || index >= 0
	case index >= 0 && !p.hasPostAnswered && !r.isPost(r.self):
		r.schedule(posts[(index+1)%len(posts)], r.getRoundInterval()/6)
		fallthrough
	default:
		r.config.Environment.Counters["mission_failed_repairs"]++
	}
}
