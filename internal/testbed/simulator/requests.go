package simulator

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
)

// SubmitJob submits a generated input of sizeBytes at a running handheld. It returns the job's record
// in Index, which later events update.
func (s *Swarm) SubmitJob(requester mesh.NodeID, sizeBytes int, deadline time.Duration, allowLate bool) *history.Job {
	return s.SubmitRequest(requester, sizeBytes, job.Request{Deadline: deadline, AllowLate: allowLate})
}

// SubmitRequest is SubmitJob with every option of request. It sets the kind and the input.
func (s *Swarm) SubmitRequest(requester mesh.NodeID, sizeBytes int, request job.Request) *history.Job {
	target := s.getNode(requester)
	seed := target.machine.random.Uint64()
	request.Kind, request.Input = s.scans.kind, target.machine.shard.inputs.Generate(seed, sizeBytes)
	target.driver.SubmitJob(request, seed, s.Now())
	s.collectEvidence()
	return s.Index.Jobs[len(s.Index.Jobs)-1]
}

// SendMessage sends a message from a running handheld. It returns the message's record in Index, which
// later events update, or nil if the handheld rejected it.
func (s *Swarm) SendMessage(sender mesh.NodeID, request message.Request) *history.Message {
	count := len(s.Index.Messages)
	s.getNode(sender).driver.SendMessage(request, s.Now())
	s.collectEvidence()
	if len(s.Index.Messages) == count {
		return nil
	}
	return s.Index.Messages[count]
}

// SendMayday is SendMessage for a mayday to all hands.
func (s *Swarm) SendMayday(sender mesh.NodeID) *history.Message {
	body := fmt.Appendf(nil, `{"text": "mayday %d"}`, len(s.Index.Messages))
	return s.SendMessage(sender, message.Request{Content: message.Content{Channel: message.AllHands, ContentType: client.ContentTypeMayday, Urgent: true, Body: body}})
}

// PublishVersion gives the node id the bulletin with revision that sets the mission's version. It is lost if the node is down.
func (s *Swarm) PublishVersion(id mesh.NodeID, revision, version int) {
	if _, err := s.GetStack(id).Keyring.ApplyBulletin(s.mission.Authority.SetVersion(revision, version)); err != nil {
		s.addError("%s refuses the bulletin of version %d: %v", id, version, err)
	}
}

// PublishRevocation gives the node id the revocation of a handheld, and the key bulletins of the next epoch.
func (s *Swarm) PublishRevocation(id, revoked mesh.NodeID) {
	keyring := s.GetStack(id).Keyring
	epoch, _ := keyring.GetKeyBulletins()
	_, err := keyring.ApplyBulletin(s.mission.Authority.Revoke(revoked))
	tables, rotationErr := s.mission.Authority.RotateGroupKey(epoch+1, slices.Collect(keyring.All()))
	err = errors.Join(err, rotationErr)
	for _, signed := range tables {
		_, tableErr := keyring.ApplyBulletin(signed)
		err = errors.Join(err, tableErr)
	}
	if err != nil {
		s.addError("%s refuses the revocation of %s: %v", id, revoked, err)
	}
}
