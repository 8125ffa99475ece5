package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/testbed/loopback"
)

const upgradeTimeout = 90 * time.Second

// recordedMission runs the nodes of an archive of testdata/record-mission.sh in field mode.
type recordedMission struct {
	swarmnetRunner
	droneAddresses, handheldAddresses []string
	commands                          map[string]*exec.Cmd // the latest of each node
}

func openRecordedMission(t *testing.T, archivePath string) *recordedMission {
	m := &recordedMission{swarmnetRunner: newSwarmnetRunner(t, ""), commands: map[string]*exec.Cmd{}}
	output, err := exec.Command("tar", "-xzf", archivePath, "--no-same-owner", "-C", m.directory).CombinedOutput()
	require.NoError(t, err, "%s", output)
	addresses := loopback.ReserveAddresses(t, 7)
	m.droneAddresses, m.handheldAddresses = addresses[:3], addresses[3:]
	return m
}

// getLatitude puts each node 11 m south of the one with the previous index, so that a position identifies its handheld.
func getLatitude(id string) float64 { return -6.16 - 0.0001*float64(id[1]-'0') }

func (m *recordedMission) startNode(subcommand, id, keys string) {
	config := fmt.Sprintf("id: %s\ndata_directory: data/%[1]s\nposition: {latitude: %f, longitude: 35.75}\n%s", id, getLatitude(id), keys)
	require.NoError(m, os.WriteFile(m.getPath(id+".yaml"), []byte(config), 0o600))
	log, err := os.Create(m.getPath(id + ".log"))
	require.NoError(m, err)
	command := m.newCommand(subcommand, "--config", id+".yaml")
	command.Stderr, command.Env = log, append(command.Env, client.ProfileVariable+"="+m.getPath(id+".profile"))
	require.NoError(m, command.Start())
	m.commands[id] = command
	m.Cleanup(func() { _, _ = command.Wait(), log.Close() })
}

// waitForMatch returns the first group of pattern once the text of read has it.
func (m *recordedMission) waitForMatch(pattern string, read func() ([]byte, error)) (group string) {
	require.EventuallyWithT(m, func(c *assert.CollectT) {
		text, err := read()
		require.NoError(c, err)
		require.Regexp(c, pattern, string(text))
		group = string(regexp.MustCompile(pattern).FindSubmatch(text)[1])
	}, upgradeTimeout, 20*time.Millisecond)
	return group
}

func fetchBody(url, token string) ([]byte, error) { return sendRequest(http.MethodGet, url, token) }

