package stack

import (
	"go/build"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// layers lists the packages of a node from the bottom up. Each may import only those of earlier rows.
var layers = [][]string{
	{"audit", "geo", "input", "ordered", "radio", "secretfile", "timer"},
	{"mesh", "predict"},
	{"wire"},
	{"identity", "store"},
	{"link"},
	{"bulletin", "presence", "route", "transfer"},
	{"custody"},
	{"job", "message"},
	{"telemetry"},
	{"tuning"},
	{"stack"},
	{"drone", "handheld"},
}

func getImports(t *testing.T, name string) []string {
	found, err := build.ImportDir(filepath.Join("..", name), 0)
	require.NoError(t, err)
	return found.Imports
}

func TestPackagesImportOnlyLowerLayers(t *testing.T) {
	for index, layer := range layers {
		for _, name := range layer {
			for _, path := range getImports(t, name) {
				if dependency, isInternal := strings.CutPrefix(path, "github.com/vuhara/swarmnet/internal/"); isInternal {
					require.Contains(t, slices.Concat(layers[:index]...), dependency, "%s imports %s", name, dependency)
				}
			}
		}
	}
}

// A simulation is repeatable only if the protocols take all input from their mesh.Environment.
func TestProtocolsImportNoSourceOfIOOrGlobalRandomness(t *testing.T) {
	readsFiles := []string{"identity", "input", "secretfile"}
	for _, name := range slices.Concat(layers...) {
		if slices.Contains(readsFiles, name) {
			continue
		}
		for _, forbidden := range []string{"context", "crypto/rand", "math/rand", "net", "os", "syscall"} {
			require.NotContains(t, getImports(t, name), forbidden, "package %s", name)
		}
	}
}
