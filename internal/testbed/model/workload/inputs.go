package workload

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/compute/thermal"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
	"github.com/vuhara/swarmnet/internal/testbed/model/synthetic"
)

// Inputs creates job inputs and verifies their results.
type Inputs interface {
	// GetKind returns the job kind.
	GetKind() string
	// Generate returns the input of an operation. The length may differ from sizeBytes.
	Generate(seed uint64, sizeBytes int) []byte
	// Prepare converts an input to the form in which it is uploaded. It runs outside the event loop.
	Prepare(ctx context.Context, input []byte, options executor.PrepareOptions) (executor.Prepared, error)
	// Check returns nil if output is the right result for the input of seed, which has sizeBytes.
	Check(seed uint64, sizeBytes int, output []byte) error
}

// SyntheticInputs are distinct generated images with planted survivors.
type SyntheticInputs struct {
	Kind        string // empty selects the hot-spot detector
	NoiseCounts float64
}

// NewSyntheticInputs returns the generated images that jobs describes.
func NewSyntheticInputs(jobs scenario.Jobs) SyntheticInputs {
	return SyntheticInputs{jobs.Kind, jobs.NoiseCounts}
}

// GetKind implements Inputs.
func (s SyntheticInputs) GetKind() string { return cmp.Or(s.Kind, executor.KindHotspot) }

// Generate implements Inputs.
func (s SyntheticInputs) Generate(seed uint64, sizeBytes int) []byte {
	return synthetic.GenerateWithNoise(seed, sizeBytes, s.NoiseCounts)
}

// Prepare implements Inputs.
func (s SyntheticInputs) Prepare(ctx context.Context, input []byte, options executor.PrepareOptions) (executor.Prepared, error) {
	return executor.Prepare(ctx, s.GetKind(), input, options)
}

// Check implements Inputs.
func (SyntheticInputs) Check(seed uint64, sizeBytes int, output []byte) error {
	return synthetic.Check(seed, sizeBytes, output)
}

// maxImageCount bounds the files of jobs.images that are used, because each handheld process keeps them in memory.
const maxImageCount = 256

// ImageInputs are the image files of a directory. A result is right if it equals that of a local scan.
type ImageInputs struct {
	Kind   string
	Images []ReferenceImage
}

// ReferenceImage is an image file and the result of scanning it locally.
type ReferenceImage struct {
	Name           string
	Input, Outcome []byte
}

// ScanImages reads and scans up to 256 files, evenly spaced by name, of the directory jobs.Images.
func ScanImages(ctx context.Context, jobs scenario.Jobs) (*ImageInputs, error) {
	entries, err := os.ReadDir(jobs.Images)
	if err != nil {
		return nil, fmt.Errorf("jobs.images: %w", err)
	}
	entries = slices.DeleteFunc(entries, func(entry os.DirEntry) bool {
		return strings.HasPrefix(entry.Name(), ".") || !slices.Contains(thermal.FileExtensions, strings.ToLower(filepath.Ext(entry.Name())))
	})
	if len(entries) == 0 {
		return nil, fmt.Errorf("jobs.images: %s has no file that ends in one of %v", jobs.Images, thermal.FileExtensions)
	}
	inputs := &ImageInputs{Kind: cmp.Or(jobs.Kind, executor.DefaultKind), Images: make([]ReferenceImage, min(len(entries), maxImageCount))}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range inputs.Images {
		group.Go(func() (err error) {
			image := &inputs.Images[index]
			image.Name = entries[index*len(entries)/len(inputs.Images)].Name()
			image.Input, err = os.ReadFile(filepath.Join(jobs.Images, image.Name))
			if err == nil {
				image.Outcome, err = executor.Execute(ctx, inputs.Kind, image.Input)
			}
			if err != nil {
				return fmt.Errorf("jobs.images: %s: %w", image.Name, err)
			}
			return nil
		})
	}
	return inputs, group.Wait()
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

// Check implements Inputs.
func (i *ImageInputs) Check(seed uint64, _ int, output []byte) error {
	if image := i.getImage(seed); !bytes.Equal(output, image.Outcome) {
		return fmt.Errorf("the result for %s is %s, expected %s", image.Name, output, image.Outcome)
	}
	return nil
}
