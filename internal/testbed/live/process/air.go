package process

import (
	"encoding/json"
	"errors"
	"io"

	"github.com/vuhara/swarmnet/internal/testbed/live/emulator"
	"github.com/vuhara/swarmnet/internal/testbed/model/channel"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
	"github.com/vuhara/swarmnet/internal/testbed/model/trace"
	"github.com/vuhara/swarmnet/internal/testbed/model/wifi"
)

// AirResult is what an air process writes to its standard output when it exits.
type AirResult struct {
	Statistics wifi.Statistics
	DropCount  uint64
}

// runAir runs the channel Spec.AirChannel until commands ends.
func (p *process) runAir(commands *json.Decoder, output io.Writer) (err error) {
	parsed, scenarioErr := scenario.Load(p.ScenarioFile)
	positions, traceErr := trace.OpenPositions(p.TraceDirectory)
	if err := errors.Join(scenarioErr, traceErr); err != nil {
		return err
	}
	model := channel.NewModel(parsed, positions)
	air, err := emulator.NewAir(emulator.Config{Model: model, Locate: p.locateNode, Now: p.getTraceTime, AirAddresses: p.AirAddresses}, *p.AirChannel)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, air.Close()) }()
	received := make(chan Command, statusQueueLength)
	go func() {
		defer close(received)
		for command := (Command{}); commands.Decode(&command) == nil; command = (Command{}) {
			received <- command
		}
	}()
	for err == nil {
		select {
		case command, isOpen := <-received:
			switch {
			case !isOpen:
				return json.NewEncoder(output).Encode(AirResult{air.GetStatistics(), air.GetDropCount()})
			case command.LoadStart != nil:
				air.Measure(*command.LoadStart, *command.LoadStart+parsed.DurationS.Duration())
			case command.LinkFault != nil:
				model.Inject(*command.LinkFault)
			}
		default:
			err = air.RunStep()
		}
	}
	return err
}
