package console

import (
	"bytes"
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/incident"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/store"
)

var (
	historyCount     = flag.Uint64("histories", 24, "the number of random histories")
	firstHistorySeed = flag.Uint64("first-history", 0, "the seed of the first random history")
)

const operationCount = 200

var (
	teams         = []string{"north", "south", "east"}
	secretPattern = regexp.MustCompile(`secret-\d+-`)
)

// root is what the history knows of an event that one of its operations has sent.
type root struct {
	id        message.ID
	phone     string
	callsign  string   // of its handheld, which a replacement shares
	holder    int      // of phone: the number of earlier persons with that callsign on its handheld and those that it has replaced
	addresses []string // "all", "command-post", "team:" and a name, or a person's address
	secret    string   // occurs in its body, and in no other event
	isCancel  bool
	isMayday  bool
	// hasDefaultAudience is set for a report without addresses, which every person of its handheld reads.
	hasDefaultAudience bool
	// knownIDs holds, for a cancellation, the maydays of its person that the handheld showed.
	knownIDs []string
	// movedTo is the position of a marker's edit without addresses, if its handheld showed another one.
	movedTo *client.Position
}

func (r *root) hasSamePerson(other *root) bool {
	return r.id.Sender.ID == other.id.Sender.ID && r.phone == other.phone && r.holder == other.holder
}

// mayCancel reports whether r is a cancellation by the person of mayday, on its handheld or on a replacement.
func (r *root) mayCancel(mayday *root) bool {
	return r.isCancel && r.callsign == mayday.callsign && r.id.Sender.ID >= mayday.id.Sender.ID && r.phone == mayday.phone && r.holder == mayday.holder
}

// history is a random sequence of operations on a mission, each taken from its author's view at the time.
type history struct {
	*mission
	random  *rand.Rand
	roots   []*root // in the true order
	jobIDs  map[mesh.NodeID][]string
	backups map[*commandPost]func()
	nextID  int
	// holders holds the root.holder of the present person of each handheld's phone.
	holders map[mesh.NodeID]int
	// operationIndexes holds the operation during which each message was sent.
	operationIndexes map[message.ID]int
	cursorCheckers   map[*incident.Log]*cursorChecker
	trace            []string // each line begins with the index of its operation

	mutex    sync.Mutex // guards the remaining fields
	lossRate float64
	loss     *rand.Rand
	received map[mesh.NodeID]map[string]bool // the secrets in the datagrams that each handheld got
}

func pickItem[T any](random *rand.Rand, items []T) T { return items[random.IntN(len(items))] }

// TestRandomHistoriesConverge runs three command posts and five rescuers through lost, restored, full and damaged disks,
// revocations, team moves, outdated rosters, reused callsigns, wrong clocks, partitions and lost datagrams.
func TestRandomHistoriesConverge(t *testing.T) {
	for offset := range *historyCount {
		seed := *firstHistorySeed + offset
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				h := newHistory(t, seed)
				defer h.logFailure()
				for index := range operationCount {
					h.runOperation(index)
					h.recordSentMessages(index)
					h.deliverRandomly()
				}
				h.heal()
				h.check()
			})
		})
	}
}

// logFailure lists the operations and the events of a failed history.
func (h *history) logFailure() {
	if !h.t.Failed() {
		return
	}
	h.recordSentMessages(operationCount)
	holders := map[message.ID][]string{}
	for _, p := range h.listNodes() {
		records, _ := p.ReadEvents(h.t.Context(), slices.Collect(maps.Keys(h.operationIndexes))) // a read error only shortens the log
		for _, record := range records {
			holders[record.ID] = append(holders[record.ID], p.self.String())
		}
	}
	for _, sent := range h.listAllSent() {
		if e := event.ReadRecord(wire.NewReader(sent.Event)); sent.Event != nil {
			h.trace = append(h.trace, fmt.Sprintf("%03d sent %s %s key=%q phone=%q person=%d clock=%d to=%v names=%v except=%v position=%s %v holders=%v", h.operationIndexes[sent.ID],
				e.ID, e.Kind, e.Key, e.Phone, e.PersonID, e.Clock, formatScopes(e.Scopes), e.Names, e.Except, e.PositionID, e.Decision, holders[e.ID]))
		}
	}
	slices.SortStableFunc(h.trace, func(a, b string) int { return cmp.Compare(a[:3], b[:3]) })
	h.t.Logf("%+v\n%s", h.contacts, strings.Join(h.trace, "\n"))
}

func newHistory(t *testing.T, seed uint64) *history {
	configureNode := func(p *commandPost) { p.hasStreams, p.jitter = true, newJitter(seed, p.self) }
	h := &history{
		mission: newConfiguredMission(t, configureNode), random: rand.New(rand.NewPCG(seed, 1)), jobIDs: map[mesh.NodeID][]string{}, backups: map[*commandPost]func(){}, nextID: 8, holders: map[mesh.NodeID]int{},
		loss: rand.New(rand.NewPCG(seed, 2)), received: map[mesh.NodeID]map[string]bool{}, operationIndexes: map[message.ID]int{},
		cursorCheckers: map[*incident.Log]*cursorChecker{},
	}
	h.lossRate = pickItem(h.random, []float64{0, 0.02, 0.2})
	h.checkDatagram = func(_, destination mesh.NodeID, payload []byte) bool {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		if h.received[destination] == nil {
			h.received[destination] = map[string]bool{}
		}
		if bytes.Contains(payload, []byte("secret-")) {
			for _, secret := range secretPattern.FindAll(payload, -1) {
				h.received[destination][string(secret)] = true
			}
		}
		return h.loss.Float64() < h.lossRate
	}
	h.enroll(roster.Contact{ID: mesh.HandheldID(4), Callsign: "h4", Team: "south"})
	h.enroll(roster.Contact{ID: mesh.HandheldID(secondPost), Callsign: "post6", IsCommandPost: true})
	h.enroll(roster.Contact{ID: mesh.HandheldID(7), Callsign: "h7", Team: "east"})
	h.connect(h.listNodes())
	return h
}

