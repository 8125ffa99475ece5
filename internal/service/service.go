// Package service is the goroutine-safe layer over the handhelds of one process. The HTTP API, the
// TAK gateway and the load generator all enter through it.
//
// All state belongs to the event loop. Exported methods move their work onto the loop, and must not
// be called from it unless their comment allows that.
package service

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/mission/replica"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/net/direct"
	"github.com/vuhara/swarmnet/internal/node/assembly"
	"github.com/vuhara/swarmnet/internal/protocol/attachment"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/protocol/presence"
	"github.com/vuhara/swarmnet/internal/protocol/versions"
	"github.com/vuhara/swarmnet/internal/store"
)

const rosterRefreshInterval = time.Second

// ErrNotFound is wrapped by the error for an unknown handheld, job, message or preview.
var ErrNotFound = errors.New("not found")

// Loop is the part of host.Loop that the service uses.
type Loop interface {
	Post(function func())
	Call(ctx context.Context, function func()) error
	After(delay time.Duration, function func())
	Offload(work, done func())
}

// Jobs is the part of job.Requester that the service uses.
type Jobs interface {
	Submit(job.Request) (job.Status, error)
	CompleteLocally(job.ID, job.LocalExecution)
	IsShedByLag(job.Request) bool
	IsDurable(job.ID) bool
	Find(id string) (job.Status, error)
	FindByKey(key string) (job.Status, error)
	ReadKeys() iter.Seq2[string, error]
	Read(beforeID string) (iter.Seq2[job.Status, error], error)
	GetOpenJobs() iter.Seq2[job.Status, []byte]
	GetOpenCount() int
	Observe(func(job.Status))
	ObserveDelays(func(job.ID))
	HandleCorrections(func(final job.Status, correction job.Correction, confirm func()))
}

// Messages is the part of message.Endpoint that the service uses.
type Messages interface {
	Send(message.Request) (message.Status, error)
	ReadStatus(id string) (message.Status, error)
	GetByKey(key string) (message.Status, bool)
	SelectSent(sequence uint64) iter.Seq2[message.Status, error]
	GetOpenCount() int
	Observe(func(message.Status))
	ObserveInbox(func(message.Delivery))
	SelectInbox(start uint64, isDescending bool) iter.Seq2[message.Delivery, error]
	SetNoticeBuilder(message.NoticeBuilder)
	SetLossNoticeBuilder(message.NoticeBuilder)
	SetRepeatBuilder(message.RepeatBuilder)
	ResolveCursor(reader string, after uint64) (cursor uint64, hasGap bool)
	IsCursorIssued(cursor uint64) bool
	SetReaders(func(message.Delivery) []string)
	SetFormerReaders(func(message.Delivery) []string)
	SetOptionalReaders(listReaders func(message.Delivery) []string, hasBodyCopy func(message.Delivery) bool)
	Acknowledge(reader string, cursor uint64)
	AcknowledgeDurably(reader string, cursor uint64, done func(error))
	GetReadCursor(reader string) uint64
	GetInboxRange() (evicted, last uint64)
	GetFeedbackTimeout() time.Duration
	GetCarriedCount() int
}

// Links is the part of route.Router that the service uses.
type Links interface {
	GetDroneLinks() []mesh.Link
	GetUplink() direct.Uplink
	ListDirectPeers() []mesh.NodeID
}

// Member is one handheld of the process.
type Member struct {
	ID          mesh.NodeID
	Environment *mesh.Environment
	Jobs        Jobs
	Messages    Messages
	Attachments *attachment.Endpoint
	Links       Links
	Versions    *versions.Agent
	Network     replica.Network
	Signer      event.Signer // the handheld's own keyring
	Navigator   geo.Navigator
	// Presence shares the handheld's position with its team and the command post. It is nil in a
	// benchmark, whose scenario defines all of the load.
	Presence *presence.Table
	// Store is the handheld's own store, so that the service's writes are ordered with those of Jobs
	// and Messages. The service's keys start with "service/".
	Store store.Store
}

// NewMember returns the Member of node, which was built from config. Its Presence is nil.
func NewMember(config assembly.Config, node *assembly.Handheld) Member {
	return Member{
		ID: config.Environment.Self.ID, Environment: config.Environment, Jobs: node.Jobs, Messages: node.Messages,
		Attachments: node.Attachments, Links: node.Router, Network: node.Router, Signer: node.Keyring, Navigator: config.Navigator, Store: config.Store,
		Versions: node.Versions,
	}
}

