package console

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/testbed/knownissue"
	"github.com/vuhara/swarmnet/internal/ui/incident"
)

func measureHeapBytes() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

// BenchmarkRestart measures the start of a log with 100,000 incidents, without the disk.
func BenchmarkRestart(b *testing.B) {
	const incidentCount = 100_000
	p := newHandheld(b, 0, newRoster())
	for index := range incidentCount {
		report := newFinding(fmt.Sprint("j-h1-9f86d081884c7d65-", index), "", 0, 0.5)
		*report.Position, report.ImageName = *incident.UnprojectPoint(testOrigin, geo.Point{X: float64(index%300) * 40, Y: float64(index/300) * 40}), fmt.Sprint("DJI_", index, "_T.jpg")
		p.receiveMessage(1, client.ContentTypeSurvivor, report)
	}
	p.deleteInbox()
	for b.Loop() {
		p.restartConsole()
		p.getAlerts("")
	}
	loadedBytes := measureHeapBytes()
	p.stop()
	p.ServeMux, p.log, p.onSent, p.onReceived = nil, nil, nil, nil
	b.ReportMetric((loadedBytes-measureHeapBytes())/incidentCount, "heap-bytes/incident")
}

func TestKnownIssueMemoryOfACommandPostGrowsWithItsIncidents(t *testing.T) {
	knownissue.Expect(t, "a command post keeps an index entry of every incident in memory")
	const incidentCount, maxGrowthBytes = 20_000, 2 << 20
	p := newHandheld(t, 0, newRoster())
	var logBytes [2]float64
	for round := range logBytes {
		for index := range incidentCount {
			p.receiveMessage(1, client.ContentTypeSurvivor, client.SurvivorReport{JobID: fmt.Sprint(round, "-", index)})
		}
		p.deleteInbox()
		p.restartConsole()
		p.getAlerts("")
		loadedBytes := measureHeapBytes()
		p.stop()
		p.ServeMux, p.log, p.onSent, p.onReceived = nil, nil, func() {}, func() {}
		logBytes[round] = loadedBytes - measureHeapBytes()
		p.startConsole(false)
	}
	require.Less(t, logBytes[1]-logBytes[0], float64(maxGrowthBytes))
}