func (h *history) pickNode(isPost bool) *commandPost {
	return pickItem(h.random, slices.DeleteFunc(h.listNodes(), func(p *commandPost) bool { return h.getContact(p.self).IsCommandPost != isPost }))
}

// getContact returns the present truth, which the roster of a handheld may lack.
func (h *history) getContact(id mesh.NodeID) roster.Contact {
	return h.contacts[slices.IndexFunc(h.contacts, func(contact roster.Contact) bool { return contact.ID == id })]
}

func (h *history) pickPerson() string {
	return pickItem(h.random, []string{"", "", "Ana@"}) + pickItem(h.random, h.listNodes()).self.String()
}

func (h *history) pickAddresses() []string {
	team := client.AddressTeamPrefix + pickItem(h.random, teams)
	return pickItem(h.random, [][]string{
		{allHands}, {allHands}, {client.AddressCommandPost}, {client.AddressCommandPost, team}, {client.AddressCommandPost, h.pickPerson()},
		{team}, {h.pickPerson()}, {h.pickNode(true).self.String(), h.pickPerson()},
	})
}

// sendRoot does nothing if the roster of sender refuses addresses. None select the default audience.
func (h *history) sendRoot(sender *commandPost, phone string, payload any, secret string, addresses ...string) {
	contacts := sender.GetRoster()
	if _, err := contacts.AddressMessage(contacts.GetPhone(sender.self, phone), addresses); addresses != nil && err != nil {
		return
	}
	sent := &root{callsign: sender.GetContact().Callsign, phone: phone, addresses: addresses, secret: secret}
	if phone != "" {
		sent.holder = h.holders[sender.self]
	}
	if mayday, isMayday := payload.(client.Mayday); isMayday {
		sent.isMayday, sent.isCancel = !mayday.Cancel, mayday.Cancel
	}
	if sent.isCancel {
		for _, record := range listAllIncidents(sender, phone) {
			if record.Kind == fold.KindMayday && record.Address == contacts.GetPhone(sender.self, phone).Address() && h.findRoot(record.ID).holder == sent.holder {
				sent.knownIDs = append(sent.knownIDs, record.MessageIDs...)
			}
		}
	}
	sent.id = event.ParseIDs(h.send(sender, phone, payload, addresses...))[0]
	if sent.hasDefaultAudience = addresses == nil; sent.hasDefaultAudience {
		sent.addresses = []string{client.AddressCommandPost, client.AddressTeamPrefix + sender.GetContact().Team}
	}
	h.roots = append(h.roots, sent)
}

func (h *history) findRoot(id string) *root {
	return h.roots[slices.IndexFunc(h.roots, func(sent *root) bool { return sent.id.String() == id })]
}

// pairAfterLostDisk gives the phone's callsign to a new person or, while it has had only one holder, to that one again.
func (h *history) pairAfterLostDisk(p *commandPost) {
	personID := event.UnidentifiedPerson
	if h.holders[p.self] > 0 || h.random.IntN(2) == 0 {
		personID = h.random.Uint64() | 1
		h.holders[p.self]++
	}
	h.eraseDisk(p)
	p.applyChange(func() { p.phonePersonID = personID })
}

