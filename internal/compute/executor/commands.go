package executor

import (
	"fmt"
	"slices"

	"github.com/vuhara/swarmnet/internal/compute/external"
)

// ValidateCommands reports the errors in commands that do not depend on the programs of this computer.
func ValidateCommands(commands []external.Config) error {
	kinds := slices.Clone(GetBuiltInKinds())
	for _, command := range commands {
		if err := command.ValidateFields(); err != nil {
			return err
		}
		if slices.Contains(kinds, command.Kind) {
			return fmt.Errorf("job kind %q is already defined", command.Kind)
		}
		kinds = append(kinds, command.Kind)
	}
	return nil
}
