package console

import (
	"fmt"
	"net/http"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/replica"
)

func measureHeapBytes() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

// receiveGrid returns once the log has written incidentCount findings of h1, which are 40 m apart.
func (p *commandPost) receiveGrid(incidentCount int) {
	for index := range incidentCount {
		report := newFinding(fmt.Sprint("j-h1-9f86d081884c7d65-", index), "", 0, 0.5)
		*report.Position, report.ImageName = *fold.UnprojectPoint(testOrigin, geo.Point{X: float64(index%300) * 40, Y: float64(index/300) * 40}), fmt.Sprint("DJI_", index, "_T.jpg")
		p.receiveMessage(1, client.ContentTypeSurvivor, report)
	}
	p.awaitWritten()
}

// awaitWritten returns once the log has folded and written every event.
func (p *commandPost) awaitWritten() {
	p.deleteInbox()
	p.waitUntil("the log is written", func() bool { return len(p.listKeys(replica.ChangePrefix)) == 0 })
}

// BenchmarkRestart measures the start of a log with 100,000 incidents, without the disk.
func BenchmarkRestart(b *testing.B) {
	const incidentCount = 100_000
	p := newHandheld(b, 0, newRoster())
	p.receiveGrid(incidentCount)
	for b.Loop() {
		p.restartConsole()
		p.getAlerts("")
	}
	loadedBytes := measureHeapBytes()
	p.stop()
	p.ServeMux, p.log, p.process, p.stop = nil, nil, nil, func() {}
	b.ReportMetric((loadedBytes-measureHeapBytes())/incidentCount, "heap-bytes/incident")
}

// BenchmarkQueries measures the console's queries on a log with 100,000 incidents, without the disk.
func BenchmarkQueries(b *testing.B) {
	p := newHandheld(b, 0, newRoster())
	p.receiveGrid(100_000)
	for _, path := range []string{"incidents?status=open&order=probability&group=batch&limit=50", "incidents?q=dji_777&limit=50", "clusters?status=open&cell_m=500", "map", "report.html"} {
		b.Run(path, func(b *testing.B) {
			for b.Loop() {
				require.Equal(b, http.StatusOK, p.callEndpoint(http.MethodGet, path, "").Code)
			}
		})
	}
}
