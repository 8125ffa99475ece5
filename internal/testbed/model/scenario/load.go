package scenario

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"
	"syscall"

	"go.yaml.in/yaml/v4"

	"github.com/vuhara/swarmnet/scenarios"

	"github.com/vuhara/swarmnet/internal/base/input"
	"github.com/vuhara/swarmnet/internal/base/yamlfile"
)

const (
	maxFileBytes    = 4 << 20
	maxExtendsDepth = 32
)

// Load reads and validates the scenario file at path, or the embedded scenario of that name.
func Load(path string) (*Scenario, error) { return LoadWithOverrides(path, nil) }

// Parse reads a scenario from text, whose `extends` key names an embedded file.
func Parse(text string) (*Scenario, error) {
	return buildScenario(func(s *Scenario) error { return s.mergeDocument(scenarios.Files.Open, "scenario", []byte(text), nil) })
}

// Save writes s to path as a self-contained scenario file.
func (s *Scenario) Save(path string) error {
	content, err := yaml.Marshal(s)
	if err != nil {
		return fmt.Errorf("encode scenario: %w", err)
	}
	return os.WriteFile(path, content, 0o644)
}

// DecodeTuning decodes the `tuning` key into target, a pointer to a struct with yaml tags. Fields
// that the scenario omits keep their values. An unknown key is an error.
func (s *Scenario) DecodeTuning(target any) error {
	var node yaml.Node
	if err := node.Encode(s.Tuning); err != nil {
		return err
	}
	return (&yamlfile.Decoder{Locations: s.locations, IsReadOnly: true}).DecodeNode(&node, target, "tuning")
}

// mergedMap is a tree of keys that each file adds to.
type mergedMap map[string]any

// UnmarshalYAML merges nested maps, which the library would replace.
func (m *mergedMap) UnmarshalYAML(decode func(any) error) error {
	var added map[string]any
	err := decode(&added)
	*m = mergeMaps(*m, added)
	return err
}

func mergeMaps(base, added map[string]any) map[string]any {
	merged := map[string]any{}
	maps.Copy(merged, base)
	for key, value := range added {
		if nested, isMap := value.(map[string]any); isMap {
			previous, _ := base[key].(map[string]any)
			value = mergeMaps(previous, nested)
		}
		merged[key] = value
	}
	return merged
}

type openFunc func(path string) (fs.File, error)

func openFile(path string) (fs.File, error) { return os.Open(path) }

func buildScenario(merge func(*Scenario) error) (*Scenario, error) {
	s := newDefaultScenario()
	if err := merge(s); err != nil {
		return nil, err
	}
	s.applyDependentDefaults()
	if err := s.validateKeyPresence(); err != nil {
		return nil, err
	}
	if err := s.validateValues(); err != nil {
		return nil, err
	}
	s.normalizeShares()
	return s, nil
}

// mergeReference overlays the scenario that containingFile, or the command line, names. A name such as
// "peak" or "peak.yaml" selects an embedded scenario unless such a file exists. The command line needs the former,
// so that a run in the wrong directory does not replace an edited copy.
func (s *Scenario) mergeReference(open openFunc, containingFile, name string, chain []string) error {
	path := yamlfile.ResolvePath(containingFile, name)
	content, err := readFile(open, path)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EISDIR) {
		names, stem := listBuiltInNames(), strings.TrimSuffix(name, ".yaml")
		if !slices.Contains(names, stem) || containingFile == "" && stem != name {
			return fmt.Errorf("%w; the built-in scenarios are %s", err, strings.Join(names, ", "))
		}
		open, path = scenarios.Files.Open, stem+".yaml"
		content, err = readFile(open, path)
	}
	if err != nil {
		return err
	}
	return s.mergeDocument(open, path, content, chain)
}

func listBuiltInNames() (names []string) {
	entries, _ := scenarios.Files.ReadDir(".") // The root of an embed.FS exists.
	for _, entry := range entries {
		names = append(names, strings.TrimSuffix(entry.Name(), ".yaml"))
	}
	return names
}

func readFile(open openFunc, path string) ([]byte, error) {
	file, err := open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	content, err := input.ReadAll(file, maxFileBytes)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return content, nil
}

// mergeDocument overlays content, the file at path, on s. chain lists the files that extend it.
func (s *Scenario) mergeDocument(open openFunc, path string, content []byte, chain []string) error {
	if slices.Contains(chain, path) || len(chain) > maxExtendsDepth {
		return fmt.Errorf("%s extends itself, or the chain is longer than %d files", path, maxExtendsDepth)
	}
	decoder := s.newDecoder(path)
	decoder.Extend = func(base string) error { return s.mergeReference(open, path, base, append(chain, path)) }
	return decoder.DecodeDocument(content, s)
}

func (s *Scenario) newDecoder(file string) *yamlfile.Decoder {
	return &yamlfile.Decoder{Locations: s.locations, File: file, IsFilePath: func(path string) bool {
		return path == "jobs.images" || strings.HasPrefix(path, "jobs.images[") || strings.HasPrefix(path, "drones[") && strings.HasSuffix(path, "].file")
	}}
}
