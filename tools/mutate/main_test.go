package main

import (
	"os/exec"
	"path"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryMutationMatchesTheSourceAndCompiles(t *testing.T) {
	t.Chdir("../..")
	for _, current := range mutations {
		t.Run(current.name, func(t *testing.T) {
			overlayPath, err := current.writeOverlay(t.TempDir())
			require.NoError(t, err)
			arguments := []string{"build", "-gcflags=-N -l", "-overlay", overlayPath} // optimization and inlining take a third of the time
			for _, change := range current.edits {
				arguments = append(arguments, "./internal/"+path.Dir(change.path))
			}
			output, err := exec.Command("go", arguments...).CombinedOutput()
			require.NoError(t, err, "%s", output)
		})
	}
}
