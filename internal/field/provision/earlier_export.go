package provision

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/identity"
)

// checkEarlierExports refuses to export devices into other subnets than those of the members that keep their export in
// outputDirectory. The prefix decides the broadcast address, so the two groups would have no link.
func checkEarlierExports(registry *identity.Registry, subnets []subnet, devices []identity.Device, outputDirectory string) error {
	isExported := map[mesh.NodeID]bool{}
	for _, device := range devices {
		isExported[device.ID] = true
	}
	for member := range registry.All() {
		if isExported[member.ID] {
			continue
		}
		directory := filepath.Join(outputDirectory, member.ID.String())
		commands, err := os.ReadFile(filepath.Join(directory, addressFile))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		for _, s := range subnets {
			if strings.Contains(string(commands), " dev "+s.Interface+"\n") && !strings.Contains(string(commands), s.formatCommand(member.ID)) {
				return fmt.Errorf("%s has another subnet for %s than %s of subnets.yaml, and devices in different subnets have no link: "+
					"export and install every device again, or delete that directory if it is not in use", directory, s.Interface, s.Prefix)
			}
		}
	}
	return nil
}
