package process

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/netip"
	"os"
	"runtime"
	"runtime/pprof"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/node/assembly"
	"github.com/vuhara/swarmnet/internal/node/host"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
	"github.com/vuhara/swarmnet/internal/testbed/live/emulator"
	"github.com/vuhara/swarmnet/internal/testbed/live/nodeset"
	"github.com/vuhara/swarmnet/internal/testbed/model/channel"
	"github.com/vuhara/swarmnet/internal/testbed/model/gray"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
	"github.com/vuhara/swarmnet/internal/testbed/model/trace"
	"github.com/vuhara/swarmnet/internal/ui/monitor"
)

// role is what differs between a drone process and a handheld process. It runs on the event loop.
type role interface {
	getState() State
	// startLoad is called once, when the start of load becomes known.
	startLoad()
	// startDeparture handles SIGTERM.
	startDeparture()
	addSurge(Surge)
}

type process struct {
	Spec
	role     role
	scenario *scenario.Scenario
	roster   *identity.Roster
	model    *channel.Model
	nodeSet  *nodeset.Set
	loop     *host.Loop
	store    *store.Engine
	logger   *slog.Logger
	counters mesh.Counters
	// grayFaults are those of the process's drone.
	grayFaults *gray.Drone
	// evidence is the history or the audit log. It is nil if nothing is recorded.
	evidence *history.Writer
	reporter

	ctx       context.Context
	stop      context.CancelCauseFunc // ends the loop; a nil cause is an orderly exit
	closers   []func() error          // called in reverse order at exit
	origin    time.Time               // StartTime with a monotonic reading
	startedAt time.Duration
	loadStart *time.Duration
}

// Run is the main function of a testbed process. The end of signalContext asks for an orderly
// departure, in which a drone first hands over its copies.
func Run(signalContext context.Context, input io.Reader, output io.Writer) (err error) {
	p := &process{loop: host.NewLoop(), logger: monitor.NewLogger(os.Stderr, slog.LevelInfo)}
	commands := json.NewDecoder(input)
	if err := commands.Decode(&p.Spec); err != nil {
		return fmt.Errorf("read the process specification from standard input: %w", err)
	}
	// Only a process that serves HTTP has much work outside its loop: a drone scans in a child process.
	workerCount := 1
	if p.Interactive != nil && p.Self.First.IsHandheld() {
		workerCount = max(2, runtime.GOMAXPROCS(0))
	}
	host.TuneRuntime(workerCount)
	now := time.Now()
	p.startedAt = now.Sub(p.StartTime)
	p.origin = now.Add(-p.startedAt)
	if p.AirChannel != nil {
		return p.runAir(commands, output)
	}
	p.ctx, p.stop = context.WithCancelCause(context.Background())
	defer func() {
		p.stop(nil)
		for _, closer := range slices.Backward(p.closers) {
			err = errors.Join(err, closer())
		}
	}()
	p.startReporter(output)
	if err := p.assembleNodes(); err != nil {
		return err
	}
	for _, command := range p.Commands {
		p.applyCommand(command)
	}
	go p.readCommands(commands)
	context.AfterFunc(signalContext, func() { p.loop.Post(p.role.startDeparture) })
	keepLoopOnItsCore(p.loop)
	p.loop.Run(p.ctx)
	p.sendStatus(true)
	if cause := context.Cause(p.ctx); !errors.Is(cause, context.Canceled) {
		return cause
	}
	return nil
}

