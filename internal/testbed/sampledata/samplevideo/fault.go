package samplevideo

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// FailNextDecoder makes the next start of ffmpeg in this process run the shell command instead. If that start has several
// threads, so does its repetition on one thread. The test must not be parallel.
func FailNextDecoder(tb testing.TB, command string) {
	program, err := exec.LookPath("ffmpeg")
	require.NoError(tb, err)
	directory := tb.TempDir()
	script := fmt.Sprintf(`#!/bin/sh
if mkdir '%[1]s/used' 2>/dev/null; then
	case "$*" in *"-threads 1 "*) ;; *) mkdir '%[1]s/threaded' ;; esac
	%[2]s
elif rmdir '%[1]s/threaded' 2>/dev/null; then
	case "$*" in *"-threads 1 "*yuv4mpegpipe*) %[2]s ;; esac
fi
exec '%[3]s' "$@"
`, directory, command, program)
	require.NoError(tb, os.WriteFile(filepath.Join(directory, "ffmpeg"), []byte(script), 0o700))
	tb.Setenv("PATH", directory+string(os.PathListSeparator)+os.Getenv("PATH"))
}
