package watch

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/secretfile"
	"github.com/vuhara/swarmnet/internal/scan/batch"
)

// anySidecar stands for the unknown sidecar file of a video that an earlier release has given positions.
const anySidecar = "*"

// journalEntry is the outcome of a file. Its line is "JOB VERSION", a tab and the JSON.
type journalEntry struct {
	jobID   string // "-" for none
	version fileVersion
	Digest  string     `json:"sha256"`
	Row     *batch.Row `json:"row"` // nil for a copy of an earlier file
	// SidecarDigest is empty without a usable sidecar file. Earlier releases left it out.
	SidecarDigest *string `json:"sidecar_sha256"`
	// IsPartial marks a file that was not scanned, or a video of which a part was not. The cause may pass, so the content is not finished.
	IsPartial bool `json:"partial,omitempty"`
	// IsUnusable marks a failure that the content causes. Earlier releases marked no failure of an image either way.
	IsUnusable bool `json:"unusable,omitempty"`
	// StartedDigest replaces all other JSON fields where an earlier release has noted a job of that video.
	StartedDigest string `json:"started_sha256,omitempty"`
}

func (e journalEntry) getSidecarDigest() string {
	if e.SidecarDigest == nil && e.Row != nil && e.Row.Result != nil && e.Row.Result.Position != nil {
		return anySidecar
	}
	return *cmp.Or(e.SidecarDigest, new(""))
}

// getSubject returns what the entries of one content have in common. Lines of earlier releases have no digest.
func (e journalEntry) getSubject() string {
	return cmp.Or(e.StartedDigest, e.Digest, string(e.version))
}

// describeFailure returns what must differ for a partial scan to get another row.
func (e journalEntry) describeFailure() string {
	if e.Row.Result == nil {
		return cmp.Or(e.Row.JobState, e.Row.Error)
	}
	return fmt.Sprint(e.Row.Error, len(e.Row.Result.Detections), e.getSidecarDigest())
}

// contentState is what the journal knows of one digest.
type contentState struct {
	// versions holds the files that have had their row or notice.
	versions []fileVersion
	// sidecarDigests has an element for each complete scan.
	sidecarDigests []string
	// partialError says why the latest row of a file does not cover all of it.
	partialError string
	firstJobID   string
}

// journal is safe for concurrent use.
type journal struct {
	path string

	mutex         sync.Mutex
	file          *os.File
	contents      map[string]contentState
	latestEntries map[mesh.Peer]journalEntry
}

// openJournal opens the journal that belongs to one directory, handheld and job kind.
func openJournal(ctx context.Context, options batch.Options, directory, stateDirectory string) (*journal, error) {
	status, statusErr := options.Handheld.GetStatus(ctx)
	directory, directoryErr := filepath.Abs(directory)
	if err := errors.Join(statusErr, directoryErr, os.MkdirAll(stateDirectory, 0o700)); err != nil {
		return nil, err
	}
	getPath := func(suffix string) string {
		name := batch.ComputeDigest(fmt.Appendf(nil, "%q %q %q %q%s", directory, status.Address, options.Request.Kind, options.Request.IdempotencyKey, suffix))
		return filepath.Join(stateDirectory, "watch-"+name[:32]+".txt")
	}
	path := getPath("")
	content, _ := os.ReadFile(path) // there is none at the first start
	// A run with --no-report continues a copy of the journal, so that a later run without the flag still reports its files.
	if options.Request.NoReport {
		path = getPath(" no-report")
		if _, err := os.Stat(path); err != nil {
			if err := secretfile.Write(path, content); err != nil {
				return nil, err
			}
		}
	}
	opened := &journal{path: path}
	return opened, opened.loadLocked()
}

