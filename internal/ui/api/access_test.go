package api_test

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/presence"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
	"github.com/vuhara/swarmnet/internal/ui/api"
)

// openRequest sends the header of a request on a new connection.
func (f *fixture) openRequest(address, token, operation, headers string) (net.Conn, *bufio.Reader) {
	connection, err := net.Dial("tcp", address)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = connection.Close() })
	require.NoError(f.t, connection.SetDeadline(time.Now().Add(inprocess.Timeout)))
	_, err = fmt.Fprintf(connection, "%s HTTP/1.1\r\nHost: 127.0.0.1\r\nAuthorization: Bearer %s\r\n%s\r\n", operation, token, headers)
	require.NoError(f.t, err)
	return connection, bufio.NewReader(connection)
}

func TestRevocationEndsTheUploadOfAPhone(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	const body = `{"to": ["all"], "text": "Abandon the search"}`
	connection, reader := f.openRequest(strings.TrimPrefix(f.Endpoint.URL, "http://"), f.pairPhone("h0", "Maria").Token, "POST "+own+"/messages",
		fmt.Sprintf("Expect: 100-continue\r\nContent-Length: %d\r\n", len(body)))
	f.requireStatus(reader, http.StatusContinue)
	require.NoError(t, f.Connect(inprocess.Alpha1).RevokePhone(t.Context(), "Maria"))
	_, _ = connection.Write([]byte(body)) // the server may have closed the connection
	_, _ = reader.ReadString('\n')
	deliverContent(t, f.connectPhone(f.replacePhone("h0", "Maria")), "all", client.Content{Text: "barrier"})
	require.Equal(t, []string{"Maria@h0: barrier"}, listInbox(t, f.Connect(inprocess.CommandPost)))
}

func TestRevocationAnswersAStalledUpload(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	_, reader := f.openRequest(strings.TrimPrefix(f.Endpoint.URL, "http://"), f.pairPhone("h0", "Maria").Token, "POST "+own+"/jobs", "Expect: 100-continue\r\nContent-Length: 1000\r\n")
	f.requireStatus(reader, http.StatusContinue)
	require.NoError(t, f.Connect(inprocess.Alpha1).RevokePhone(t.Context(), "Maria"))
	f.requireStatus(reader, http.StatusUnauthorized)
}

func TestOnePhoneCannotTakeEveryConnection(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	const connectionCount = 80
	token, address := f.pairPhone("h0", "Maria").Token, api.ServeWithConnectionLimit(t, f.Service, f.Endpoint.Token, connectionCount)
	for range connectionCount {
		_, reader := f.openRequest(address, token, "GET "+own+"/inbox/events", "")
		line, err := reader.ReadString('\n')
		require.NoError(t, err)
		require.Contains(t, line, "200")
	}
	_, reader := f.openRequest(address, f.Endpoint.Token, "DELETE "+own+"/phones/Maria", "")
	f.requireStatus(reader, http.StatusNoContent)
}

func TestConcurrentPairingsKeepTheLimitAndDistinctNames(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	phones := f.GetHandheld(inprocess.Alpha1).Phones
	pairConcurrently := func(formatCallsign func(index int) string, count int) {
		var group sync.WaitGroup
		for index := range count {
			group.Go(func() { _, _, _ = phones.PairPhone(t.Context(), formatCallsign(index), false, "") }) // the list shows which succeeded
		}
		group.Wait()
	}
	pairConcurrently(func(index int) string { return "Maria" + strings.Repeat(".", index) }, 16)
	require.Len(t, phones.ListPhones(), 1)
	pairConcurrently(func(index int) string { return fmt.Sprint("Phone ", index) }, 4*presence.MaxPhoneCount)
	require.Len(t, phones.ListPhones(), presence.MaxPhoneCount)
}

func TestMessageToAnUnpairedPhoneReachesNobodyElseAndItsSenderIsTold(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	f.pairPhone("h0", "Maria")
	other, sender := f.pairPhone("h0", "José"), f.pairPhone("h2", "Ngozi")
	require.NoError(t, f.Connect(inprocess.Alpha1).RevokePhone(t.Context(), "Maria"))
	sent := deliverContent(t, f.connectPhone(sender), "Maria@h0", client.Content{Text: "private"})
	page, err := f.connectPhone(sender).ReadInbox(t.Context(), client.InboxQuery{Wait: inprocess.Timeout})
	require.NoError(t, err)
	require.Len(t, page.Deliveries, 1)
	require.Contains(t, page.Deliveries[0].Text, "Maria is not paired with Alpha-1")
	require.Contains(t, page.Deliveries[0].Text, sent.ID)

	f.Restart()
	deliverContent(t, f.Connect(inprocess.Alpha1), "Ngozi@h2", client.Content{Text: "barrier"})
	require.Len(t, listInbox(t, f.connectPhone(sender)), 2)
	require.Empty(t, listInbox(t, f.Connect(inprocess.Alpha1)))
	require.Empty(t, listInbox(t, f.connectPhone(other)))
	require.Empty(t, listInbox(t, f.Connect(inprocess.Bravo1)))
	require.Equal(t, []string{"Ngozi@h2: private"}, listInbox(t, f.connectPhone(f.replacePhone("h0", "maria"))))
}

func TestOwnerGetsTheMaydayForAnUnpairedPhone(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	deliverContent(t, f.Connect(inprocess.Bravo1), "Maria@h0", client.Content{ContentType: client.ContentTypeMayday, Data: []byte("{}")})
	require.Equal(t, []string{"h2: {}"}, listInbox(t, f.Connect(inprocess.Alpha1)))
}

func TestNoticeOfAnUnpairedPhoneSurvivesAFullOutboxAndARestart(t *testing.T) {
	f := newFixture(t, inprocess.Options{Adapt: func(member *service.Member) {
		if member.ID == mesh.HandheldID(0) {
			inprocess.RefuseMessagesUntil(&atomic.Bool{})(member)
		}
	}})
	sent := deliverContent(t, f.Connect(inprocess.Bravo1), "Maria@h0", client.Content{Text: "private"})
	time.Sleep(2 * time.Second) // the incident log acknowledges the delivery
	f.Options.Adapt = nil
	f.Restart()
	page, err := f.Connect(inprocess.Bravo1).ReadInbox(t.Context(), client.InboxQuery{Wait: inprocess.Timeout})
	require.NoError(t, err)
	require.Len(t, page.Deliveries, 1)
	require.Contains(t, page.Deliveries[0].Text, sent.ID)
}
