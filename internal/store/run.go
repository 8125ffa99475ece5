package store

import (
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

// runCounterKey holds mesh.Run.Counter of the latest run.
const runCounterKey = "run-counter"

// StartRun sets environment.Run to the successor of the run on disk, and keeps its counter there.
//
// The store syncs in order, so a synced record of this run implies a synced counter. A counter that is damaged, or lost in
// a crash, is repeated like that of a restored disk: the nonce still tells the runs apart.
func StartRun(environment *mesh.Environment, disk Store) {
	value, _ := disk.Get(runCounterKey) // without a readable value, the previous counter is 0
	environment.Run = mesh.Run{Counter: wire.NewReader(value).Uint() + 1, Nonce: uint64(environment.Self.Incarnation)}
	environment.SaveRun = func() {
		disk.Write(nil, Operation{Key: runCounterKey, Value: wire.Buffer(nil).Uint(environment.Run.Counter), UseReserve: true, SyncNow: true})
	}
	environment.SaveRun()
}
