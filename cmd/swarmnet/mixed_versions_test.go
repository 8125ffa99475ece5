package main

import (
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/testbed/knownissue"
	"github.com/vuhara/swarmnet/internal/testbed/loopback"
)

// previousRelease is the commit of the last release with packet version 4.
const previousRelease = "f086509"

// buildPreviousRelease returns the path of the binary of previousRelease. It skips t if the Git history lacks that commit.
func buildPreviousRelease(t *testing.T) string {
	directory := t.TempDir()
	output, err := exec.CommandContext(t.Context(), "git", "-C", "../..", "archive", "--output", directory+"/source.tar", previousRelease).CombinedOutput()
	if err != nil {
		t.Skipf("needs the commit %s: %v: %s", previousRelease, err, output)
	}
	build := exec.CommandContext(t.Context(), "sh", "-c", "tar -xf source.tar && go build -trimpath -buildvcs=false ./cmd/swarmnet")
	build.Dir = directory
	output, err = build.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return directory + "/swarmnet"
}

func TestKnownIssueMaydayDoesNotCrossPacketVersions(t *testing.T) {
	knownissue.Expect(t, "during an upgrade, old and new devices form two networks")
	addresses := loopback.ReserveAddresses(t, 7)
	upgraded := recordedMission{newSwarmnetRunner(t, ""), addresses[:4], addresses[4:]}
	previous := upgraded
	previous.executable = buildPreviousRelease(t)
	previous.runSuccessfully("init", "--origin=-6.16,35.75", "--drones=4", "--handhelds=3")
	for index := range 2 {
		previous.startDrone(index)
		upgraded.startDrone(2 + index)
	}
	sender, previousRecipient, upgradedRecipient := previous.startHandheld(0), previous.startHandheld(1), upgraded.startHandheld(2)
	content, err := client.NewContent(client.Mayday{Text: "trapped"})
	require.NoError(t, err)
	_, err = sender.SendMessage(t.Context(), client.MessageRequest{To: []string{client.AddressAllHands}, Content: content})
	require.NoError(t, err)
	waitForMayday := func(recipient *client.Handheld, name string) {
		page, err := recipient.ReadInbox(t.Context(), client.InboxQuery{Wait: 20 * time.Second})
		require.NoError(t, err)
		require.NotEmpty(t, page.Deliveries, "the %s handheld has no mayday", name)
		require.Equal(t, client.ContentTypeMayday, page.Deliveries[0].ContentType)
	}
	waitForMayday(previousRecipient, "old")
	waitForMayday(upgradedRecipient, "upgraded")
}
