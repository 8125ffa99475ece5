// Package field runs one drone or one handheld on real network interfaces, with no scenario or trace.
package field

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/input"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/yamlfile"
	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/compute/external"
	"github.com/vuhara/swarmnet/internal/compute/video"
	"github.com/vuhara/swarmnet/internal/field/autopilot"
	"github.com/vuhara/swarmnet/internal/field/camera"
	"github.com/vuhara/swarmnet/internal/field/wifi"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/node/assembly"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/ui/httpserver"
	"github.com/vuhara/swarmnet/internal/ui/tak"
)

const (
	defaultPort        = 7447
	defaultTokenFile   = "api.token"
	maxConfigFileBytes = 1 << 20
)

// DefaultLowBatteryPercent is the charge at which a drone hands over.
const DefaultLowBatteryPercent = 25

// Config holds the keys that drones and handhelds share. docs/deployment.md describes each.
type Config struct {
	ID               mesh.NodeID     `yaml:"id"` // optional if the mission directory holds one key
	MissionDirectory string          `yaml:"mission_directory"`
	DataDirectory    string          `yaml:"data_directory"`
	StoreMB          int64           `yaml:"store_mb"` // zero sizes the store by the disk
	LogLevel         slog.Level      `yaml:"log_level"`
	Position         *Coordinate     `yaml:"position"` // of a stationary node
	Radio            RadioConfig     `yaml:"radio"`
	Tuning           assembly.Tuning `yaml:"tuning"`
	// AllowUnisolatedCommands runs ffmpeg and job commands on a system without mount namespaces, where they can read the
	// device's key and data. It is off for that reason; turn it on only for trusted commands (journal/restore-operation.md).
	AllowUnisolatedCommands bool `yaml:"allow_unisolated_commands"`
}

// Coordinate is a WGS 84 position in degrees.
type Coordinate struct {
	Latitude  float64 `yaml:"latitude"`
	Longitude float64 `yaml:"longitude"`
}

// RadioConfig describes the IPv4 networks of a node.
type RadioConfig struct {
	Listen netip.AddrPort `yaml:"listen"`
	// Beacons go to the broadcast addresses of the interfaces, at the port of Listen, and to the peers.
	MeshInterfaces   []string         `yaml:"mesh_interfaces"`
	AccessInterfaces []string         `yaml:"access_interfaces"`
	MeshPeers        []netip.AddrPort `yaml:"mesh_peers"`
	AccessPeers      []netip.AddrPort `yaml:"access_peers"`
	Limits           radio.Limits     `yaml:",inline"`
	// SignalFile replaces nl80211 as the source of signal levels.
	SignalFile string `yaml:"signal_file"`
	// SurveyFile replaces nl80211 as the source of the channels' busy times.
	SurveyFile string `yaml:"survey_file"`
	// WiFi names the radios that the node runs itself. It is nil if the operator runs all.
	WiFi *wifi.Config `yaml:"wifi"`
}

func (c *RadioConfig) listInterfaces(role radio.Role) []string {
	if own := c.WiFi.ListRadios()[role]; own != nil {
		return []string{own.Interface}
	}
	return [radio.RoleCount][]string{radio.RoleAccess: c.AccessInterfaces, radio.RoleMesh: c.MeshInterfaces}[role]
}

// ListAllInterfaces returns the names of the node's radio interfaces.
func (c *RadioConfig) ListAllInterfaces() []string {
	return slices.Concat(c.listInterfaces(radio.RoleMesh), c.listInterfaces(radio.RoleAccess), c.listInterfaces(radio.RoleThird))
}

// completeWiFi sets the defaults of c.WiFi. Each role has either the node's own radio or those of the operator.
func (c *RadioConfig) completeWiFi(isDrone bool) error {
	if c.WiFi == nil {
		return nil
	}
	for _, own := range c.WiFi.ListRadios() {
		if own != nil && slices.Contains(slices.Concat(c.MeshInterfaces, c.AccessInterfaces), own.Interface) {
			return fmt.Errorf("radio.wifi runs %s, so remove it from radio.mesh_interfaces and radio.access_interfaces", own.Interface)
		}
	}
	switch {
	case c.WiFi.Access != nil && len(c.AccessInterfaces)+len(c.AccessPeers) > 0:
		return errors.New("radio.wifi.access excludes radio.access_interfaces and radio.access_peers")
	case c.WiFi.Mesh != nil && len(c.MeshInterfaces)+len(c.MeshPeers) > 0:
		return errors.New("radio.wifi.mesh excludes radio.mesh_interfaces and radio.mesh_peers")
	}
	return c.WiFi.Complete(isDrone)
}

