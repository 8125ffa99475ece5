package service

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vuhara/swarmnet/internal/base/realtime"
	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/store"
)

const (
	// scansPerRepeat is the share of empty results that a saturated drone repeats too.
	scansPerRepeat = 20
	// An excluded processor is readmitted like a drone's.
	readmissionInterval, readmissionScanCount = time.Second, 300
	// exclusionKey holds the cause of the exclusion, so that a restart does not end it.
	exclusionKey = "service/local-scan-exclusion"
)

// ScannerPool holds one executor.LocalScanner for each core that the handhelds of a process may use. It is safe for
// concurrent use. A nil pool has none.
type ScannerPool struct {
	scanners []*executor.LocalScanner
	// urgent passes a released scanner to an urgent request, ahead of those that wait for idle.
	idle, urgent             chan *executor.LocalScanner
	waitingCount, emptyCount atomic.Int64
	exclusion                atomic.Pointer[string] // the cause, or nil
	// onExclusion gets the cause, or "" at the readmission.
	onExclusion func(cause string)

	checkInterval time.Duration // readmissionInterval
	ctx           context.Context
	cancel        context.CancelFunc
	readmission   sync.WaitGroup
}

// NewScannerPool returns a pool of coreCount scanners, or nil for zero. configure, unless nil, is called with each.
func NewScannerPool(coreCount int, configure func(*executor.LocalScanner)) *ScannerPool {
	if coreCount == 0 {
		return nil
	}
	p := &ScannerPool{idle: make(chan *executor.LocalScanner, coreCount), urgent: make(chan *executor.LocalScanner), checkInterval: readmissionInterval}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	for range coreCount {
		scanner := executor.NewLocalScanner()
		if configure != nil {
			configure(scanner)
		}
		p.scanners = append(p.scanners, scanner)
		p.idle <- scanner
	}
	return p
}

// Close ends the scans in progress and the processes.
func (p *ScannerPool) Close() error {
	if p != nil {
		p.cancel()
		for range p.scanners {
			(<-p.idle).Close()
		}
		p.readmission.Wait()
	}
	return nil
}

// getCoreCount returns zero while the processor is excluded.
func (p *ScannerPool) getCoreCount() int {
	if p == nil || p.exclusion.Load() != nil {
		return 0
	}
	return len(p.scanners)
}

func (p *ScannerPool) checkKind(kind string) error {
	switch {
	case p == nil:
		return fmt.Errorf("%w: its configuration gives scans no core", ErrLocalScanUnavailable)
	case !slices.Contains(executor.GetBuiltInKinds(), kind):
		return fmt.Errorf("%w: kind is %q, expected one of %v", ErrLocalScanUnavailable, kind, executor.GetBuiltInKinds())
	}
	if cause := p.exclusion.Load(); cause != nil {
		return fmt.Errorf("%w: %s", ErrLocalScanUnavailable, *cause)
	}
	return nil
}

// tryAcquire returns an idle scanner, or nil.
func (p *ScannerPool) tryAcquire() *executor.LocalScanner {
	select {
	case scanner := <-p.idle:
		return scanner
	default:
		return nil
	}
}

// acquireScanner waits for a scanner. It returns nil without an error when alternative, which may be nil, yields first.
func (p *ScannerPool) acquireScanner(ctx context.Context, isUrgent bool, alternative <-chan struct{}) (scanner *executor.LocalScanner, _ error) {
	p.waitingCount.Add(1)
	defer p.waitingCount.Add(-1)
	var urgent chan *executor.LocalScanner
	if isUrgent {
		urgent = p.urgent
	}
	select {
	case scanner = <-p.idle:
	case scanner = <-urgent:
	case <-alternative:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	return scanner, nil
}

func (p *ScannerPool) releaseScanner(scanner *executor.LocalScanner) {
	select {
	case p.urgent <- scanner:
	default:
		p.idle <- scanner
	}
}

// shouldRepeat holds for each empty result while no scan waits for a core, and otherwise for one in scansPerRepeat.
func (p *ScannerPool) shouldRepeat() bool {
	return p.emptyCount.Add(1)%scansPerRepeat == 1 || p.waitingCount.Load() == 0
}

// excludeProcessor stops local scans until the known image has been right readmissionScanCount times in a row.
func (p *ScannerPool) excludeProcessor(cause string) {
	if !p.exclusion.CompareAndSwap(nil, &cause) {
		return
	}
	p.onExclusion(cause)
	p.readmission.Go(func() {
		for rightCount := 0; rightCount < readmissionScanCount; rightCount++ {
			if !realtime.Sleep(p.ctx, p.checkInterval) {
				return
			}
			scanner, err := p.acquireScanner(p.ctx, false, nil)
			if err != nil {
				return
			}
			if scanner.CheckKnownImage(p.ctx) != nil {
				rightCount = -1
			}
			p.releaseScanner(scanner)
		}
		p.onExclusion("")
		p.exclusion.Store(nil)
	})
}

// attachScanners shows and stores the exclusion of the processor, and recovers that of an earlier start.
func (s *Service) attachScanners() {
	pool := s.config.LocalScanners
	if pool == nil || len(s.handhelds) == 0 {
		return
	}
	disk := s.handhelds[0].member.Store
	pool.onExclusion = func(cause string) {
		s.config.Loop.Post(func() {
			disk.Write(nil, store.Operation{Key: exclusionKey, Value: []byte(cause), Delete: cause == "", UseReserve: true, StartsSync: true})
			detail := ""
			if cause != "" {
				detail = "this handheld scans no images itself: " + cause + "; replace it"
			}
			for _, handheld := range s.handhelds {
				handheld.member.Environment.SetFault("processor", detail)
			}
		})
	}
	if cause, isExcluded := job.ReadExclusion(disk, exclusionKey); isExcluded {
		pool.excludeProcessor(cause)
	}
}
