package testbed_test

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// A node must learn about its links only from packets, so no package of internal or client may import
// the testbed, for any platform. The test reads the files itself: go test does not see the files that a
// subprocess such as go list reads, and would repeat a cached success.
func TestNoNodePackageImportsTheTestbed(t *testing.T) {
	t.Chdir("../..")
	fileCount := 0
	for _, root := range []string{"internal", "client"} {
		require.NoError(t, fs.WalkDir(os.DirFS("."), root, func(path string, _ fs.DirEntry, err error) error {
			if path == "internal/testbed" {
				return fs.SkipDir
			}
			if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
				return err
			}
			file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.ImportsOnly)
			require.NoError(t, err)
			for _, imported := range file.Imports {
				assert.NotRegexp(t, `^"github.com/vuhara/swarmnet/(internal/testbed|scenarios)`, imported.Path.Value, path)
			}
			fileCount++
			return nil
		}))
	}
	require.Positive(t, fileCount)
}