func (h *history) runOperation(index int) {
	synctest.Wait()
	rescuer, post, anybody := h.pickNode(false), h.pickNode(true), pickItem(h.random, h.listNodes())
	phone, secret := pickItem(h.random, []string{"", "", "", "Ana"}), fmt.Sprintf("secret-%d-", index)
	position := getPositionEast(float64(9*h.random.IntN(12)), pickItem(h.random, []float64{2, 5, 12}))
	kind := h.random.IntN(112)
	h.trace = append(h.trace, fmt.Sprintf("%03d kind=%d rescuer=%s post=%s anybody=%s", index, kind, rescuer.self, post.self, anybody.self))
	switch {
	case kind < 12:
		h.sendRoot(rescuer, phone, client.Mayday{Text: secret, Position: pickItem(h.random, []*client.Position{nil, getPositionEast(float64(100*index), 0)})}, secret, h.pickAddresses()...)
	case kind < 17:
		h.sendRoot(rescuer, phone, client.Mayday{Cancel: true}, "", allHands)
	case kind < 33:
		report := newReport(fmt.Sprint("job", index), position)
		report.Batch, report.ImageName, report.ImageDigest = pickItem(h.random, []string{"", "flight"}), secret, fmt.Sprint(h.random.IntN(150))
		h.jobIDs[rescuer.self] = append(h.jobIDs[rescuer.self], report.JobID)
		h.sendRoot(rescuer, "", report, secret, pickItem(h.random, [][]string{nil, nil, nil, h.pickAddresses()})...)
	case kind < 37 && h.jobIDs[rescuer.self] != nil:
		h.sendRoot(rescuer, "", client.SurvivorReport{JobID: pickItem(h.random, h.jobIDs[rescuer.self]), IsWithdrawn: true}, "")
	case kind < 43:
		h.sendRoot(anybody, "", client.Marker{UID: fmt.Sprint(h.random.IntN(2)), Position: position, Remarks: secret, Deleted: h.random.IntN(4) == 0}, secret, h.pickAddresses()...)
		if index%2 == 0 {
			h.sendUnaddressedEdit(rescuer, client.Marker{UID: fmt.Sprint(index / 2 % 2), Position: position, Remarks: fmt.Sprintf("secret-%d-", operationCount+index), Deleted: index%3 == 0})
		}
	case kind < 48:
		h.sendRoot(rescuer, phone, secret, secret, h.pickAddresses()...)
	case kind < 74:
		h.respondRandomly(post)
	case kind < 78:
		rescuer.applyChange(func() { rescuer.ownPosition = getPositionEast(float64(-50*index), 0) })
	case kind < 80:
		h.eraseDisk(anybody)
	case kind < 83:
		h.backups[anybody] = h.createBackup(anybody)
	case kind < 86 && h.backups[anybody] != nil:
		h.erasedSent = append(h.erasedSent, anybody.listSent()...)
		h.backups[anybody]()
	case kind < 89:
		h.restart(anybody)
		h.clockSteps[anybody.self] += time.Duration(h.random.IntN(5)-3) * time.Hour
	case kind < 92:
		h.changeRoster(func() { h.moveRescuer(rescuer.self.Index(), pickItem(h.random, teams)) })
	case kind < 94:
		h.replaceNode(anybody)
	case kind < 95:
		h.publishRoster()
	case kind < 98:
		h.damageOwnMayday(rescuer, index%2 == 0)
	case kind < 101:
		anybody.applyChange(func() { anybody.writeErr = pickItem(h.random, []error{nil, store.ErrFull}) })
	case kind < 103: // the handheld sends before any repair, with a clock that is behind
		h.clockSteps[rescuer.self] -= 3 * time.Hour
		h.eraseDisk(rescuer)
		h.sendRoot(rescuer, "", client.Mayday{Text: secret, Position: getPositionEast(float64(100*index), 0)}, secret, allHands)
	case kind < 107: // the phone sends before any repair
		h.pairAfterLostDisk(rescuer)
		mayday := client.Mayday{Text: secret, Position: getPositionEast(float64(100*index), 0)}
		if h.random.IntN(3) == 0 {
			mayday, secret = client.Mayday{Cancel: true}, ""
		}
		h.sendRoot(rescuer, "Ana", mayday, secret, allHands)
	default:
		sides := make([][]*commandPost, 3)
		for _, p := range h.listNodes() {
			side := pickItem(h.random, []int{0, 0, 0, 1, 2})
			sides[side] = append(sides[side], p)
		}
		h.connect(sides[:1+h.random.IntN(3)]...)
	}
	time.Sleep(time.Duration(h.random.IntN(4000)) * time.Millisecond)
}

func (h *history) recordSentMessages(operationIndex int) {
	synctest.Wait()
	for _, sent := range h.listAllSent() {
		if _, isRecorded := h.operationIndexes[sent.ID]; !isRecorded {
			h.operationIndexes[sent.ID] = operationIndex
		}
	}
}

// damageOwnMayday damages the record of the latest mayday of sender that every handheld has, and lets sender find that.
// With includesIncidents it also damages the incidents and restarts sender, which must still show that mayday if it was open.
func (h *history) damageOwnMayday(sender *commandPost, includesIncidents bool) {
	for _, sent := range slices.Backward(h.roots) {
		key := getEventKey(sent.id)
		if sent.isMayday && sent.id.Sender.ID == sender.self && !slices.ContainsFunc(h.listNodes(), func(p *commandPost) bool { return p.listKeys(key) == nil }) {
			isShownOpen := func() bool {
				return slices.ContainsFunc(listAllIncidents(sender, sent.phone), func(record *fold.Incident) bool {
					return record.IsOpen() && slices.Contains(record.MessageIDs, sent.id.String())
				})
			}
			isWritten := false
			sender.applyChange(func() { isWritten = sender.writeErr == nil })
			if includesIncidents && isWritten {
				connected := h.radio.Swap(nil)
				time.Sleep(2 * time.Second)                              // ends the repairs and the writes
				wasOpen := isShownOpen() && !isClosedAt(sender, sent.id) // a closed mayday can share the incident of an open one
				h.damageIncidents(sender, key)
				require.True(h.t, !wasOpen || isShownOpen(), "%s hides the damaged mayday %s", sender.self, sent.id)
				h.radio.Store(connected)
			} else {
				sender.setRecordError(key, store.ErrCorrupt)
			}
			require.NoError(h.t, sender.log.RequestCatchUp(h.t.Context()))
			return
		}
	}
}

// isClosedAt reports whether the highest action of p that names the root id is a closure.
func isClosedAt(p *commandPost, id message.ID) bool {
	records, err := p.ReadEvents(p.t.Context(), []message.ID{id})
	require.NoError(p.t, err)
	return isClosedBy(slices.Values(records), id)
}

func isClosedBy(records iter.Seq[*event.Record], id message.ID) bool {
	var winner *event.Record
	for action := range records {
		if action.Kind == event.KindAction && slices.Contains(action.Names, id) && (winner == nil || event.Compare(&action.Event, &winner.Event) > 0) {
			winner = action
		}
	}
	return winner != nil && winner.Status == client.ResponseClosed
}

// changeRoster lets some handhelds keep their roster.
func (h *history) changeRoster(change func()) {
	outdated := map[*commandPost]*roster.Roster{}
	for _, p := range h.listNodes() {
		if h.random.IntN(4) == 0 {
			outdated[p] = p.GetRoster()
		}
	}
	change()
	for p, contacts := range outdated {
		p.laterRoster.Store(contacts)
	}
}

