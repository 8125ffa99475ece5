package event

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/testbed/frozen"
)

func TestFrozenMayday(t *testing.T) {
	mayday := client.Mayday{
		Cancel: true, Text: "trapped", Position: &client.Position{Latitude: -6.16, Longitude: 35.75, UncertaintyM: 5},
		Except: []string{"m-1"}, PositionSource: client.PositionSourcePairedHandheld, RepeatOf: "m-2",
	}
	encoded, err := json.Marshal(mayday)
	require.NoError(t, err)
	body := frozen.CheckBytes(t, "body", encoded)
	var decoded client.Mayday
	require.NoError(t, json.Unmarshal(append([]byte(`{"later_field": 1, `), body[1:]...), &decoded))
	require.Equal(t, mayday, decoded, frozen.Advice)

	getID := func(sequence uint64) message.ID { return message.ID{Sender: frozen.Handheld, Sequence: sequence} }
	keyring := frozen.NewKeyring(t, frozen.Handheld.ID)
	record := Sign(Event{
		ID: getID(300), Kind: KindMayday, Traits: 0x15, Phone: "Anna", Team: "north", SentAt: time.UnixMilli(1_800_000_000_000), PersonID: 400, Clock: 500,
		Scopes: []Scope{All, Posts, NewTeamScope("north"), {Kind: ScopePerson, Handheld: mesh.HandheldID(1), Name: "Ben"}}, Key: "key",
		Names: []message.ID{getID(1)}, Except: []message.ID{getID(2)}, PositionID: getID(3), ContentType: client.ContentTypeMayday, Channel: message.AllHands,
		Decision: Decision{Status: "assigned", Verdict: "confirmed", Assignee: "Ben", AssigneeAddress: "h1", ActionID: getID(4), TeamChangeCount: 2, NoticeDigest: "digest"},
	}, body, keyring)
	frozen.CheckCodec(t, "event", record, func(r *Record) wire.Buffer { return AppendRecord(nil, r, true) }, ReadRecord)
	require.True(t, record.HasValidSignature(keyring))
}
