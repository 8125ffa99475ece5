package service

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"strings"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/store"
)

const (
	// notePrefix begins the key of a job's Note. Only a job that was reported or retried has a note.
	notePrefix = "service/note/"
	// duePrefix is followed by the idempotency key of a job whose survivor report may still have to be
	// sent. The key is known before the job exists, so the flag precedes the job's ledger entry. Its value
	// is empty, or the record that format 1 kept for each job.
	duePrefix = "service/job/"
	// rewriteInterval is the delay before a record that the disk refused is written again.
	rewriteInterval = time.Second
)

// Labels is what the service knows about a job at its submission. The ledger stores it as the job's annotation.
type Labels struct {
	Name  string `json:"name,omitempty"`
	Batch string `json:"batch,omitempty"`
	// Source identifies the input's content where InputSHA256 does not, as that of a video's frame changes with its telemetry.
	Source string `json:"source,omitempty"`
	// ShouldReport sends a survivor report if the job commits a scan that found people.
	ShouldReport bool   `json:"report,omitempty"`
	RetryOf      string `json:"retry_of,omitempty"`

	// The service sets the remaining fields.
	Phone          string           `json:"phone,omitempty"`
	MayScanLocally bool             `json:"any,omitempty"` // it was submitted with client.ScanOnAny
	InputSHA256    []byte           `json:"sha256,omitempty"`
	Position       *client.Position `json:"position,omitempty"` // the submitter's
	PositionSource string           `json:"position_source,omitempty"`
}

// ValidateLengths checks the lengths of Name, Batch and Source.
func (l Labels) ValidateLengths() error {
	for field, text := range map[string]string{"name": l.Name, "batch": l.Batch, "source": l.Source} {
		if len(text) > MaxNameBytes {
			return fmt.Errorf("%w: %s has %d bytes, limit is %d", job.ErrInvalidRequest, field, len(text), MaxNameBytes)
		}
	}
	return nil
}

// GetImageDigest returns the client.SurvivorReport.ImageDigest of the job's input.
func (l Labels) GetImageDigest() string {
	if l.Source != "" {
		return fmt.Sprintf("%.8x", sha256.Sum256([]byte(l.Source)))
	}
	return fmt.Sprintf("%.8x", l.InputSHA256)
}

// batchCodeBytes of a digest end the label of a batch that can be resumed.
const batchCodeBytes = 4

// FormatBatchLabel returns the label under which recipients see the files of one command, or the frames of one video, as one item.
// A withdrawal selects jobs by their label, so two batches never share one, and a batch that is resumed keeps it.
// idempotencyKey is empty for a batch that cannot be resumed.
func FormatBatchLabel(name, idempotencyKey string) string {
	digest := sha256.Sum256([]byte(cmp.Or(idempotencyKey, rand.Text())))
	if idempotencyKey != "" {
		return fmt.Sprintf("%s %x", ShortenName(name), digest[:batchCodeBytes])
	}
	return fmt.Sprintf("%s %s %x", ShortenName(name), time.Now().Format(time.DateTime), digest[:3])
}

// ShortenName leaves room for a suffix within MaxNameBytes.
func ShortenName(name string) string {
	return strings.ToValidUTF8(name[:min(len(name), MaxNameBytes/2)], "")
}

// Note is what happened to a job after its outcome.
type Note struct {
	ReportMessageID   string `json:"report_message_id,omitempty"`
	IsReported        bool   `json:"reported,omitempty"`
	IsReportWithdrawn bool   `json:"withdrawn,omitempty"`
	// ReportCopyID is the latest copy of a missed report, and IsReportMissed says that another is needed; see receiptTracker.
	ReportCopyID   string      `json:"report_copy_id,omitempty"`
	IsReportMissed bool        `json:"missed,omitempty"`
	RetriedAs      string      `json:"retried_as,omitempty"`
	Correction     *Correction `json:"correction,omitempty"`
	// ReportRevision counts the corrections that had a report of their own. The fields above are those of the
	// latest report, which summarizes RevisedOutput unless ReportRevision is 0.
	ReportRevision int    `json:"report_revision,omitempty"`
	RevisedOutput  []byte `json:"revised_output,omitempty"`
	// MigratedLabels stands in for the annotation of a job of format 1.
	MigratedLabels *Labels `json:"labels,omitempty"`
}

// Job is a job's ledger status together with what the service knows about it.
type Job struct {
	job.Status
	Labels
	Note
	Report *client.ReportStatus // nil unless the outcome warrants a survivor report; see User.AddReportStatuses
}

