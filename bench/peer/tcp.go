package peer

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/vuhara/swarmnet/bench/tunnel"
	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// The TCP job protocol. A handheld sends a jobHeader and the image, and receives the result as a
// length-prefixed frame. The drone streams the same bytes to a neighbor while they arrive. The neighbor
// answers the header with its backlog; after the image it reads one byte that says whether to run the job,
// and replies with a frame once its copy is synced. The result is sent only after both copies are synced.
const jobPort = 7000

type jobHeader struct {
	IsCopy    bool
	SizeBytes uint32
	Deadline  time.Duration
}

type tcpConnection struct{ *net.TCPConn }

func (p *process) dialTCP(ctx context.Context, source, drone mesh.NodeID) (tcpConnection, error) {
	dialer, address := p.newDialer(source), tunnel.GetAddress(drone)
	if source.IsDrone() && p.DirectCopy {
		dialer.LocalAddr, address = nil, tunnel.GetLinkLocalAddress(drone).WithZone(tunnel.MeshDevice)
	}
	connection, err := dialer.DialContext(ctx, "tcp", netip.AddrPortFrom(address, jobPort).String())
	if err != nil {
		return tcpConnection{}, err
	}
	// Closing discards unsent data, so that an abandoned upload stops using airtime.
	return tcpConnection{connection.(*net.TCPConn)}, connection.(*net.TCPConn).SetLinger(0)
}

func (h *handheld) dialJobServer(ctx context.Context, drone mesh.NodeID) (jobConnection, error) {
	return h.dialTCP(ctx, h.id, drone)
}

func (c tcpConnection) writeValue(value any) error { return binary.Write(c, binary.BigEndian, value) }
func (c tcpConnection) readValue(value any) error  { return binary.Read(c, binary.BigEndian, value) }

func (c tcpConnection) writeFrame(frame []byte) error {
	_, err := c.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(frame))), frame...))
	return err
}

// readFrame returns nil for an empty frame.
func (c tcpConnection) readFrame() ([]byte, error) {
	var length uint32
	if err := c.readValue(&length); err != nil || length == 0 {
		return nil, err
	}
	frame := make([]byte, length)
	_, err := io.ReadFull(c, frame)
	return frame, err
}

func (c tcpConnection) submitJob(ctx context.Context, image []byte, deadline time.Duration) ([]byte, error) {
	defer context.AfterFunc(ctx, func() { _ = c.Close() })()
	if err := errors.Join(c.writeValue(jobHeader{false, uint32(len(image)), deadline}), c.writeValue(image)); err != nil {
		return nil, err
	}
	return c.readFrame()
}

type jobServer struct {
	*process
	worker        *worker
	rankNeighbors func() []mesh.NodeID
	connections   *connectionPool[tcpConnection]
	copyCounts    []atomic.Int32 // open copies, by drone index
}

func (p *process) startJobServer(w *worker, rankNeighbors func() []mesh.NodeID) error {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{Port: jobPort})
	if err != nil {
		return err
	}
	s := &jobServer{p, w, rankNeighbors, newConnectionPool(p.MaxConnectionAge, func(ctx context.Context, drone mesh.NodeID) (tcpConnection, error) {
		return p.dialTCP(ctx, p.nodes[0], drone)
	}), make([]atomic.Int32, p.trace.DroneCount)}
	go s.connections.keepWarm(p.ctx, func() []mesh.NodeID {
		neighbors := rankNeighbors()
		return neighbors[:min(len(neighbors), p.CopyCandidates)]
	})
	go func() {
		for {
			connection, err := listener.AcceptTCP()
			if err != nil {
				p.fail(err)
				return
			}
			go s.serveConnection(tcpConnection{connection})
		}
	}()
	return nil
}

func (s *jobServer) serveConnection(client tcpConnection) {
	defer func() { _ = client.Close() }()
	for {
		var header jobHeader
		if client.readValue(&header) != nil {
			return
		}
		serve := s.serveJob
		if header.IsCopy {
			serve = s.serveCopy
		}
		if output, err := serve(client, header); err != nil || client.writeFrame(output) != nil {
			return
		}
	}
}

// storeAndRun syncs image to a file and meanwhile runs the job if shouldRun.
func (s *jobServer) storeAndRun(image []byte, deadline time.Duration, shouldRun bool) (output []byte) {
	synced := make(chan error)
	go func() {
		file, err := os.CreateTemp(filepath.Join(s.directory, dataDirectoryName), "image")
		if err != nil {
			synced <- err
			return
		}
		_, err = file.Write(image)
		synced <- errors.Join(err, file.Sync(), file.Close())
		s.failOnError(os.Remove(file.Name()))
	}()
	if shouldRun {
		output = s.worker.runJob(image, deadline)
	}
	s.failOnError(<-synced)
	return output
}

