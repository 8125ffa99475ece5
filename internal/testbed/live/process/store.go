package process

import (
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/node/host"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/testbed/model/disk"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

// openStore opens the process's data directory. A drone's has the timing of the scenario's disk.
func (p *process) openStore() (*store.Engine, error) {
	fileSystem, err := host.OpenDirectory(p.DataDirectory)
	if err != nil {
		return nil, err
	}
	if p.Self.First.IsDrone() && (p.scenario.Disk != nil || p.scenario.HasGrayFault(scenario.GraySlowDisk)) {
		fileSystem = disk.WrapFileSystem(fileSystem, disk.NewDroneScheduler(p.scenario, p.Self.First, p.grayFaults), p.getTraceTime)
	}
	return p.loop.OpenStoreWith(store.Config{FileSystem: fileSystem, Logger: p.logger})
}

// newHandheldStore returns the part of the process's store that belongs to handheld id, with the timing of
// the scenario's disk.
func (p *process) newHandheldStore(id mesh.NodeID) store.Store {
	view := store.WithPrefix(p.store, id.String()+"/")
	if p.scenario.Disk == nil {
		return view
	}
	return disk.WrapStore(view, disk.NewModel(*p.scenario.Disk, p.scenario.Seed, id), disk.Timeline{GetNow: p.getTraceTime, After: p.loop.After})
}