func sendRequest(method, url, token string) ([]byte, error) {
	request, err := http.NewRequest(method, url, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	return io.ReadAll(response.Body)
}

func (m *recordedMission) getMonitorAddress(id string) string {
	return m.waitForMatch(`metrics and health.*"address":"([^"]+)"`, func() ([]byte, error) { return os.ReadFile(m.getPath(id + ".log")) })
}

// startDrone returns a function that reads the number of the drone's copies.
func (m *recordedMission) startDrone(index int) (countCopies func() int) {
	id := fmt.Sprint("d", index)
	m.startNode("drone", id, fmt.Sprintf("monitor: 127.0.0.1:0\nradio: {listen: %s, mesh_peers: [%s], access_peers: [%s]}\n"+
		"job_kinds: [{kind: echo, command: [tee, %q]}]",
		m.droneAddresses[index], strings.Join(m.droneAddresses, ", "), strings.Join(m.handheldAddresses, ", "), m.getPath("echo.txt")))
	address := m.getMonitorAddress(id)
	return func() int {
		count, err := strconv.Atoi(m.waitForMatch(`\nswarmnet_copies (\d+)`, func() ([]byte, error) { return fetchBody("http://"+address+"/metrics", "") }))
		require.NoError(m, err)
		return count
	}
}

func (m *recordedMission) startHandheld(index int) *client.Handheld {
	id := fmt.Sprint("h", index)
	m.startNode("handhelds", id, fmt.Sprintf("api: {address: '127.0.0.1:0'}\nradio: {listen: %s, access_peers: [%s]}",
		m.handheldAddresses[index], strings.Join(m.droneAddresses, ", ")))
	m.waitForMatch(`(node started)`, func() ([]byte, error) { return os.ReadFile(m.getPath(id + ".log")) })
	return client.New(readRecord[client.Profile](m, id+".profile").Endpoints[0]).GetHandheld(client.DefaultHandheld)
}

func readRecord[T any](m *recordedMission, name string) (record T) {
	content, err := os.ReadFile(m.getPath(name))
	require.NoError(m, err)
	require.NoError(m, json.Unmarshal(content, &record))
	return record
}

// waitForInbox returns the texts of the inbox by sender, once it has expectedCount text messages.
func (m *recordedMission) waitForInbox(handheld *client.Handheld, expectedCount int) (texts map[string][]string) {
	require.EventuallyWithT(m, func(c *assert.CollectT) {
		page, err := handheld.ReadInbox(m.Context(), client.InboxQuery{})
		require.NoError(c, err)
		count := 0
		texts = map[string][]string{}
		for _, delivery := range page.Deliveries {
			if delivery.Text != "" && !strings.HasSuffix(delivery.Text, "a phone") { // see checkPhone
				texts[delivery.From.ID] = append(texts[delivery.From.ID], delivery.Text)
				count++
			}
		}
		require.Equal(c, expectedCount, count, "%v", texts)
	}, upgradeTimeout, 50*time.Millisecond)
	return texts
}

// fetchOwnerBody returns the body of a GET with the token of the owner of handheldID.
func (m *recordedMission) fetchOwnerBody(handheldID, path string) []byte {
	endpoint := readRecord[client.Profile](m, handheldID+".profile").Endpoints[0]
	body, err := fetchBody(endpoint.URL+path, endpoint.Token)
	require.NoError(m, err)
	return body
}

// waitForDelivery returns the only delivery of handheld's inbox for which isMatch holds.
func (m *recordedMission) waitForDelivery(handheld *client.Handheld, isMatch func(client.Delivery) bool) client.Delivery {
	var matches []client.Delivery
	require.EventuallyWithT(m, func(c *assert.CollectT) {
		page, err := handheld.ReadInbox(m.Context(), client.InboxQuery{})
		require.NoError(c, err)
		matches = slices.DeleteFunc(page.Deliveries, func(delivery client.Delivery) bool { return !isMatch(delivery) })
		require.Len(c, matches, 1)
	}, upgradeTimeout, 50*time.Millisecond)
	return matches[0]
}

func (m *recordedMission) waitForAttachment(handheld *client.Handheld, reference string, part int) (content []byte) {
	require.EventuallyWithT(m, func(c *assert.CollectT) {
		var err error
		content, err = handheld.GetAttachment(m.Context(), reference, part)
		require.NoError(c, err)
	}, upgradeTimeout, 50*time.Millisecond)
	return content
}

// checkAlerts requires that handheld has the mayday, and the survivor report with its picture.
func (m *recordedMission) checkAlerts(handheld *client.Handheld) {
	maydayID := readRecord[client.Message](m, "mayday.json").ID
	require.Contains(m, string(m.waitForDelivery(handheld, func(d client.Delivery) bool { return d.ID == maydayID }).Data), "trapped")
	var report client.SurvivorReport
	delivery := m.waitForDelivery(handheld, func(d client.Delivery) bool { return d.ContentType == client.ContentTypeSurvivor })
	require.NoError(m, json.Unmarshal(delivery.Data, &report))
	require.Equal(m, readRecord[client.Job](m, "finished-job.json").ID, report.JobID)
	if report.ThumbnailAttachment != "" { // formats 1 and 2 have the pictures in the report
		report.Thumbnail = m.waitForAttachment(handheld, report.ThumbnailAttachment, 0)
		for index := range report.People {
			report.People[index].Crop = m.waitForAttachment(handheld, report.CropsAttachment, index)
		}
	}
	require.Equal(m, "image/jpeg", http.DetectContentType(report.Thumbnail))
	for _, person := range report.People {
		require.Equal(m, "image/jpeg", http.DetectContentType(person.Crop))
	}
}

// checkPhone requires that the phone's token, its inbox and the message that it sent to recipient have survived.
func (m *recordedMission) checkPhone(recipient *client.Handheld) {
	endpoint := readRecord[client.Profile](m, "h0.profile").Endpoints[0]
	endpoint.Token = readRecord[client.Pairing](m, "pairing.json").Token
	phone := client.New(endpoint).GetHandheld(client.DefaultHandheld)
	m.waitForDelivery(phone, func(d client.Delivery) bool { return d.Text == "to a phone" })
	delivery := m.waitForDelivery(recipient, func(d client.Delivery) bool { return d.Text == "from a phone" })
	require.Equal(m, []string{readRecord[client.Message](m, "phone-message.json").ID, "Anna"}, []string{delivery.ID, delivery.From.Callsign})
}

// recordedIncident is the part of an incident that an upgrade must keep.
type recordedIncident struct {
	ID, Kind, State, Status, Sender, Callsign, Name, Text, Assignee string
	Position                                                        client.Position
	PositionSource                                                  string `json:"position_source"`
	Actions                                                         []struct{ Status, Text string }
}

type incidentLog struct{ Incidents []recordedIncident }

// findIncident returns the zero value if the log lacks id.
func (l incidentLog) findIncident(id string) recordedIncident {
	if index := slices.IndexFunc(l.Incidents, func(incident recordedIncident) bool { return incident.ID == id }); index >= 0 {
		return l.Incidents[index]
	}
	return recordedIncident{}
}

// isSenderPosition reports whether current, a mayday or an urgent message that was recorded without a position of its
// own, has its sender's: the one that the command post had recorded in atPost or, while it is open, the present one.
func isSenderPosition(current, recorded, atPost recordedIncident) bool {
	hasOwnPosition := recorded.Position != client.Position{} && recorded.PositionSource != "last_known"
	if recorded.Kind != "mayday" && recorded.Kind != "message" || hasOwnPosition || current.PositionSource != "last_known" {
		return false
	}
	isPresent := math.Hypot(current.Position.Latitude-getLatitude(recorded.Sender), current.Position.Longitude-35.75) < 0.00002
	return atPost.PositionSource == "last_known" && current.Position == atPost.Position || recorded.State == "active" && recorded.Status != "closed" && isPresent
}

// waitForIncidents requires that path, read from handheldID with token, lists exactly the incidents in the file recordName.
func (m *recordedMission) waitForIncidents(recordName, handheldID, token, path string) incidentLog {
	expected, endpoint := readRecord[incidentLog](m, recordName), readRecord[client.Profile](m, handheldID+".profile").Endpoints[0]
	require.GreaterOrEqual(m, len(expected.Incidents), 2)
	postLog := readRecord[incidentLog](m, "incidents.json")
	require.EventuallyWithT(m, func(c *assert.CollectT) {
		var actual incidentLog
		body, err := fetchBody(endpoint.URL+path, cmp.Or(token, endpoint.Token))
		require.NoError(c, err)
		require.NoError(c, json.Unmarshal(body, &actual))
		for index := range actual.Incidents {
			if expected.Incidents[0].Status == "" { // format 1 listed no status
				actual.Incidents[index].Status = ""
			}
			current := &actual.Incidents[index]
			if recorded := expected.findIncident(current.ID); isSenderPosition(*current, recorded, postLog.findIncident(current.ID)) {
				current.Position, current.PositionSource = recorded.Position, recorded.PositionSource
			}
		}
		require.ElementsMatch(c, expected.Incidents, actual.Incidents, recordName)
	}, upgradeTimeout, 50*time.Millisecond)
	return expected
}

// checkRescuerIncidents requires that owners and phones see the recorded incidents and no others, that the assignee h2,
// which was off, gets its private order, and that a revoked phone stays revoked.
func (m *recordedMission) checkRescuerIncidents() {
	m.waitForIncidents("h0-incidents.json", "h0", "", "/v1/handhelds/h0/incidents")
	m.waitForIncidents("h1-incidents.json", "h1", "", "/v1/handhelds/h1/incidents")
	m.waitForIncidents("phone-incidents.json", "h1", readRecord[client.Pairing](m, "second-pairing.json").Token, "/v1/handhelds/h1/incidents")
	m.waitForMatch(`(private order for an absent assignee)`, func() ([]byte, error) { return m.fetchOwnerBody("h2", "/v1/handhelds/h2/inbox"), nil })
	m.waitForMatch(`(private mayday)`, func() ([]byte, error) { return m.fetchOwnerBody("h2", "/v1/handhelds/h2/inbox"), nil })
	require.NotContains(m, string(m.fetchOwnerBody("h2", "/v1/handhelds/h2/incidents")), "private urgent text")
	url := readRecord[client.Profile](m, "h0.profile").Endpoints[0].URL
	body, err := fetchBody(url+"/v1/handhelds/h0/inbox", readRecord[client.Pairing](m, "revoked-pairing.json").Token)
	require.NoError(m, err)
	require.Contains(m, string(body), `"status":401`)
}

// checkIncidents requires that the command post h3 has the recorded incidents, their answers and their pictures.
func (m *recordedMission) checkIncidents() {
	for _, incident := range m.waitForIncidents("incidents.json", "h3", "", "/v1/console/incidents").Incidents {
		if incident.Kind == "survivor" {
			require.Equal(m, "image/jpeg", http.DetectContentType(m.fetchOwnerBody("h3", "/v1/console/thumbnail?incident="+incident.ID)))
		}
	}
}

// checkTasks requires that the command post h3 has the recorded tasks with their states.
func (m *recordedMission) checkTasks() {
	type taskList struct {
		Tasks []struct {
			ID, Title, Assignee, State string
			Released                   bool
		}
	}
	var actual taskList
	expected := readRecord[taskList](m, "tasks.json")
	require.GreaterOrEqual(m, len(expected.Tasks), 3)
	require.NoError(m, json.Unmarshal(m.fetchOwnerBody("h3", "/v1/console/tasks"), &actual))
	require.ElementsMatch(m, expected.Tasks, actual.Tasks)
}

// waitForRepairs returns once the command post h3 has completed two more comparisons of its mission log for each rescuer.
// A comparison brings a rescuer the post's attestations of the incidents that it has imported itself.
func (m *recordedMission) waitForRepairs() {
	endpoint := readRecord[client.Profile](m, "h3.profile").Endpoints[0]
	countRepairs := func() int {
		count, err := strconv.Atoi(m.waitForMatch(`\nswarmnet_mission_repairs_total (\d+)`, func() ([]byte, error) {
			_, requestErr := sendRequest(http.MethodPost, endpoint.URL+"/v1/console/catch-up", endpoint.Token)
			metrics, err := fetchBody(endpoint.URL+"/metrics", endpoint.Token)
			return metrics, cmp.Or(requestErr, err)
		}))
		require.NoError(m, err)
		return count
	}
	expectedCount := countRepairs() + 2*3
	require.Eventually(m, func() bool { return countRepairs() >= expectedCount }, upgradeTimeout, 500*time.Millisecond)
}

func TestMissionStoredByAnEarlierVersionOpensWhole(t *testing.T) {
	for _, format := range []int{1, 2, 3, 4, 5} {
		t.Run(fmt.Sprint("format ", format), func(t *testing.T) { checkRecordedMission(t, format) })
	}
}

func checkRecordedMission(t *testing.T, format int) {
	m := openRecordedMission(t, fmt.Sprintf("testdata/mission-format-%d.tar.gz", format))
	ctx, cancel := context.WithTimeout(t.Context(), upgradeTimeout)
	defer cancel()

	// At least seven messages and four jobs are in custody, and their senders are still off.
	first, second, third := m.startDrone(0), m.startDrone(1), m.startDrone(2)
	require.Eventually(t, func() bool { return first()+second()+third() >= 2*(7+4) }, upgradeTimeout, 50*time.Millisecond)
	// The recorded deadline of h1's job has long passed, so its result must exist when h1 asks for it.
	m.waitForMatch(`(echoed)`, func() ([]byte, error) { return os.ReadFile(m.getPath("echo.txt")) })
	h2 := m.startHandheld(2)
	received := m.waitForInbox(h2, 5)
	require.Equal(t, []string{"in custody 1", "in custody 2", "in custody 3"}, received["h0"])
	require.ElementsMatch(t, []string{"to all hands", "from a destroyed sender"}, received["h1"])

	h0, h1 := m.startHandheld(0), m.startHandheld(1)
	require.ElementsMatch(t, []string{"to all hands", "only in the outbox"}, m.waitForInbox(h0, 2)["h1"])
	require.Equal(t, map[string][]string{"h0": {"delivered and unread"}}, m.waitForInbox(h1, 1))
	page, err := h1.ReadInbox(ctx, client.InboxQuery{After: readRecord[client.Delivery](m, "inbox.json").Cursor})
	require.NoError(t, err)
	require.Empty(t, page.Deliveries, "a reader's cursor keeps its meaning")
	for _, handheld := range []*client.Handheld{h0, h2, m.startHandheld(3)} {
		m.checkAlerts(handheld)
	}
	m.checkIncidents()
	if format > 1 {
		m.checkPhone(h2)
	}
	if format > 3 {
		m.checkRescuerIncidents()
		m.waitForRepairs()
		m.checkIncidents()
		m.checkRescuerIncidents()
	}
	if format > 4 {
		m.checkTasks()
	}

	for _, name := range []string{"finished-job.json", "refused-job.json"} {
		expected := readRecord[client.Job](m, name)
		actual, err := h0.AwaitJob(ctx, expected.ID)
		require.NoError(t, err)
		require.Equal(t, []any{expected.State, expected.Reason, expected.Name, expected.Drones}, []any{actual.State, actual.Reason, actual.Name, actual.Drones})
		if expected.State == client.JobSucceeded {
			expectedScan, _ := expected.GetScan()
			actualScan, _ := actual.GetScan()
			require.NotEmpty(t, actualScan.Detections)
			require.Equal(t, expectedScan.Detections, actualScan.Detections)
			preview := m.fetchOwnerBody("h0", "/v1/handhelds/h0/jobs/"+expected.ID+"/preview")
			require.Equal(t, "image/jpeg", http.DetectContentType(preview), "%.200s", preview)
		}
	}
	for name, handheld := range map[string]*client.Handheld{
		"result-in-custody.json": h0, "input-in-custody.json": h1, "only-in-ledger.json": h1,
		"timed-result-in-custody.json": h0, "timed-input-in-custody.json": h1,
	} {
		actual, err := handheld.AwaitJob(ctx, readRecord[client.Job](m, name).ID)
		require.NoError(t, err)
		require.Equal(t, client.JobSucceeded, actual.State, "%s: %s", name, actual.Explanation)
	}

	// The idempotency keys still name their job and their message.
	runAgain := func(arguments ...string) string {
		command := m.newCommand(append(arguments, "--json")...)
		command.Env = append(command.Env, client.ProfileVariable+"="+m.getPath("h0.profile"))
		output, err := command.Output()
		require.NoError(t, err, "%s", output)
		return string(output)
	}
	require.Contains(t, runAgain("submit", "--idempotency-key", "finished", "image.jpg"), readRecord[client.Job](m, "finished-job.json").ID)
	require.Contains(t, runAgain("send", "--idempotency-key", "delivered", "h1", "delivered and unread"), readRecord[client.Message](m, "delivered-message.json").ID)
	require.Eventually(t, func() bool { return first()+second()+third() == 0 }, upgradeTimeout, 50*time.Millisecond, "every copy is released")
}