// replaceNode revokes lost, and enrolls another handheld with its role, and with its callsign or a new one.
func (h *history) replaceNode(lost *commandPost) {
	contact := h.getContact(lost.self)
	contact.ID, h.nextID = mesh.HandheldID(h.nextID), h.nextID+1
	contact.Callsign = pickItem(h.random, []string{contact.Callsign, contact.Callsign, contact.ID.String()})
	lost.stop()
	h.revoke(lost.self.Index())
	h.changeRoster(func() {
		p := h.enroll(contact)
		if h.holders[lost.self] > 0 { // as in pairAfterLostDisk, only a callsign's first holder is paired again
			h.holders[p.self] = h.holders[lost.self] + 1
			p.applyChange(func() { p.phonePersonID = uint64(p.self)<<1 | 1 })
		}
	})
	h.connect(h.listNodes())
}

func (h *history) respondRandomly(post *commandPost) {
	require.NoError(h.t, post.log.Refresh(h.t.Context()))
	list, err := post.log.ListIncidents(h.t.Context(), incident.Query{Limit: 12})
	require.NoError(h.t, err)
	records := slices.DeleteFunc(list.Incidents, func(record *fold.Incident) bool {
		return record.IsMarker() || record.State != fold.StateActive
	})
	if len(records) == 0 {
		return
	}
	record := pickItem(h.random, records)
	request := incident.ResponseRequest{Incident: record.ID, Status: pickItem(h.random, append(event.Statuses, client.ResponseAssigned, client.ResponseClosed))}
	if batchID := record.GetBatchID(); request.Status == client.ResponseClosed && batchID != "" && h.random.IntN(2) == 0 {
		_, err := post.log.CloseBatch(h.t.Context(), incident.BatchClosure{Batch: batchID})
		require.NoError(h.t, err)
		return
	}
	if request.Status == client.ResponseAssigned {
		request.Assignee = new(pickItem(h.random, []string{h.pickPerson(), h.pickNode(false).self.String(), client.AddressTeamPrefix + pickItem(h.random, teams)}))
		if _, err := post.GetRoster().AddressMessage(roster.Contact{}, []string{*request.Assignee}); err != nil {
			return
		}
	}
	if _, err = post.log.Respond(h.t.Context(), request, ""); err != nil { // an event may have arrived since the listing
		require.ErrorIs(h.t, err, incident.ErrChanged)
	}
}

// deliverRandomly delivers the first messages of some streams, or the repeat of a mayday that waits in one.
func (h *history) deliverRandomly() {
	for _, pending := range h.listStreams() {
		sender := pending.messages[0].ID.Sender.ID
		if !h.canReach(sender, pending.recipient.self) || !pending.recipient.GetRoster().IsEnrolled(sender) || h.random.IntN(3) == 0 {
			continue
		}
		if sent := pickItem(h.random, pending.messages); sent.ContentType == client.ContentTypeMayday && h.random.IntN(4) == 0 {
			pending.recipient.addDelivery(newRepeat(sent))
			pending.recipient.waitAfterDelivery()
		} else {
			h.deliver(pending.messages[0], pending.recipient)
		}
		if contentType := pending.messages[0].ContentType; contentType != client.ContentTypeSurvivor && contentType != client.ContentTypeMarker {
			h.checkOpenMaydays(pending.recipient)
		}
	}
}

// checkOpenMaydays holds at any moment. It requires that p shows a mayday as ended only if p itself has a
// later cancellation of that person, or a closure of that or a later mayday, and that it shows no mayday whose cancellation it has.
func (h *history) checkOpenMaydays(p *commandPost) {
	synctest.Wait()
	require.NoError(h.t, p.log.Refresh(h.t.Context()))
	h.cursorCheckers[p.log] = cmp.Or(h.cursorCheckers[p.log], &cursorChecker{})
	h.cursorCheckers[p.log].checkCursors(h.t, listAllIncidents(p, ""))
	isOpen, incidentRootIDs := map[string]bool{}, map[string][]string{}
	for _, phone := range []string{"", "Ana"} {
		list, err := p.log.ListIncidents(h.t.Context(), incident.Query{Reader: phone, Kind: fold.KindMayday})
		require.NoError(h.t, err)
		for _, record := range list.Incidents {
			for _, id := range record.MessageIDs {
				isOpen[id], incidentRootIDs[id] = record.IsOpen(), record.MessageIDs
			}
		}
	}
	maydays := slices.DeleteFunc(slices.Clone(h.roots), func(sent *root) bool { return !sent.isMayday && !sent.isCancel })
	var ids []message.ID
	for _, sent := range maydays {
		ids = append(ids, sent.id)
	}
	records, err := p.ReadEvents(h.t.Context(), ids)
	require.NoError(h.t, err)
	isHeld, isClosed, isNamed := map[message.ID]bool{}, map[message.ID]bool{}, map[message.ID]bool{}
	for _, record := range records {
		isHeld[record.ID] = true
		for _, id := range record.Names {
			isClosed[id] = isClosed[id] || record.Status == client.ResponseClosed
			isNamed[id] = isNamed[id] || record.Kind == event.KindCancellation // a handheld repeats a cancellation for a mayday that its disk had lost
		}
	}
	lacksCancellation := func(id string) bool {
		return !slices.ContainsFunc(maydays, func(later *root) bool { return isHeld[later.id] && slices.Contains(later.knownIDs, id) })
	}
	for index, mayday := range maydays {
		switch open, isShown := isOpen[mayday.id.String()]; {
		case !mayday.isMayday || !isShown:
		case open && !isHeld[mayday.id]: // an incident with damaged records is not split, so it is open while one of its maydays is
			require.True(h.t, slices.ContainsFunc(incidentRootIDs[mayday.id.String()], lacksCancellation), "%s shows the damaged and cancelled mayday %s", p.self, mayday.id)
		case open:
			require.True(h.t, lacksCancellation(mayday.id.String()), "%s shows the cancelled mayday %s", p.self, mayday.id)
		default:
			isRepeated := slices.ContainsFunc(maydays[index:], func(later *root) bool { return later.hasSamePerson(mayday) && isNamed[later.id] })
			require.True(h.t, slices.ContainsFunc(maydays[index:], func(later *root) bool {
				return later.mayCancel(mayday) && (isHeld[later.id] || isRepeated) || later.hasSamePerson(mayday) && later.isMayday && isClosed[later.id]
			}), "%s has ended the mayday %s", p.self, mayday.id)
		}
	}
}

