package internal_test

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const modulePrefix = "github.com/vuhara/swarmnet/"

// layers lists directories from the bottom up. A package may import its own layer and earlier ones. The
// testbed and the planner are last, so a node can learn about its links only from packets.
var layers = []string{
	"internal/base", "internal/identity", "internal/store", "internal/net", "internal/protocol", "internal/compute",
	"client", "internal/mission/roster", "internal/mission/event", "internal/mission/fold", "internal/mission/replica",
	"internal/node", "internal/service", "internal/mission", "internal/scan", "internal/ui", "packaging", "internal/field", "scenarios", "internal/testbed", "internal/planner",
}

func isWithin(directory string, roots ...string) bool {
	return slices.ContainsFunc(roots, func(root string) bool { return strings.HasPrefix(directory+"/", root+"/") })
}

func getLayerIndex(directory string) int {
	return slices.IndexFunc(layers, func(layer string) bool { return isWithin(directory, layer) })
}

// visitImports calls visit with each import of each source file, for any platform. It reads the files
// itself: go test does not see what a subprocess such as go list reads, and would repeat a cached success.
func visitImports(t *testing.T, visit func(directory, imported string)) {
	t.Chdir("..")
	importCount := 0
	for _, root := range []string{"internal", "client"} {
		require.NoError(t, fs.WalkDir(os.DirFS("."), root, func(name string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(name, ".go") || strings.HasSuffix(name, "_test.go") {
				return err
			}
			file, err := parser.ParseFile(token.NewFileSet(), name, nil, parser.ImportsOnly)
			require.NoError(t, err)
			for _, imported := range file.Imports {
				visit(path.Dir(name), strings.Trim(imported.Path.Value, `"`))
				importCount++
			}
			return nil
		}))
	}
	require.Positive(t, importCount)
}

func TestPackagesImportOnlyTheirOwnAndLowerLayers(t *testing.T) {
	visitImports(t, func(directory, imported string) {
		layerIndex := getLayerIndex(directory)
		require.NotEqual(t, -1, layerIndex, "%s belongs to no layer", directory)
		if dependency, isOwn := strings.CutPrefix(imported, modulePrefix); isOwn {
			assert.LessOrEqual(t, getLayerIndex(dependency), layerIndex, "%s imports %s", directory, dependency)
		}
	})
}

// A simulation is repeatable only if the protocols take all input from their mesh.Environment.
func TestProtocolsImportNoSourceOfIOOrGlobalRandomness(t *testing.T) {
	deterministic := []string{
		"internal/base", "internal/store", "internal/net", "internal/protocol", "internal/node/assembly",
		"internal/mission/roster", "internal/mission/event", "internal/mission/fold", "internal/mission/replica",
	}
	adapters := []string{"internal/base/input", "internal/base/realtime", "internal/base/secretfile", "internal/base/yamlfile", "internal/net/radio/udp"}
	visitImports(t, func(directory, imported string) {
		if isWithin(directory, deterministic...) && !isWithin(directory, adapters...) {
			assert.NotContains(t, []string{"context", "crypto/rand", "math/rand", "net", "os", "syscall"}, imported, "package %s", directory)
		}
	})
}
