package internal_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// A callback turns off the store's repetition of a refused write, so it must not drop the error. store.Operation.StartsSync starts a sync without one.
func TestNoWriteHasACallbackThatIgnoresItsError(t *testing.T) {
	pattern := regexp.MustCompile(`\.Write\(func\((_ )?error\)`)
	var offenders []string
	require.NoError(t, filepath.WalkDir(".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") || filepath.Dir(path) == "store" {
			return err
		}
		source, err := os.ReadFile(path)
		if pattern.Match(source) {
			offenders = append(offenders, path)
		}
		return err
	}))
	require.Empty(t, offenders)
}
