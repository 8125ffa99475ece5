package workload

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

// Never is the next time of a schedule that has ended.
const Never = time.Duration(math.MaxInt64)

// The random streams that derive from the scenario's seed.
const (
	rankingStream   = 0x72616e6b << 32
	attributeStream = 0x61747472 << 32
	maydayStream    = 0x6d617964 << 32
)

// Operation is one job or message to offer.
type Operation struct {
	At         time.Duration // the scheduled time, since the start of load
	IsJob      bool
	IsMayday   bool
	SizeBytes  int
	Seed       uint64 // of the image or the message body
	Urgent     bool
	Recipient  mesh.NodeID   // of a message; zero for all hands
	Team       []mesh.NodeID // replaces Recipient if it is not empty
	IsReported bool          // the job is one of jobs.report_fraction
	IsNamed    bool          // the job is one of jobs.name_fraction
}

type arrivalKind uint8

const (
	messageArrival arrivalKind = iota
	jobArrival
	allHandsArrival
	maydayArrival
)

// arrivals is the Poisson process of one phase at one handheld.
type arrivals struct {
	kind      arrivalKind
	perS      float64
	next, end time.Duration
	random    *rand.Rand
}

func (a *arrivals) drawNextArrival() {
	gap := scenario.Seconds(a.random.ExpFloat64() / a.perS).Duration()
	if a.next+gap < a.end {
		a.next += gap
	} else {
		a.next = Never
	}
}

// Schedule yields the operations of one handheld in time order.
type Schedule struct {
	plan     *Plan
	handheld mesh.NodeID
	team     []mesh.NodeID
	seeds    *rand.ChaCha8 // of the arrival processes, which must be independent between handhelds
	arrivals []*arrivals
	earliest *arrivals
	// mayday is the handheld's next one, which follows maydayCount others.
	mayday      Operation
	maydayCount int
}

// newEmptySchedule returns a schedule without arrivals, whose randomness derives from seed and subject.
func newEmptySchedule(seed uint64, subject mesh.NodeID) Schedule {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], seed)
	binary.LittleEndian.PutUint32(key[8:], uint32(subject))
	return Schedule{seeds: rand.NewChaCha8(key), earliest: &arrivals{next: Never}, mayday: Operation{At: Never}}
}

// NewSchedule returns the operations of handheld that are scheduled at or after from. They do not
// depend on from, nor on which other schedules exist.
func (p *Plan) NewSchedule(handheld mesh.NodeID, from time.Duration) *Schedule {
	schedule := new(newEmptySchedule(p.scenario.Seed, handheld))
	schedule.plan, schedule.handheld, schedule.team = p, handheld, p.getTeam(handheld)
	schedule.loadNextMayday()
	group := p.scenario.GetHandheldGroup(handheld)
	for _, phase := range p.scenario.Jobs.Phases {
		schedule.addArrivals(jobArrival, phase.PerS*group.JobWeight/p.jobWeightSum, phase.FromS.Duration(), min(phase.ToS.Duration(), p.End))
	}
	for _, phase := range p.scenario.Messages.Phases {
		schedule.addArrivals(messageArrival, phase.PerS*group.MessageWeight/p.messageWeightSum, phase.FromS.Duration(), min(phase.ToS.Duration(), p.End))
	}
	schedule.addArrivals(allHandsArrival, p.scenario.Messages.AllHandsPerS*group.MessageWeight/p.messageWeightSum, 0, p.End)
	for schedule.GetNextTime() < from {
		schedule.takeArrival()
	}
	return schedule
}

// CountOperations returns the number of jobs and messages in the whole schedule of each handheld, by index.
func (p *Plan) CountOperations() []int {
	counts := make([]int, len(p.ranking))
	for index := range counts {
		for schedule := p.NewSchedule(mesh.HandheldID(index), 0); schedule.GetNextTime() != Never; counts[index]++ {
			schedule.takeArrival()
		}
	}
	return counts
}

// AddJobPhase adds job arrivals at this handheld, at perS, from start until end.
func (s *Schedule) AddJobPhase(perS float64, start, end time.Duration) {
	s.addArrivals(jobArrival, perS, start, end)
}

func (s *Schedule) addArrivals(kind arrivalKind, perS float64, start, end time.Duration) {
	if !(perS > 0) { // also NaN, from a weight sum of zero
		return
	}
	added := &arrivals{kind, perS, start, end, rand.New(rand.NewPCG(s.seeds.Uint64(), s.seeds.Uint64()))}
	added.drawNextArrival()
	s.arrivals = append(s.arrivals, added)
	s.findEarliest()
}

func (s *Schedule) findEarliest() {
	for _, candidate := range s.arrivals {
		if candidate.next < s.earliest.next {
			s.earliest = candidate
		}
	}
}

// GetNextTime returns the scheduled time of the next operation, or Never.
func (s *Schedule) GetNextTime() time.Duration { return min(s.earliest.next, s.mayday.At) }

func (s *Schedule) loadNextMayday() {
	s.mayday = s.plan.maydays.getMayday(s.handheld, s.maydayCount)
	if s.mayday.At >= s.plan.End {
		s.mayday.At = Never
	}
}

func (s *Schedule) takeArrival() Operation {
	if mayday := s.mayday; mayday.At < s.earliest.next {
		s.maydayCount++
		s.loadNextMayday()
		return mayday
	}
	operation := Operation{At: s.earliest.next, IsJob: s.earliest.kind == jobArrival, IsMayday: s.earliest.kind == maydayArrival, Seed: s.earliest.random.Uint64()}
	s.earliest.drawNextArrival()
	s.findEarliest()
	return operation
}

// Next removes and returns the next operation. GetNextTime must not be Never.
func (s *Schedule) Next() Operation {
	kind := s.earliest.kind
	operation := s.takeArrival()
	if operation.IsMayday {
		return operation
	}
	random := rand.New(rand.NewPCG(operation.Seed, attributeStream))
	if jobs := &s.plan.scenario.Jobs; operation.IsJob {
		operation.SizeBytes = int(math.Round(1000 * drawValue(jobs.SizeKB, random)))
		operation.Urgent = random.Float64() < jobs.UrgentFraction
		operation.IsReported = random.Float64() < jobs.ReportFraction
		operation.IsNamed = random.Float64() < jobs.NameFraction
		return operation
	}
	messages := &s.plan.scenario.Messages
	operation.SizeBytes = int(drawValue(messages.SizeBytes, random))
	if kind == allHandsArrival {
		operation.SizeBytes, operation.Urgent = min(operation.SizeBytes, message.MaxAllHandsBodyBytes), true
		return operation
	}
	operation.Urgent = random.Float64() < messages.UrgentFraction
	operation.Recipient = s.plan.chooseRecipient(s.handheld, s.team, operation.At, random)
	if random.Float64() < messages.TeamFraction {
		operation.Team = slices.DeleteFunc(slices.Clone(s.team), func(id mesh.NodeID) bool { return id == s.handheld })
	}
	return operation
}

func drawValue(shares []scenario.Share, random *rand.Rand) float64 {
	draw := random.Float64()
	for _, share := range shares {
		draw -= share.Share
		if draw < 0 {
			return share.Value
		}
	}
	return shares[len(shares)-1].Value
}
