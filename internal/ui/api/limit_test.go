package api_test

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
)

const lateJobPath = own + "/jobs?kind=hotspot&allow_late=true"

func (f *fixture) requireJobThrottled(expectedCode string) {
	f.t.Helper()
	refused := f.sendRequest("POST", lateJobPath, "x")
	require.Equal(f.t, expectedCode, decodeResponse[client.Problem](f.t, refused, http.StatusTooManyRequests).Code)
	require.Equal(f.t, "1", refused.header.Get("Retry-After"))
}

func TestJobBeyondTheOpenLimitAsksForRetry(t *testing.T) {
	const limit = 256
	jobs := map[mesh.NodeID]service.Jobs{}
	f := newFixture(t, inprocess.Options{Adapt: func(member *service.Member) { jobs[member.ID] = member.Jobs }})
	f.SetCoverage(inprocess.Alpha1, false)
	var err error
	f.CallOnLoop(func() {
		for count := 0; count < limit-1 && err == nil; count++ {
			_, err = jobs[mesh.HandheldID(0)].Submit(job.Request{Kind: "hotspot", Input: []byte("x"), Deadline: time.Minute, AllowLate: true})
		}
	})
	require.NoError(t, err)
	require.Equal(t, http.StatusAccepted, f.sendRequest("POST", lateJobPath, "x").status)
	f.requireJobThrottled("too_many_jobs")
}

// startUpload announces an input of sizeBytes, waits until the server reads the body, and sends none of it.
func (f *fixture) startUpload(sizeBytes int) (*net.TCPConn, *bufio.Reader) {
	connection, err := net.Dial("tcp", strings.TrimPrefix(f.Endpoint.URL, "http://"))
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = connection.Close() })
	require.NoError(f.t, connection.SetDeadline(time.Now().Add(inprocess.Timeout)))
	_, err = fmt.Fprintf(connection, "POST %s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\nExpect: 100-continue\r\n\r\n",
		lateJobPath, f.Endpoint.Token, sizeBytes)
	require.NoError(f.t, err)
	reader := bufio.NewReader(connection)
	f.requireStatus(reader, http.StatusContinue)
	return connection.(*net.TCPConn), reader
}

func (f *fixture) requireStatus(reader *bufio.Reader, expected int) {
	f.t.Helper()
	received, err := http.ReadResponse(reader, nil)
	require.NoError(f.t, err)
	require.NoError(f.t, received.Body.Close())
	require.Equal(f.t, expected, received.StatusCode)
}

func TestUploadBeyondTheMemoryBudgetAsksForRetry(t *testing.T) {
	const budgetBytes, inputBytes = 128 << 20, 16 << 20
	f := newFixture(t, inprocess.Options{})
	f.SetCoverage(inprocess.Alpha1, false)
	for range budgetBytes/inputBytes - 1 {
		f.startUpload(inputBytes)
	}
	connection, reader := f.startUpload(inputBytes)
	f.requireJobThrottled("too_many_uploads")

	require.NoError(t, connection.CloseWrite())
	f.requireStatus(reader, http.StatusBadRequest)
	require.Equal(t, http.StatusAccepted, f.sendRequest("POST", lateJobPath, "x").status, "an aborted upload releases its share of the budget")
}

func TestStalledUploadsOfOnePersonLeaveRoomForAnother(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	phone := f.pairPhone(client.DefaultHandheld, "Maria")
	f.SetCoverage(inprocess.Alpha1, false)
	for range 8 {
		f.startUpload(16 << 20)
	}
	f.requireJobThrottled("too_many_uploads")
	require.Equal(t, http.StatusAccepted, f.sendRequest("POST", lateJobPath, "x", "Authorization", "Bearer "+phone.Token).status)
}
