package provision

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/google/renameio/v2"
	"golang.org/x/sync/errgroup"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/secretfile"
	"github.com/vuhara/swarmnet/internal/field"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/mission/tiles"
)

const (
	// addressFile is a batch file of ip(8), which the systemd unit applies before each start.
	addressFile = "addresses.ip"
	// exportConcurrency lets the file system commit the syncs of several devices together.
	exportConcurrency = 16
)

type exporter struct {
	*Templates
	registry     *identity.Registry
	addressCount int
	maps         *tiles.Exporter
}

// ExportDevices writes outputDirectory/ID for each of devices. It replaces the configuration and the addresses
// of an earlier export.
func ExportDevices(registry *identity.Registry, devices []identity.Device, outputDirectory string) error {
	templates, err := LoadTemplates(registry.GetDirectory())
	if err != nil {
		return err
	}
	if err := checkEarlierExports(registry, templates.subnets, devices, outputDirectory); err != nil {
		return err
	}
	if err := registry.CompleteGroupKey(); err != nil {
		return err
	}
	maps, err := tiles.NewExporter(filepath.Join(registry.GetDirectory(), tiles.DirectoryName))
	if err != nil {
		return err
	}
	e := exporter{templates, registry, countAddresses(registry), maps}
	group, ctx := errgroup.WithContext(context.Background())
	group.SetLimit(exportConcurrency)
	for _, device := range devices {
		if ctx.Err() == nil {
			group.Go(func() error { return e.exportDevice(device, filepath.Join(outputDirectory, device.ID.String())) })
		}
	}
	return group.Wait()
}

func (e exporter) exportDevice(device identity.Device, directory string) error {
	if err := e.registry.Export(directory, device.ID); err != nil {
		return err
	}
	// The installer refuses a directory without addressFile, so that file is written last, and only for a valid configuration.
	if err := os.RemoveAll(filepath.Join(directory, addressFile)); err != nil {
		return err
	}
	if !device.ID.IsDrone() {
		if err := e.maps.ExportMaps(filepath.Join(directory, tiles.DirectoryName)); err != nil {
			return fmt.Errorf("export the maps of %s: %w", device.ID, err)
		}
	}
	template := e.configs[device.Role]
	config, err := writeConfig(device.ID, directory, e.expandTemplate(template.text, device.ID))
	if err == nil && (config.MissionDirectory != directory || config.ID != 0 && config.ID != device.ID) {
		err = fmt.Errorf(`expected "mission_directory: ." and no id other than %s`, device.ID)
	}
	if err != nil {
		return fmt.Errorf("template %s: %w", template.path, err)
	}
	var commands []byte
	for _, s := range e.subnets {
		if !slices.Contains(config.Radio.ListAllInterfaces(), s.Interface) && !strings.Contains(template.text, s.getPlaceholder()) {
			continue
		}
		if s.getHostCount() < e.addressCount {
			return fmt.Errorf("the subnet %s of %s has %d addresses, but the mission needs %d: shorten its prefix in subnets.yaml, and export and install every device again",
				s.Prefix, s.Interface, s.getHostCount(), e.addressCount)
		}
		commands = append(commands, s.formatCommand(device.ID)...)
	}
	if err := renameio.WriteFile(filepath.Join(directory, addressFile), commands, 0o644); err != nil {
		return err
	}
	return identity.SyncDirectory(directory)
}

func (s subnet) getPlaceholder() string { return "$ADDRESS(" + s.Interface + ")" }

// expandTemplate replaces the placeholders. They have no braces, which would end a scalar in YAML's flow style.
func (e exporter) expandTemplate(text string, id mesh.NodeID) string {
	replacements := []string{"$ID", id.String(), "$INDEX", strconv.Itoa(id.Index())}
	for _, s := range e.subnets {
		replacements = append(replacements, s.getPlaceholder(), s.getAddress(id).Addr().String())
	}
	return strings.NewReplacer(replacements...).Replace(text)
}

// writeConfig writes the configuration file of id, and reads it back as the device will.
func writeConfig(id mesh.NodeID, directory, text string) (field.Config, error) {
	path := filepath.Join(directory, "handheld.yaml")
	if id.IsDrone() {
		path = filepath.Join(directory, "drone.yaml")
	}
	if err := secretfile.Write(path, []byte(text)); err != nil { // a camera's URL may have a password
		return field.Config{}, err
	}
	return field.LoadConfig(path, id.IsDrone())
}
