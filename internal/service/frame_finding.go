package service

import (
	"strings"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/store"
)

// frameFindingPrefix precedes the ID of a job that has scanned a video's frame and has a correction. The value is the job's finding.
// These records stay in memory, so that a video's finding follows its frames without a read of their notes.
const frameFindingPrefix = "service/frame-finding/"

// GetCorrectedFinding returns the finding of the job id if that has scanned a video's frame and has a correction, or else "".
// It needs no turn of the loop.
func (t *JobTable) GetCorrectedFinding(id string) client.Finding {
	value, _ := t.frameFindings.Load(id)
	finding, _ := value.(client.Finding)
	return finding
}

// storeFrameFinding calls done once the finding of corrected survives a crash, or at once if it is no video's frame.
func (t *JobTable) storeFrameFinding(corrected Job, done func(error)) {
	if corrected.Source == "" || corrected.Correction == nil {
		done(nil)
		return
	}
	id, finding := corrected.ID.String(), corrected.GetFinding()
	t.frameFindings.Store(id, finding)
	t.member.Store.Write(done, store.Operation{Key: frameFindingPrefix + id, Value: []byte(finding), UseReserve: true})
}

func (t *JobTable) recoverFrameFindings() {
	for record, err := range t.member.Store.Read(store.KeyRange{Prefix: frameFindingPrefix, IsResidentOnly: true}) {
		finding := client.Finding(record.Value)
		if err != nil { // the key still says that the result was in doubt
			finding = client.FindingNotScanned
		}
		t.frameFindings.Store(strings.TrimPrefix(record.Key, frameFindingPrefix), finding)
	}
}
