package virtual

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"

	"github.com/vuhara/swarmnet/internal/store/files"
)

// sectorBytes is the unit in which unsynced writes are lost or torn.
const sectorBytes = 64

var errInterrupted = errors.New("process has ended")

// Disk is an in-memory files.System that tells synced from unsynced state.
type Disk struct {
	// LimitBytes bounds the total size of the files when positive.
	LimitBytes int64
	// IsFailing makes every write and sync return an I/O error.
	IsFailing bool
	// FailsReads makes every read return an I/O error.
	FailsReads bool

	files, syncedFiles map[string]*file
	// operationsLeft counts the mutations that still take effect while isInterrupting.
	operationsLeft int
	isInterrupting bool
	// observeSync, if not nil, receives the size of each sync.
	observeSync func(sizeBytes int64)
}

type file struct {
	disk *Disk
	// data is the written prefix. The rest, up to sizeBytes, is zero.
	data                  content
	sizeBytes, syncedSize int64
	unsynced              []extent
	unsyncedZeroBytes     int64 // of preallocation, which has no extent
	// overwritten holds the previous contents of the unsynced extents, concatenated. It is nil without one.
	overwritten *[]byte
}

type extent struct{ offset, length int }

// overwrittenPool keeps a synced file from holding a buffer of the size of its largest commit.
var overwrittenPool = sync.Pool{New: func() any { return new([]byte) }}

// NewDisk returns an empty disk.
func NewDisk() *Disk {
	return &Disk{files: map[string]*file{}, syncedFiles: map[string]*file{}}
}

// Clone returns a snapshot in which all current contents count as synced.
func (d *Disk) Clone() *Disk {
	clone := NewDisk()
	for name, original := range d.files {
		clone.files[name] = &file{disk: clone, data: original.data.clone(), sizeBytes: original.sizeBytes, syncedSize: original.sizeBytes}
	}
	clone.syncedFiles = maps.Clone(clone.files)
	return clone
}

// GetSizeBytes returns the total size of the files.
func (d *Disk) GetSizeBytes() (sizeBytes int64) {
	for _, current := range d.files {
		sizeBytes += current.sizeBytes
	}
	return sizeBytes
}

// DamageBytes inverts the first byte of each occurrence of pattern, and returns their count.
func (d *Disk) DamageBytes(pattern []byte) (count int) {
	for _, current := range d.files {
		data := current.data.readAll()
		count += bytes.Count(data, pattern)
		current.data.writeAt(bytes.ReplaceAll(data, pattern, append([]byte{^pattern[0]}, pattern[1:]...)), 0)
	}
	return count
}

// FlipBit inverts one random bit among the bytes that were ever written with non-zero data.
func (d *Disk) FlipBit(random *rand.Rand) {
	target := d.drawWrittenFile(random)
	if target != nil {
		offset, value := random.IntN(target.data.length), make([]byte, 1)
		target.data.readAt(value, offset)
		value[0] ^= 1 << random.IntN(8)
		target.data.writeAt(value, offset)
	}
}

// TruncateFile cuts a random file within its written bytes. No process may be using the disk.
func (d *Disk) TruncateFile(random *rand.Rand) {
	target := d.drawWrittenFile(random)
	if target != nil {
		target.data.truncate(random.IntN(target.data.length))
		target.sizeBytes = int64(target.data.length)
		target.markSynced()
	}
}

func (d *Disk) drawWrittenFile(random *rand.Rand) *file {
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(d.files)), func(name string) bool { return d.files[name].data.length == 0 })
	if len(names) == 0 {
		return nil
	}
	return d.files[names[random.IntN(len(names))]]
}

// LoseUnsynced simulates a power loss. Each unsynced sector is kept, reverted or garbled, and each
// unsynced change of a file's size or of the directory is kept or reverted.
func (d *Disk) LoseUnsynced(random *rand.Rand) {
	lossProbability := []float64{1, 0.5, 0.02, 0}[random.IntN(4)]
	names := slices.AppendSeq(slices.Collect(maps.Keys(d.files)), maps.Keys(d.syncedFiles))
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		if random.Float64() < lossProbability {
			d.files[name] = d.syncedFiles[name]
		}
		if current := d.files[name]; current != nil {
			current.loseUnsynced(random, lossProbability)
		} else {
			delete(d.files, name)
		}
	}
	d.syncedFiles = maps.Clone(d.files)
}

func (f *file) loseUnsynced(random *rand.Rand, lossProbability float64) {
	for _, write := range slices.Backward(f.unsynced) {
		previous, written := (*f.overwritten)[len(*f.overwritten)-write.length:], make([]byte, write.length)
		*f.overwritten = (*f.overwritten)[:len(*f.overwritten)-write.length]
		f.data.readAt(written, write.offset)
		for start := 0; start < write.length; start += sectorBytes {
			if random.Float64() >= lossProbability {
				continue
			}
			sector := written[start:min(start+sectorBytes, write.length)]
			copy(sector, previous[start:])
			if random.IntN(8) == 0 {
				for index := range sector {
					sector[index] = byte(random.Uint32())
				}
			}
		}
		f.data.writeAt(written, write.offset)
	}
	if random.Float64() < lossProbability {
		f.sizeBytes = f.syncedSize
		f.data.truncate(int(f.sizeBytes))
	}
	f.markSynced()
}

