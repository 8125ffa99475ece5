package archive

import (
	"errors"
	"maps"
	"slices"

	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/store/files"
)

// The manifest is stored twice, and the copies are overwritten one after the other. Each is a checksum and a
// length as varints, then the body that encodeVersion writes, then unused space.
var manifestNames = [2]string{"archive-a.manifest", "archive-b.manifest"}

// manifestSlackBlockCount blocks, at least, are allocated beyond a manifest, so that it can grow on a full disk.
const manifestSlackBlockCount = 8

// manifest reads and writes the two copies.
type manifest struct {
	// numberedVersion is the version that has generation. Writing it again keeps that number, because the log takes
	// a higher generation as proof of later records.
	numberedVersion *version
	config          Config
	generation      uint64
	// savedGeneration is the latest one that was loaded, or that both copies have had.
	savedGeneration uint64
	hasBadPage      [2]bool
	fileBytes       [2]int64
	// newestCopy is known to be intact, so it is overwritten second.
	newestCopy int
	// isCurrent is set while both copies hold the published version, and isListed once their names are durable.
	isCurrent, isListed bool
	// hadEqualCopies is set if both copies had one generation at the start. One of them was then synced.
	hadEqualCopies bool
	// isNewestUnsynced is set while newestCopy may exist only in the page cache, where a killed process left it.
	isNewestUnsynced bool
}

func encodeVersion(v *version, generation uint64) []byte {
	body := wire.Buffer(nil).Uint(generation).Uint(v.checkpoint).Size(len(v.indexes))
	for _, index := range v.indexes {
		body = body.Uint(index.number).Uint(uint64(index.firstAddress)).Uint(uint64(index.lastAddress))
		body = body.Int(index.entryCount).Int(index.liveCount).Int(index.rootOffset).Int(index.sizeBytes)
	}
	for _, file := range v.dataFiles {
		body = file.appendDeadExtents(body.Uint(file.number).Int(file.sizeBytes))
	}
	return wire.Buffer(nil).Uint(uint64(files.UpdateChecksum(0, body))).Bytes(body)
}

func (f *dataFile) appendDeadExtents(body wire.Buffer) wire.Buffer {
	body = body.Size(len(f.dead))
	var previousEnd int64
	for _, dead := range f.dead {
		body, previousEnd = body.Int(dead.start-previousEnd).Int(dead.end-dead.start), dead.end
	}
	return body
}

func (f *dataFile) readDeadExtents(reader *wire.Reader) {
	var previousEnd int64
	for range reader.Uint() {
		start := previousEnd + reader.Int()
		previousEnd = start + reader.Int()
		f.dead, f.deadBytes = append(f.dead, extent{start, previousEnd}), f.deadBytes+previousEnd-start
	}
}

// decodeVersion returns a version without open files, or nil if data is damaged.
func decodeVersion(data []byte) (v *version, generation uint64) {
	reader := wire.NewReader(data)
	checksum, body := reader.Uint(), reader.Bytes()
	if len(body) == 0 || checksum != uint64(files.UpdateChecksum(0, body)) {
		return nil, 0
	}
	reader = wire.NewReader(body)
	generation, v = reader.Uint(), &version{checkpoint: reader.Uint()}
	for range reader.Uint() {
		v.indexes = append(v.indexes, indexFile{
			number: reader.Uint(), firstAddress: address(reader.Uint()), lastAddress: address(reader.Uint()),
			entryCount: reader.Int(), liveCount: reader.Int(), rootOffset: reader.Int(), sizeBytes: reader.Int(),
		})
	}
	for reader.More() {
		file := dataFile{number: reader.Uint(), sizeBytes: reader.Int()}
		file.readDeadExtents(reader)
		v.dataFiles = append(v.dataFiles, file)
	}
	return v, generation
}

// loadNewest returns the newer intact copy among the existing names, or nil. An unreadable copy is an error
// only without an intact one, because nothing relies on a version until both copies have it.
func (m *manifest) loadNewest(names []string) (newest *version, err error) {
	var readErrors error
	for position, name := range manifestNames {
		if !slices.Contains(names, name) {
			continue
		}
		decoded, generation, readErr := m.readCopy(position)
		readErrors = errors.Join(readErrors, readErr)
		m.hadEqualCopies = decoded != nil && generation == m.generation
		if generation > m.generation {
			newest, m.generation, m.newestCopy = decoded, generation, position
		}
	}
	if newest == nil {
		return nil, readErrors
	}
	m.isNewestUnsynced, m.savedGeneration, m.numberedVersion = true, m.generation, newest
	if m.hadEqualCopies {
		return newest, nil
	}
	return newest, m.syncNewest()
}

