package workload

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
	"github.com/vuhara/swarmnet/internal/testbed/model/synthetic"
)

func TestImagesAreFilesAndDirectories(t *testing.T) {
	directory, single := t.TempDir(), filepath.Join(t.TempDir(), "frame")
	paths := []string{single, filepath.Join(directory, "a.TIFF"), filepath.Join(directory, "b.tif")}
	for seed, path := range paths {
		require.NoError(t, os.WriteFile(path, synthetic.Generate(uint64(seed), 20_000), 0o600))
	}
	notes := filepath.Join(directory, "notes.txt")
	require.NoError(t, os.WriteFile(notes, []byte("no image"), 0o600))
	scanImages := func(listed ...string) (*ImageInputs, error) {
		return ScanImages(t.Context(), &scenario.Scenario{Jobs: scenario.Jobs{Kind: executor.KindHotspot, Images: listed, Compress: true}})
	}
	inputs, err := scanImages(single, directory)
	require.NoError(t, err)
	require.Len(t, inputs.Images, len(paths))
	for index, image := range inputs.Images {
		require.Equal(t, paths[index], image.Path)
		require.NoError(t, inputs.Check(uint64(index), 0, image.Outcome))
		require.Error(t, inputs.Check(uint64(index+1), 0, image.Outcome))
	}
	for path, expected := range map[string]string{notes: "notes.txt: ", single + "2": "no such file", t.TempDir(): "has no file that ends in"} {
		_, err = scanImages(single, path)
		require.ErrorContains(t, err, expected)
	}
}

func TestUploadMustGiveTheResultOfItsFile(t *testing.T) {
	file := synthetic.Generate(1, 20_000)
	require.NoError(t, compareUpload(t.Context(), executor.KindHotspot, file, file))
	require.ErrorContains(t, compareUpload(t.Context(), executor.KindHotspot, file, synthetic.Generate(2, 20_000)), "another result than the file")
}

func TestTuningSelectsTheFullCounts(t *testing.T) {
	path := filepath.Join(t.TempDir(), "frame")
	require.NoError(t, os.WriteFile(path, synthetic.Generate(1, 400_000), 0o600))
	for _, hasFullCounts := range []bool{false, true} {
		s := &scenario.Scenario{Jobs: scenario.Jobs{Images: []string{path}, Compress: true}}
		s.Tuning = map[string]any{"upload": map[string]any{"full_counts": hasFullCounts}}
		inputs, err := ScanImages(t.Context(), s)
		require.NoError(t, err)
		require.Equal(t, !hasFullCounts, inputs.Images[0].IsQuantized)
	}
}
