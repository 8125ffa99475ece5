package field

import (
	"fmt"

	"github.com/vuhara/swarmnet/internal/field/autopilot"
	"github.com/vuhara/swarmnet/internal/field/flight"
)

// startAutopilot returns the vehicle of config, which a task keeps up to date.
func (p *process) startAutopilot(config AutopilotConfig, missionDirectory string) (*autopilot.Vehicle, error) {
	endpoint, err := autopilot.ParseEndpoint(config.Endpoint)
	if err != nil {
		return nil, err
	}
	vehicle := autopilot.NewVehicle(p.loop.Clock(), autopilot.Config{
		Origin: p.keyring.GetRoster().Origin, SystemID: byte(config.SystemID), ComponentID: byte(config.ComponentID), LowBatteryPercent: config.LowBatteryPercent,
		IsGroundTest: config.IsGroundTest,
	})
	if config.PlanFile != "" {
		plan, err := flight.ReadPlan(config.PlanFile)
		if err != nil {
			return nil, fmt.Errorf("autopilot.plan_file: %s: %w", config.PlanFile, err)
		}
		vehicle.SetFiledPlan(plan)
	}
	connection := &autopilot.Connection{Endpoint: endpoint, Vehicle: vehicle, Call: p.loop.Call}
	if config.SigningKeyFile != "" {
		connection.SigningKeys, err = autopilot.ReadSigningKeys(config.SigningKeyFile)
		if err != nil {
			return nil, fmt.Errorf("autopilot.signing_key_file: %w", err)
		}
		p.recordIsolation(hideKeys(missionDirectory, config.SigningKeyFile))
	}
	p.startTask(connection.Run)
	return vehicle, nil
}