// DroneConfig is the configuration file of a drone.
type DroneConfig struct {
	Config    `yaml:",inline"`
	Autopilot AutopilotConfig   `yaml:"autopilot"`
	JobKinds  []external.Config `yaml:"job_kinds"`
	// Cores is how many scans or commands run at once. Zero means executor.CountSpareCores.
	Cores   int    `yaml:"cores"`
	Monitor string `yaml:"monitor"` // HOST:PORT of /metrics and /healthz; off by default
	// Camera names the directory into which the drone's camera writes its images, or the URL of its stream.
	Camera      string       `yaml:"camera"`
	CameraMount camera.Mount `yaml:"camera_mount"`
	API         APIConfig    `yaml:"api"` // of the camera's jobs
}

// AutopilotConfig describes a drone's MAVLink connection.
type AutopilotConfig struct {
	Endpoint          string `yaml:"endpoint"`
	LowBatteryPercent int    `yaml:"low_battery_percent"`
	// IsGroundTest lets a drone work before its first arming.
	IsGroundTest bool `yaml:"ground_test"`
	// SystemID is needed where the autopilots of other vehicles are heard too.
	SystemID       int    `yaml:"system_id"`
	ComponentID    int    `yaml:"component_id"`
	SigningKeyFile string `yaml:"signing_key_file"`
	// PlanFile is the mission of an autopilot that does not answer download requests.
	PlanFile string `yaml:"plan_file"`
}

// HandheldConfig is the configuration file of a handheld or a command post.
type HandheldConfig struct {
	Config `yaml:",inline"`
	// Cores is how many images the handheld scans at once. Nil means executor.CountSpareCores.
	Cores *int      `yaml:"cores"`
	GPSD  string    `yaml:"gpsd"` // HOST:PORT
	API   APIConfig `yaml:"api"`
	TAK   TAKConfig `yaml:"tak"`
}

// APIConfig describes a handheld's HTTP server.
type APIConfig struct {
	Address        string   `yaml:"address"`
	AllowedHosts   []string `yaml:"allowed_hosts"`
	TokenFile      string   `yaml:"token_file"`       // default: api.token in the data directory
	AllowPlainHTTP bool     `yaml:"allow_plain_http"` // see api.Config
}

// TAKConfig describes a handheld's TAK gateway, which is off without an address.
type TAKConfig struct {
	Address        string         `yaml:"address"`
	Protocol       tak.Protocol   `yaml:"protocol"` // default: tls
	AllowedClients []netip.Prefix `yaml:"allowed_clients"`
}

const (
	maxStoreMB = 1 << 20
	// storeDiskShare leaves space for other files, although those of a store take up to twice its capacity.
	storeDiskShare = 0.4
)

// getStoreBytes returns the capacity of a store. A command post keeps every event of the mission, so no fixed default fits.
func (c *Config) getStoreBytes() int64 {
	if c.StoreMB != 0 {
		return c.StoreMB << 20
	}
	var disk unix.Statfs_t
	for path := filepath.Clean(c.DataDirectory); unix.Statfs(path, &disk) != nil && path != filepath.Dir(path); { // the directory may not exist yet
		path = filepath.Dir(path)
	}
	return min(max(int64(storeDiskShare*float64(disk.Blocks)*float64(disk.Bsize)), store.DefaultCapacityBytes), maxStoreMB<<20)
}

func newDefaultConfig() Config {
	return Config{
		MissionDirectory: "mission", DataDirectory: "data", StoreMB: store.DefaultCapacityBytes >> 20,
		Radio: RadioConfig{
			Listen: netip.AddrPortFrom(netip.IPv4Unspecified(), defaultPort),
		},
	}
}

