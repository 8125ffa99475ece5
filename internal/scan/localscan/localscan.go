// Package localscan runs a built-in job kind on local files and prints the results.
package localscan

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/vuhara/swarmnet/internal/base/input"
	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/compute/video"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/scan/batch"
)

// Options holds the parameters of ScanFiles.
type Options struct {
	Detector executor.Detector
	// Format is FormatText, FormatJSON or one of package batch.
	Format string
	// Annotate writes each image with its boxes to OutputDirectory.
	Annotate        bool
	OutputDirectory string
	// TrustsSidecar sets video.Sidecar.IsChosen.
	TrustsSidecar bool
}

// outcome is the scan of one file.
type outcome struct {
	batch.Row
	source   string          // File without redaction
	coverage *video.Coverage // nil for an image
	err      error
	// annotations are written in the order of the files, so that their numbering is repeatable.
	annotations    []annotation
	annotatedFiles []string
}

type annotation struct {
	suffix string
	png    []byte
}

// ScanFiles scans the files and directories of arguments on all cores, and writes one report per file
// to output, in order. It continues after a failed file, and returns the errors of all of them.
func ScanFiles(ctx context.Context, arguments []string, options Options, output io.Writer) (err error) {
	paths, skipped, err := batch.ListFiles(arguments)
	if err != nil {
		return err
	}
	if index := slices.IndexFunc(paths, video.IsStream); index >= 0 && index < len(paths)-1 {
		return fmt.Errorf("%w: the stream %s has no end, so nothing after it would be scanned; run one command for each stream", batch.ErrInput, video.RedactSource(paths[index]))
	}
	printer, err := newPrinter(output, options.Format)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	outcomes := startScans(ctx, paths, options)
	defer func() {
		cancel()
		for pending := range outcomes {
			<-pending
		}
		err = errors.Join(err, printer.close())
	}()
	var fileErrors []error
	report := func(o outcome) error {
		if o.err != nil {
			o.Error, fileErrors = o.err.Error(), append(fileErrors, fmt.Errorf("%s: %w", o.File, o.err))
		}
		return printer.print(o)
	}
	for pending := range outcomes {
		o := <-pending
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if video.IsVideo(o.source) {
			o.err = o.scanVideo(ctx, options, printer.print)
		}
		o.writeAnnotations(options.OutputDirectory)
		if err := report(o); err != nil {
			return err
		}
	}
	for _, row := range skipped {
		o := outcome{Row: row}
		if row.Error != "" {
			o.err = errors.New(row.Error)
		}
		if err := report(o); err != nil {
			return err
		}
	}
	return errors.Join(append(fileErrors, ctx.Err())...)
}

// startScans returns a channel for each file's outcome, in the order of paths. Scans run only a bounded distance ahead of its reader.
func startScans(ctx context.Context, paths []string, options Options) <-chan chan outcome {
	coreCount := runtime.GOMAXPROCS(0)
	outcomes := make(chan chan outcome, 4*coreCount)
	go func() {
		defer close(outcomes)
		var workers errgroup.Group
		workers.SetLimit(coreCount)
		for index := 0; index < len(paths) && ctx.Err() == nil; index++ {
			pending := make(chan outcome, 1)
			outcomes <- pending
			workers.Go(func() error {
				o := outcome{Row: batch.Row{File: video.RedactSource(paths[index])}, source: paths[index]}
				if !video.IsVideo(o.source) { // the reader scans videos, one at a time
					o.err = o.scanImage(ctx, options, max(coreCount/len(paths), 1))
				}
				pending <- o
				return nil
			})
		}
	}()
	return outcomes
}

func (o *outcome) scanImage(ctx context.Context, options Options, coreCount int) error {
	content, err := input.ReadFile(o.File, job.MaxInputBytes)
	if err != nil {
		return err
	}
	result, err := options.Detector.Scan(ctx, content, coreCount)
	if err != nil {
		return err
	}
	o.Result = &result
	if !options.Annotate {
		return nil
	}
	var frameIndexes []int
	for _, detection := range result.Detections {
		frameIndexes = append(frameIndexes, detection.Frame)
	}
	slices.Sort(frameIndexes)
	if len(frameIndexes) == 0 {
		frameIndexes = []int{0}
	}
	for _, index := range slices.Compact(frameIndexes) {
		added := annotation{suffix: ".annotated"}
		if result.FrameCount > 0 {
			added.suffix = fmt.Sprintf(".frame-%d.annotated", index+1)
		}
		added.png, err = executor.EncodeAnnotated(ctx, content, index, result)
		if err != nil {
			return err
		}
		o.annotations = append(o.annotations, added)
	}
	return nil
}

func (o *outcome) writeAnnotations(outputDirectory string) {
	for _, added := range o.annotations {
		path, err := writeNumberedFile(outputDirectory, strings.TrimSuffix(filepath.Base(o.File), filepath.Ext(o.File))+added.suffix, added.png)
		if err != nil {
			o.err = err
			return
		}
		o.annotatedFiles = append(o.annotatedFiles, path)
	}
}

// writeNumberedFile numbers the name if it exists, because cameras reuse file names across directories.
func writeNumberedFile(outputDirectory, name string, png []byte) (string, error) {
	if err := os.MkdirAll(outputDirectory, 0o755); err != nil {
		return "", err
	}
	prefix := filepath.Join(outputDirectory, name)
	path := prefix + ".png"
	for number := 2; ; number++ {
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
		if errors.Is(err, fs.ErrExist) {
			path = fmt.Sprintf("%s-%d.png", prefix, number)
			continue
		}
		if err != nil {
			return "", err
		}
		_, err = file.Write(png)
		return path, errors.Join(err, file.Close())
	}
}
