package yamlfile

import (
	"fmt"
	"reflect"
	"strings"

	"go.yaml.in/yaml/v4"
)

// DecodeOverride overlays KEY=VALUE on the struct that root points to. KEY is a path such as
// drones[0].count, and VALUE is YAML.
func (d *Decoder) DecodeOverride(override string, root any) error {
	key, text, hasValue := strings.Cut(override, "=")
	key = strings.TrimSpace(key)
	if !hasValue || key == "" {
		return fmt.Errorf("%s %q: expected KEY=VALUE", d.File, override)
	}
	value, err := parseDocument([]byte(text))
	if err != nil {
		return fmt.Errorf("%s %s: invalid value %q: %w", d.File, key, text, err)
	}
	// The key has a part that ends at its last list index, which must exist, and a part of map keys.
	split := strings.LastIndexByte(key, ']') + 1
	target, known := findField(reflect.ValueOf(root).Elem(), key[:split], false)
	if !target.IsValid() {
		return fmt.Errorf("%s %s: there is no such key or list index; expected one of %q", d.File, key, known)
	}
	for names := strings.FieldsFunc(key[split:], func(r rune) bool { return r == '.' }); len(names) > 0; names = names[:len(names)-1] {
		value = &yaml.Node{Kind: yaml.MappingNode, Content: []*yaml.Node{{Kind: yaml.ScalarNode, Value: names[len(names)-1]}, value}}
	}
	return d.DecodeNode(value, target.Addr().Interface(), key[:split])
}