func (s *jobServer) serveCopy(client tcpConnection, header jobHeader) ([]byte, error) {
	image, shouldRun := make([]byte, header.SizeBytes), false
	if err := errors.Join(client.writeValue(s.worker.backlog.Load()), client.readValue(image), client.readValue(&shouldRun)); err != nil {
		return nil, err
	}
	return s.storeAndRun(image, header.Deadline, shouldRun), nil
}

// imageCopy is a transfer to a neighbor. It keeps its first error, so that the upload goes on without it.
type imageCopy struct {
	neighbor   mesh.NodeID
	connection tcpConnection
	err        error
}

func (c *imageCopy) Write(data []byte) (int, error) {
	if c.err == nil {
		_, c.err = c.connection.Write(data)
	}
	return len(data), nil
}

// startCopy sends the header to one of the strongest neighbors: the one with the fewest open copies,
// and on a retry the next.
func (s *jobServer) startCopy(header jobHeader, rank int) *imageCopy {
	neighbors := s.rankNeighbors()
	if len(neighbors) == 0 {
		return &imageCopy{err: errors.New("no neighbor")}
	}
	neighbors = neighbors[:min(len(neighbors), s.CopyCandidates)]
	slices.SortStableFunc(neighbors, func(a, b mesh.NodeID) int {
		return cmp.Compare(s.copyCounts[a.Index()].Load(), s.copyCounts[b.Index()].Load())
	})
	c := &imageCopy{neighbor: neighbors[rank%len(neighbors)]}
	c.connection, c.err = s.connections.acquireConnection(s.ctx, c.neighbor)
	if c.err == nil {
		s.copyCounts[c.neighbor.Index()].Add(1)
		header.IsCopy = true
		c.err = errors.Join(c.connection.SetDeadline(s.LoadStart.Add(header.Deadline)), c.connection.writeValue(header))
	}
	return c
}

func (s *jobServer) closeCopy(c *imageCopy, err error) {
	if c.connection.TCPConn != nil {
		s.copyCounts[c.neighbor.Index()].Add(-1)
		s.connections.releaseConnection(c.neighbor, c.connection, err)
	}
}

// finishCopy waits for the neighbor's confirmation. It calls runLocally unless the neighbor runs the job.
func (s *jobServer) finishCopy(c *imageCopy, mayDelegate bool, runLocally func()) (output []byte, isDelegated bool) {
	defer func() { s.closeCopy(c, c.err) }()
	var backlog int32
	if c.err == nil {
		c.err = errors.Join(c.connection.SetDeadline(time.Now().Add(s.CopyTimeout)), c.connection.readValue(&backlog))
	}
	isDelegated = c.err == nil && mayDelegate && backlog+1 < s.worker.backlog.Load()
	if isDelegated {
		s.recorder.addCount("jobs_delegated")
		c.err = c.connection.SetDeadline(time.Now().Add(s.scenario.Jobs.DeadlineS.Duration()))
	} else {
		runLocally()
	}
	if c.err == nil {
		c.err = c.connection.writeValue(isDelegated)
	}
	if c.err == nil {
		output, c.err = c.connection.readFrame()
	}
	return output, isDelegated
}

func (s *jobServer) serveJob(client tcpConnection, header jobHeader) ([]byte, error) {
	image, c := make([]byte, header.SizeBytes), s.startCopy(header, 0)
	if _, err := io.ReadFull(io.TeeReader(client, c), image); err != nil {
		s.closeCopy(c, err)
		return nil, err
	}
	localResult, isRunningLocally := make(chan []byte, 1), false
	runLocally := func() {
		if !isRunningLocally {
			isRunningLocally = true
			go func() { localResult <- s.storeAndRun(image, header.Deadline, true) }()
		}
	}
	if !s.ShareJobs || s.worker.backlog.Load() == 0 {
		runLocally()
	}
	for rank := 1; s.getLoadTime() < header.Deadline; rank++ {
		output, isDelegated := s.finishCopy(c, !isRunningLocally, runLocally)
		if c.err == nil && isDelegated {
			s.storeAndRun(image, header.Deadline, false)
			return output, nil
		} else if c.err == nil {
			return <-localResult, nil
		}
		s.recorder.addCount("copy_retries")
		time.Sleep(jobRetryPause)
		c = s.startCopy(header, rank)
		_, _ = c.Write(image)
	}
	s.closeCopy(c, os.ErrDeadlineExceeded)
	return nil, nil
}
