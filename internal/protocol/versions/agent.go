// Package versions keeps a node's mesh.Versions up to date, reports an outdated program as a fault, and lets a handheld
// ask every device which versions it supports. Its datagrams are frozen. See docs/versions.md.
package versions

import (
	"fmt"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/net/formats"
)

// FaultName is the key of an outdated node's fault in mesh.Environment.Faults.
const FaultName = "outdated"

// A later release may append fields to either datagram.
const (
	kindQuery  byte = iota + 1 // the nonce of a survey
	kindAnswer                 // that nonce, and an Answer
)

// maxProgramBytes bounds Answer.Program.
const maxProgramBytes = 128

// Answer is what a device says about itself.
type Answer struct {
	mesh.Versions
	Program string // the version of its program
}

func appendQuery(buffer wire.Buffer, nonce uint64) wire.Buffer {
	return buffer.Byte(kindQuery).Fixed64(nonce)
}

func appendAnswer(buffer wire.Buffer, nonce uint64, a Answer) wire.Buffer {
	return buffer.Byte(kindAnswer).Fixed64(nonce).Size(a.Mission).Size(a.Oldest).Size(a.Newest).Text(a.Program[:min(len(a.Program), maxProgramBytes)])
}

func readAnswer(reader *wire.Reader) Answer {
	return Answer{mesh.Versions{Mission: reader.Size(), Oldest: reader.Size(), Newest: reader.Size()}, string(reader.Raw(reader.Count(maxProgramBytes)))}
}

// Config holds the dependencies of an Agent.
type Config struct {
	Environment *mesh.Environment
	Keyring     *identity.Keyring
	Network     mesh.Network
	Formats     *formats.Table
	Program     string // see Answer
}

// Agent runs on every node.
type Agent struct {
	config Config
	survey *survey // the latest, or nil
}

// NewAgent registers an Agent with config.Network. The keyring must already have the stored bulletins.
func NewAgent(config Config) *Agent {
	a := &Agent{config: config}
	a.updateVersions()
	config.Network.Handle(mesh.ProtocolVersions, a.handleDatagram)
	return a
}

// Tick follows the mission's version, and sends the queries that are due.
func (a *Agent) Tick() {
	if environment := a.config.Environment; environment.Versions.Mission != a.config.Keyring.GetMissionVersion() {
		a.updateVersions()
		environment.Logger.Info("the mission's version has changed", "version", environment.Versions.Mission)
	}
	if a.survey != nil && a.survey.isRunning {
		a.advanceSurvey()
	}
}

func (a *Agent) updateVersions() {
	environment, detail := a.config.Environment, ""
	environment.Versions = a.config.Formats.GetVersions(a.config.Keyring.GetMissionVersion())
	if current := environment.Versions; current.IsOutdated() {
		detail = fmt.Sprintf("this device needs an upgrade: the mission has version %d, and its program supports up to %d. Maydays and texts work, but scans by the swarm do not",
			current.Mission, current.Newest)
	}
	environment.SetFault(FaultName, detail)
}

func (a *Agent) handleDatagram(origin mesh.Peer, payload []byte) {
	reader := wire.NewReader(payload)
	switch kind, nonce := reader.Byte(), reader.Fixed64(); {
	case kind == kindQuery && reader.Err() == nil:
		own := Answer{a.config.Environment.Versions, a.config.Program}
		a.config.Network.Send(origin.ID, mesh.ProtocolVersions, mesh.ClassMessage, appendAnswer(nil, nonce, own))
	case kind == kindAnswer:
		if answer := readAnswer(reader); reader.Err() == nil && a.survey != nil && a.survey.nonce == nonce {
			a.survey.recordAnswer(origin.ID, answer)
		}
	default:
		reader.Fail()
	}
	if reader.Err() != nil {
		a.config.Environment.CountUnreadable("versions_malformed")
	}
}
