package field

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"path/filepath"
	"sync"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/store/backup"
	"github.com/vuhara/swarmnet/internal/ui/api"
	"github.com/vuhara/swarmnet/internal/ui/httpserver"
)

const backupPattern = "GET /v1/backup"

// backupSource streams the stores of a process and the other files of its data directory.
type backupSource struct {
	process *process
	config  Config
	names   []string // of the directories of engines
	engines []*store.Engine
	// running admits one backup at a time, because each delays the reuse of disk space.
	running sync.Mutex
}

func (p *process) getStoreName(id mesh.NodeID) string {
	return p.keyring.GetRoster().GetFingerprint() + "-" + id.String()
}

// openStore opens the store of the device id, and adds it to the backups. The stores of other missions and identities are left untouched.
func (p *process) openStore(config Config, id mesh.NodeID) (*store.Engine, error) {
	name := p.getStoreName(id)
	directory := filepath.Join(config.DataDirectory, name)
	if err := detectOlderCopy(directory); err != nil {
		return nil, err
	}
	engine, err := p.loop.OpenStore(directory, config.getStoreBytes(), p.logger)
	if err == nil {
		p.closers = append(p.closers, engine.Close)
		p.markRun(directory)
		p.backups.process, p.backups.config = p, config
		p.backups.names, p.backups.engines = append(p.backups.names, name), append(p.backups.engines, engine)
	}
	return engine, err
}

// getDroneRoutes returns the operations that a drone adds to its monitor. Without the token file it has none.
func (p *process) getDroneRoutes(tokenFile string) map[string]http.Handler {
	token, err := p.loadToken(tokenFile)
	if err != nil {
		p.logger.Warn("this drone serves no backup", "error", err.Error())
		return nil
	}
	return map[string]http.Handler{backupPattern: api.RequireLocalOwner(token, &p.backups)}
}

func (s *backupSource) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if !s.running.TryLock() {
		writer.Header().Set("Retry-After", "10")
		httpserver.WriteProblem(writer, http.StatusTooManyRequests, "overloaded", "another backup of this node is in progress")
		return
	}
	defer s.running.Unlock()
	writer.Header().Set("Content-Type", "application/octet-stream")
	writer.Header().Set("Cache-Control", "no-store")
	if err := s.writeBackup(request.Context(), writer); err != nil {
		s.process.logger.Warn("backup failed", "error", err.Error())
	}
}

// writeBackup reads the files before it takes the snapshots. A file that records progress, such as a video's, is then
// never ahead of the stores.
func (s *backupSource) writeBackup(ctx context.Context, output io.Writer) error {
	header := backup.Header{StoreNames: s.names, CreatedAt: time.Now().UTC()}
	files, err := listBackupFiles(s.config.DataDirectory, s.config.MissionDirectory)
	if err != nil {
		return backup.NewWriter(output, header).Finish(err)
	}
	defer func() { _ = files.root.Close() }() // nothing was written
	header.EstimatedBytes = sumFileBytes(files.listed)
	var storeBytes int64
	if callErr := s.process.loop.Call(ctx, func() {
		for _, engine := range s.engines {
			storeBytes += engine.GetUsedBytes()
		}
	}); callErr != nil {
		return callErr
	}
	header.EstimatedBytes += storeBytes
	stream := backup.NewWriter(output, header)
	if err = files.writeFiles(stream); err == nil {
		err = s.writeStores(ctx, stream)
	}
	return stream.Finish(err, files.skipped...)
}

func (s *backupSource) writeStores(ctx context.Context, stream *backup.Writer) (err error) {
	var snapshots []*store.Snapshot
	// A canceled call could still run, and its snapshots would never be closed.
	if err = s.process.loop.Call(s.process.ctx, func() {
		for _, engine := range s.engines {
			snapshots = append(snapshots, engine.TakeSnapshot())
		}
	}); err != nil {
		return err
	}
	for index, snapshot := range snapshots {
		if err = cmp.Or(err, ctx.Err()); err == nil {
			err = stream.WriteStore(s.names[index], snapshot)
		}
		if closeErr := snapshot.Close(); closeErr != nil {
			s.process.logger.Warn("cannot remove the files that a backup has kept", "error", closeErr.Error())
		}
	}
	return err
}