// heal ends all faults. Its quiet time spans a round with each other handheld.
func (h *history) heal() {
	h.mutex.Lock()
	h.lossRate = 0
	h.mutex.Unlock()
	for _, p := range h.listNodes() {
		p.applyChange(func() { p.writeErr = nil })
		// Only a read finds damage, and a restart or a restore may have undone what the first one caused.
		_, err := p.ReadEvents(h.t.Context(), slices.Collect(maps.Keys(h.operationIndexes)))
		require.NoError(h.t, err)
	}
	h.publishRoster()
	h.connect(h.listNodes())
	h.settle(5 * time.Minute)
	h.recordSentMessages(operationCount)
}

// isMember reports whether address includes the handheld id now or, with includesPast, at any time. It does not use package event.
func (h *history) isMember(id mesh.NodeID, address string, includesPast bool) bool {
	contact := h.getContact(id)
	if team, isTeam := strings.CutPrefix(address, client.AddressTeamPrefix); isTeam {
		return team != "" && (contact.Team == team || includesPast && slices.Contains(h.teamHistory[id], team))
	}
	if address == allHands || address == client.AddressCommandPost {
		return address == allHands || contact.IsCommandPost
	}
	named, _ := mesh.ParseNodeID(address[strings.LastIndex(address, "@")+1:])
	return h.getContact(named).Callsign == contact.Callsign && named <= id
}

func (h *history) isAnyMember(id mesh.NodeID, addresses []string, includesPast bool) bool {
	return slices.ContainsFunc(addresses, func(address string) bool { return h.isMember(id, address, includesPast) })
}

// oracle decides who may see which event from all that was ever sent.
type oracle struct {
	*history
	sent      map[message.ID]*event.Record
	addresses map[message.ID][]string
	held      map[mesh.NodeID]map[message.ID]*event.Record
	// surviving holds the events that some handheld has and may pass on.
	surviving map[message.ID]*event.Record
}

func formatScopes(scopes []event.Scope) (addresses []string) {
	for _, scope := range scopes {
		addresses = append(addresses, map[event.ScopeKind]string{
			event.ScopeAll: allHands, event.ScopePosts: client.AddressCommandPost, event.ScopeTeam: client.AddressTeamPrefix + scope.Name,
			event.ScopeHandheld: scope.Handheld.String(), event.ScopePerson: scope.Handheld.String(),
		}[scope.Kind])
	}
	return addresses
}

func (h *history) newOracle() *oracle {
	o := &oracle{
		history: h, sent: map[message.ID]*event.Record{}, addresses: map[message.ID][]string{},
		held: map[mesh.NodeID]map[message.ID]*event.Record{}, surviving: map[message.ID]*event.Record{},
	}
	for _, sent := range h.listAllSent() {
		if sent.Event != nil {
			record := event.ReadRecord(wire.NewReader(sent.Event))
			o.sent[record.ID], o.addresses[record.ID] = record, formatScopes(record.Scopes)
		}
	}
	for _, sent := range h.roots { // the operation's own addresses, so that a wrong scope shows
		o.addresses[sent.id] = append(slices.Clone(sent.addresses), sent.id.Sender.ID.String())
	}
	for _, p := range h.listNodes() {
		records, err := p.ReadEvents(h.t.Context(), slices.Collect(maps.Keys(o.sent)))
		require.NoError(h.t, err)
		o.held[p.self] = map[message.ID]*event.Record{}
		for _, record := range records {
			o.held[p.self][record.ID] = record
			if record.Has(event.Status) && o.isAnyMember(p.self, o.addresses[record.ID], true) {
				o.surviving[record.ID] = record
			}
		}
	}
	for id, held := range o.held {
		for _, record := range held {
			isOffered := event.IncludesPosts(record.Scopes) && o.isAnyMember(id, o.addresses[record.ID], true) // by a former member of a team
			if !record.Has(event.Status) && (isOffered || o.mustHaveRoot(id, record)) {
				o.surviving[record.ID] = record
			}
		}
	}
	return o
}

// concerns reports whether status is one of the status events of subject.
func concerns(status, subject *event.Record) bool {
	if status.IsDecision() {
		return slices.Contains(status.Names, subject.ID) || status.PositionID == subject.ID
	}
	return status.Has(event.Status) && !subject.Has(event.Status) && status.GetTopic() == subject.GetTopic() && (status.Kind != event.KindCancellation || status.Cancels(&subject.Event)) &&
		(status.Kind != event.KindMove || subject.Clock < status.Clock)
}

