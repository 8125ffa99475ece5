package assembly

import (
	"encoding/json"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/protocol/attachment"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/protocol/presence"
	"github.com/vuhara/swarmnet/internal/protocol/telemetry"
	"github.com/vuhara/swarmnet/internal/store"
)

// Handheld is a handheld. All its methods, and those of its fields, run on the event loop.
type Handheld struct {
	*Stack
	Jobs        *job.Requester
	Messages    *message.Endpoint
	Attachments *attachment.Endpoint
	Presence    *presence.Table
	// Telemetry is nil unless the handheld is a command post.
	Telemetry *telemetry.Collector
	sampler   *telemetry.Sampler
}

// NewHandheld builds a handheld and recovers its ledger, outbox and inbox from config.Store.
func NewHandheld(config Config) (*Handheld, error) {
	environment := config.Environment
	config.Store = wakingStore{config.Store, environment}
	if err := job.MigrateRecords(config.Store); err != nil {
		return nil, err
	}
	store.StartRun(environment, config.Store)
	layers, err := NewStack(config)
	if err != nil {
		return nil, err
	}
	n := &Handheld{Stack: layers}
	n.Jobs = job.NewRequester(job.RequesterConfig{
		Environment: environment, Network: n.Router, Transfers: n.Transfers, Store: config.Store,
		Tuning: config.Tuning.Job, IsRevoked: config.Keyring.IsRevoked,
	})
	n.sampler = telemetry.NewSampler(environment, n.Router)
	n.Jobs.Observe(n.sampler.RecordJob)
	if config.Keyring.GetSelf().Role == identity.RoleCommandPost {
		n.Telemetry = telemetry.NewCollector(telemetry.CollectorConfig{
			Environment: environment, Network: n.Router, Keyring: config.Keyring, Navigator: config.Navigator, Tuning: config.Tuning.Telemetry,
		})
	}
	n.Presence = presence.NewTable(presence.Config{Environment: environment, Network: n.Router, Navigator: config.Navigator})
	if config.Keyring.GetSelf().Role != identity.RoleCommandPost { // a post in another partition would miss the maydays of its own
		n.Router.SetUnanswered(func() (time.Duration, bool) { return n.Messages.FindUnanswered() })
	}
	n.Attachments = attachment.NewEndpoint(attachment.EndpointConfig{
		Environment: environment, Network: n.Router, Transfers: n.Transfers, Keyring: config.Keyring, Store: config.Store, Tuning: config.Tuning.Attachment,
		GetPathDelay: func() time.Duration { return n.Messages.GetFeedbackTimeout() }, ListDirectPeers: n.Router.ListDirectPeers,
	})
	n.Messages, err = message.NewEndpoint(message.EndpointConfig{
		Environment: environment, Network: n.Router, Keyring: config.Keyring, Store: config.Store, Tuning: config.Tuning.Message,
		PriorityContentType: client.ContentTypeSurvivor, MayLackGroupKey: n.bulletins.MayDronesLackSealingKey,
		FindOriginal: findOriginalMayday,
	})
	return n, err
}

// Tick implements mesh.Node.
func (n *Handheld) Tick() {
	n.BeginTick()
	n.Jobs.Tick()
	n.Messages.Tick()
	n.Attachments.Tick()
	n.Presence.Tick()
	n.sampler.Tick()
	if n.Telemetry != nil {
		n.Telemetry.Tick()
	}
	n.EndTick()
}

// findOriginalMayday implements message.EndpointConfig.FindOriginal.
func findOriginalMayday(body []byte) (message.ID, bool) {
	var mayday client.Mayday
	if json.Unmarshal(body, &mayday) != nil {
		return message.ID{}, false
	}
	original, err := message.ParseID(mayday.RepeatOf)
	return original, err == nil
}
