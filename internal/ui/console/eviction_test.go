package console

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/mission/incident"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/store"
)

const indexPagePrefix = "incident/page/"

func newGridFinding(index int, jobID string) client.SurvivorReport {
	report := newFinding(jobID, []string{"", "", fmt.Sprint("flight-", index/600)}[index%3], 0, float64(1+index%99)/100)
	*report.Position, report.ImageName = *incident.UnprojectPoint(testOrigin, geo.Point{X: float64(index%150-75) * 80, Y: float64(index/150-5) * 80}), fmt.Sprint("DJI_", index)
	return report
}

// changeFindings applies the same operations to the findings of ids for each seed.
func (p *commandPost) changeFindings(ids []string, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 1))
	for count := range 300 {
		switch index := random.IntN(len(ids)); count % 6 {
		case 0:
			p.receiveMessage(2, client.ContentTypeSurvivor, newGridFinding(index, fmt.Sprint("further-", seed, "-", count)))
		case 1:
			p.receiveMessage(1, client.ContentTypeSurvivor, client.SurvivorReport{JobID: fmt.Sprint(index), IsWithdrawn: true})
		case 2:
			copied := newGridFinding(index, fmt.Sprint(index))
			copied.RepeatOf = ids[index]
			p.receiveMessage(1, client.ContentTypeSurvivor, copied)
		default:
			response := []client.Response{
				{Status: client.ResponseClosed}, {Status: client.ResponseAcknowledged, Verdict: client.VerdictPerson}, {Status: client.ResponseAssigned, Assignee: "h3", AssigneeAddress: "h3"},
			}[count%3]
			response.MessageIDs, response.Sequence = ids[index:index+1], uint32(seed+1)
			p.receiveMessage(firstPost, client.ContentTypeResponse, response)
		}
	}
	_, err := p.log.CloseBatch(p.t.Context(), incident.BatchClosure{Batch: fmt.Sprint("h1/flight-", seed)})
	require.NoError(p.t, err)
}

func requireSameAnswers(t *testing.T, expected, actual *commandPost, ids []string) {
	t.Helper()
	for _, path := range []string{
		"incidents?limit=600", "incidents?before=900&limit=100", "incidents?status=open&order=probability&group=batch&offset=40&limit=200", "incidents?q=dji_123",
		"incidents?status=closed", "incidents?status=ended", "incidents?verdict=person", "incidents?batch=h1/flight-2&min_probability=0.8", "incidents?bounds=-500,-500,500,500",
		"incidents?message_id=" + strings.Join(ids[:300], ","), "incident?id=" + ids[7], "clusters?status=open&group=batch&cell_m=1000",
	} {
		response := actual.callEndpoint(http.MethodGet, path, "")
		require.Equal(t, http.StatusOK, response.Code, path)
		require.Equal(t, expected.callEndpoint(http.MethodGet, path, "").Body.String(), response.Body.String(), path)
	}
	require.Equal(t, expected.getAlerts(""), actual.getAlerts(""))
	require.Equal(t, expected.getMap().Totals, actual.getMap().Totals)
}

// TestEvictionChangesNoAnswer compares a command post with one whose disk refuses the pages of the index.
func TestEvictionChangesNoAnswer(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		resident, evicting := newHandheld(t, 0, newRoster(firstPost)), newHandheld(t, 0, newRoster(firstPost))
		resident.applyChange(func() { resident.writeErr, resident.writeErrPrefix = store.ErrFull, indexPagePrefix })
		var ids []string
		for round, count := range []int{19_000, 21_000, 21_000, 21_000} {
			for index := len(ids); index < count; index++ {
				resident.receiveMessage(1, client.ContentTypeSurvivor, newGridFinding(index, fmt.Sprint(index)))
				ids = append(ids, evicting.receiveMessage(1, client.ContentTypeSurvivor, newGridFinding(index, fmt.Sprint(index))))
			}
			waitUntilIdle()
			keys := evicting.listKeys(indexPagePrefix)
			require.NotEmpty(t, keys)
			switch round {
			case 2:
				for _, key := range keys {
					evicting.applyChange(func() { evicting.records[key] = service.Record{Key: key, Err: store.ErrCorrupt} })
				}
			case 3:
				resident.restartConsole()
				evicting.restartConsole()
			}
			resident.changeFindings(ids[:3000], uint64(round))
			evicting.changeFindings(ids[:3000], uint64(round))
			requireSameAnswers(t, resident, evicting, ids)
		}
		for _, p := range []*commandPost{resident, evicting} {
			p.receiveContent(firstPost, message.Content{ContentType: client.ContentTypeInternalPrefix + "catch-up", Body: []byte("open ended")})
		}
		time.Sleep(time.Minute)
		require.Equal(t, resident.listSent(), evicting.listSent())

		oldest := evicting.listIncidents("status=open&before=100&limit=1")[0]
		evicting.restartConsole() // empties the cache of records
		openCount := evicting.getAlerts("").OpenSurvivorCount
		evicting.applyChange(func() { delete(evicting.records, "incident/record/"+oldest.ID) })
		require.Empty(t, evicting.listIncidents("message_id="+oldest.ID))
		waitUntilIdle()
		require.Equal(t, []string{"The incident log lost 1 record to disk damage"}, evicting.getAlerts("").Faults)
		require.Equal(t, openCount-1, evicting.getAlerts("").OpenSurvivorCount)
	})
}

func TestReadErrorFailsAQueryAndKeepsTheEvictedFindings(t *testing.T) {
	const findingCount = 19_000
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		p := newHandheld(t, 0, newRoster())
		p.receiveGrid(findingCount)
		waitUntilIdle()
		require.NotEmpty(t, p.listKeys(indexPagePrefix))
		for _, prefix := range []string{"incident/", "", indexPagePrefix, ""} {
			p.applyChange(func() { p.readErrPrefix = prefix })
			list, err := p.log.ListIncidents(t.Context(), incident.Query{Status: incident.StatusOpen, Limit: 1})
			if prefix == "incident/" {
				require.ErrorIs(t, err, store.ErrUnreadable)
				continue
			}
			require.NoError(t, err)
			require.Equal(t, findingCount, list.MatchCount)
		}
	})
}
