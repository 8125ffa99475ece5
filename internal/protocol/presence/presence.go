// Package presence shares each handheld's latest position report with a chosen audience.
//
// Reports are latest-value data: they are never queued, stored or retransmitted. A newer report
// replaces an unsent one, and a periodic refresh repairs loss.
package presence

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

// Limits of a report and of its audience.
const (
	MaxNameBytes    = 64
	MaxAudienceSize = 64
	MaxPhoneCount   = 32
)

const (
	formatVersion = 1
	// minInterval limits how often a handheld transmits, however often it publishes.
	minInterval     = 5 * time.Second
	refreshInterval = 30 * time.Second
	// maxRefreshAge is how long a report is refreshed after its publisher has gone silent.
	maxRefreshAge = 5 * time.Minute
	// maxReports bounds the table. Beyond it the least recently heard report is deleted.
	maxReports = 1 << 15
	// maxCoordinate is more than half of the Earth's circumference, in metres.
	maxCoordinate = 2.1e7
	positionUnit  = 0.1 // metres
)

// ErrInvalidReport is wrapped by the error for a report outside the limits.
var ErrInvalidReport = errors.New("invalid position report")

// Report is the latest position and callsign of one handheld.
type Report struct {
	Node        mesh.NodeID // set on read
	Position    geo.Point
	HasPosition bool
	Callsign    string
	Age         time.Duration // of Position; a read adds the time since publication, without the transit time
	Phones      []Phone
	// Incarnation and Sequence are set on read. Sequence orders the reports of one incarnation.
	Incarnation mesh.Incarnation
	Sequence    uint64
}

// Phone is a phone that is paired with the handheld of a Report.
type Phone struct {
	Callsign     string
	Position     geo.Point
	HasPosition  bool
	UncertaintyM int
	Age          time.Duration // of Position, less Report.Age
	HasContact   bool
	ContactAge   time.Duration // of the phone's latest request to its handheld, less Report.Age
}

// Config holds the dependencies of a Table.
type Config struct {
	Environment *mesh.Environment
	Network     mesh.Network
	Navigator   geo.Navigator
}

// Table publishes this handheld's report and holds the reports that it has received.
type Table struct {
	config           Config
	audience         []mesh.NodeID
	own              entry
	entries          ordered.Map[mesh.NodeID, entry]
	phoneChangeCount int
	// The next transmission is at sendAt, which a publication advances to no earlier than earliestSendAt.
	sendAt, earliestSendAt time.Duration
}

type entry struct {
	report      Report
	incarnation mesh.Incarnation
	sequence    uint64
	publishedAt time.Duration // by the local clock
}

// NewTable registers a Table with config.Network. It transmits nothing before Publish.
func NewTable(config Config) *Table {
	table := &Table{config: config, sendAt: mesh.Never}
	config.Network.Handle(mesh.ProtocolPresence, table.handleDatagram)
	return table
}

// SetAudience selects who gets this handheld's reports: the first MaxAudienceSize entries of audience,
// without the handheld itself.
func (t *Table) SetAudience(audience []mesh.NodeID) {
	t.audience = slices.DeleteFunc(slices.Clone(audience[:min(len(audience), MaxAudienceSize)]), func(id mesh.NodeID) bool {
		return id == t.config.Environment.Self.ID
	})
}

// Publish replaces this handheld's report. Without report.HasPosition, the current GPS fix is used.
func (t *Table) Publish(report Report) error {
	if !report.HasPosition {
		fix := t.config.Navigator.GetFix()
		report.Position, report.HasPosition = fix.Position, fix.Valid
	}
	if err := report.validate(); err != nil {
		return err
	}
	t.own = entry{report: report, sequence: t.own.sequence + 1, publishedAt: t.config.Environment.Clock.Now()}
	t.sendAt = t.earliestSendAt
	return nil
}

