package camera

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/service"
)

// A search for doubted results reads the whole ledger. The next one follows after doubtCheckFactor times its duration, or minDoubtCheckInterval.
const minDoubtCheckInterval, doubtCheckFactor = 10 * time.Second, 100

var errNotOneFile = errors.New("it is not a whole file of the camera's directory")

// doubtState describes the images whose results are in doubt, and that the latest check could not submit again.
type doubtState struct {
	count     int
	fault     error
	raisedAt  time.Time // when count last grew
	nextCheck time.Time
}

// findImageKey returns the idempotency key of the first job of the image of current, or "" if no Submitter has started that.
func (a *Auditor) findImageKey(ctx context.Context, current service.Job) string {
	for current.RetryOf != "" {
		var err error
		if current, err = a.Ledger.AwaitJob(ctx, current.RetryOf, 0); err != nil {
			return ""
		}
	}
	if !strings.HasPrefix(current.IdempotencyKey, keyPrefix) {
		return ""
	}
	return current.IdempotencyKey
}

// checkDoubts has the images whose results are in doubt scanned again. Its error names the others for failureLifetime.
func (a *Auditor) checkDoubts(ctx context.Context) error {
	if start := time.Now(); !start.Before(a.doubts.nextCheck) {
		var doubted []service.Job
		err := a.Ledger.VisitJobs(ctx, client.JobQuery{Findings: []client.Finding{client.FindingNotScanned}, OmitsSuperseded: true}, func(current service.Job) bool {
			if current.IsInDoubt() && a.findImageKey(ctx, current) != "" {
				doubted = append(doubted, current)
			}
			return true
		})
		a.doubts.nextCheck = time.Now().Add(max(minDoubtCheckInterval, doubtCheckFactor*time.Since(start)))
		if err != nil {
			return err
		}
		a.rescanImages(ctx, doubted)
	}
	if time.Since(a.doubts.raisedAt) < failureLifetime {
		return a.doubts.fault
	}
	return nil
}

func (a *Auditor) rescanImages(ctx context.Context, doubted []service.Job) {
	var errs []error
	for _, current := range doubted {
		err := errNotOneFile
		if a.Rescan != nil {
			err = a.Rescan(ctx, current)
		}
		if err != nil {
			errs = append(errs, fmt.Errorf("%s: %w", current.Name, err))
		}
	}
	if len(errs) > a.doubts.count {
		a.doubts.raisedAt = time.Now()
	}
	if a.doubts.count, a.doubts.fault = len(errs), nil; len(errs) > 0 {
		a.doubts.fault = fmt.Errorf("images whose results the drones doubt are not scanned again (%d), such as %w", len(errs), errs[0])
	}
}

// RescanFile submits the retry of doubted if its image is a whole file of the directory. It may run concurrently with SubmitFiles.
func (d *Directory) RescanFile(ctx context.Context, doubted service.Job) error {
	if doubted.Source != "" || strings.Contains(doubted.Name, "#byte=") {
		return errNotOneFile
	}
	file := &watchedFile{path: filepath.Join(d.Path, doubted.Name), listedAt: time.Now()}
	info, err := os.Stat(file.path)
	if err != nil {
		return err
	}
	if file.sizeBytes, file.modifiedAt = info.Size(), info.ModTime(); file.sizeBytes != int64(doubted.SizeBytes) {
		return errNotOneFile
	}
	window, err := file.readWindow()
	if err != nil {
		return err
	}
	images, err := file.progress.listSegmentImages(ctx, window, file.isTIFF())
	if err != nil {
		return err
	}
	image := d.describeSegment(file, window, images, 0)
	image.RetryOf = doubted.ID.String() // the ledger refuses another content
	return d.Submit(ctx, image)
}