// listAssignees returns everybody whom one of records has assigned to subject, and those whom no later action has replaced.
func listAssignees(records map[message.ID]*event.Record, subject *event.Record) (all, present []string) {
	var decisions []*event.Record
	for _, decision := range records {
		if decision.IsDecision() && concerns(decision, subject) {
			decisions = append(decisions, decision)
		}
	}
	for _, decision := range decisions {
		isReplaced := slices.ContainsFunc(decisions, func(later *event.Record) bool {
			return later.Kind == event.KindAction && (later.Clock > decision.Clock || decision.Kind == event.KindAction && event.Compare(&later.Event, &decision.Event) > 0)
		})
		if decision.AssigneeAddress != "" {
			if all = append(all, decision.AssigneeAddress); !isReplaced && decision.Status != client.ResponseClosed {
				present = append(present, decision.AssigneeAddress)
			}
		}
	}
	return all, present
}

func (o *oracle) mustHaveRoot(id mesh.NodeID, subject *event.Record) bool {
	if o.isAnyMember(id, o.addresses[subject.ID], false) {
		return true
	}
	_, present := listAssignees(o.surviving, subject)
	return o.isAnyMember(id, present, false)
}

// wasEverEntitled reports whether the handheld id was an addressee or an assignee of subject, or has replaced one.
func (o *oracle) wasEverEntitled(id mesh.NodeID, subject *event.Record) bool {
	assignees, _ := listAssignees(o.sent, subject)
	return o.isAnyMember(id, slices.Concat(o.addresses[subject.ID], assignees), true)
}

// listVisible returns the events that p may see: the roots for which it is an addressee or the assignee, those that it got
// while it was, and the status events of all these. Only those who serve an assignee get its updates.
func (o *oracle) listVisible(p *commandPost) map[message.ID]bool {
	isVisible := map[message.ID]bool{}
	for id, record := range o.sent {
		switch {
		case record.Has(event.Status):
			isVisible[id] = isVisible[id] || o.surviving[id] != nil && o.isAnyMember(p.self, o.addresses[id], true)
		case o.surviving[id] != nil && o.mustHaveRoot(p.self, record) || o.held[p.self][id] != nil && o.wasEverEntitled(p.self, record):
			isVisible[id] = true
			assignees, _ := listAssignees(o.surviving, record)
			isShared := event.IncludesPosts(record.Scopes)
			for _, status := range o.surviving {
				isEntitled := o.isAnyMember(p.self, assignees, true)
				if o.isAnyMember(p.self, o.addresses[id], true) {
					isEntitled = status.Kind != event.KindUpdate || status.Has(event.End) || !isShared
				}
				if isEntitled && concerns(status, record) && o.isServed(status, record) && !o.isReplacedDeletion(status) && !o.isOutdatedMove(status, record) {
					isVisible[status.ID] = true
				}
			}
		}
	}
	maps.DeleteFunc(isVisible, func(_ message.ID, value bool) bool { return !value })
	return isVisible
}

// isServed reports whether some handheld has both status and subject. Nobody else can know who may have status.
func (o *oracle) isServed(status, subject *event.Record) bool {
	for _, held := range o.held {
		if held[status.ID] != nil && held[subject.ID] != nil {
			return true
		}
	}
	return false
}

// lazyText is computed only for the message of a failure.
type lazyText func() string

func (f lazyText) String() string { return f() }

// describe lists the events of record and of the incidents in which p shows its roots, and whether p has each.
func (o *oracle) describe(p *commandPost, record *fold.Incident) lazyText {
	return func() string {
		text := fmt.Sprintln(record.ID, record.State, record.Status, record.AssigneeAddress, record.MessageIDs)
		ids := record.MessageIDs
		for _, shown := range listAllIncidents(p, "") {
			if hasCommonMessage(shown, record) {
				text, ids = text+fmt.Sprintln("shown:", shown.State, shown.Status, shown.AssigneeAddress, shown.MessageIDs), slices.Concat(ids, shown.MessageIDs)
			}
		}
		for _, id := range event.ParseIDs(slices.Compact(slices.Sorted(slices.Values(ids)))...) {
			for _, other := range slices.SortedFunc(maps.Values(o.sent), func(a, b *event.Record) int { return event.Compare(&a.Event, &b.Event) }) {
				if other.ID == id || concerns(other, o.sent[id]) {
					text += fmt.Sprintln(other.ID, other.Kind, other.Clock, other.Status, other.AssigneeAddress, other.ActionID, o.addresses[other.ID], "held:", o.held[p.self][other.ID] != nil, "surviving:", o.surviving[other.ID] != nil)
				}
			}
		}
		return text
	}
}

func (h *history) check() {
	o := h.newOracle()
	for _, p := range h.listNodes() {
		o.checkView(p)
		o.checkPrivacy(p)
		o.checkShownMaydays(p)
	}
	o.checkPostsAgree()
	o.checkAssignments()
	o.checkMaydays()
	o.checkMarkers()
	o.checkMovedMarkers()
	o.checkStatusesAgree()
	o.checkShiftLog()
	o.checkExports()
}

func listAllIncidents(p *commandPost, phone string) []*fold.Incident {
	require.NoError(p.t, p.log.Refresh(p.t.Context()))
	list, err := p.log.ListIncidents(p.t.Context(), incident.Query{Reader: phone})
	require.NoError(p.t, err)
	return list.Incidents
}

func encodeByID(t testing.TB, records []*fold.Incident) map[string]string {
	encoded := map[string]string{}
	for _, record := range records {
		copied := *record
		if copied.Revision, copied.Cursor = 0, 0; copied.Batch != nil {
			copied.Batch = new(*copied.Batch)
			copied.Batch.Revision = 0
		}
		value, err := json.Marshal(&copied)
		require.NoError(t, err)
		require.Empty(t, encoded[record.ID], "%s is listed twice", record.ID)
		encoded[record.ID] = string(value)
	}
	return encoded
}