// getNoteKey orders the notes like their jobs, so that a listing reads them in one pass.
func getNoteKey(id job.ID) string {
	return fmt.Sprintf("%s%016x-%016x", notePrefix, id.Sequence, uint64(id.Requester.Incarnation))
}

func encodeRecord(record any) []byte {
	encoded, _ := json.Marshal(record) // a valid position has finite coordinates, so encoding cannot fail
	return encoded
}

// newJob decodes the job's annotation and note, either of which may be absent.
func newJob(status job.Status, note []byte) Job {
	described := Job{Status: status}
	if len(note) > 0 && json.Unmarshal(note, &described.Note) == nil && described.MigratedLabels != nil {
		described.Labels = *described.MigratedLabels
	}
	if len(status.Annotation) > 0 {
		_ = json.Unmarshal(status.Annotation, &described.Labels) // the store has verified its checksum
	}
	return described
}

// locateNoteBit returns the position of id in JobTable.noteBits.
func locateNoteBit(id job.ID) (word, bit uint64) { return id.Sequence / 64, 1 << (id.Sequence % 64) }

// readNote returns nil for a job without a note, or whose note is lost. get is a method of store.Store.
func (t *JobTable) readNote(id job.ID, get func(key string) ([]byte, error)) ([]byte, error) {
	if word, bit := locateNoteBit(id); id.Requester == t.member.Environment.Self && t.noteBits[word]&bit == 0 {
		return nil, nil // so the outcome of a new job waits for no read
	}
	note, err := get(getNoteKey(id))
	if errors.Is(err, store.ErrUnreadable) {
		return nil, err
	}
	return note, nil
}

// describeJob reads the job's latest note on the loop.
func (t *JobTable) describeJob(status job.Status) (Job, error) {
	return t.readJob(status, t.member.Store.Get)
}

// describeSyncedJob is describeJob for a client, who must see no note that a power loss could take back.
func (t *JobTable) describeSyncedJob(status job.Status) (Job, error) {
	return t.readJob(status, t.member.Store.GetSynced)
}

// readJob reads no note for an open job, unless that was migrated.
func (t *JobTable) readJob(status job.Status, get func(key string) ([]byte, error)) (_ Job, err error) {
	var note []byte
	if status.State.IsFinal() || len(status.Annotation) == 0 {
		note, err = t.readNote(status.ID, get)
	}
	return newJob(status, note), err
}

// updateNote applies change to the note of a job. It repeats a read or a write that the disk refuses, and calls
// then, which may be nil, after the first write that succeeds.
func (t *JobTable) updateNote(id job.ID, change func(*Note), then func()) {
	t.tryUpdateNote(id, change, func(err error) {
		if err != nil {
			t.service.config.Loop.After(rewriteInterval, func() { t.updateNote(id, change, then) })
		} else if then != nil {
			then()
		}
	})
}

// tryUpdateNote is one attempt of updateNote. If done gets an error, the note is unchanged.
func (t *JobTable) tryUpdateNote(id job.ID, change func(*Note), done func(error)) {
	var stored []byte
	var readErr error
	t.member.Store.Prefetch(func() { stored, readErr = t.readNote(id, t.member.Store.Get) }, func() {
		if readErr != nil {
			done(readErr)
			return
		}
		var note Note
		_ = json.Unmarshal(stored, &note) // most jobs have none
		change(&note)
		if word, bit := locateNoteBit(id); id.Requester == t.member.Environment.Self {
			t.noteBits[word] |= bit
		}
		t.member.Store.Write(done, store.Operation{Key: getNoteKey(id), Value: encodeRecord(note), Archive: true, UseReserve: true})
	})
}

// describeJobs is describeSyncedJob for the jobs of a listing. It reads the disk outside the loop.
func (t *JobTable) describeJobs(ctx context.Context, statuses []job.Status) ([]Job, error) {
	if len(statuses) == 0 {
		return nil, nil
	}
	jobs, indexByKey := make([]Job, len(statuses)), map[string]int{}
	firstKey, lastKey := getNoteKey(statuses[0].ID), ""
	for index, status := range statuses {
		key := getNoteKey(status.ID)
		jobs[index], indexByKey[key], firstKey, lastKey = newJob(status, nil), index, min(firstKey, key), max(lastKey, key)
	}
	notes, err := callOnLoop(ctx, t.service, func() (iter.Seq2[store.Record, error], error) {
		return t.member.Store.Read(store.KeyRange{Prefix: notePrefix, Start: firstKey, IsSyncedOnly: true}), nil
	})
	if err != nil {
		return nil, err
	}
	for record, err := range notes {
		if errors.Is(err, store.ErrUnreadable) {
			return nil, err
		}
		if record.Key > lastKey {
			break
		}
		if index, isListed := indexByKey[record.Key]; isListed {
			jobs[index] = newJob(statuses[index], record.Value)
		}
	}
	return jobs, nil
}

