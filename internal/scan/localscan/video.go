package localscan

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/compute/video"
	"github.com/vuhara/swarmnet/internal/scan/batch"
)

// scanVideo uses all cores. It annotates only the frames with detections. A stream has no end to wait for,
// so each such frame of a stream is printed at once.
func (o *outcome) scanVideo(ctx context.Context, options Options, printOutcome func(outcome) error) error {
	var mutex sync.Mutex
	var outputErr error
	report, _, err := video.ScanSightings(ctx, o.source, runtime.GOMAXPROCS(0), func(ctx context.Context, frame video.Frame) (executor.Result, error) {
		result, err := options.Detector.Scan(ctx, frame.JPEG, 1)
		if err != nil || len(result.Detections) == 0 {
			return result, err
		}
		sighting := outcome{Row: batch.Row{File: o.File, Result: &result}}
		if options.Annotate {
			added := annotation{suffix: fmt.Sprintf(".%07.1fs.annotated", frame.Offset.Seconds())}
			added.png, sighting.err = executor.EncodeAnnotated(ctx, frame.JPEG, 0, result)
			if sighting.err == nil {
				sighting.annotations = []annotation{added}
				sighting.writeAnnotations(options.OutputDirectory)
			}
		}
		mutex.Lock()
		defer mutex.Unlock()
		o.annotatedFiles, outputErr = append(o.annotatedFiles, sighting.annotatedFiles...), cmp.Or(outputErr, sighting.err)
		if video.IsStream(o.source) {
			sighting.File = frame.FormatName(o.File)
			outputErr = cmp.Or(outputErr, printOutcome(sighting))
		}
		return result, nil
	}, nil, video.Sidecar{IsChosen: options.TrustsSidecar})
	if report != nil {
		o.Result, o.coverage = &report.Result, &report.Coverage
	}
	slices.Sort(o.annotatedFiles)
	return cmp.Or(err, outputErr)
}
