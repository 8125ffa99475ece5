package api_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"io/fs"
	"net/http"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/incident"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
	"github.com/vuhara/swarmnet/internal/ui/api/apitest"
)

var findingCount = flag.Int("findings", 4000, "the findings of the long mission; 72 hours at 15 a second are 3888000")

func measureHeapBytes() uint64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return statistics.HeapAlloc
}

// newSighting returns the report index of a mission with 15 a second, in batches of 2,000 and on a grid of 40 m.
func newSighting(origin geo.Origin, index int) *event.Record {
	report := client.SurvivorReport{
		JobID: fmt.Sprint("j-h9-9f86d081884c7d65-", index), ImageName: fmt.Sprintf("DJI_%07d_T.jpg", index), ImageDigest: fmt.Sprintf("%.16x", event.HashBody(fmt.Append(nil, index))),
		Batch: fmt.Sprint("flight ", index/2000), PositionSource: client.PositionSourceGround,
		Position: fold.UnprojectPoint(origin, geo.Point{X: float64(index%2000) * 40, Y: float64(index/2000) * 40}),
		Kind:     "person", DetectionCount: 1, Confidence: 0.9, Probability: float64(1+index*7919%999) / 1000,
	}
	report.People = []client.Person{{Confidence: report.Confidence, Probability: report.Probability, Position: report.Position}}
	body, _ := json.Marshal(report)
	header, _, _ := event.Describe(message.Content{ContentType: client.ContentTypeSurvivor, Body: body})
	header.ID = message.ID{Sender: mesh.Peer{ID: mesh.HandheldID(9), Incarnation: 0x9f86d081884c7d65}, Sequence: uint64(index + 1)}
	header.SentAt = time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC).Add(time.Duration(index) * time.Second / 15)
	header.Clock, header.Scopes = uint64(header.SentAt.UnixMilli()), []event.Scope{event.Posts}
	return &event.Record{Event: header, Body: body, ReceivedAt: header.SentAt}
}

// TestPostOfALongMissionStartsWithLittleMemory gives the findings to the replica of a post with a real store, without the radio.
func TestPostOfALongMissionStartsWithLittleMemory(t *testing.T) {
	const chunkLength, maxHeapBytes = 2000, 300 << 20
	initialBytes := measureHeapBytes() // the test is not parallel, so the heap of the others stays as it is
	f := &fixture{inprocess.Start(t, inprocess.Options{StoreBytes: 1 << 40}), t, apitest.LoadContract(t, "openapi.yaml")}
	post, startedAt := f.GetHandheld(inprocess.CommandPost), time.Now()
	for first := 0; first < *findingCount; first += chunkLength {
		var records []*event.Record
		for index := first; index < min(first+chunkLength, *findingCount); index++ {
			records = append(records, newSighting(post.GetRoster().Origin, index))
		}
		require.NoError(t, post.Log.ImportEvents(t.Context(), records))
		require.NoError(t, post.Log.FlushEvents(t.Context()))
		require.NoError(t, f.Server.GetIncidentLog(post).Refresh(t.Context()))
		if first%200_000 == 0 {
			t.Logf("%d findings after %v, with a heap of %d MB", first, time.Since(startedAt), measureHeapBytes()>>20)
		}
	}
	list := func(query string) (listed incident.List) {
		startedAt := time.Now()
		listed = decodeResponse[incident.List](t, f.sendRequest("GET", "/v1/handhelds/h3/incidents?limit=50&"+query, ""), http.StatusOK)
		t.Logf("%s: %v", query, time.Since(startedAt))
		return listed
	}
	require.Eventually(t, func() bool { return list("").MatchCount == *findingCount }, 10*time.Minute, time.Second)
	t.Logf("filled in %v, with a heap of %d MB", time.Since(startedAt), measureHeapBytes()>>20)

	f.RestartAfter(func(directory string) error {
		var sizeBytes int64
		err := filepath.WalkDir(directory, func(_ string, entry fs.DirEntry, err error) error {
			if info, infoErr := entry.Info(); infoErr == nil {
				sizeBytes += info.Size()
			}
			return err
		})
		t.Logf("the store has %d MB", sizeBytes>>20)
		startedAt = time.Now()
		return err
	})
	t.Logf("the swarm has started after %v", time.Since(startedAt))
	require.NotEmpty(t, list("status=open&order=probability&group=batch").Incidents)
	require.Equal(t, *findingCount, list("status=open").MatchCount)
	list("status=open&order=probability")
	require.Equal(t, 1, list("q=DJI_0000777").MatchCount)
	heapBytes := measureHeapBytes()
	t.Logf("the heap of the whole swarm has %d MB", heapBytes>>20)
	require.Less(t, heapBytes, initialBytes+maxHeapBytes)
}