// loadLocked replaces the journal's state by that of its file, and cuts off a damaged end.
func (j *journal) loadLocked() error {
	file, err := os.OpenFile(j.path, os.O_RDWR|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_ = j.file.Close() // it is nil, or has been replaced
	content, err := io.ReadAll(file)
	entries, intactBytes := parseJournal(string(content))
	j.file, j.contents, j.latestEntries = file, map[string]contentState{}, nil
	for _, entry := range entries {
		j.applyEntryLocked(entry)
	}
	if err != nil {
		return err
	}
	return file.Truncate(intactBytes)
}

// restoreRows passes the rows of the earlier runs to restoreRow.
func (j *journal) restoreRows(restoreRow func(batch.Row) error) error {
	content, err := os.ReadFile(j.path)
	entries, _ := parseJournal(string(content))
	for _, entry := range entries {
		if entry.Row != nil && err == nil {
			err = restoreRow(*entry.Row)
		}
	}
	return err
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
		if entry.Digest != "" && entry.Row != nil && entry.Row.Error != "" && entry.Row.Result == nil && !entry.IsUnusable {
			entry.IsPartial = true
		}
		entries, intactBytes = append(entries, entry), intactBytes+int64(len(line))
	}
	return entries, intactBytes
}

func (j *journal) applyEntryLocked(entry journalEntry) {
	digest := cmp.Or(entry.StartedDigest, entry.Digest)
	state := j.contents[digest]
	j.noteLatestJobLocked(entry)
	if strings.HasPrefix(entry.jobID, "j-") {
		state.firstJobID = cmp.Or(state.firstJobID, entry.jobID)
	}
	switch {
	case entry.StartedDigest != "":
	case entry.IsPartial && entry.Row != nil:
		state.partialError = entry.describeFailure()
	case entry.Row != nil && entry.Row.Error != "" && entry.Row.Result == nil: // each of several empty files needs its row
		state.versions = append(state.versions, entry.version)
	default:
		state.versions, state.sidecarDigests = append(state.versions, entry.version), append(state.sidecarDigests, entry.getSidecarDigest())
	}
	j.contents[digest] = state
}

func (j *journal) appendEntry(entry journalEntry) error {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	encoded, err := json.Marshal(entry)
	if err == nil {
		_, err = fmt.Fprintf(j.file, "%s %s\t%s\n", cmp.Or(entry.jobID, "-"), entry.version, encoded)
	}
	j.applyEntryLocked(entry)
	if err != nil {
		return fmt.Errorf("write the journal of --watch: %v", err) //nolint:errorlint // it must not count as a transient error of the file
	}
	return nil
}

func (j *journal) getState(digest string) contentState {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	return j.contents[digest]
}

// hasEntry reports whether the file of entry, with its content, has had its row or notice.
func (j *journal) hasEntry(entry journalEntry) bool {
	return slices.Contains(j.getState(entry.Digest).versions, entry.version)
}

// isFinished reports whether a scan of entry would add nothing. That of a video without its sidecar file adds nothing to any other.
func (j *journal) isFinished(entry journalEntry) bool {
	scanned, sidecarDigest := j.getState(entry.Digest).sidecarDigests, entry.getSidecarDigest()
	if len(scanned) == 0 {
		return j.hasEntry(entry)
	}
	return sidecarDigest == "" || slices.Contains(scanned, sidecarDigest) || slices.Contains(scanned, anySidecar)
}

// isRepeatedFailure reports whether the table already has the row of a file that is not finished.
func (j *journal) isRepeatedFailure(entry journalEntry) bool {
	return entry.IsPartial && j.getState(entry.Digest).partialError == entry.describeFailure()
}

func (j *journal) getFirstJobID(digest string) string { return j.getState(digest).firstJobID }

// listFinishedVersions returns the files that have had their row or notice, among the contents whose digest isSelected.
func (j *journal) listFinishedVersions(isSelected func(digest string) bool) map[fileVersion]bool {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	versions := map[fileVersion]bool{}
	for digest, state := range j.contents {
		for _, version := range state.versions {
			versions[version] = versions[version] || isSelected(digest)
		}
	}
	return versions
}
