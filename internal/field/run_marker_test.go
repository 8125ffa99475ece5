package field

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOlderCopyIsDetectedAfterAnyEndOfARun(t *testing.T) {
	for name, trial := range map[string]struct {
		copyAge                     time.Duration
		isPutBack, isStoppedCleanly bool
	}{
		"snapshot over a killed node":   {copyAge: 2 * time.Minute, isPutBack: true},
		"earlier run over a live node":  {isPutBack: true, isStoppedCleanly: true},
		"snapshot over a live node":     {copyAge: 2 * time.Minute, isPutBack: true, isStoppedCleanly: true},
		"no copy before a kill":         {copyAge: 2 * time.Minute},
		"no copy before a regular stop": {copyAge: 2 * time.Minute, isStoppedCleanly: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				directory := t.TempDir()
				counterPath := filepath.Join(directory, runCounterName)
				require.NoError(t, advanceRunMarker(directory))
				p := &process{logger: slog.New(slog.DiscardHandler)}
				p.ctx, p.stop = context.WithCancelCause(t.Context())
				copied, err := os.ReadFile(counterPath)
				require.NoError(t, err)
				p.markRun(directory)
				synctest.Wait()
				if trial.copyAge > 0 {
					copied, err = os.ReadFile(counterPath)
					require.NoError(t, err)
					time.Sleep(trial.copyAge)
					synctest.Wait()
				}
				if trial.isPutBack {
					require.NoError(t, os.WriteFile(counterPath, copied, 0o600))
				}
				if trial.isStoppedCleanly {
					time.Sleep(5 * time.Minute)
				}
				p.stop(nil)
				p.tasks.Wait()
				if trial.isStoppedCleanly {
					require.NoError(t, p.closers[0]())
				}
				require.NoError(t, detectOlderCopy(directory))
				_, err = os.Stat(filepath.Join(directory, "unreported.loss"))
				require.Equal(t, trial.isPutBack, err == nil, "whether a loss is recorded")
			})
		})
	}
}