// Observer receives the events of every handheld on the event loop. Nil fields are skipped.
type Observer struct {
	OnJob        func(handheld mesh.NodeID, status job.Status)                        // see job.Requester.Observe
	OnSent       func(handheld mesh.NodeID, status message.Status)                    // see message.Endpoint.Observe
	OnDelivery   func(handheld mesh.NodeID, delivery message.Delivery)                // see message.Endpoint.ObserveInbox
	OnAttachment func(handheld mesh.NodeID, id attachment.ID, event attachment.Event) // see attachment.Endpoint.Observe
	// OnReport is called when the outbox has taken the survivor report of a job, or has found it by its key.
	OnReport func(handheld mesh.NodeID, sent SentReport)
}

// Config holds the dependencies of a Service.
type Config struct {
	Loop Loop
	// Keyring is that of any member. It supplies the roster, with later enrollments and revocations.
	Keyring  *identity.Keyring
	Origin   geo.Origin
	Members  []Member
	Counters mesh.Counters // the map that the loop's nodes share
	Logger   *slog.Logger
	Observer Observer
	// InputCacheBytes bounds the inputs of finished jobs that stay in memory for previews and retries.
	// Zero selects defaultInputCacheBytes.
	InputCacheBytes int
	Imaging         *Imaging     // nil selects DefaultImaging
	LocalScanners   *ScannerPool // may be nil
}

// Service holds the handhelds of one process.
type Service struct {
	config    Config
	handhelds []*Handheld
	roster    atomic.Pointer[roster.Roster]
	// bulletinCount and phoneChangeCount are those of the keyring and the members when roster was built.
	bulletinCount, phoneChangeCount int
	latencies                       latencyHistograms
	// timedSlots and lateSlots admit the preparations of jobs with and without a time limit.
	timedSlots, lateSlots *semaphore.Weighted
	// isLagging is set if the event loop lagged at the latest submission.
	isLagging    atomic.Bool
	preparations prepareGate
	jobKeys      keyFilter
	previews     previewer

	correspondents roster.CorrespondentTable
}

// New registers the service as the observer of every member and resumes unsent survivor reports.
// Call it on the loop, or before the loop runs.
func New(config Config) *Service {
	service := &Service{config: config, latencies: newLatencyHistograms()}
	service.timedSlots, service.lateSlots = semaphore.NewWeighted(maxPreparingCount), semaphore.NewWeighted(maxPreparingCount)
	service.config.Imaging = cmp.Or(config.Imaging, &DefaultImaging)
	service.previews.config = &service.config
	service.pollRoster()
	config.Keyring.ObserveBulletins(func() { config.Loop.After(0, service.refreshRoster) })
	for _, member := range config.Members {
		service.handhelds = append(service.handhelds, newHandheld(service, member))
	}
	service.refreshPhones()
	service.attachScanners()
	return service
}

// GetRoster returns the mission's callsigns and teams. It may be called on the loop.
func (s *Service) GetRoster() *roster.Roster { return s.roster.Load() }

func (s *Service) pollRoster() {
	s.config.Loop.After(rosterRefreshInterval, s.pollRoster)
	s.refreshRoster()
}

// refreshRoster rebuilds the roster after an enrollment, a revocation or a change of phones.
func (s *Service) refreshRoster() {
	keyring, phoneChangeCount := s.config.Keyring, 0
	for _, member := range s.config.Members {
		if member.Presence != nil {
			phoneChangeCount += member.Presence.GetPhoneChangeCount()
		}
	}
	if bulletinCount := len(keyring.GetBulletins()); s.GetRoster() == nil || bulletinCount != s.bulletinCount {
		var contacts []roster.Contact
		for _, certificate := range slices.AppendSeq(keyring.ListRevoked(), keyring.All()) {
			if certificate.ID.IsDrone() {
				contacts = append(contacts, roster.Contact{
					ID: certificate.ID.GetCamera(), Callsign: identity.FormatCameraCallsign(certificate.Callsign), IsRevoked: keyring.IsRevoked(certificate.ID),
				})
			} else {
				contacts = append(contacts, roster.Contact{
					ID: certificate.ID, Callsign: certificate.Callsign, Team: certificate.Team,
					IsCommandPost: certificate.Role == identity.RoleCommandPost, IsRevoked: keyring.IsRevoked(certificate.ID),
				})
			}
		}
		s.bulletinCount = bulletinCount
		s.storeRoster(roster.New(s.config.Origin, contacts).WithTeamHistory(keyring.ListTeamHistory()))
	} else if phoneChangeCount != s.phoneChangeCount {
		s.refreshPhones()
	}
	s.phoneChangeCount = phoneChangeCount
}

