package peer

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/testbed/model/workload"
)

// refusalLimit is promise P4.
const refusalLimit = 2 * time.Second

// offerFieldLoad offers the handheld's load through its HTTP API. Each broken promise adds to a counter
// whose name starts with "wrong_".
func (p *process) offerFieldLoad() {
	var handheld *client.Handheld
	p.completeSetup("api", func() error {
		profile, err := client.LoadProfile()
		if err == nil {
			handheld = client.New(profile.Endpoints[0]).GetHandheld(client.DefaultHandheld)
		}
		return err
	})
	go p.followFieldInbox(handheld)
	operations := listOperations(p.newPlan(), p.nodes[0])
	messages := make(chan workload.Operation, len(operations))
	go func() {
		for operation := range messages {
			p.sendFieldMessage(handheld, operation)
		}
	}()
	for _, operation := range operations {
		time.Sleep(operation.At - preparationLead - p.getLoadTime())
		p.recorder.addOffer(operation)
		if operation.IsJob {
			go p.runFieldJob(handheld, operation)
		} else {
			messages <- operation
		}
	}
}

func (p *process) runFieldJob(handheld *client.Handheld, operation workload.Operation) {
	input := make([]byte, operation.SizeBytes)
	_, _ = rand.NewChaCha8(sha256.Sum256(binary.BigEndian.AppendUint64(nil, operation.Seed))).Read(input)
	digest := sha256.Sum256(input)
	time.Sleep(operation.At - p.getLoadTime())
	p.recorder.addCount("wrong_missing_outcomes")
	job, err := handheld.RunJob(p.ctx, client.JobRequest{Input: input, Kind: checksumKind, Deadline: p.scenario.Jobs.DeadlineS.Duration()})
	if err != nil {
		return
	}
	p.recorder.updateRecord(func(record *processRecord) { record.Counters["wrong_missing_outcomes"]-- })
	switch now := p.getLoadTime(); {
	case job.State == client.JobRefused && now-operation.At > refusalLimit:
		p.recorder.addCount("wrong_late_refusals")
	case job.State != client.JobSucceeded:
		p.recorder.addCount(fmt.Sprintf("jobs_%s_%s", job.State, job.Reason))
	case !strings.HasPrefix(string(job.Output), hex.EncodeToString(digest[:])):
		p.recorder.addCount("wrong_results")
	default:
		p.recorder.addCompletion(operation.Seed, now)
	}
}

func (p *process) sendFieldMessage(handheld *client.Handheld, operation workload.Operation) {
	time.Sleep(operation.At - p.getLoadTime())
	text := fmt.Sprintf("%-*s", operation.SizeBytes, fmt.Sprint(operation.Seed, operation.At.Nanoseconds()))
	request := client.MessageRequest{To: []string{operation.Recipient.String()}, Content: client.Content{Text: text, Urgent: operation.Urgent}}
	if _, err := handheld.SendMessage(p.ctx, request); err != nil {
		p.recorder.addCount("messages_rejected")
	}
}

func (p *process) followFieldInbox(handheld *client.Handheld) {
	latestTimes := map[string]int64{} // the scheduled time of each sender's latest message
	for delivery, err := range handheld.FollowInbox(p.ctx, 0) {
		if err != nil {
			return
		}
		var seed uint64
		var at int64
		if _, err := fmt.Sscan(delivery.Text, &seed, &at); err != nil || at <= latestTimes[delivery.From.ID] {
			p.recorder.addCount("wrong_deliveries")
		}
		latestTimes[delivery.From.ID] = at
		p.recorder.addCompletion(seed, p.getLoadTime())
	}
}

// saveMetrics keeps a drone's counters at the end of the load.
func (p *process) saveMetrics() {
	if p.nodes[0].IsHandheld() {
		return
	}
	response, err := http.Get("http://" + monitorAddress + "/metrics")
	if err != nil {
		p.fail(err)
		return
	}
	content, err := io.ReadAll(response.Body)
	p.failOnError(errors.Join(err, response.Body.Close(), os.WriteFile(filepath.Join(p.directory, "metrics.txt"), content, 0o644)))
}
