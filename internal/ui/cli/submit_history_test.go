package cli_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/scan/batch"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
	"github.com/vuhara/swarmnet/internal/testbed/loopback"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata"
	"github.com/vuhara/swarmnet/internal/ui/cli"
)

// submitHistory runs submit or submit --watch on one growing card, through a proxy that can reject requests.
type submitHistory struct {
	t            *testing.T
	swarm        *inprocess.Swarm
	card, backup string
	imageNames   []string
	// rejectionStatus, unless it is zero, answers each submission.
	rejectionStatus atomic.Int32
	answeredNames   sync.Map
}

func newSubmitHistory(t *testing.T) *submitHistory {
	h := &submitHistory{t: t, card: t.TempDir(), backup: filepath.Join(t.TempDir(), "backup")}
	h.swarm = inprocess.Start(t, inprocess.Options{Address: loopback.ReserveTCPAddress(t)})
	selectSwarm(t, h.swarm)
	startProxy(t, h.swarm, func(writer http.ResponseWriter, request *http.Request, proxy http.Handler) {
		if status := int(h.rejectionStatus.Load()); status != 0 && request.Method == http.MethodPost {
			http.Error(writer, `{"code": "invalid_request", "detail": "read body: i/o timeout"}`, status)
		} else {
			proxy.ServeHTTP(writer, request)
		}
		h.answeredNames.Store(request.URL.Query().Get("name"), true)
	})
	h.swarm.RestartAfter(func(directory string) error { return os.CopyFS(h.backup, os.DirFS(directory)) })
	return h
}

func (h *submitHistory) addImage() (name string) {
	name = fmt.Sprintf("%d.jpg", len(h.imageNames))
	h.imageNames = append(h.imageNames, name)
	require.NoError(h.t, os.WriteFile(filepath.Join(h.card, name), addCamera(sampledata.PersonImage, 20+len(h.imageNames)), 0o600))
	return name
}

// restoreBackup rolls back the command post too, so that each report of the remaining history arrives exactly once.
func (h *submitHistory) restoreBackup() {
	h.swarm.RestartAfter(func(directory string) error {
		require.NoError(h.t, os.RemoveAll(directory))
		return os.CopyFS(directory, os.DirFS(h.backup))
	})
}

// startCommand returns a function that interrupts the command, if isWatch, and returns its error.
func (h *submitHistory) startCommand(isWatch bool, flags ...string) (awaitExit func() error) {
	arguments := []string{"submit", "--allow-late", "--idempotency-key=card", h.card}
	if isWatch {
		arguments = []string{"submit", "--watch", h.card}
	}
	ctx, cancel := context.WithTimeout(h.t.Context(), 4*inprocess.Timeout)
	root, finished := newRootCommand(append(arguments, flags...)...), make(chan error, 1)
	root.SetOut(io.Discard)
	root.SetErr(io.Discard)
	go func() { finished <- root.ExecuteContext(ctx) }()
	return func() error {
		defer cancel()
		if isWatch {
			cancel()
		}
		return <-finished
	}
}

func (h *submitHistory) requireOneReportForEachImage() {
	var names []string
	require.Eventually(h.t, func() bool {
		inbox, err := h.swarm.Connect(inprocess.CommandPost).ReadInbox(h.t.Context(), client.InboxQuery{})
		names = nil
		for _, delivery := range inbox.Deliveries {
			if report, isReport := delivery.Decode().(*client.SurvivorReport); isReport {
				names = append(names, report.ImageName)
			}
		}
		return err == nil && len(names) >= len(h.imageNames)
	}, 2*inprocess.Timeout, 20*time.Millisecond)
	require.ElementsMatch(h.t, h.imageNames, names)
}

// runSubmitHistory runs one command for each kind of disturbance, in a random order, between two undisturbed ones.
func runSubmitHistory(t *testing.T, seed uint64, isWatch bool) {
	random, h := rand.New(rand.NewPCG(seed, 0)), newSubmitHistory(t)
	for _, disturbance := range append([]int{5}, random.Perm(5)...) {
		var flags []string
		switch disturbance {
		case 0:
			h.rejectionStatus.Store(http.StatusBadRequest)
		case 1:
			flags = []string{"--no-report"}
		case 2:
			flags = []string{"--scan-on=handheld"} // the handheld has no core for that
		case 3:
			h.swarm.Restart()
		case 4: // the backup lacks only this command's image
			h.swarm.RestartAfter(func(directory string) error {
				require.NoError(t, os.RemoveAll(h.backup))
				return os.CopyFS(h.backup, os.DirFS(directory))
			})
		}
		if isWatch && random.IntN(2) == 0 {
			flags = append(flags, "--urgent")
		}
		name := h.addImage()
		awaitExit := h.startCommand(isWatch, flags...)
		require.Eventually(t, func() (isAnswered bool) {
			_, isAnswered = h.answeredNames.Load(name)
			return isAnswered
		}, 2*inprocess.Timeout, 10*time.Millisecond)
		time.Sleep(time.Duration(random.IntN(400)) * time.Millisecond)
		if err := awaitExit(); err != nil || !isWatch && (disturbance == 0 || disturbance == 2) {
			require.ErrorContains(t, err, ".jpg", "disturbance %d", disturbance)
		}
		h.rejectionStatus.Store(0)
		if disturbance == 4 {
			h.restoreBackup()
		}
	}
	h.addImage()
	awaitExit := h.startCommand(isWatch)
	h.requireOneReportForEachImage()
	require.NoError(t, awaitExit())
	h.requireOneReportForEachImage()
}

