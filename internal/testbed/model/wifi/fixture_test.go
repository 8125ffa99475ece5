package wifi

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/testbed/model/channel"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
	"github.com/vuhara/swarmnet/internal/testbed/model/trace"
)

// fixture connects one Hub to the Mediums of a scenario.
type fixture struct {
	t       testing.TB
	now     time.Duration
	model   *channel.Model
	hub     *Hub
	mediums []*Medium
	ports   map[mesh.NodeID]*Port
}

func newModel(t testing.TB, text string) *channel.Model {
	parsed, err := scenario.Parse(text)
	require.NoError(t, err)
	flights, err := trace.Generate(parsed)
	require.NoError(t, err)
	return channel.NewModel(parsed, flights)
}

func newFixture(t testing.TB, model *channel.Model) *fixture {
	f := &fixture{t: t, model: model, ports: map[mesh.NodeID]*Port{}}
	var buffer []byte
	f.hub = NewHub(model, func() time.Duration { return f.now }, func(channelIndex int, record *Record) {
		buffer = record.AppendTo(buffer[:0])
		f.mediums[channelIndex].Accept(buffer)
	})
	for index := range model.Scenario.GetWiFiProfile() {
		f.mediums = append(f.mediums, NewMedium(model, index, func(record *Record) {
			buffer = record.AppendTo(buffer[:0])
			f.hub.Accept(index, buffer)
		}))
	}
	return f
}

func (f *fixture) getPort(id mesh.NodeID) *Port {
	if f.ports[id] == nil {
		f.ports[id] = f.hub.NewPort(id)
	}
	return f.ports[id]
}

func (f *fixture) getMedium(number int) *Medium { return f.mediums[f.hub.profile.FindChannel(number)] }

// configure applies settings to the radio of each node that has their channel.
func (f *fixture) configure(settings radio.Settings, ids ...mesh.NodeID) {
	for _, id := range ids {
		require.NoError(f.t, f.getPort(id).devices[f.getMedium(settings.Channel).channel.Role].Configure(settings))
	}
}

func (f *fixture) advanceTime(duration time.Duration) {
	f.now += duration
	for _, medium := range f.mediums {
		medium.Advance(f.now)
	}
}