func (s *Service) refreshPhones() { s.storeRoster(s.GetRoster()) }

// storeRoster publishes roster with the members' own phones and those that other handhelds have announced.
func (s *Service) storeRoster(roster *roster.Roster) {
	reports := map[mesh.NodeID][]presence.Phone{}
	for _, handheld := range s.handhelds {
		if table := handheld.member.Presence; table != nil {
			for _, report := range table.List() {
				reports[report.Node] = report.Phones
			}
		}
	}
	for _, handheld := range s.handhelds {
		reports[handheld.member.ID] = handheld.Positions.listOwnPhones()
	}
	var phones []message.Phone
	for _, id := range slices.Sorted(maps.Keys(reports)) {
		for _, phone := range reports[id] {
			phones = append(phones, message.Phone{Handheld: id, Callsign: phone.Callsign})
		}
	}
	s.roster.Store(roster.WithPhones(phones, &s.correspondents))
}

// GetHandhelds returns the handhelds in the order of Config.Members. It may be called on the loop.
func (s *Service) GetHandhelds() []*Handheld { return s.handhelds }

// GetHandheld returns the handheld with id, or nil if it is not in this process. It may be called on the loop.
func (s *Service) GetHandheld(id mesh.NodeID) *Handheld {
	for _, handheld := range s.handhelds {
		if handheld.member.ID == id {
			return handheld
		}
	}
	return nil
}

// FindHandheld returns the handheld of this process that has name as its callsign or ID.
func (s *Service) FindHandheld(name string) (*Handheld, error) {
	for _, handheld := range s.handhelds {
		if id := handheld.member.ID; id.IsCamera() && strings.EqualFold(name, id.String()) { // the roster does not list it
			return handheld, nil
		}
	}
	if contact, ok := s.GetRoster().FindContact(name); ok {
		if handheld := s.GetHandheld(contact.ID); handheld != nil {
			return handheld, nil
		}
	}
	return nil, fmt.Errorf("handheld %q %w in this process", name, ErrNotFound)
}

// GetStatuses returns the status of every handheld, in the order of GetHandhelds.
func (s *Service) GetStatuses(ctx context.Context) ([]Status, error) {
	return callOnLoop(ctx, s, func() ([]Status, error) {
		statuses := make([]Status, len(s.handhelds))
		for index, handheld := range s.handhelds {
			statuses[index] = User{Handheld: handheld}.getStatus()
		}
		return statuses, nil
	})
}

// GetSample implements monitor.Source. The process is ready while any of its handhelds hears a drone.
func (s *Service) GetSample(ctx context.Context) (mesh.Sample, error) {
	return callOnLoop(ctx, s, func() (mesh.Sample, error) {
		var coveredCount, jobCount, messageCount int
		for _, handheld := range s.handhelds {
			coveredCount += min(1, len(handheld.member.Links.GetDroneLinks()))
			jobCount += handheld.member.Jobs.GetOpenCount()
			messageCount += handheld.member.Messages.GetOpenCount()
		}
		sample := mesh.Sample{Counters: maps.Clone(s.config.Counters), Gauges: map[string]float64{
			"handhelds":         float64(len(s.handhelds)),
			"covered_handhelds": float64(coveredCount),
			"open_jobs":         float64(jobCount),
			"outbox_messages":   float64(messageCount),
		}}
		sample.Faults, sample.Unreadable = map[string]string{}, mesh.Counters{}
		for _, handheld := range s.handhelds {
			maps.Copy(sample.Faults, handheld.member.Environment.Faults)
			sample.Limitations = append(sample.Limitations, handheld.member.Environment.Limitations...)
			sample.Versions = handheld.member.Environment.Versions
			sample.Unreadable.Add(handheld.member.Environment.Unreadable)
		}
		if coveredCount == 0 {
			sample.NotReady = "no handheld of this process has a link to a drone"
		}
		return sample, nil
	})
}

// callOnLoop runs function on the event loop and returns its results.
func callOnLoop[T any](ctx context.Context, s *Service, function func() (T, error)) (value T, err error) {
	if callErr := s.config.Loop.Call(ctx, func() { value, err = function() }); callErr != nil {
		return value, callErr
	}
	return value, err
}