// LoadConfig reads and validates the configuration file of a drone or a handheld, and returns the keys that both have.
func LoadConfig(path string, isDrone bool) (Config, error) {
	if isDrone {
		config, err := LoadDroneConfig(path)
		return config.Config, err
	}
	config, err := LoadHandheldConfig(path)
	return config.Config, err
}

// LoadDroneConfig reads and validates a drone's configuration file.
func LoadDroneConfig(path string) (DroneConfig, error) {
	c := DroneConfig{Config: newDefaultConfig(), Autopilot: AutopilotConfig{LowBatteryPercent: DefaultLowBatteryPercent}}
	err := decodeFile(path, &c, &c.Config)
	if err != nil {
		return c, err
	}
	resolvePaths(path, &c.Autopilot.PlanFile, &c.Autopilot.SigningKeyFile, &c.API.TokenFile)
	isURL := strings.Contains(c.Camera, "://")
	if !isURL {
		resolvePaths(path, &c.Camera)
	}
	switch {
	case isURL && video.ValidateStream(c.Camera) != nil:
		err = fmt.Errorf("camera: %w", video.ValidateStream(c.Camera))
	case c.Camera == "" && (c.API.Address != "" || c.CameraMount != camera.Mount{}):
		err = errors.New("api and camera_mount need camera")
	case c.CameraMount.Validate() != nil:
		err = c.CameraMount.Validate()
	case c.Autopilot.PlanFile != "" && c.Autopilot.Endpoint == "":
		err = errors.New("autopilot.plan_file needs autopilot.endpoint")
	case len(c.Radio.listInterfaces(radio.RoleMesh))+len(c.Radio.MeshPeers) == 0:
		err = errors.New("a drone needs radio.mesh_interfaces or radio.mesh_peers, or radio.wifi.mesh")
	case c.Autopilot.LowBatteryPercent < 0 || c.Autopilot.LowBatteryPercent > 80:
		err = fmt.Errorf("autopilot.low_battery_percent is %d, expected 0 to 80", c.Autopilot.LowBatteryPercent)
	case c.Autopilot.SystemID < 0 || c.Autopilot.SystemID > 255:
		err = fmt.Errorf("autopilot.system_id is %d, expected 1 to 255", c.Autopilot.SystemID)
	case c.Autopilot.ComponentID < 0 || c.Autopilot.ComponentID == 1 || c.Autopilot.ComponentID > 255:
		err = fmt.Errorf("autopilot.component_id is %d, expected 2 to 255; 1 is the autopilot", c.Autopilot.ComponentID)
	case c.Cores < 0 || c.Cores > job.MaxCoreCount:
		err = fmt.Errorf("cores is %d, expected 1 to %d", c.Cores, job.MaxCoreCount)
	case c.Autopilot.Endpoint != "" && c.Position != nil:
		err = errors.New("position and autopilot.endpoint exclude each other")
	case c.Autopilot.Endpoint != "":
		_, err = autopilot.ParseEndpoint(c.Autopilot.Endpoint)
	}
	c.API.TokenFile = cmp.Or(c.API.TokenFile, filepath.Join(c.DataDirectory, defaultTokenFile))
	return c, wrapConfigError(path, cmp.Or(c.Radio.completeWiFi(true), err, executor.ValidateCommands(c.JobKinds), validateListenAddresses("api.address", c.API.Address, "monitor", c.Monitor)))
}

