package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/testbed/loopback"
	"github.com/vuhara/swarmnet/internal/ui/cli"
	"github.com/vuhara/swarmnet/internal/ui/monitor"
)

const (
	// unfrozenRelease is the commit of the last release before the freeze. It has packet version 5.
	unfrozenRelease = "f8f3d34d"
	// firstFrozenCommit is the oldest program with which every later one must exchange maydays and texts.
	firstFrozenCommit = "a71f7750"
)

// buildCommit returns the path of the binary of commit. It skips t if the Git history lacks that commit.
func buildCommit(t *testing.T, commit string) string {
	directory := t.TempDir()
	output, err := exec.CommandContext(t.Context(), "git", "-C", "../..", "archive", "--output", directory+"/source.tar", commit).CombinedOutput()
	if err != nil {
		t.Skipf("needs the commit %s: %v: %s", commit, err, output)
	}
	build := exec.CommandContext(t.Context(), "sh", "-c", "tar -xf source.tar && go build -pgo=off -trimpath -buildvcs=false ./cmd/swarmnet")
	build.Dir = directory
	output, err = build.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return directory + "/swarmnet"
}

// buildLaterRelease returns the path of a binary of this source with the formats of package laterformats.
func buildLaterRelease(t *testing.T) string {
	path := t.TempDir() + "/swarmnet"
	output, err := exec.CommandContext(t.Context(), "go", "build", "-pgo=off", "-buildvcs=false", "-tags", "laterformats", "-o", path, ".").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return path
}

// mixedMission has four drones and three handhelds, each of which runs an executable of its own.
type mixedMission struct {
	recordedMission
	mutex     sync.Mutex
	handhelds [3]*client.Handheld
}

func newMixedMission(t *testing.T) *mixedMission {
	addresses := loopback.ReserveAddresses(t, 7)
	return &mixedMission{recordedMission: recordedMission{newSwarmnetRunner(t, ""), addresses[:4], addresses[4:], map[string]*exec.Cmd{}}}
}

func (m *mixedMission) createMission(executable string) {
	runner := m.swarmnetRunner
	runner.executable = executable
	runner.runSuccessfully("init", "--origin=-6.16,35.75", "--drones=4", "--handhelds=3")
}

func (m *mixedMission) stopNode(id string) {
	if command := m.commands[id]; command != nil {
		require.NoError(m, command.Process.Signal(syscall.SIGTERM))
		require.NoError(m, command.Wait(), id)
		delete(m.commands, id)
	}
}

// runNodes restarts one node after the other with executable.
func (m *mixedMission) runNodes(executable string, ids ...string) {
	starter := m.recordedMission
	starter.executable = executable
	for _, id := range ids {
		_, wasRunning := m.commands[id]
		m.stopNode(id)
		if index := int(id[1] - '0'); id[0] == 'd' {
			starter.startDrone(index)
		} else {
			handheld := starter.startHandheld(index)
			m.mutex.Lock()
			m.handhelds[index] = handheld
			m.mutex.Unlock()
		}
		if wasRunning {
			m.waitForHealth(id, func(health monitor.Health) bool { return health.Status != "not_ready" })
		}
	}
}

func (m *mixedMission) getHandheld(index int) *client.Handheld {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.handhelds[index]
}

func (m *mixedMission) waitForHealth(id string, condition func(monitor.Health) bool) (health monitor.Health) {
	var url string
	if id[0] == 'd' {
		url = "http://" + m.getMonitorAddress(id)
	} else {
		url = readRecord[client.Profile](&m.recordedMission, id+".profile").Endpoints[0].URL
	}
	require.EventuallyWithT(m, func(c *assert.CollectT) {
		body, err := fetchBody(url+"/healthz", "")
		require.NoError(c, err)
		health = monitor.Health{}
		require.NoError(c, json.Unmarshal(body, &health))
		require.True(c, condition(health), "%s: %s", id, body)
	}, upgradeTimeout, 20*time.Millisecond)
	return health
}

// runClient runs a command of this release against the handheld id, and returns its output.
func (m *mixedMission) runClient(id string, expectedCode int, arguments ...string) string {
	command := m.newCommand(arguments...)
	command.Env = append(command.Env, client.ProfileVariable+"="+m.getPath(id+".profile"))
	output, _ := command.CombinedOutput() // the exit code has the error
	require.Equal(m, expectedCode, command.ProcessState.ExitCode(), "%s", output)
	m.Logf("swarmnet %v\n%s", arguments, output)
	return string(output)
}