func (p *process) assembleNodes() (err error) {
	nodes := p.Self.GetNodes()
	p.scenario, err = scenario.Load(p.ScenarioFile)
	if err != nil {
		return err
	}
	var tuning assembly.Tuning
	if err := p.scenario.DecodeTuning(&tuning); err != nil {
		return err
	}
	p.roster, err = identity.LoadRoster(p.MissionDirectory)
	if err != nil {
		return err
	}
	flightTrace, err := trace.Open(p.TraceDirectory, nodes)
	if err != nil {
		return err
	}
	p.grayFaults = gray.NewDrone(p.scenario.Seed, p.Self.First, p.getTraceTime)
	p.store, err = p.openStore()
	if err != nil {
		return err
	}
	p.closers = append(p.closers, p.store.Close)
	p.model = channel.NewModel(p.scenario, flightTrace)
	p.nodeSet, err = nodeset.New(nodeset.Config{
		Loop: p.loop, Logger: p.logger, Tuning: tuning, OnError: p.stopOnError,
		Emulator: emulator.Config{Model: p.model, Nodes: nodes, Locate: p.locateNode, Now: p.getTraceTime, AirAddresses: p.AirAddresses},
		BeforeTransmit: func() bool {
			// The evidence of a tick reaches the kernel before its packets do, so no peer can have acted on
			// something that a SIGKILL erases from the record.
			p.flushEvidence()
			return p.ctx.Err() == nil
		},
	})
	if err != nil {
		return err
	}
	p.closers = append(p.closers, p.nodeSet.Close)
	p.loop.AfterTick(p.reportStatus)
	// Packets that arrived during recovery waited for the process, not for the emulator.
	p.loop.After(5*mesh.TickInterval, p.nodeSet.Emulator.ResetLag)
	if p.Self.First.IsDrone() {
		p.role, err = newDroneRole(p)
	} else {
		p.role, err = newHandheldRole(p)
	}
	return err
}

func (p *process) newStackConfig(id mesh.NodeID, nodeStore store.Store) (assembly.Config, error) {
	keyring, err := identity.LoadKeyring(p.MissionDirectory, p.roster, id)
	config := p.nodeSet.NewNodeConfig(id, keyring, nodeStore)
	p.counters = config.Environment.Counters
	return config, err
}

func (p *process) locateNode(id mesh.NodeID) netip.AddrPort {
	index, _ := slices.BinarySearchFunc(p.Assignments, id, Assignment.Compare)
	return p.Assignments[index].Address
}

// getTraceTime is the emulator's clock, which no clock fault affects.
func (p *process) getTraceTime() time.Duration { return time.Since(p.origin) }

// getLoadTime returns the time since the start of load, or the trace time while that is unknown.
func (p *process) getLoadTime() time.Duration {
	if p.loadStart == nil {
		return p.getTraceTime()
	}
	return p.getTraceTime() - *p.loadStart
}

func (p *process) openEvidence(path string) (err error) {
	p.evidence, err = history.OpenWriter(path)
	if err == nil {
		p.closers = append(p.closers, p.evidence.Close)
	}
	return err
}

func (p *process) flushEvidence() {
	if p.evidence != nil {
		p.stopOnError(p.evidence.Flush())
	}
}

func (p *process) stopOnError(err error) {
	if err != nil {
		p.stop(err)
	}
}

func (p *process) readCommands(commands *json.Decoder) {
	for {
		var command Command
		if err := commands.Decode(&command); errors.Is(err, io.EOF) {
			p.stop(nil)
			return
		} else if err != nil {
			p.stop(fmt.Errorf("read a command from standard input: %w", err))
			return
		}
		p.loop.Post(func() { p.applyCommand(command) })
	}
}

func (p *process) applyCommand(command Command) {
	switch {
	case command.LoadStart != nil:
		p.loadStart = command.LoadStart
		p.loop.After(max(0, -p.getLoadTime()), p.startMeasuring)
		p.role.startLoad()
	case command.LinkFault != nil && command.LinkFault.Event.Kind == scenario.EventGray:
		if fault := command.LinkFault; slices.Contains(fault.Nodes, p.Self.First) {
			p.grayFaults.Inject(fault.Event, fault.Start)
		}
	case command.LinkFault != nil:
		p.model.Inject(*command.LinkFault)
	case command.Skew != nil:
		p.loop.Clock().SetSkew(command.Skew.WallOffset, command.Skew.DriftPPM)
	case command.Surge != nil:
		p.role.addSurge(*command.Surge)
	}
}

func (p *process) startMeasuring() {
	p.nodeSet.Emulator.ResetLag()
	if p.ProfileFile == "" {
		return
	}
	file, err := os.Create(p.ProfileFile)
	if err != nil {
		p.stop(err)
		return
	}
	p.stopOnError(pprof.StartCPUProfile(file))
	p.closers = append(p.closers, func() error {
		pprof.StopCPUProfile()
		return file.Close()
	})
}