// checkView requires that p has lost nothing, has every event that it may see, and shows exactly their fold.
func (o *oracle) checkView(p *commandPost) {
	held := o.held[p.self]
	for _, sent := range p.listSent() {
		require.True(o.t, sent.Event == nil || held[sent.ID] != nil, "%s lacks its own event %s", p.self, sent.ID)
	}
	for id := range o.listVisible(p) {
		require.NotNil(o.t, held[id], "%s lacks %+v", p.self, o.sent[id].Event)
		hasBody := func(other map[message.ID]*event.Record, otherID mesh.NodeID) bool {
			return other[id] != nil && other[id].Body != nil && o.isAnyMember(otherID, o.addresses[id], false)
		}
		for otherID, other := range o.held {
			require.False(o.t, hasBody(other, otherID) && o.isAnyMember(p.self, o.addresses[id], false) && held[id].Body == nil, "%s lacks the body of %s", p.self, id)
		}
	}
	contacts := p.GetRoster()
	view := fold.Viewpoint{Roster: contacts, Self: p.self, Membership: event.NewMembership(contacts, contacts.ListRevoked(), p.self)}
	folded := fold.Fold(view, slices.Collect(maps.Values(held)))
	for _, phone := range []string{"", "Ana"} {
		var expected []*fold.Incident
		for _, record := range folded {
			if record.Kind != fold.KindReference && fold.HasReader(record.Readers, phone) {
				expected = append(expected, record.RestrictToReader(func(readers []string) bool { return fold.HasReader(readers, phone) }))
			}
		}
		actual := listAllIncidents(p, phone)
		expectedByID, actualByID := encodeByID(o.t, expected), encodeByID(o.t, actual)
		for _, id := range slices.Concat(slices.Collect(maps.Keys(expectedByID)), slices.Collect(maps.Keys(actualByID))) {
			require.Equal(o.t, expectedByID[id], actualByID[id], "%s, phone %q", p.self, phone)
		}
		for _, record := range expected { // checkCursors has the rule by which a log raises it
			require.GreaterOrEqual(o.t, actual[slices.IndexFunc(actual, func(shown *fold.Incident) bool { return shown.ID == record.ID })].Cursor, record.Cursor)
		}
	}
}

// checkPrivacy searches the datagrams, the inbox and the events of p for bodies, and the views of its persons for texts that name another.
func (o *oracle) checkPrivacy(p *commandPost) {
	o.mutex.Lock()
	hasSecret := maps.Clone(o.received[p.self])
	o.mutex.Unlock()
	var stored []byte
	p.applyChange(func() {
		for _, delivery := range p.inbox {
			stored = append(append(stored, delivery.Body...), delivery.Event...)
		}
	})
	for _, record := range o.held[p.self] {
		stored = append(stored, record.Body...)
		require.True(o.t, record.Has(event.Status) || o.wasEverEntitled(p.self, record), "%s has %+v", p.self, record.Event)
	}
	views := map[string][]byte{}
	for _, phone := range []string{"", "Ana"} {
		views[phone], _ = json.Marshal([]any{listAllIncidents(p, phone), p.getAlerts(phone)})
	}
	for _, sent := range o.roots {
		if record := o.sent[sent.id]; sent.secret != "" {
			isEntitled := o.wasEverEntitled(p.self, record)
			require.True(o.t, isEntitled || !hasSecret[sent.secret] && !bytes.Contains(stored, []byte(sent.secret)), "%s got the body of %+v", p.self, record.Event)
			assignees, _ := listAssignees(o.sent, record)
			addresses := slices.Concat(sent.addresses, assignees, []string{record.GetAddress()})
			for phone, view := range views {
				mayRead := slices.ContainsFunc(addresses, func(address string) bool {
					isPerson := address[0] == 'h' || strings.Contains(address, "@")
					return o.isMember(p.self, address, true) && (!isPerson || strings.HasPrefix(address, "Ana@") == (phone == "Ana"))
				})
				isOwnReport := record.Kind == event.KindSighting && sent.hasDefaultAudience && o.isMember(p.self, record.GetAddress(), true)
				require.True(o.t, mayRead || isOwnReport || !bytes.Contains(view, []byte(sent.secret)), "%q of %s reads %s", phone, p.self, o.describe(p, &fold.Incident{MessageIDs: []string{sent.id.String()}}))
			}
		}
	}
}

// checkPostsAgree compares all that the posts show of the incidents for all posts, apart from the times and order of arrival.
func (o *oracle) checkPostsAgree() {
	var expected []string
	for index, post := range slices.DeleteFunc(o.listNodes(), func(p *commandPost) bool { return !p.GetContact().IsCommandPost }) {
		var described []string
		for _, record := range listAllIncidents(post, "") {
			if !record.IsPrivate && record.Kind != fold.KindMarker {
				described = append(described, fmt.Sprint(record.ID, slices.Sorted(slices.Values(record.MessageIDs)), record.State, record.Status, record.AssigneeAddress,
					record.Text, record.GetDestination(), record.Probability, record.DetectionCount, len(record.Actions), "\n"))
			}
		}
		if slices.Sort(described); index == 0 {
			expected = described
		}
		require.Equal(o.t, expected, described, post.self.String())
	}
}