func (m *mixedMission) sendMayday(sender int, text string) string {
	content, err := client.NewContent(client.Mayday{Text: text})
	require.NoError(m, err)
	sent, err := m.getHandheld(sender).SendMessage(m.Context(), client.MessageRequest{To: []string{client.AddressAllHands}, Content: content})
	require.NoError(m, err)
	return sent.ID
}

// requireMaydays requires that a mayday of each handheld becomes an incident on every handheld.
func (m *mixedMission) requireMaydays(phase string) {
	for sender := range m.handhelds {
		text := fmt.Sprint("trapped ", sender, " ", phase)
		m.sendMayday(sender, text)
		for recipient := range m.handhelds {
			id := fmt.Sprint("h", recipient)
			m.waitForMatch("("+text+")", func() ([]byte, error) { return m.fetchOwnerBody(id, "/v1/handhelds/"+id+"/incidents"), nil })
		}
	}
}

func (m *mixedMission) runJob(requester int) client.Job {
	job, err := m.getHandheld(requester).RunJob(m.Context(), client.JobRequest{Kind: "echo", Input: []byte("input"), Deadline: time.Minute})
	require.NoError(m, err)
	return job
}

// offerLoad makes the handheld with index send texts to the next one, and submit jobs, until ctx ends. It repeats a request
// under its key while the handheld restarts.
func (m *mixedMission) offerLoad(ctx context.Context, index int) (texts []string, inputsByJob map[string]string) {
	const textsPerJob, requestTimeout = 5, time.Second
	repeatRequest := func(request func(context.Context) error) {
		for m.Context().Err() == nil {
			attempt, cancel := context.WithTimeout(m.Context(), requestTimeout)
			err := request(attempt)
			cancel()
			if time.Sleep(40 * time.Millisecond); err == nil {
				return
			}
		}
	}
	inputsByJob = map[string]string{}
	for ctx.Err() == nil {
		text := fmt.Sprint("text ", len(texts), " of ", index)
		texts = append(texts, text)
		repeatRequest(func(ctx context.Context) error {
			request := client.MessageRequest{To: []string{fmt.Sprint("h", (index+1)%len(m.handhelds))}, Content: client.Content{Text: text}, IdempotencyKey: text}
			_, err := m.getHandheld(index).SendMessage(ctx, request)
			return err
		})
		if len(texts)%textsPerJob == 0 {
			repeatRequest(func(ctx context.Context) error {
				job, err := m.getHandheld(index).SubmitJob(ctx, client.JobRequest{Kind: "echo", Input: []byte(text), AllowLate: true, IdempotencyKey: text})
				if err == nil {
					inputsByJob[job.ID] = text
				}
				return err
			})
		}
	}
	return texts, inputsByJob
}

// requireLoadFinishes requires each text of the handheld with index exactly once and in order, and the right output of each job.
func (m *mixedMission) requireLoadFinishes(index int, texts []string, inputsByJob map[string]string) {
	ctx, cancel := context.WithTimeout(m.Context(), upgradeTimeout)
	defer cancel()
	var received []string
	for delivery, err := range m.getHandheld((index+1)%len(m.handhelds)).FollowInbox(ctx, 0) {
		require.NoError(m, err)
		if strings.HasPrefix(delivery.Text, "text ") {
			received = append(received, delivery.Text)
		}
		if len(received) == len(texts) {
			break
		}
	}
	require.Equal(m, texts, received)
	require.NotEmpty(m, inputsByJob)
	for id, input := range inputsByJob {
		job, err := m.getHandheld(index).AwaitJob(ctx, id)
		require.NoError(m, err)
		require.Equal(m, []any{client.JobSucceeded, input}, []any{job.State, string(job.Output)}, job.Explanation)
	}
	m.Logf("h%d: %d texts and %d jobs", index, len(texts), len(inputsByJob))
}

