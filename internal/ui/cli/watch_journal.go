package cli

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/secretfile"
	"github.com/vuhara/swarmnet/internal/compute/video"
	"github.com/vuhara/swarmnet/internal/scan/batch"
)

// journalEntry is a finished file of a watched directory. Its line is "JOB VERSION", a tab and the JSON.
type journalEntry struct {
	jobID   string // "-" for none
	version fileVersion
	Digest  string     `json:"sha256"`
	Row     *batch.Row `json:"row"` // nil for a copy of an earlier file
	// hasSidecar reports that a video has a telemetry file, which gives its people their positions.
	hasSidecar bool
	// SidecarDigest is empty without a telemetry file, and in the entries of earlier releases.
	SidecarDigest string `json:"sidecar_sha256,omitempty"`
	// Sidecar is set only in the entry of a scan.
	Sidecar video.SidecarIdentity `json:"sidecar,omitzero"`
	// IsPartial marks a video of which a part was not scanned. The cause may pass, so the content is not finished.
	IsPartial bool `json:"partial,omitempty"`
	// StartedDigest is set, with only jobID and Sidecar, once the first frame or a journaled Request of that video has a job. An interrupted scan has no other entry.
	StartedDigest string `json:"started_sha256,omitempty"`
	// Request replaces jobID in an entry with StartedDigest that precedes a request; see recordFrameRequest.
	Request frameRequest `json:"request,omitzero"`
}

type journalKey struct {
	version fileVersion
	digest  string
}

// getContentID tells a video with a telemetry file from the same without it, or with another one.
func (e journalEntry) getContentID() string {
	if fields := strings.Fields(string(e.version)); e.hasSidecar && len(fields) > 2 {
		return e.Digest + " " + fields[len(fields)-2] + e.SidecarDigest
	}
	return e.Digest
}

// describeFailure returns what must differ for a partial scan to get another row.
func (e journalEntry) describeFailure() string {
	if e.Row.Result == nil {
		return e.Row.Error
	}
	return fmt.Sprint(e.Row.Error, len(e.Row.Result.Detections), e.SidecarDigest)
}

// applyEntry updates the watcher with an entry of the journal.
func (w *watcher) applyEntry(entry journalEntry) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if entry.StartedDigest != "" && !strings.HasPrefix(entry.jobID, "j-") {
		w.unconfirmedRequests[entry.StartedDigest] = append(w.unconfirmedRequests[entry.StartedDigest], sidecarRequest{entry.Request, entry.Sidecar})
		return
	}
	if entry.StartedDigest != "" {
		delete(w.unconfirmedRequests, entry.StartedDigest)
		w.isSidecarScanOpen[entry.StartedDigest] = entry.Sidecar.RecordingID != ""
		w.videoJobIDs[entry.StartedDigest] = append(w.videoJobIDs[entry.StartedDigest], entry.jobID)
		w.sidecars[entry.StartedDigest] = cmp.Or(entry.Sidecar, w.sidecars[entry.StartedDigest])
		return
	}
	if entry.Row != nil && video.IsVideo(entry.Row.File) && strings.HasPrefix(entry.jobID, "j-") {
		w.videoJobIDs[entry.Digest] = append(w.videoJobIDs[entry.Digest], entry.jobID)
	}
	if entry.Sidecar.RecordingID != "" && entry.Row != nil && entry.Row.Result != nil {
		w.sidecars[entry.Digest] = entry.Sidecar
	}
	if entry.IsPartial && entry.Row != nil {
		w.partialErrors[entry.Digest] = entry.describeFailure()
		return
	}
	if entry.Row != nil {
		delete(w.isSidecarScanOpen, entry.Digest)
		delete(w.unconfirmedRequests, entry.Digest)
	}
	w.isJournaled[journalKey{entry.version, entry.Digest + entry.SidecarDigest}] = true
	if entry.Row == nil || entry.Row.Error == "" || entry.Row.Result != nil { // each of several empty files needs its row
		entry.hasSidecar = true // a copy of a video without its telemetry has nothing to add either
		w.isFinished[entry.getContentID()], w.isFinished[entry.Digest] = true, true
	}
}

func (w *watcher) isInJournal(key journalKey) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.isJournaled[key]
}

