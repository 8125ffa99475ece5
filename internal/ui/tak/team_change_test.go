package tak

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/mission/incident"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
)

func TestClosureReachesAFormerMemberOfTheReportingOrAssignedTeam(t *testing.T) {
	for name, sender := range map[string]string{"reporting": inprocess.Alpha2, "assigned": inprocess.Bravo1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			swarm := inprocess.Start(t, inprocess.Options{})
			ctx, post, moved := inprocess.NewContext(t), swarm.GetHandheld(inprocess.CommandPost), swarm.GetHandheld(inprocess.Alpha1)
			content, err := client.NewContent(newFinding("j", "", 0, 0.9))
			require.NoError(t, err)
			sent, err := swarm.Connect(sender).SendMessage(ctx, client.MessageRequest{To: []string{client.AddressCommandPost, "Alpha"}, Content: content})
			require.NoError(t, err)
			_, err = swarm.Connect(sender).AwaitMessage(ctx, sent.ID, client.MessageDelivered)
			require.NoError(t, err)
			d := connectDevice(t, startGateway(t, swarm, inprocess.Alpha1), "first")
			d.expectEvent(typeSpotMarker)
			if name == "assigned" {
				_, err = swarm.Server.GetIncidentLog(post).Respond(ctx, incident.ResponseRequest{Incident: sent.ID, Status: client.ResponseAssigned, Assignee: new("Alpha")}, "")
				require.NoError(t, err)
			}
			swarm.ChangeTeam(inprocess.Alpha1, "Charlie")
			require.Eventually(t, func() bool { return moved.GetContact().Team == "Charlie" }, inprocess.Timeout, 10*time.Millisecond)
			_, err = swarm.Server.GetIncidentLog(post).Respond(ctx, incident.ResponseRequest{Incident: sent.ID, Status: client.ResponseClosed}, "")
			require.NoError(t, err)
			d.expectEvent(typeDelete)
		})
	}
}