// RunPartially runs work, of which only the first operationCount mutations take effect.
func (d *Disk) RunPartially(work func(), operationCount int) {
	d.isInterrupting, d.operationsLeft = true, operationCount
	work()
	d.isInterrupting = false
}

func (d *Disk) beginMutation() error {
	d.operationsLeft--
	if d.isInterrupting && d.operationsLeft < 0 {
		return errInterrupted
	}
	if d.IsFailing {
		return syscall.EIO
	}
	return nil
}

func (d *Disk) beginSync(sizeBytes int64) error {
	if d.observeSync != nil {
		d.observeSync(sizeBytes)
	}
	return d.beginMutation()
}

// List implements files.System.
func (d *Disk) List() ([]string, error) { return slices.Sorted(maps.Keys(d.files)), nil }

// Open implements files.System.
func (d *Disk) Open(name string) (files.File, error) {
	if d.files[name] == nil {
		if err := d.beginMutation(); err != nil {
			return nil, err
		}
		d.files[name] = &file{disk: d}
	}
	return d.files[name], nil
}

// OpenUncached implements files.System.
func (d *Disk) OpenUncached(name string) (files.File, error) {
	if d.files[name] == nil {
		return nil, fs.ErrNotExist
	}
	return d.files[name], nil
}

// Rename implements files.System.
func (d *Disk) Rename(oldName, newName string) error {
	err := d.beginMutation()
	if err == nil {
		d.files[newName] = d.files[oldName]
		delete(d.files, oldName)
	}
	return err
}

// GetFreeBytes implements files.System.
func (d *Disk) GetFreeBytes() (int64, error) {
	if d.LimitBytes <= 0 {
		return 1 << 50, nil
	}
	return max(0, d.LimitBytes-d.GetSizeBytes()), nil
}

// IsNoSpaceError implements files.System.
func (*Disk) IsNoSpaceError(err error) bool { return errors.Is(err, syscall.ENOSPC) }

// Remove implements files.System.
func (d *Disk) Remove(name string) error {
	err := d.beginMutation()
	if err == nil {
		delete(d.files, name)
	}
	return err
}

// Sync implements files.System.
func (d *Disk) Sync() error {
	err := d.beginSync(0)
	if err == nil {
		d.syncedFiles = maps.Clone(d.files)
	}
	return err
}

// Close implements files.System. The disk stays usable.
func (d *Disk) Close() error { return nil }

func (f *file) ReadAt(buffer []byte, offset int64) (int, error) {
	if f.disk.FailsReads {
		return 0, syscall.EIO
	}
	count := int(max(0, min(int64(len(buffer)), f.sizeBytes-offset)))
	f.data.readAt(buffer[:count], int(offset))
	if count < len(buffer) {
		return count, io.EOF
	}
	return count, nil
}

var zeroPage [4096]byte

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	if err := f.disk.beginMutation(); err != nil {
		return 0, err
	}
	end := offset + int64(len(data))
	if limit := f.disk.LimitBytes; limit > 0 && end > f.sizeBytes && f.disk.GetSizeBytes()+end-f.sizeBytes > limit {
		return 0, syscall.ENOSPC
	}
	f.sizeBytes = max(f.sizeBytes, end)
	if offset >= int64(f.data.length) && len(data) <= len(zeroPage) && string(data) == string(zeroPage[:len(data)]) {
		f.unsyncedZeroBytes += int64(len(data))
		return len(data), nil // Preallocation takes no memory.
	}
	if f.overwritten == nil {
		f.overwritten = overwrittenPool.Get().(*[]byte)
	}
	start := len(*f.overwritten)
	*f.overwritten = slices.Grow(*f.overwritten, len(data))[:start+len(data)]
	f.data.readAt((*f.overwritten)[start:], int(offset))
	f.unsynced = append(f.unsynced, extent{int(offset), len(data)})
	f.data.writeAt(data, int(offset))
	return len(data), nil
}

func (f *file) Sync() error {
	sizeBytes := f.unsyncedZeroBytes
	if f.overwritten != nil {
		sizeBytes += int64(len(*f.overwritten))
	}
	err := f.disk.beginSync(sizeBytes)
	if err == nil {
		f.markSynced()
	}
	return err
}

func (f *file) markSynced() {
	if f.overwritten != nil {
		*f.overwritten = (*f.overwritten)[:0]
		overwrittenPool.Put(f.overwritten)
	}
	f.unsynced, f.unsyncedZeroBytes, f.overwritten, f.syncedSize = f.unsynced[:0], 0, nil, f.sizeBytes
}

func (f *file) GetSize() (int64, error) { return f.sizeBytes, nil }

func (f *file) Close() error { return nil }