// getEarlierScan returns the telemetry file that the video with digest was scanned with, and whether no scan of it remains to be finished.
func (w *watcher) getEarlierScan(digest string) (sidecar video.SidecarIdentity, isFinished bool) {
	mayResume := w.mayResumeRescan(digest)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.sidecars[digest], w.isFinished[digest] && (!mayResume || !w.isSidecarScanOpen[digest])
}

// isRepeatedFailure reports whether the table already has the row of a video that was scanned in part.
func (w *watcher) isRepeatedFailure(entry journalEntry) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return entry.IsPartial && w.partialErrors[entry.Digest] == entry.describeFailure()
}

// openJournal restores the finished files and their rows. The journal lies beside the profile, because a
// camera's card may be read-only, and belongs to one directory, handheld and job kind.
func (w *watcher) openJournal() (err error) {
	status, statusErr := w.handheld.GetStatus(w.command.Context())
	directory, directoryErr := filepath.Abs(w.directory)
	profilePath, profileErr := client.GetProfilePath()
	if err := errors.Join(statusErr, directoryErr, profileErr, os.MkdirAll(filepath.Dir(profilePath), 0o700)); err != nil {
		return err
	}
	getPath := func(suffix string) string {
		name := sha256.Sum256(fmt.Appendf(nil, "%q %q %q %q%s", directory, status.Address, w.request.Kind, w.request.IdempotencyKey, suffix))
		return filepath.Join(filepath.Dir(profilePath), fmt.Sprintf("watch-%x.txt", name[:16]))
	}
	path := getPath("")
	content, _ := os.ReadFile(path) // there is none at the first start
	// A run with --no-report continues a copy of the journal, so that a later run without the flag still reports its files.
	if w.request.NoReport {
		path = getPath(" no-report")
		if own, err := os.ReadFile(path); err == nil {
			content = own
		} else if err := secretfile.Write(path, content); err != nil {
			return err
		}
	}
	entries, intactBytes := parseJournal(string(content))
	if !w.isKnownToHandheld(entries) {
		entries, intactBytes = nil, 0
	}
	for _, entry := range entries {
		w.applyEntry(entry)
		if entry.Row != nil {
			err = cmp.Or(err, w.output.restoreRow(*entry.Row))
		}
	}
	if err == nil {
		w.journal, err = os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	}
	if err != nil {
		return err
	}
	return w.journal.Truncate(intactBytes)
}

// parseJournal returns the entries before the first damaged line. Lines of earlier releases have no JSON.
func parseJournal(text string) (entries []journalEntry, intactBytes int64) {
	for line := range strings.Lines(text) {
		header, encoded, hasJSON := strings.Cut(strings.TrimSpace(line), "\t")
		jobID, version, _ := strings.Cut(header, " ")
		entry := journalEntry{jobID: jobID, version: fileVersion(version)}
		if !strings.HasSuffix(line, "\n") || hasJSON && json.Unmarshal([]byte(encoded), &entry) != nil {
			break
		}
		entries, intactBytes = append(entries, entry), intactBytes+int64(len(line))
	}
	return entries, intactBytes
}

// isKnownToHandheld reports whether the handheld has the journal's first job. One that lacks it belongs
// to another mission or has lost its disk, and has none of the outcomes.
func (w *watcher) isKnownToHandheld(entries []journalEntry) bool {
	index := slices.IndexFunc(entries, func(entry journalEntry) bool { return strings.HasPrefix(entry.jobID, "j-") })
	if index < 0 {
		return true
	}
	_, err := w.handheld.GetJob(w.command.Context(), entries[index].jobID)
	problem, isProblem := errors.AsType[*client.Problem](err)
	return !isProblem || problem.Code != "not_found"
}

func (w *watcher) recordVideoStart(digest, jobID string, sidecar video.SidecarIdentity) {
	w.mutex.Lock()
	isKnown := slices.Contains(w.videoJobIDs[digest], jobID) && (sidecar.RecordingID == "" || sidecar == w.sidecars[digest])
	w.mutex.Unlock()
	if !isKnown {
		w.warnOnce(w.appendToJournal(journalEntry{jobID: jobID, StartedDigest: digest, Sidecar: sidecar}))
	}
}

func (w *watcher) appendToJournal(entry journalEntry) error {
	encoded, err := json.Marshal(entry)
	if err == nil {
		_, err = fmt.Fprintf(w.journal, "%s %s\t%s\n", cmp.Or(entry.jobID, "-"), entry.version, encoded)
	}
	w.applyEntry(entry) // after the write, because the entry of a copy must follow this one
	return err
}
