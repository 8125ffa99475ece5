package main

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/testbed/loopback"
)

// runAs runs a client command with the profile of the handheld id, and returns its output.
func (m *recordedMission) runAs(id string, arguments ...string) (string, error) {
	command := m.newCommand(arguments...)
	command.Env = append(command.Env, client.ProfileVariable+"="+m.getPath(id+".profile"))
	output, err := command.CombinedOutput()
	return string(output), err
}

// requireRefusedRestore requires an error with expectedText, and that the target does not appear.
func (m *recordedMission) requireRefusedRestore(source, expectedText string) {
	output, err := m.runAs("", "restore", source, "refused")
	require.Error(m, err)
	require.Contains(m, output, expectedText)
	require.NoDirExists(m, m.getPath("refused"))
}

// restoreInSecondMission returns a mission with the same keys, in which only the node id has data, from the backup at source.
func (m *recordedMission) restoreInSecondMission(t *testing.T, source, id string) *recordedMission {
	addresses := loopback.ReserveAddresses(t, 7)
	second := &recordedMission{m.swarmnetRunner, addresses[:3], addresses[3:], map[string]*exec.Cmd{}}
	second.directory = t.TempDir()
	require.NoError(t, os.Symlink(m.getPath("mission"), second.getPath("mission")))
	require.Contains(t, second.runSuccessfully("restore", m.getPath(source), "data/"+id), "Restored")
	return second
}

func TestBackupOfABusyHandheldRestoresItsEarlierMessagesAndUnpairsItsPhones(t *testing.T) {
	m := openRecordedMission(t, "testdata/mission-format-4.tar.gz")
	h0, ctx := m.startHandheld(0), t.Context()
	var sentCount atomic.Int64
	var sender sync.WaitGroup
	sending, stop := context.WithCancel(ctx)
	sendMessage := func() {
		request := client.MessageRequest{To: []string{"h2"}, Content: client.Content{Text: fmt.Sprint("busy ", sentCount.Load())}}
		if _, err := h0.SendMessage(sending, request); err == nil {
			sentCount.Add(1)
		}
	}
	sendMessage()
	sender.Go(func() {
		for sending.Err() == nil && sentCount.Load() < 500 {
			sendMessage()
		}
	})
	earlierCount := sentCount.Load()
	output, err := m.runAs("h0", "backup", "h0.backup")
	stop()
	sender.Wait()
	require.NoError(t, err, output)

	url, phoneToken := readRecord[client.Profile](m, "h0.profile").Endpoints[0].URL, readRecord[client.Pairing](m, "pairing.json").Token
	_, err = client.New(client.Endpoint{URL: url, Token: phoneToken}).OpenBackup(ctx)
	require.ErrorContains(t, err, "the handheld's own token")
	archive, err := os.ReadFile(m.getPath("h0.backup"))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(m.getPath("truncated"), archive[:len(archive)-1], 0o600))
	m.requireRefusedRestore("truncated", "the backup is truncated")
	require.NoError(t, os.WriteFile(m.getPath("damaged"), bytes.Replace(archive, []byte("busy 0"), []byte("busy 1"), 1), 0o600))
	m.requireRefusedRestore("damaged", "fail their checksum")
	m.requireRefusedRestore("image.jpg", "not an archive")
	m.requireRefusedRestore("data/h0", "use swarmnet backup")
	m.requireRefusedRestore("mission", "not a copy of a data directory")
	output, err = m.runAs("", "restore", "h0.backup", "data/h1")
	require.Error(t, err)
	require.Contains(t, output, "is not empty")

	second := m.restoreInSecondMission(t, "h0.backup", "h0")
	restored := second.startHandheld(0)
	endpoint := readRecord[client.Profile](second, "h0.profile").Endpoints[0]
	require.Equal(t, readRecord[client.Profile](m, "h0.profile").Endpoints[0].Token, endpoint.Token)
	require.GreaterOrEqual(t, strings.Count(string(second.fetchOwnerBody("h0", "/v1/handhelds/h0/messages?limit=1000")), "busy "), int(earlierCount))
	body, err := fetchBody(endpoint.URL+"/v1/handhelds/h0/inbox", phoneToken)
	require.NoError(t, err)
	require.Contains(t, string(body), `"status":401`)
	finished, err := restored.AwaitJob(ctx, readRecord[client.Job](m, "finished-job.json").ID)
	require.NoError(t, err)
	require.Equal(t, client.JobSucceeded, finished.State)
}

func TestBackupOfADroneRestoresItsCopies(t *testing.T) {
	m := openRecordedMission(t, "testdata/mission-format-4.tar.gz")
	// A drone recovers all its copies in its first tick, which a request for the metrics can precede.
	awaitCopyCount := func(countCopies func() int) (count int) {
		for deadline := time.Now().Add(upgradeTimeout); count == 0 && time.Now().Before(deadline); {
			count = countCopies()
		}
		return count
	}
	expectedCount := awaitCopyCount(m.startDrone(0))
	require.NotZero(t, expectedCount)
	address := m.waitForMatch(`metrics and health.*"address":"([^"]+)"`, func() ([]byte, error) { return os.ReadFile(m.getPath("d0.log")) })
	_, err := client.New(client.Endpoint{URL: address, Token: "a token of another node"}).OpenBackup(t.Context())
	require.ErrorContains(t, err, "API token")
	m.runSuccessfully("backup", "--api", address, "--token-file", "data/d0/api.token", "d0.backup")
	require.Equal(t, expectedCount, awaitCopyCount(m.restoreInSecondMission(t, "d0.backup", "d0").startDrone(0)))
}

func TestBackupOfAnEarlierReleaseRestoresTheIncidentsAndTasksOfAPost(t *testing.T) {
	m := openRecordedMission(t, "testdata/mission-format-5.tar.gz")
	require.NoError(t, os.RemoveAll(m.getPath("data/h3")))
	m.runSuccessfully("restore", "h3.backup", "data/h3")
	m.startHandheld(3)
	m.checkIncidents()
	m.checkTasks()
}

func TestRestoreTakesACopiedDirectoryOfEveryFormatAndNamesItsDamage(t *testing.T) {
	for format := 1; format <= 5; format++ {
		t.Run(fmt.Sprint("format ", format), func(t *testing.T) {
			m := openRecordedMission(t, fmt.Sprintf("testdata/mission-format-%d.tar.gz", format))
			require.NoError(t, exec.Command("cp", "-a", m.getPath("data/h0"), m.getPath("copy")).Run())
			restored := m.restoreInSecondMission(t, "copy", "h0").startHandheld(0)
			require.NoError(t, exec.Command("diff", "-r", m.getPath("data/h0"), m.getPath("copy")).Run(), "the copy is unchanged")
			finished, err := restored.AwaitJob(t.Context(), readRecord[client.Job](m, "finished-job.json").ID)
			require.NoError(t, err)
			require.Equal(t, client.JobSucceeded, finished.State)

			require.NoError(t, exec.Command("find", m.getPath("copy"), "-name", "*.segment", "-exec", "truncate", "-s", "6000", "{}", "+").Run())
			m.requireRefusedRestore("copy", "--accept-loss")
			output, err := m.runAs("", "restore", "--accept-loss", "copy", "partial")
			require.NoError(t, err, output)
			require.Contains(t, output, "records are lost")
		})
	}
}
