package console

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/incident"
	"github.com/vuhara/swarmnet/internal/store"
)

const indexPagePrefix = "view/page/"

func newGridFinding(index int, jobID string) client.SurvivorReport {
	report := newFinding(jobID, []string{"", "", fmt.Sprint("flight-", index/600)}[index%3], 0, float64(1+index%99)/100)
	*report.Position, report.ImageName = *fold.UnprojectPoint(testOrigin, geo.Point{X: float64(index%150-75) * 80, Y: float64(index/150-5) * 80}), fmt.Sprint("DJI_", index)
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

// requireSameAnswers compares the listings, which use the outlines of the pages, with those derived from every incident.
func requireSameAnswers(t *testing.T, p *commandPost) {
	t.Helper()
	all := p.listIncidents("min_probability=0.001") // reads every page
	for _, query := range []string{"", "status=open&order=probability", "status=open&order=probability&group=batch", "group=batch", "status=closed", "status=ended", "verdict=person", "batch=h1/flight-2", "before=900"} {
		var expected, actual incident.List
		p.getJSON("incidents?min_probability=0.001&offset=7&limit=60&"+query, &expected)
		p.getJSON("incidents?offset=7&limit=60&"+query, &actual)
		require.NotEmpty(t, actual.Incidents, query)
		require.Equal(t, expected, actual, query)
	}
	var totals incident.Totals
	ids := map[string]bool{}
	for _, record := range all {
		require.False(t, ids[record.ID], "%s is listed twice", record.ID)
		if ids[record.ID] = true; record.IsOpen() {
			totals.OpenSurvivorCount++
			if record.Status == client.ResponseNew && record.Probability >= fold.AlarmProbability {
				totals.LikelyCount, totals.LikelyCursor = totals.LikelyCount+1, max(totals.LikelyCursor, record.Cursor)
			}
		}
	}
	actual := p.getMap().Totals
	actual.UnreviewedCount, actual.AlarmProbability = 0, 0
	require.Equal(t, totals, actual)
}

func TestOutlinesOfThePagesChangeNoAnswerAndDamageLosesNoFinding(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		p := newHandheld(t, 0, newRoster(firstPost))
		var ids []string
		for index := range 3000 {
			ids = append(ids, p.receiveMessage(1, client.ContentTypeSurvivor, newGridFinding(index, fmt.Sprint(index))))
		}
		for round, prefix := range []string{"none", indexPagePrefix, "view/outline/"} {
			p.changeFindings(ids, uint64(3*round))
			waitUntilIdle()
			expected := p.listIncidents("")
			p.setRecordError(prefix, store.ErrCorrupt)
			p.restartConsole()
			require.Equal(t, expected, p.listIncidents(""), prefix)
			requireSameAnswers(t, p)
		}
		damaged := p.listIncidents("message_id=" + ids[len(ids)-1])[0]
		p.restartConsole() // empties the cache of records
		p.setRecordError("view/finding/"+damaged.ID, store.ErrCorrupt)
		p.listIncidents("")
		waitUntilIdle()
		require.Equal(t, damaged.Sightings, p.listIncidents("message_id=" + damaged.ID)[0].Sightings, "the record is derived again")
	})
}

// The second log has a disk that refuses every write, so it answers from memory and never from a page.
func TestStoredPagesGiveTheAnswersOfALogInMemory(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		stored, resident := newHandheld(t, 0, newRoster(firstPost)), newHandheld(t, 0, newRoster(firstPost))
		resident.applyChange(func() { resident.writeErr = store.ErrFull })
		var ids []string
		for round, count := range []int{2500, 3000, 3000, 3000} {
			for index := len(ids); index < count; index++ {
				resident.receiveMessage(1, client.ContentTypeSurvivor, newGridFinding(index, fmt.Sprint(index)))
				ids = append(ids, stored.receiveMessage(1, client.ContentTypeSurvivor, newGridFinding(index, fmt.Sprint(index))))
			}
			waitUntilIdle()
			require.NotEmpty(t, stored.listKeys(indexPagePrefix))
			require.Empty(t, resident.listKeys(indexPagePrefix))
			if round == 2 {
				stored.setRecordError(indexPagePrefix, store.ErrCorrupt)
			}
			if round > 0 {
				stored.restartConsole()
			}
			resident.changeFindings(ids, uint64(round))
			stored.changeFindings(ids, uint64(round))
			time.Sleep(time.Minute) // for the updates of the assignees
			for _, query := range []string{
				"", "status=open&order=probability&group=batch", "q=dji_123", "status=closed", "status=ended", "verdict=person",
				"batch=h1/flight-2&min_probability=0.8", "bounds=-500,-500,500,500", "message_id=" + strings.Join(ids[:300], ","),
			} {
				expected := encodeByID(t, resident.listIncidents(query))
				require.NotEmpty(t, expected, query)
				require.Equal(t, expected, encodeByID(t, stored.listIncidents(query)), query)
			}
			var expected, actual struct{ Clusters []incident.Cluster }
			resident.getJSON("clusters?status=open&cell_m=1000", &expected)
			stored.getJSON("clusters?status=open&cell_m=1000", &actual)
			require.NotEmpty(t, expected.Clusters)
			require.ElementsMatch(t, expected.Clusters, actual.Clusters) // the local revisions order those of equal rank
			expectedTotals := resident.getMap().Totals
			expectedTotals.LikelyCursor = 0 // a restart raises the cursors
			for _, record := range stored.listIncidents("status=new&min_probability=0.8") {
				if record.Probability >= fold.AlarmProbability {
					expectedTotals.LikelyCursor = max(expectedTotals.LikelyCursor, record.Cursor)
				}
			}
			require.Equal(t, expectedTotals, stored.getMap().Totals)
		}
	})
}

func TestFirstListReadsFewPages(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const findingCount = 20_000
		p := newHandheld(t, 0, newRoster())
		p.receiveGrid(findingCount)
		p.restartConsole()
		p.getAlerts("")
		for _, query := range []string{"limit=50", "status=open&order=probability&group=batch&limit=50"} {
			var list incident.List
			p.applyChange(func() { p.readCount = 0 })
			p.getJSON("incidents?"+query, &list)
			require.Equal(t, findingCount, list.MatchCount)
			p.applyChange(func() { require.Less(t, p.readCount, 50+5, query) })
		}
		p.applyChange(func() { p.readErrPrefix = indexPagePrefix })
		_, err := p.log.ListIncidents(t.Context(), incident.Query{Limit: 1})
		require.ErrorIs(t, err, store.ErrUnreadable)
	})
}