func (r Report) validate() error {
	for _, phone := range r.Phones {
		if err := (Report{Callsign: phone.Callsign, Position: phone.Position}).validate(); err != nil {
			return err
		}
	}
	switch {
	case len(r.Phones) > MaxPhoneCount:
		return fmt.Errorf("%w: %d phones, expected at most %d", ErrInvalidReport, len(r.Phones), MaxPhoneCount)
	case len(r.Callsign) > MaxNameBytes:
		return fmt.Errorf("%w: callsign has %d bytes, expected at most %d", ErrInvalidReport, len(r.Callsign), MaxNameBytes)
	case !(max(math.Abs(r.Position.X), math.Abs(r.Position.Y)) <= maxCoordinate): // also true for NaN
		return fmt.Errorf("%w: position %v is not on Earth", ErrInvalidReport, r.Position)
	}
	return nil
}

// List returns the latest received report of each handheld, in ascending ID order.
func (t *Table) List() []Report {
	reports := make([]Report, 0, t.entries.Len())
	for _, received := range t.entries.All() {
		received.report.Age = t.config.Environment.Clock.Now() - received.publishedAt
		received.report.Incarnation, received.report.Sequence = received.incarnation, received.sequence
		reports = append(reports, received.report)
	}
	slices.SortFunc(reports, func(a, b Report) int { return cmp.Compare(a.Node, b.Node) })
	return reports
}

// GetSequence returns the Report.Sequence of this handheld's latest report, or 0 before the first.
func (t *Table) GetSequence() uint64 { return t.own.sequence }

// GetPhoneChangeCount returns how often a received report has changed the callsigns of its handheld's phones.
func (t *Table) GetPhoneChangeCount() int { return t.phoneChangeCount }

// Tick transmits this handheld's report when it is due.
func (t *Table) Tick() {
	if t.sendAt == mesh.Never {
		return
	}
	now := t.config.Environment.Clock.Now()
	if now < t.sendAt {
		return
	}
	age, report := now-t.own.publishedAt, t.own.report
	if age > maxRefreshAge {
		t.sendAt = mesh.Never
		return
	}
	datagram := wire.Buffer{formatVersion}.Uint(t.own.sequence).Duration(age+report.Age).Bool(report.HasPosition).
		Point(report.Position, positionUnit).Text(report.Callsign).Size(len(report.Phones))
	for _, phone := range report.Phones {
		datagram = datagram.Text(phone.Callsign).Bool(phone.HasPosition).Point(phone.Position, positionUnit).Size(phone.UncertaintyM).Duration(phone.Age).
			Bool(phone.HasContact).Duration(phone.ContactAge)
	}
	t.earliestSendAt, t.sendAt = now+minInterval, now+refreshInterval
	for _, recipient := range t.audience {
		if !t.config.Network.Send(recipient, mesh.ProtocolPresence, mesh.ClassDeferred, datagram) {
			t.sendAt = t.earliestSendAt
		}
	}
}

func (t *Table) handleDatagram(origin mesh.Peer, payload []byte) {
	reader := wire.NewReader(payload)
	version, sequence := reader.Byte(), reader.Uint()
	report := Report{
		Node: origin.ID, Age: reader.Duration(), HasPosition: reader.Bool(),
		Position: reader.Point(positionUnit), Callsign: reader.Text(),
	}
	for count := reader.Size(); len(report.Phones) < count && reader.Err() == nil; {
		report.Phones = append(report.Phones, Phone{
			Callsign: reader.Text(), HasPosition: reader.Bool(), Position: reader.Point(positionUnit), UncertaintyM: reader.Size(), Age: reader.Duration(),
			HasContact: reader.Bool(), ContactAge: reader.Duration(),
		})
	}
	if reader.Err() != nil || version != formatVersion || report.Age < 0 || report.validate() != nil {
		t.config.Environment.CountUnreadable("presence_malformed")
		return
	}
	// Incarnations are unordered. A delayed report of an earlier one lasts until the next refresh.
	if known := t.entries.Get(origin.ID); known.incarnation == origin.Incarnation && known.sequence >= sequence {
		return
	}
	if !slices.EqualFunc(t.entries.Get(origin.ID).report.Phones, report.Phones, func(a, b Phone) bool { return a.Callsign == b.Callsign }) {
		t.phoneChangeCount++
	}
	t.entries.Delete(origin.ID)
	t.entries.Set(origin.ID, entry{report, origin.Incarnation, sequence, t.config.Environment.Clock.Now() - report.Age})
	t.entries.Trim(maxReports, nil)
}
