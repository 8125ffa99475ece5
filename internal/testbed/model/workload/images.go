package workload

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/compute/thermal"
	"github.com/vuhara/swarmnet/internal/node/assembly"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

const (
	// maxDirectoryImageCount bounds the files that are used of a directory, because each handheld process keeps them in memory.
	maxDirectoryImageCount = 256
	// minComparedConfidence is the threshold down to which an upload must give the detections of its file.
	minComparedConfidence = 0.1
	// The time of a preparation is a model, because a measured one would keep a seed from replaying a run.
	// journal/simulator-real-files.md has the measurements.
	preparationPerPixel, preparationPerFileByte = 25 * time.Nanosecond, 7 * time.Nanosecond
	// quantizationPerPixel is added for a quantized upload (journal/quantized-upload.md).
	quantizationPerPixel = 32 * time.Nanosecond
)

// ImageInputs are the files of jobs.images. A result is right if it equals that of a local scan of the file.
type ImageInputs struct {
	Kind   string
	Images []ReferenceImage
}

// ReferenceImage is an image file and the result of scanning it locally.
type ReferenceImage struct {
	Path           string
	Input, Outcome []byte
	PixelCount     int
	IsQuantized    bool
}

// ScanImages reads and scans the files of s.Jobs.Images. It fails if the upload of one gives other detections than the file.
func ScanImages(ctx context.Context, s *scenario.Scenario) (*ImageInputs, error) {
	jobs, options := s.Jobs, getPrepareOptions(s)
	inputs := &ImageInputs{Kind: cmp.Or(jobs.Kind, executor.DefaultKind)}
	for _, listed := range jobs.Images {
		paths, err := listImageFiles(listed)
		if err != nil {
			return nil, fmt.Errorf("jobs.images: %w; docs/scenarios.md says how to supply images", err)
		}
		for _, path := range paths {
			inputs.Images = append(inputs.Images, ReferenceImage{Path: path})
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range inputs.Images {
		group.Go(func() error {
			image := &inputs.Images[index]
			if err := inputs.scanImage(ctx, image, options); err != nil {
				return fmt.Errorf("jobs.images: %s: %w", image.Path, err)
			}
			return nil
		})
	}
	return inputs, group.Wait()
}

func getPrepareOptions(s *scenario.Scenario) executor.PrepareOptions {
	var tuning assembly.Tuning
	_ = s.DecodeTuning(&tuning) // the simulator and the launcher have refused invalid keys
	return executor.PrepareOptions{IsSentWhole: !s.Jobs.Compress, HasFullCounts: tuning.Upload.FullCounts}
}

// listImageFiles returns path if it is a file, or else up to 256 images of that directory, evenly spaced by name.
func listImageFiles(path string) ([]string, error) {
	if info, err := os.Stat(path); err != nil || !info.IsDir() {
		return []string{path}, err
	}
	entries, err := os.ReadDir(path)
	if err != nil {
		return nil, err
	}
	entries = slices.DeleteFunc(entries, func(entry os.DirEntry) bool {
		return strings.HasPrefix(entry.Name(), ".") || !slices.Contains(thermal.FileExtensions, strings.ToLower(filepath.Ext(entry.Name())))
	})
	if len(entries) == 0 {
		return nil, fmt.Errorf("%s has no file that ends in one of %v", path, thermal.FileExtensions)
	}
	paths := make([]string, min(len(entries), maxDirectoryImageCount))
	for index := range paths {
		paths[index] = filepath.Join(path, entries[index*len(entries)/len(paths)].Name())
	}
	return paths, nil
}

func (i *ImageInputs) scanImage(ctx context.Context, image *ReferenceImage, options executor.PrepareOptions) (err error) {
	image.Input, err = os.ReadFile(image.Path)
	if err != nil {
		return err
	}
	image.Outcome, err = executor.Execute(ctx, i.Kind, image.Input)
	if err != nil {
		return err
	}
	prepared, err := i.Prepare(ctx, image.Input, options)
	if err != nil {
		return err
	}
	image.PixelCount, image.IsQuantized = prepared.Work.Columns*prepared.Work.Rows, prepared.IsQuantized()
	return compareUpload(ctx, i.Kind, image.Input, prepared.Input)
}

// compareUpload requires that upload and file give the same result at a threshold below that of any job.
func compareUpload(ctx context.Context, kind string, file, upload []byte) error {
	detector, err := executor.GetDetector(kind)
	if err != nil {
		return err
	}
	detector.MinConfidence = minComparedConfidence
	expected, fileErr := detector.Scan(ctx, file, 1)
	actual, uploadErr := detector.Scan(ctx, upload, 1)
	if err := errors.Join(fileErr, uploadErr); err != nil || reflect.DeepEqual(expected, actual) {
		return err
	}
	return fmt.Errorf("down to a confidence of %v, the upload gives another result than the file, with %d detections instead of %d",
		minComparedConfidence, len(actual.Detections), len(expected.Detections))
}

func (i *ImageInputs) getImage(seed uint64) *ReferenceImage {
	return &i.Images[seed%uint64(len(i.Images))]
}

// GetKind implements Inputs.
func (i *ImageInputs) GetKind() string { return i.Kind }

// Generate implements Inputs.
func (i *ImageInputs) Generate(seed uint64, _ int) []byte { return i.getImage(seed).Input }

// Prepare implements Inputs.
func (i *ImageInputs) Prepare(ctx context.Context, input []byte, options executor.PrepareOptions) (executor.Prepared, error) {
	return executor.Prepare(ctx, i.Kind, input, options)
}

// GetPreparationTime implements Inputs.
func (i *ImageInputs) GetPreparationTime(seed uint64) time.Duration {
	image, perPixel := i.getImage(seed), preparationPerPixel
	if image.IsQuantized {
		perPixel += quantizationPerPixel
	}
	return time.Duration(image.PixelCount)*perPixel + time.Duration(len(image.Input))*preparationPerFileByte
}

// Check implements Inputs.
func (i *ImageInputs) Check(seed uint64, _ int, output []byte) error {
	if image := i.getImage(seed); !bytes.Equal(output, image.Outcome) {
		return fmt.Errorf("the result for %s is %s, expected %s", image.Path, output, image.Outcome)
	}
	return nil
}