func TestRollingUpgradeToALaterReleaseUnderLoad(t *testing.T) {
	m := newMixedMission(t)
	earlier, later := m.executable, buildLaterRelease(t)
	if exec.CommandContext(t.Context(), "git", "cat-file", "-e", firstFrozenCommit).Run() == nil { // a shallow clone lacks it
		earlier = buildCommit(t, firstFrozenCommit)
	}
	all := []string{"d0", "d1", "d2", "d3", "h0", "h1", "h2"}
	m.createMission(earlier)
	m.runNodes(earlier, all...)
	m.requireMaydays("at first")
	require.Contains(t, m.runClient("h0", cli.ExitRefused, "versions", "set", "2", "--allow-unsupported"), "no device that has answered supports version 2")
	m.runClient("h0", cli.ExitUsage, "versions", "set", "0")

	loadContext, stopLoad := context.WithCancel(t.Context())
	defer stopLoad()
	var load sync.WaitGroup
	var texts [3][]string
	var inputsByJob [3]map[string]string
	for index := range m.handhelds {
		load.Go(func() { texts[index], inputsByJob[index] = m.offerLoad(loadContext, index) })
	}
	m.runNodes(later, "d0", "d1", "d2", "h0", "h1")
	m.requireMaydays("before the raise")
	listing := m.runClient("h2", 0, "versions")
	require.Regexp(t, `\n1 to 2 +1 +\S+ +d0, d1, d2, h0, h1\n1 +1 +\S+ +d3, h2\n`, listing)
	require.Contains(t, m.runClient("h0", cli.ExitRefused, "versions", "set", "2", "--allow-silent"), "no support for version 2 from 2 devices: d3, h2")
	m.stopNode("d3")
	require.Contains(t, m.runClient("h0", cli.ExitRefused, "versions", "set", "2", "--allow-unsupported"), "no answer about version 2 from 1 device: d3")
	require.Equal(t, 1, m.waitForHealth("h0", func(monitor.Health) bool { return true }).Versions.Mission)

	output := m.runClient("h0", 0, "versions", "set", "2", "--allow-unsupported", "--allow-silent")
	require.Regexp(t, `(?s)warning: no support .* h2.*warning: no answer .* d3.*The mission has version 2`, output)
	require.NoError(t, os.RemoveAll(m.getPath("mission", "bulletins"))) // the nodes share this directory, and must use their stores and the radio
	m.runNodes(earlier, "d3", "h2")
	for _, id := range all {
		health := m.waitForHealth(id, func(health monitor.Health) bool { return health.Versions.Mission == 2 })
		assert.Equal(t, id == "d3" || id == "h2", health.Faults["outdated"] != "", id)
	}
	m.requireMaydays("after the raise")
	m.waitForHealth("h2", func(health monitor.Health) bool { return health.Unreadable["route_unknown_formats"] > 0 })
	require.Regexp(t, `(?s)Fault outdated: this device needs an upgrade.*Mission version 2; this program supports 1.*unreadable.*route_unknown_formats`, m.runClient("h2", 0, "status"))
	require.Regexp(t, `\n1 \(OUTDATED\) +2 +\S+ +d3, h2\n`, m.runClient("h1", 0, "versions"))
	require.Equal(t, "outdated", m.runJob(2).Reason)

	m.runNodes(later, "d3", "h2")
	m.requireMaydays("at last")
	stopLoad()
	load.Wait()
	for index := range m.handhelds {
		m.requireLoadFinishes(index, texts[index], inputsByJob[index])
	}
	for _, id := range all {
		m.waitForHealth(id, func(health monitor.Health) bool { return health.Status == "ok" && health.Versions.Mission == 2 })
	}
}

func TestReleaseFromBeforeTheFreezeAndThisOneIgnoreEachOther(t *testing.T) {
	m := newMixedMission(t)
	previous := buildCommit(t, unfrozenRelease)
	m.createMission(previous)
	m.runNodes(previous, "d0", "d1", "h0", "h1")
	m.runNodes(m.executable, "d2", "d3", "h2")
	id := m.sendMayday(0, "trapped")
	isMayday := func(delivery client.Delivery) bool { return delivery.ID == id }
	m.waitForDelivery(m.getHandheld(1), isMayday)
	for _, node := range []string{"d2", "d3", "h2"} {
		health := m.waitForHealth(node, func(health monitor.Health) bool {
			return health.Status == "ok" && health.Unreadable["link_other_version_packets"] >= 10
		})
		require.Len(t, health.Unreadable, 1)
	}
	for index, expected := range [][]string{{"d0", "d1"}, {"d0", "d1"}, {"d2", "d3"}} {
		status, err := m.getHandheld(index).GetStatus(t.Context())
		require.NoError(t, err)
		require.Subset(t, expected, status.Drones)
	}

	// The mayday has waited, and arrives once its holders are upgraded.
	for _, node := range []string{"h0", "d0", "d1"} {
		require.NoError(t, m.commands[node].Process.Kill())
		require.Error(t, m.commands[node].Wait())
		delete(m.commands, node)
	}
	m.runNodes(m.executable, "d0", "d1")
	m.waitForDelivery(m.getHandheld(2), isMayday)
}