// syncDueFlag calls done once all earlier writes are synced, with the flag of key if its report is due.
// If the disk refuses the flag, done gets the error and the write is repeated, because the job still runs.
func (t *JobTable) syncDueFlag(key string, done func(error)) {
	isDue := t.dueKeys[key]
	t.member.Store.Write(func(err error) {
		if err != nil && isDue {
			t.service.config.Loop.After(rewriteInterval, func() { t.syncDueFlag(key, func(error) {}) })
		}
		done(err)
	}, store.Operation{Key: duePrefix + key, Delete: !isDue, UseReserve: true})
}

func (t *JobTable) setDueFlag(key string, isDue bool) {
	if t.dueKeys[key] == isDue {
		return
	}
	delete(t.dueKeys, key)
	if isDue {
		t.dueKeys[key] = true
	}
	t.member.Store.Write(nil, store.Operation{Key: duePrefix + key, Delete: !isDue, UseReserve: true})
}

// recoverJobs resumes the unsent reports, and makes the previews of the open jobs whose input the ledger has.
func (t *JobTable) recoverJobs() {
	t.recoverFrameFindings()
	var keys []string
	records := map[string][]byte{}
	for record, err := range t.member.Store.Read(store.KeyRange{Prefix: duePrefix, IsResidentOnly: true}) {
		if err != nil { // the flag's key suffices
			record.Value = nil
		}
		key := strings.TrimPrefix(record.Key, duePrefix)
		keys, records[key] = append(keys, key), record.Value
	}
	for _, key := range keys {
		t.dueKeys[key] = true
		t.recoverReport(key, records[key])
	}
	for status, input := range t.member.Jobs.GetOpenJobs() {
		t.handheld.Submitter.watchOpenJob(status)
		if input != nil {
			t.service.previews.addInput(t.handheld, status, job.Request{Input: input}, true)
		}
	}
}

// recoverReport resumes the report of the job with the idempotency key. record is the value of its due flag.
func (t *JobTable) recoverReport(key string, record []byte) {
	status, err := t.member.Jobs.FindByKey(key)
	if errors.Is(err, store.ErrCorrupt) {
		status, err = t.searchLedger(key)
	}
	switch {
	case errors.Is(err, store.ErrUnreadable):
		t.service.config.Loop.After(rewriteInterval, func() { t.recoverReport(key, record) })
	case err != nil:
		t.setDueFlag(key, false)
	case len(record) > 0:
		t.migrateRecord(status, record)
	case status.State.IsFinal():
		t.handheld.coverage.recoverDueJob(status, func() { t.handheld.Reports.reportOutcome(status) })
	}
}

// searchLedger finds a job whose idempotency key the index has lost. It reads from the newest job back.
func (t *JobTable) searchLedger(key string) (job.Status, error) {
	statuses, err := t.member.Jobs.Read("")
	if err != nil {
		return job.Status{}, err
	}
	for status, err := range statuses {
		if errors.Is(err, store.ErrUnreadable) || err == nil && status.IdempotencyKey == key {
			return status, err
		}
	}
	return job.Status{}, store.ErrNotFound
}

// migrateRecord converts the record of format 1 to a note. After a crash, the next start repeats that.
func (t *JobTable) migrateRecord(status job.Status, value []byte) {
	var record struct {
		Labels
		IsReportDue     bool   `json:"is_report_due"`
		ReportMessageID string `json:"report_message_id"`
	}
	if err := json.Unmarshal(value, &record); err != nil {
		t.service.config.Logger.Warn("ignoring undecodable job record", "job", status.ID.String(), "error", err)
	}
	record.ShouldReport, record.PositionSource = record.IsReportDue || record.ReportMessageID != "", client.PositionSourceHandheld
	t.updateNote(status.ID, func(note *Note) {
		note.MigratedLabels = &record.Labels
		if record.ReportMessageID != "" {
			note.ReportMessageID, note.IsReported = record.ReportMessageID, true
		}
	}, func() {
		t.syncDueFlag(status.IdempotencyKey, func(error) {})
		if status.State.IsFinal() {
			t.handheld.Reports.reportOutcome(status)
		}
	})
}
