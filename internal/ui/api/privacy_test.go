package api_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
)

var (
	privacyHistoryCount = flag.Uint64("privacy-histories", 2, "the number of histories of TestRandomHistoriesShowNoPrivateWordToOthers")
	privateWordPattern  = regexp.MustCompile(`private\d+word`)
)

// tokenHolder is the owner of a handheld, or one of its phones.
type tokenHolder struct {
	handheld, address, token string
	isUnpaired               bool
}

// privacyHistory puts a unique word into each text, and records the addresses of those who may read it.
type privacyHistory struct {
	*fixture
	random     *rand.Rand
	persons    []*tokenHolder
	teams      map[string]string   // by handheld
	readers    map[string][]string // by word
	messageIDs []string
	isShown    map[string]bool // by word
}

// TestRandomHistoriesShowNoPrivateWordToOthers sends private texts, maydays, reports and markers through pairings of a used
// callsign, revocations, a team move and a lost disk, and searches what each person's token reads.
func TestRandomHistoriesShowNoPrivateWordToOthers(t *testing.T) {
	t.Parallel()
	for seed := range *privacyHistoryCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			h := &privacyHistory{
				fixture: newFixture(t, inprocess.Options{}), random: rand.New(rand.NewPCG(seed, 641)), readers: map[string][]string{}, isShown: map[string]bool{},
				teams: map[string]string{"h0": "Alpha", "h1": "Alpha", "h2": "Bravo"},
			}
			for _, id := range []string{"h0", "h1", "h2", "h3"} {
				h.persons = append(h.persons, &tokenHolder{handheld: id, address: id, token: h.Endpoint.Token})
			}
			for _, id := range []string{"h0", "h0", "h2"} {
				h.addPhone(id, fmt.Sprint("Phone ", len(h.persons)))
			}
			faults := []func(){
				func() { h.addPhone("h0", "Phone 4") },
				func() { h.moveToTeam(inprocess.Alpha1, "Bravo"); h.teams["h0"] = "Bravo" },
				func() { h.ReplaceDisk(inprocess.Alpha2, inprocess.Backup{}) },
				func() {
					require.NoError(t, h.Connect(inprocess.Bravo1).RevokePhone(t.Context(), "Phone 6"))
					h.persons[6].isUnpaired = true
				},
			}
			for _, index := range h.random.Perm(len(faults)) {
				h.sendRandomMessages()
				h.checkResponses()
				faults[index]()
			}
			h.sendRandomMessages()
			h.checkResponses()
			revoked := h.GetHandheld(inprocess.Alpha1)
			h.Revoke(inprocess.Alpha1)
			require.Eventually(t, func() bool { return revoked.GetContact().IsRevoked }, inprocess.Timeout, 10*time.Millisecond)
			require.NoError(t, h.Server.GetIncidentLog(revoked).Refresh(t.Context()))
			h.checkResponses()
			require.Len(t, h.isShown, len(h.readers), "the search must find each word for one of its readers")
		})
	}
}

// addPhone pairs a new person, which unpairs the earlier holder of callsign.
func (h *privacyHistory) addPhone(handheld, callsign string) {
	for _, person := range h.persons {
		person.isUnpaired = person.isUnpaired || person.address == callsign+"@"+handheld
	}
	pairing := h.pairPhone(handheld, callsign)
	h.persons = append(h.persons, &tokenHolder{handheld: handheld, address: pairing.Address, token: pairing.Token})
}

func (h *privacyHistory) sendRandomMessages() {
	for range 8 {
		sender, recipient := h.persons[h.random.IntN(len(h.persons))], h.persons[h.random.IntN(len(h.persons))]
		if sender.isUnpaired || sender.handheld == recipient.handheld {
			continue
		}
		word, addresses := fmt.Sprintf("private%dword", len(h.readers)), []string{recipient.address}
		if h.random.IntN(3) == 0 {
			addresses = append(addresses, client.AddressTeamPrefix+[]string{"Alpha", "Bravo"}[h.random.IntN(2)])
		}
		content := []client.Content{
			{Text: word}, {Text: word, Urgent: true},
			{ContentType: client.ContentTypeMayday, Data: fmt.Appendf(nil, `{"text":%q}`, word)},
			{ContentType: client.ContentTypeSurvivor, Data: fmt.Appendf(nil, `{"job_id":%q,"detection_count":1,"confidence":0.9}`, word)},
			{ContentType: client.ContentTypeMarker, Data: fmt.Appendf(nil, `{"uid":"shared","remarks":%q,"position":{"latitude":10,"longitude":20}}`, word)},
		}[h.random.IntN(5)]
		h.readers[word] = append(h.listReaders(addresses), sender.address)
		if recipient.isUnpaired && content.ContentType == client.ContentTypeMayday { // the owner stands in
			h.readers[word] = append(h.readers[word], recipient.handheld)
		}
		handheld := client.New(client.Endpoint{URL: h.Endpoint.URL, Token: sender.token}).GetHandheld(sender.handheld)
		sent, err := handheld.SendMessage(h.t.Context(), client.MessageRequest{To: addresses, Content: content})
		require.NoError(h.t, err)
		_, err = handheld.AwaitMessage(inprocess.NewContext(h.t), sent.ID, client.MessageDelivered)
		require.NoError(h.t, err)
		h.messageIDs = append(h.messageIDs, sent.ID)
	}
}

// listReaders adds the present members of each team, because those keep what they have after a move.
func (h *privacyHistory) listReaders(addresses []string) []string {
	readers := slices.Clone(addresses)
	for handheld, team := range h.teams {
		if slices.Contains(addresses, client.AddressTeamPrefix+team) {
			readers = append(readers, "*@"+handheld)
		}
	}
	return readers
}

func (h *privacyHistory) checkResponses() {
	paths := []string{"", "/messages", "/inbox", "/inbox/history", "/inbox/senders?channel=Alpha", "/incidents", "/incidents?group=batch", "/alerts", "/tasks", "/jobs", "/positions"}
	for _, person := range slices.DeleteFunc(slices.Clone(h.persons), func(person *tokenHolder) bool { return person.isUnpaired }) {
		ownPaths := slices.Clone(paths)
		for _, id := range h.messageIDs {
			if strings.HasPrefix(id, "m-"+person.handheld+"-") {
				ownPaths = append(ownPaths, "/messages/"+id)
			}
		}
		for index, path := range ownPaths {
			received := h.sendRequest("GET", "/v1/handhelds/"+person.handheld+path, "", "Authorization", "Bearer "+person.token)
			require.True(h.t, received.status == http.StatusOK || index >= len(paths), "%s: %s", path, received.body)
			for _, word := range privateWordPattern.FindAllString(string(received.body), -1) {
				own := []string{person.address, "*@" + person.handheld, client.AddressTeamPrefix + h.teams[person.handheld]}
				mayRead := slices.ContainsFunc(own, func(address string) bool { return slices.Contains(h.readers[word], address) })
				require.True(h.t, mayRead, "%s reads %s for %v at %s: %s", person.address, word, h.readers[word], path, received.body)
				h.isShown[word] = true
			}
		}
	}
}
