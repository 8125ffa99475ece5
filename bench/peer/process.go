package peer

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/node/host"
	"github.com/vuhara/swarmnet/internal/testbed/live/emulator"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
	"github.com/vuhara/swarmnet/internal/testbed/model/trace"
)

const (
	dataDirectoryName = "data"
	replicaCount      = 3
	// processorCount keeps the detector and the clients from delaying the emulator's tick.
	processorCount = 4
	tickNiceness   = -15
	// setupRetryInterval is the pause between two attempts of a setup step.
	setupRetryInterval = 300 * time.Millisecond
)

// process is one drone or one group of handhelds, in its own network namespace.
type process struct {
	runConfig
	ctx       context.Context
	fail      context.CancelCauseFunc
	directory string
	nodes     []mesh.NodeID
	scenario  *scenario.Scenario
	trace     *trace.Trace
	stations  []geo.Point // mean position of each drone
	// One of emulator and frames is the radio, except under JobsSwarmnet.
	emulator *emulator.Emulator
	frames   *frameRadio
	loop     *host.Loop
	recorder recorder
}

// RunProcess runs the process at index of the run in directory, and writes its record to standard output.
func RunProcess(directory string, index int) error {
	runtime.GOMAXPROCS(processorCount)
	p := &process{loop: host.NewLoop()}
	content, err := os.ReadFile(filepath.Join(directory, configFileName))
	if err != nil {
		return err
	}
	if err := json.Unmarshal(content, &p.runConfig); err != nil {
		return err
	}
	p.scenario, err = scenario.Load(filepath.Join(directory, scenarioFileName))
	if err != nil {
		return err
	}
	p.trace, err = trace.Open(directory, nil)
	if err != nil {
		return err
	}
	p.LoadStart = time.Now().Add(time.Until(p.LoadStart)) // attaches the monotonic clock
	p.nodes = p.listProcesses()[index]
	p.directory = filepath.Join(directory, p.nodes[0].String())
	p.locateStations()
	ctx, cancel := context.WithDeadline(context.Background(), p.LoadStart.Add(p.scenario.DurationS.Duration()+p.Drain))
	defer cancel()
	p.ctx, p.fail = context.WithCancelCause(ctx)
	if err := errors.Join(os.MkdirAll(filepath.Join(p.directory, dataDirectoryName), 0o755), p.openRadio()); err != nil {
		return err
	}
	start := p.startHandhelds
	switch {
	case p.Jobs == JobsSwarmnet:
		start = p.startField
	case p.Jobs == JobsUDP:
		start = p.startUDP
	case p.nodes[0].IsDrone():
		start = p.startDrone
	}
	if err := start(); err != nil {
		return err
	}
	// The tick is the radio, so it must not wait for the software under test.
	runtime.LockOSThread()
	if err := unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), tickNiceness); err != nil {
		return err
	}
	p.loop.Run(p.ctx)
	if err := context.Cause(p.ctx); !errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("%s: %w", p.nodes[0], err)
	}
	var statistics emulator.Statistics
	if p.emulator != nil {
		statistics = p.emulator.GetStatistics()
	}
	return p.recorder.writeRecord(os.Stdout, statistics)
}

func (p *process) openRadio() (err error) {
	switch {
	case p.Jobs == JobsSwarmnet:
		return nil
	case p.Air == "":
		err = p.startEmulator()
	default:
		p.frames, err = p.openFrameRadio()
	}
	return errors.Join(err, p.configureKernel())
}

// getRadio must be called once for each node.
func (p *process) getRadio(id mesh.NodeID) radio.Radio {
	switch {
	case p.frames != nil:
		return p.frames
	case p.scenario.HasWiFi():
		return p.openWiFiRadio(id)
	}
	return p.emulator.GetRadio(id)
}

// getLoadTime returns the time since the start of the load, which is negative during the setup.
func (p *process) getLoadTime() time.Duration { return time.Since(p.LoadStart) }

// getTraceTime returns the run time of the emulator. A trace repeats after twice its length, so the
// load sees the same links as under swarmnet although the setup is longer.
func (p *process) getTraceTime() time.Duration { return p.toTraceTime(p.getLoadTime()) }

func (p *process) toTraceTime(loadTime time.Duration) time.Duration {
	period := 2 * p.trace.GetLength()
	return (p.Setup/period+1)*period + p.scenario.GetMinWarmUp() + loadTime
}

func (p *process) failOnError(err error) {
	if err != nil {
		p.fail(err)
	}
}

// startDaemon writes NAME.conf and runs arguments with its path appended, with its output in NAME.log. The run fails if it exits.
func (p *process) startDaemon(name, configuration string, arguments ...string) error {
	path := filepath.Join(p.directory, name)
	if err := os.WriteFile(path+".conf", []byte(configuration), 0o644); err != nil {
		return err
	}
	log, err := os.Create(path + ".log")
	if err != nil {
		return err
	}
	command := exec.Command(arguments[0], append(arguments[1:], path+".conf")...)
	command.Stdout, command.Stderr, command.Env = log, log, append(os.Environ(), fmt.Sprint("GOMAXPROCS=", processorCount))
	if err := errors.Join(command.Start(), log.Close()); err != nil {
		return err
	}
	go func() { p.fail(fmt.Errorf("%s exited (%v); see %s.log", name, command.Wait(), path)) }()
	return nil
}

// completeSetup repeats step until it succeeds. It counts a step that is not done when the load starts.
func (p *process) completeSetup(name string, step func() error) {
	timer := time.AfterFunc(-p.getLoadTime(), func() { p.recorder.addCount("late_setup_" + name) })
	defer timer.Stop()
	for step() != nil {
		time.Sleep(setupRetryInterval)
	}
}
