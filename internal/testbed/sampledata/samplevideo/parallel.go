package samplevideo

import (
	"runtime"
	"testing"
)

// parallelSemaphore bounds the load that one package's ffmpeg processes put on the tests of other packages.
var parallelSemaphore = make(chan struct{}, min(3, max(1, runtime.GOMAXPROCS(0)/2)))

// RunInParallel is t.Parallel for a top-level test that runs ffmpeg: at most three such tests run at once.
// A test of a live stream must stay serial, because it measures time.
func RunInParallel(t *testing.T) {
	t.Parallel()
	parallelSemaphore <- struct{}{}
	t.Cleanup(func() { <-parallelSemaphore })
}