// LoadHandheldConfig reads and validates a handheld's configuration file.
func LoadHandheldConfig(path string) (HandheldConfig, error) {
	c := HandheldConfig{Config: newDefaultConfig(), API: APIConfig{Address: "127.0.0.1:8470"}}
	c.StoreMB = 0
	err := decodeFile(path, &c, &c.Config)
	if err != nil {
		return c, err
	}
	resolvePaths(path, &c.API.TokenFile)
	c.API.TokenFile = cmp.Or(c.API.TokenFile, filepath.Join(c.DataDirectory, defaultTokenFile))
	switch {
	case len(c.Radio.listInterfaces(radio.RoleAccess))+len(c.Radio.AccessPeers) == 0:
		err = errors.New("a handheld needs radio.access_interfaces or radio.access_peers, or radio.wifi.access")
	case len(c.Radio.MeshInterfaces)+len(c.Radio.MeshPeers) > 0:
		err = errors.New("radio.mesh_interfaces and radio.mesh_peers are for drones only")
	case c.Cores != nil && (*c.Cores < 0 || *c.Cores > job.MaxCoreCount):
		err = fmt.Errorf("cores is %d, expected 0 to %d", *c.Cores, job.MaxCoreCount)
	case c.GPSD != "" && c.Position != nil:
		err = errors.New("position and gpsd exclude each other")
	}
	return c, wrapConfigError(path, cmp.Or(c.Radio.completeWiFi(false), err, validateListenAddresses("api.address", c.API.Address, "tak.address", c.TAK.Address)))
}

// validateListenAddresses checks the values of the two keys of a device that each name a TCP server.
func validateListenAddresses(firstKey, firstAddress, secondKey, secondAddress string) error {
	first, firstErr := httpserver.NormalizeAddress(firstAddress)
	second, secondErr := httpserver.NormalizeAddress(secondAddress)
	if firstErr == nil && first == second && !strings.HasSuffix(first, ":0") {
		return fmt.Errorf("%s and %s are both %s, expected different ports", firstKey, secondKey, first)
	}
	return cmp.Or(wrapConfigError(firstKey, firstErr), wrapConfigError(secondKey, secondErr))
}

func wrapConfigError(path string, err error) error {
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// decodeFile overlays the file at path on target, whose shared keys are common.
func decodeFile(path string, target any, common *Config) error {
	content, err := input.ReadFile(path, maxConfigFileBytes)
	if errors.Is(err, input.ErrTooLarge) {
		return wrapConfigError(path, err)
	} else if err != nil {
		return err
	}
	decoder := yamlfile.Decoder{Locations: yamlfile.Locations{}, File: path, SkipsNull: true}
	if err := decoder.DecodeDocument(content, target); err != nil {
		return err
	}
	resolvePaths(path, &common.MissionDirectory, &common.DataDirectory, &common.Radio.SignalFile, &common.Radio.SurveyFile)
	if common.Radio.WiFi != nil {
		resolvePaths(path, &common.Radio.WiFi.Socket)
	}
	return wrapConfigError(path, cmp.Or(common.validate(), common.Tuning.Validate(), common.Tuning.ValidateForField()))
}

// resolvePaths interprets each non-empty path relative to the directory of configPath.
func resolvePaths(configPath string, paths ...*string) {
	for _, path := range paths {
		if *path != "" {
			*path = yamlfile.ResolvePath(configPath, *path)
		}
	}
}

func (c *Config) validate() error {
	if c.MissionDirectory == "" || c.DataDirectory == "" {
		return errors.New("mission_directory and data_directory must not be empty")
	}
	if c.StoreMB != 0 && c.StoreMB < 64 || c.StoreMB > maxStoreMB {
		return fmt.Errorf("store_mb is %d, expected 64 to %d, or 0 for a share of the disk", c.StoreMB, maxStoreMB)
	}
	for _, addresses := range [][]netip.AddrPort{{c.Radio.Listen}, c.Radio.MeshPeers, c.Radio.AccessPeers} {
		for _, address := range addresses {
			if !address.Addr().Is4() || address.Port() == 0 {
				return fmt.Errorf("radio address %v must be an IPv4 address with a non-zero port", address)
			}
		}
	}
	if limits := c.Radio.Limits; !(min(limits.MeshLinkMbit, limits.MeshTotalMbit, limits.AccessTotalMbit, limits.DeviceMbit) >= 0) {
		return fmt.Errorf("radio rates must be positive, or 0 for unknown, got %+v", limits)
	}
	switch {
	case c.Position == nil:
		return nil
	case c.Position.Latitude == 0 || c.Position.Longitude == 0: // a key is missing; no survey gives exactly zero
		return errors.New("position needs both latitude and longitude, neither exactly zero")
	}
	return wrapConfigError("position", geo.ValidateCoordinate(c.Position.Latitude, c.Position.Longitude))
}