// readCopy reads the medium, because the page cache keeps the data of a failed sync.
func (m *manifest) readCopy(position int) (v *version, generation uint64, err error) {
	data, badPageOffsets, err := files.ReadAllUncached(m.config.FileSystem, manifestNames[position])
	m.hasBadPage[position] = len(badPageOffsets) > 0
	v, generation = decodeVersion(data)
	return v, generation, err
}

// verifyCopies makes the next save replace a copy that is damaged or missing, before it touches the other.
func (m *manifest) verifyCopies() {
	if !m.isCurrent {
		return
	}
	for position := range manifestNames {
		if _, generation, _ := m.readCopy(position); generation != m.generation {
			m.isCurrent, m.isListed, m.newestCopy = false, false, 1-position
		}
		m.isCurrent = m.isCurrent && !m.hasBadPage[position]
	}
}

func (m *manifest) syncNewest() error {
	if !m.isNewestUnsynced {
		return nil
	}
	file, err := m.config.FileSystem.Open(manifestNames[m.newestCopy])
	if err == nil {
		err = errors.Join(file.Sync(), file.Close())
	}
	m.isNewestUnsynced = err != nil
	return err
}

func (m *manifest) saveVersion(v *version) error {
	err := m.syncNewest()
	if err != nil {
		return err
	}
	if v != m.numberedVersion {
		m.generation, m.numberedVersion = m.generation+1, v
	}
	data := files.PadToBlock(encodeVersion(v, m.generation), 0, m.config.BlockBytes)
	for range manifestNames {
		err = m.writeCopy(1-m.newestCopy, data)
		if err != nil || m.hasBadPage[1-m.newestCopy] {
			err = m.replaceCopy(1-m.newestCopy, data, err)
		}
		if err == nil && !m.isListed {
			err = m.config.FileSystem.Sync()
		}
		if err != nil {
			return err
		}
		m.newestCopy = 1 - m.newestCopy
	}
	m.isCurrent, m.isListed, m.savedGeneration = true, true, m.generation
	return nil
}

// replaceCopy writes a copy to a new file, since the old one may have a bad sector. On a full disk it keeps the old
// file, whose space another program could take, and returns writeErr, which is the result of the write to that file.
func (m *manifest) replaceCopy(position int, data []byte, writeErr error) error {
	fileSystem := m.config.FileSystem
	freeBytes, err := fileSystem.GetFreeBytes()
	if err != nil || freeBytes < int64(len(data))+m.config.FileBytes || files.IsDiskFull(fileSystem, writeErr) {
		return writeErr
	}
	m.isListed, m.hasBadPage[position] = false, false
	if fileSystem.Remove(manifestNames[position]) != nil {
		return writeErr
	}
	return m.writeCopy(position, data)
}

func (m *manifest) writeCopy(position int, data []byte) error {
	file, err := m.config.FileSystem.Open(manifestNames[position])
	if err != nil {
		return err
	}
	slackBytes := manifestSlackBlockCount * m.config.BlockBytes
	sizeBytes, err := file.GetSize()
	if missingBytes := int64(len(data)) + slackBytes - sizeBytes; err == nil && missingBytes > 0 {
		count, _ := file.WriteAt(make([]byte, missingBytes+slackBytes), sizeBytes) // On a full disk, the present slack has to do.
		sizeBytes += int64(count)
	}
	m.fileBytes[position] = sizeBytes
	return errors.Join(err, files.WriteAndSync(file, data, 0), file.Close())
}

// saveManifest makes the published version durable, and then removes the files that it no longer lists.
func (a *Archive) saveManifest() error {
	if a.manifest.isCurrent {
		return nil
	}
	err := a.manifest.saveVersion(a.current)
	if err != nil {
		return err
	}
	return a.removeUnlisted()
}

// removeUnlisted durably removes the data files that a.current does not list, or retires them while a view is open,
// because adoptDataFiles would take their records as live. It also removes such indexes.
func (a *Archive) removeUnlisted() (err error) {
	unlisted := maps.Clone(a.openFiles)
	delete(unlisted, a.merge.getFileName())
	for _, file := range a.current.dataFiles {
		delete(unlisted, files.FormatName(file.number, dataExtension))
	}
	for _, index := range a.current.indexes {
		delete(unlisted, files.FormatName(index.number, indexExtension))
	}
	hasView, hasRemovedData := a.viewCount.Load() > 0, false
	for _, name := range slices.Sorted(maps.Keys(unlisted)) {
		number, isData := files.ParseName(name, dataExtension)
		if !hasView {
			delete(a.openFiles, name)
			delete(a.retiredFiles, number)
			err = errors.Join(err, unlisted[name].Close(), files.RemoveIfPresent(a.config.FileSystem, name))
			hasRemovedData = hasRemovedData || isData
		} else if isData {
			a.retireDataFile(number, unlisted[name])
		}
	}
	if hasRemovedData {
		err = errors.Join(err, a.config.FileSystem.Sync())
	}
	return err
}
