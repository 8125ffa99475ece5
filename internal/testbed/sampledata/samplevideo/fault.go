package samplevideo

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// FailNextDecoder makes the next start of ffmpeg in this process run the shell command instead, apart from the pass
// over the headers, which decodes nothing. The test must not be parallel.
func FailNextDecoder(tb testing.TB, command string) {
	program, err := exec.LookPath("ffmpeg")
	require.NoError(tb, err)
	directory := tb.TempDir()
	script := fmt.Sprintf("#!/bin/sh\ncase \"$*\" in *trace_headers*) ;; *) if mkdir '%s/used' 2>/dev/null; then %s; fi ;; esac\nexec '%s' \"$@\"\n", directory, command, program)
	require.NoError(tb, os.WriteFile(filepath.Join(directory, "ffmpeg"), []byte(script), 0o700))
	tb.Setenv("PATH", directory+string(os.PathListSeparator)+os.Getenv("PATH"))
}
