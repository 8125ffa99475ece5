package scenario

import (
	"fmt"
	"reflect"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"
)

// overrideSource is the file name that errors give for an override.
const overrideSource = "--set"

// LoadWithOverrides reads the scenario file at path, or the embedded scenario of that name if path is
// a bare name such as "peak" and no such file exists. Each override is KEY=VALUE, with a key such as
// drones[0].count and a value in YAML. Overrides merge like a file that extends the scenario.
func LoadWithOverrides(path string, overrides []string) (*Scenario, error) {
	return build(func(s *Scenario) error {
		err := s.mergeReference(openFile, "", path, nil)
		for index := 0; err == nil && index < len(overrides); index++ {
			err = s.mergeOverride(overrides[index])
		}
		return err
	})
}

func (s *Scenario) mergeOverride(override string) error {
	key, text, hasValue := strings.Cut(override, "=")
	if key = strings.TrimSpace(key); !hasValue || key == "" {
		return fmt.Errorf("%s %q: expected KEY=VALUE", overrideSource, override)
	}
	value, err := parseDocument([]byte(text))
	if err != nil {
		return fmt.Errorf("%s %s: invalid value %q: %w", overrideSource, key, text, err)
	}
	// The key has a part that ends at its last list index, which must exist, and a part of map keys.
	split := strings.LastIndexByte(key, ']') + 1
	target, err := findElement(reflect.ValueOf(s).Elem(), key[:split])
	if err != nil {
		return fmt.Errorf("%s %s: %w", overrideSource, key, err)
	}
	for names := strings.FieldsFunc(key[split:], func(r rune) bool { return r == '.' }); len(names) > 0; names = names[:len(names)-1] {
		value = &yaml.Node{Kind: yaml.MappingNode, Content: []*yaml.Node{{Kind: yaml.ScalarNode, Value: names[len(names)-1]}, value}}
	}
	return (&decoder{locations: s.locations, file: overrideSource}).decodeValue(value, target, key[:split])
}

// findElement follows a path of keys and indexes, such as "jobs.phases[0]", from target.
func findElement(target reflect.Value, path string) (reflect.Value, error) {
	for _, name := range strings.FieldsFunc(path, func(r rune) bool { return strings.ContainsRune(".[]", r) }) {
		fields := map[string]reflect.Value{}
		switch target.Kind() {
		case reflect.Struct:
			collectFields(target, fields)
		case reflect.Slice, reflect.Array:
			for index := range target.Len() {
				fields[strconv.Itoa(index)] = target.Index(index)
			}
		}
		if target = fields[name]; !target.IsValid() {
			return target, fmt.Errorf("the scenario has no key or list index %q there", name)
		}
	}
	return target, nil
}