// checkAssignments requires that the assignee of an open incident has all its roots and a card with the post's destination,
// and that nobody has a card for what the posts have ended. A handheld that has only some sightings may group them differently.
func (o *oracle) checkAssignments() {
	records := slices.DeleteFunc(listAllIncidents(o.pickNode(true), ""), func(record *fold.Incident) bool { return record.IsPrivate })
	for _, p := range o.listNodes() {
		cards := listAssignments(p)
		for _, record := range records {
			if !record.IsOpen() || record.Assignee == "" || strings.Contains(record.AssigneeAddress, "@") || !o.isMember(p.self, record.AssigneeAddress, false) {
				continue
			}
			for _, id := range event.ParseIDs(record.MessageIDs...) {
				require.NotNil(o.t, o.held[p.self][id], "%s lacks a root of %s", p.self, o.describe(p, record))
			}
			index := slices.IndexFunc(cards, func(card *fold.Incident) bool { return hasCommonMessage(card, record) })
			require.GreaterOrEqual(o.t, index, 0, "%s has no card for %s", p.self, o.describe(p, record))
			destination := cmp.Or(cards[index].Briefing.SenderPosition, cards[index].Briefing.Position)
			require.False(o.t, record.Kind != fold.KindSurvivor && fold.HasMoved(record.GetDestination(), destination),
				"%s is sent to %v by %s instead of %v by %s for %s", p.self, destination, cards[index].PositionID, record.GetDestination(), record.PositionID, o.describe(p, record))
		}
		for _, card := range cards {
			shown := slices.DeleteFunc(slices.Clone(records), func(record *fold.Incident) bool { return !hasCommonMessage(card, record) })
			require.True(o.t, len(shown) == 0 || slices.ContainsFunc(shown, (*fold.Incident).IsOpen), "%s has a card for the ended %s", p.self, o.describe(p, card))
		}
	}
}

func hasCommonMessage(a, b *fold.Incident) bool {
	return slices.ContainsFunc(a.MessageIDs, func(id string) bool { return slices.Contains(b.MessageIDs, id) })
}

// checkMaydays requires that a mayday has ended only by a cancellation that was really sent later, or by a closure of it or of a later mayday.
// Both must concern the same person, as must all maydays of an incident.
func (o *oracle) checkMaydays() {
	for _, p := range o.listNodes() {
		isOpen := map[string]bool{}
		for _, record := range slices.Concat(listAllIncidents(p, ""), listAllIncidents(p, "Ana")) {
			for _, id := range slices.Concat(record.MessageIDs, record.RootIDs) {
				isOpen[id] = record.IsOpen()
				require.True(o.t, record.Kind != fold.KindMayday || o.findRoot(id).holder == o.findRoot(record.ID).holder, "%s joins two persons in %s", p.self, o.describe(p, record))
			}
		}
		for index, mayday := range o.roots {
			if open, isShown := isOpen[mayday.id.String()]; !mayday.isMayday || !isShown || open {
				continue
			}
			require.True(o.t, slices.ContainsFunc(o.roots[index:], func(later *root) bool {
				isClosed := slices.ContainsFunc(slices.Collect(maps.Values(o.sent)), func(action *event.Record) bool {
					return action.Status == client.ResponseClosed && slices.Contains(action.Names, later.id)
				})
				return later.mayCancel(mayday) || later.hasSamePerson(mayday) && later.isMayday && isClosed
			}), "%s has ended the mayday %s", p.self, mayday.id)
		}
	}
}

// checkShownMaydays does not use the fold. It requires that p shows each mayday that it has to the addressees, that a
// cancellation or a closure ends it, and that an open one has no text or position from before it.
func (o *oracle) checkShownMaydays(p *commandPost) {
	held, records := o.held[p.self], slices.Concat(listAllIncidents(p, ""), listAllIncidents(p, "Ana"))
	isClosed := func(id message.ID) bool { return isClosedBy(maps.Values(held), id) }
	for _, mayday := range o.roots {
		if !mayday.isMayday || held[mayday.id] == nil || !o.isAnyMember(p.self, o.addresses[mayday.id], false) {
			continue
		}
		index := slices.IndexFunc(records, func(record *fold.Incident) bool { return slices.Contains(record.MessageIDs, mayday.id.String()) })
		require.GreaterOrEqual(o.t, index, 0, "%s does not show the mayday %s", p.self, mayday.id)
		record := records[index]
		if !record.IsOpen() {
			continue
		}
		ids := event.ParseIDs(record.MessageIDs...)
		openIDs := slices.DeleteFunc(slices.Clone(ids), isClosed)
		require.NotEmpty(o.t, openIDs, "%s ignores the closure of %s", p.self, o.describe(p, record))
		require.False(o.t, slices.ContainsFunc(o.roots, func(later *root) bool {
			return held[later.id] != nil && slices.Contains(later.knownIDs, mayday.id.String())
		}), "%s ignores the cancellation of %s", p.self, o.describe(p, record))
		compareOperations := func(a, b message.ID) int { return cmp.Compare(o.operationIndexes[a], o.operationIndexes[b]) }
		hasAction := slices.ContainsFunc(record.Actions, func(action fold.Action) bool { return slices.Contains(action.MessageIDs, mayday.id.String()) })
		if !hasAction && len(openIDs) == 1 && openIDs[0] == mayday.id && slices.MaxFunc(ids, compareOperations) == mayday.id {
			require.Equal(o.t, mayday.id, ids[len(ids)-1], "%s shows a closed mayday as the latest of %s", p.self, o.describe(p, record))
		}
		if record.PositionID != (message.ID{}) {
			for _, id := range event.FormatIDs(o.sent[record.PositionID].Names) {
				require.True(o.t, mayday.phone == "" || mayday.holder == o.findRoot(id).holder, "%s shows another person's position for %s", p.self, o.describe(p, record))
			}
			require.LessOrEqual(o.t, compareOperations(slices.MinFunc(ids, compareOperations), record.PositionID), 0, "%s shows a position from before %s", p.self, o.describe(p, record))
		}
	}
}
