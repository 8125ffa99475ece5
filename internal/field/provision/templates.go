// Package provision writes everything that a device needs to join a mission: its key, its configuration
// and the addresses of its radios.
package provision

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/google/renameio/v2"

	"github.com/vuhara/swarmnet/internal/base/input"
	"github.com/vuhara/swarmnet/internal/field/wifi"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/packaging"
)

// TemplateDirectory is the subdirectory of a mission directory that the operator edits.
const TemplateDirectory = "templates"

const maxTemplateBytes = 1 << 20

// Templates holds the settings of a mission's devices.
type Templates struct {
	configs map[identity.Role]templateFile
	subnets []subnet
}

type templateFile struct{ path, text string }

// LoadTemplates reads the templates of a mission directory, and creates those that it lacks.
func LoadTemplates(missionDirectory string) (*Templates, error) {
	directory := filepath.Join(missionDirectory, TemplateDirectory)
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	drone, droneErr := loadTemplate(directory, "drone.yaml")
	handheld, handheldErr := loadTemplate(directory, "handheld.yaml")
	subnetFile, subnetErr := loadTemplate(directory, "subnets.yaml")
	commandPost, err := loadTemplate(directory, "command-post.yaml")
	if errors.Is(err, fs.ErrNotExist) {
		commandPost, err = handheld, nil
	}
	if err := errors.Join(droneErr, handheldErr, subnetErr, err); err != nil {
		return nil, err
	}
	subnets, err := parseSubnets(subnetFile)
	return &Templates{map[identity.Role]templateFile{identity.RoleDrone: drone, identity.RoleHandheld: handheld, identity.RoleCommandPost: commandPost}, subnets}, err
}

func loadTemplate(directory, name string) (templateFile, error) {
	path := filepath.Join(directory, name)
	content, err := input.ReadFile(path, maxTemplateBytes)
	if packaged := readPackagedTemplate(name); packaged != nil && errors.Is(err, fs.ErrNotExist) {
		content = packaged
		err = renameio.WriteFile(path, content, 0o644)
	}
	return templateFile{path, input.DecodeText(content)}, err
}

// readPackagedTemplate returns the initial text of the template name, or nil if it has none.
func readPackagedTemplate(name string) []byte {
	packaged, _ := packaging.Templates.ReadFile(name)
	return bytes.Replace(packaged, []byte("mission_directory: mission"), []byte("mission_directory: ."), 1)
}

// radioKeys matches the keys of a packaged template that are for radios which the operator runs.
var radioKeys = regexp.MustCompile(`(?m)^radio:\n(  .*\n)*(tuning:\n(  .*\n)*)?`)

// FormatWiFiTemplates returns the templates by file name for nodes that run the radios of a drone's config.
func FormatWiFiTemplates(config *wifi.Config) map[string][]byte {
	templates := map[string][]byte{}
	for name, roleCount := range map[string]int{"drone.yaml": int(radio.RoleCount), "handheld.yaml": 1} {
		keys := fmt.Appendf(nil, "radio:\n  wifi:\n    country: %s\n", config.Country)
		for role, r := range config.ListRadios() {
			if r != nil && role < roleCount {
				keys = fmt.Appendf(keys, "    %s: {interface: %s, channels: %s, width_mhz: %d}\n",
					radio.RoleNames[role], r.Interface, strings.ReplaceAll(fmt.Sprint(r.Channels), " ", ", "), r.WidthMHz)
			}
		}
		templates[name] = radioKeys.ReplaceAllLiteral(readPackagedTemplate(name), keys)
	}
	return templates
}
