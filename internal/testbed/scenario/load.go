package scenario

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"syscall"

	"go.yaml.in/yaml/v3"

	"github.com/vuhara/swarmnet/scenarios"

	"github.com/vuhara/swarmnet/internal/input"
)

const (
	maxFileBytes    = 4 << 20
	maxExtendsDepth = 32
)

// Load reads and validates the scenario file at path, or the embedded scenario of that name.
func Load(path string) (*Scenario, error) { return LoadWithOverrides(path, nil) }

// Parse reads a scenario from text, whose `extends` key names an embedded file.
func Parse(text string) (*Scenario, error) {
	return build(func(s *Scenario) error { return s.mergeDocument(scenarios.Files.Open, "scenario", []byte(text), nil) })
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
	if s.Tuning.IsZero() {
		return nil
	}
	return (&decoder{locations: s.locations, isReadOnly: true}).decodeValue(&s.Tuning, reflect.ValueOf(target).Elem(), "tuning")
}

type openFunc func(path string) (fs.File, error)

func openFile(path string) (fs.File, error) { return os.Open(path) }

func build(merge func(*Scenario) error) (*Scenario, error) {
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

// mergeReference overlays the scenario that containingFile, or the command line, names. A bare name such
// as "peak" selects an embedded scenario unless such a file exists.
func (s *Scenario) mergeReference(open openFunc, containingFile, name string, chain []string) error {
	path := resolvePath(containingFile, name)
	content, err := readFile(open, path)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EISDIR) {
		names := listBuiltInNames()
		if !slices.Contains(names, name) {
			return fmt.Errorf("%w; the built-in scenarios are %s", err, strings.Join(names, ", "))
		}
		open, path = scenarios.Files.Open, name+".yaml"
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
	root, err := parseDocument(content)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	d := &decoder{locations: s.locations, file: path}
	d.locations[""] = location{path, root.Line}
	entries, err := d.listEntries(root, "", 0)
	if err != nil {
		return err
	}
	if index := slices.IndexFunc(entries, func(e entry) bool { return e.key.Value == "extends" }); index >= 0 {
		var base string
		extends := entries[index]
		d.locations["extends"] = location{path, extends.key.Line}
		if err := d.decodeValue(extends.value, reflect.ValueOf(&base).Elem(), "extends"); err != nil {
			return err
		}
		if err := s.mergeReference(open, path, base, append(chain, path)); err != nil {
			return fmt.Errorf("%s: extends: %w", location{path, extends.key.Line}, err)
		}
		d.locations[""] = location{path, root.Line}
		entries = slices.Delete(entries, index, index+1)
	}
	return d.decodeEntries(entries, reflect.ValueOf(s).Elem(), "")
}

// parseDocument returns the root of the only non-empty YAML document of content.
func parseDocument(content []byte) (root *yaml.Node, err error) {
	for parser := yaml.NewDecoder(bytes.NewReader(content)); ; {
		var document yaml.Node
		switch err := parser.Decode(&document); {
		case errors.Is(err, io.EOF) && root == nil:
			return nil, errors.New("file is empty")
		case errors.Is(err, io.EOF):
			return root, nil
		case err != nil:
			return nil, err
		case isNull(document.Content[0]):
		case root != nil:
			return nil, fmt.Errorf("line %d: expected one YAML document, found a second", document.Line)
		default:
			root = document.Content[0]
		}
	}
}

// resolvePath interprets path relative to the directory of the file that contains it.
func resolvePath(containingFile, path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(filepath.Dir(containingFile), path)
}