func TestSubmitHistoryEndsWithOneReportForEachImage(t *testing.T) {
	if !delegateToChildProcess(t) {
		runSubmitHistory(t, 1, false)
	}
}

func TestWatchHistoryEndsWithOneReportForEachImage(t *testing.T) {
	if !delegateToChildProcess(t) {
		runSubmitHistory(t, 2, true)
	}
}

func TestRunningWatchRetriesARejectedImageAndScansWhatARestoreHasLost(t *testing.T) {
	if delegateToChildProcess(t) {
		return
	}
	h := newSubmitHistory(t)
	h.rejectionStatus.Store(http.StatusBadRequest)
	name := h.addImage()
	awaitExit := h.startCommand(true)
	require.Eventually(t, func() (isAnswered bool) {
		_, isAnswered = h.answeredNames.Load(name)
		return isAnswered
	}, inprocess.Timeout, 10*time.Millisecond)
	h.rejectionStatus.Store(0)
	h.requireOneReportForEachImage()
	h.restoreBackup()
	h.requireOneReportForEachImage()
	require.NoError(t, awaitExit())
}

func TestResumedSubmitRetriesAFailedJobUnlessItsContentIsUnusable(t *testing.T) {
	swarm, _ := startSwarm(t)
	path := filepath.Join(t.TempDir(), "a.jpg")
	require.NoError(t, os.WriteFile(path, []byte("no image"), 0o600))
	for range 2 {
		runCommand(t, cli.ExitFailed, "submit", "--allow-late", "--idempotency-key=card", path)
	}
	jobs := listJobs(t, swarm)
	require.Len(t, jobs, 1)
	startProxy(t, swarm, func(writer http.ResponseWriter, request *http.Request, proxy http.Handler) {
		query := request.URL.Query()
		if request.Method == http.MethodPost && query.Get("retry_of") != jobs[0].ID {
			_, _ = fmt.Fprintf(writer, `{"id": %q, "kind": "person", "state": "failed", "reason": "deadline_exceeded"}`, jobs[0].ID)
			return
		}
		query.Del("retry_of")
		request.URL.RawQuery = query.Encode()
		proxy.ServeHTTP(writer, request)
	})
	require.Contains(t, runCommand(t, 0, "submit", "--allow-late", "--idempotency-key=card", writeCard(t, 1)), "1 possible survivor")
}

func TestResumedSubmitFailsForABlockedReportBeforeADeliveredOne(t *testing.T) {
	var isOpen atomic.Bool
	isOpen.Store(true)
	swarm := inprocess.Start(t, inprocess.Options{Adapt: inprocess.RefuseMessagesUntil(&isOpen)})
	selectSwarm(t, swarm)
	card := writeCard(t, 2)
	arguments := []string{"submit", "--allow-late", "--idempotency-key=card", "--parallel=1"}
	runCommand(t, 0, append(arguments, filepath.Join(card, "b.jpg"))...)
	delivered, err := swarm.Connect(inprocess.Alpha1).AwaitReport(t.Context(), listJobs(t, swarm)[0].ID, inprocess.Timeout)
	require.NoError(t, err)
	require.True(t, batch.IsReportSafe(&delivered))
	isOpen.Store(false)
	runCommand(t, cli.ExitRefused, append(arguments, card)...)
}

func TestInterruptedSubmitNamesItsBatch(t *testing.T) {
	swarm, _ := startSwarm(t)
	ctx, cancel := context.WithCancel(inprocess.NewContext(t))
	defer cancel()
	startProxy(t, swarm, func(writer http.ResponseWriter, request *http.Request, proxy http.Handler) {
		if proxy.ServeHTTP(writer, request); request.Method == http.MethodPost {
			cancel()
		}
	})
	var output bytes.Buffer
	root := newRootCommand("submit", "--allow-late", writeCard(t, 2))
	root.SetOut(&output)
	root.SetErr(&output)
	require.ErrorIs(t, root.ExecuteContext(ctx), context.Canceled)
	require.Contains(t, output.String(), listJobs(t, swarm)[0].Batch)
}
