package trace

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// A trace directory holds the Header as JSON and a data file. The data file begins with a table of
// recordLocation, two per node: its movement and its links. A process reads only its own records
// and the movement of its peers, so its cost does not depend on the size of the swarm.
const (
	headerFileName = "trace.json"
	dataFileName   = "trace.bin"
)

type recordLocation struct {
	Offset           uint64
	Length, Checksum uint32
}

const recordLocationBytes = 16

func appendValue(buffer []byte, value any) []byte {
	buffer, err := binary.Append(buffer, binary.LittleEndian, value)
	if err != nil {
		panic(err) // only a type without a fixed size fails
	}
	return buffer
}

func appendList[T any](buffer []byte, values []T) []byte {
	return appendValue(appendValue(buffer, uint32(len(values))), values)
}

// Save writes a generated trace to directory, which it creates.
func (t *Trace) Save(directory string) error {
	var table []recordLocation
	data := make([]byte, 2*len(t.nodes)*recordLocationBytes)
	start := len(data)
	finishRecord := func() {
		table = append(table, recordLocation{uint64(start), uint32(len(data) - start), crc32.ChecksumIEEE(data[start:])})
		start = len(data)
	}
	for _, n := range t.nodes {
		data = appendList(appendList(appendValue(data, n.track.samplesPerS), n.track.samples), n.plan)
		finishRecord()
		for _, link := range n.links {
			data = appendList(appendValue(data, uint32(link.Peer)), link.transitions)
		}
		finishRecord()
	}
	appendValue(data[:0], table)
	header, err := json.MarshalIndent(t.Header, "", "  ")
	if err != nil {
		return err
	}
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	return errors.Join(os.WriteFile(filepath.Join(directory, dataFileName), data, 0o644), os.WriteFile(filepath.Join(directory, headerFileName), header, 0o644))
}

// Open loads the links of nodes, and the movement of nodes and of their peers. A nil list loads everything.
func Open(directory string, nodes []mesh.NodeID) (*Trace, error) {
	return openDirectory(directory, func(l *loader) {
		for index := 0; nodes == nil && index < len(l.trace.nodes); index++ {
			l.loadLinks(l.trace.getNodeID(index))
		}
		for _, id := range nodes {
			l.loadLinks(id)
		}
	})
}

// OpenPositions loads the movement of all nodes and no links.
func OpenPositions(directory string) (*Trace, error) {
	return openDirectory(directory, func(l *loader) {
		for index := range l.trace.nodes {
			l.loadMovement(l.trace.getNodeID(index))
		}
	})
}

func openDirectory(directory string, load func(*loader)) (*Trace, error) {
	header, err := os.ReadFile(filepath.Join(directory, headerFileName))
	if err != nil {
		return nil, err
	}
	t := &Trace{}
	if err := json.Unmarshal(header, &t.Header); err != nil {
		return nil, fmt.Errorf("trace %s: %w", directory, err)
	}
	file, err := os.Open(filepath.Join(directory, dataFileName))
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if t.Version != formatVersion || t.StepCount < 1 || t.StepCount > maxStepCount || min(t.DroneCount, t.HandheldCount) < 0 || int64(max(t.DroneCount, t.HandheldCount)) > info.Size() {
		return nil, fmt.Errorf("trace %s: expected a valid header of version %d, found version %d", directory, formatVersion, t.Version)
	}
	t.nodes = make([]*node, t.DroneCount+t.HandheldCount)
	t.createFadings()
	l := &loader{trace: t, file: file, fileSize: info.Size()}
	load(l)
	if l.err != nil {
		return nil, fmt.Errorf("trace %s: %w", directory, l.err)
	}
	return t, nil
}

// loader reads records and keeps the first error, after which its methods do nothing.
type loader struct {
	trace    *Trace
	file     *os.File
	fileSize int64
	record   []byte // the undecoded part of the current record
	err      error
}

func (l *loader) readBytes(offset, length int64) {
	if l.err == nil && (offset < 0 || offset > l.fileSize-length) {
		l.err = fmt.Errorf("%s is truncated or corrupt at offset %d", dataFileName, offset)
	}
	if l.err == nil {
		l.record = make([]byte, length)
		_, l.err = l.file.ReadAt(l.record, offset)
	}
}

func (l *loader) readRecord(index int) {
	var location recordLocation
	l.readBytes(int64(index)*recordLocationBytes, recordLocationBytes)
	l.decodeValue(&location)
	l.readBytes(int64(location.Offset), int64(location.Length))
	if l.err == nil && crc32.ChecksumIEEE(l.record) != location.Checksum {
		l.err = fmt.Errorf("checksum mismatch in record %d of %s", index, dataFileName)
	}
}

func (l *loader) decodeValue(target any) {
	if l.err == nil {
		var length int
		length, l.err = binary.Decode(l.record, binary.LittleEndian, target)
		l.record = l.record[length:]
	}
}

func decodeList[T any](l *loader) []T {
	var count uint32
	l.decodeValue(&count)
	if count == 0 {
		return nil
	}
	values := make([]T, min(int(count), len(l.record)+1))
	l.decodeValue(values)
	return values
}

func (l *loader) loadMovement(id mesh.NodeID) {
	if l.err == nil && !l.trace.HasNode(id) {
		l.err = fmt.Errorf("node %q is not in the trace", id)
	}
	if index := l.trace.getNodeIndex(id); l.err == nil && l.trace.nodes[index] == nil {
		n := &node{}
		l.readRecord(2 * index)
		l.decodeValue(&n.track.samplesPerS)
		n.track.samples = decodeList[sample](l)
		n.plan = decodeList[keyframe](l)
		l.trace.nodes[index] = n
	}
}

func (l *loader) loadLinks(id mesh.NodeID) {
	l.loadMovement(id)
	l.readRecord(2*l.trace.getNodeIndex(id) + 1)
	var links []Link
	for l.err == nil && len(l.record) > 0 {
		var peer uint32
		l.decodeValue(&peer)
		links = append(links, Link{mesh.NodeID(peer), decodeList[uint16](l)})
	}
	for _, link := range links {
		l.loadMovement(link.Peer)
	}
	if l.err == nil {
		l.trace.getNode(id).links = links
	}
}
