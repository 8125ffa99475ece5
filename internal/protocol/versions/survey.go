package versions

import (
	"cmp"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

const (
	// queryInterval limits a survey to the airtime of about 50 messages a second.
	queryInterval = 20 * time.Millisecond
	// A device that has not answered gets one query in each of roundCount rounds. Each round ends with answerTimeout.
	roundCount    = 3
	answerTimeout = 2 * time.Second
)

// Device is a member of the mission in a survey.
type Device struct {
	ID          mesh.NodeID
	HasAnswered bool
	Answer
}

type survey struct {
	nonce       uint64
	devices     []Device // ascending by ID
	silentCount int
	isRunning   bool

	endedRoundCount int
	nextIndex       int // in devices
	dueAt           time.Duration
}

// StartSurvey asks every member of the mission, this node included, for its versions. It does nothing while a survey is running.
func (a *Agent) StartSurvey() {
	if a.survey != nil && a.survey.isRunning {
		return
	}
	environment := a.config.Environment
	s := &survey{nonce: environment.Random.Uint64(), isRunning: true, dueAt: environment.Clock.Now()}
	for member := range a.config.Keyring.All() {
		s.devices = append(s.devices, Device{ID: member.ID})
	}
	slices.SortFunc(s.devices, func(a, b Device) int { return cmp.Compare(a.ID, b.ID) })
	a.survey, s.silentCount = s, len(s.devices)
	environment.WakeBy(s.dueAt)
}

// GetSurvey returns a copy of the devices of the latest survey in ascending order, which is empty before the first.
func (a *Agent) GetSurvey() (devices []Device, isRunning bool) {
	if a.survey == nil {
		return nil, false
	}
	return slices.Clone(a.survey.devices), a.survey.isRunning
}

func (s *survey) recordAnswer(id mesh.NodeID, answer Answer) {
	index, isFound := slices.BinarySearchFunc(s.devices, id, func(device Device, id mesh.NodeID) int { return cmp.Compare(device.ID, id) })
	if !isFound {
		return
	}
	if !s.devices[index].HasAnswered {
		s.silentCount--
	}
	s.devices[index] = Device{id, true, answer}
	s.isRunning = s.isRunning && s.silentCount > 0
}

func (a *Agent) advanceSurvey() {
	s, now := a.survey, a.config.Environment.Clock.Now()
	if now >= s.dueAt {
		for s.nextIndex < len(s.devices) && s.devices[s.nextIndex].HasAnswered {
			s.nextIndex++
		}
		switch {
		case s.endedRoundCount == roundCount:
			s.isRunning = false
			return
		case s.nextIndex == len(s.devices):
			s.endedRoundCount, s.nextIndex, s.dueAt = s.endedRoundCount+1, 0, now+answerTimeout
		default:
			a.config.Network.Send(s.devices[s.nextIndex].ID, mesh.ProtocolVersions, mesh.ClassMessage, appendQuery(nil, s.nonce))
			s.nextIndex, s.dueAt = s.nextIndex+1, now+queryInterval
		}
	}
	a.config.Environment.WakeBy(s.dueAt)
}
