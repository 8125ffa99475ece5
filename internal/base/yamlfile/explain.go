package yamlfile

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v4"
)

const aMap, aList = "a map of keys", "a list"

// explainSyntaxError adds a likely cause that the parser does not name, and that an editor may not show.
func explainSyntaxError(err error, text string) error {
	for index, line := range strings.Split(text, "\n") {
		line, _, _ = strings.Cut(strings.TrimLeft(line, " "), "#")
		switch {
		case strings.Contains(line, "\u00a0"):
			return fmt.Errorf("%w; line %d has a no-break space (U+00A0), expected an ordinary space", err, index+1)
		case strings.HasPrefix(line, "\t"):
			return fmt.Errorf("%w; line %d is indented with a tab, expected spaces", err, index+1)
		case strings.HasPrefix(line, "```"):
			return fmt.Errorf("%w; line %d is a Markdown fence: delete it", err, index+1)
		}
	}
	return err
}

// explainError restates the library's message about node, which names Go types, in the terms of the file.
func (o *overlay) explainError(node keyedNode, message string) error {
	path := o.getPath(node.key)
	field, knownKeys := findField(o.target, node.key, true)
	switch {
	case strings.Contains(message, "already defined"):
		return o.Locations.NewError(path, "duplicate key; first set on line %s", message[strings.LastIndexByte(message, ' ')+1:])
	case !field.IsValid() && len(knownKeys) > 0:
		return o.Locations.NewError(path, "unknown key; expected one of %s", strings.Join(knownKeys, ", "))
	case field.IsValid() && (message == "" || strings.HasPrefix(message, "cannot construct") || strings.HasPrefix(message, "invalid array")):
		expected := describeType(field.Type())
		if _, err := strconv.ParseFloat(node.Value, 64); err == nil && node.Style&(yaml.SingleQuotedStyle|yaml.DoubleQuotedStyle) != 0 {
			expected += " without quotation marks"
		}
		return o.Locations.NewError(path, "expected %s, found %s", expected, describeNode(node.Node))
	}
	return o.Locations.NewError(path, "%s", message)
}

// findField follows a path of keys and indexes, such as "jobs.phases[0]", from target. If a key is absent
// it returns the zero Value and the keys that exist there. With isByType, a zero value stands in for each
// pointer and list element.
func findField(target reflect.Value, path string, isByType bool) (field reflect.Value, knownKeys []string) {
	for _, name := range strings.FieldsFunc(path, func(r rune) bool { return strings.ContainsRune(".[]", r) }) {
		fields := map[string]reflect.Value{}
		switch kind := target.Kind(); {
		case kind == reflect.Struct:
			collectFields(target, fields)
		case (kind == reflect.Slice || kind == reflect.Array) && isByType:
			fields[name] = reflect.Zero(target.Type().Elem())
		case kind == reflect.Slice || kind == reflect.Array:
			for index := range target.Len() {
				fields[strconv.Itoa(index)] = target.Index(index)
			}
		}
		target = fields[name]
		if !target.IsValid() {
			return target, slices.Sorted(maps.Keys(fields))
		}
		if target.Kind() == reflect.Pointer && isByType {
			target = reflect.Zero(target.Type().Elem())
		}
	}
	return target, nil
}

// collectFields adds the fields of a struct to fields by YAML key.
func collectFields(target reflect.Value, fields map[string]reflect.Value) {
	for field, value := range target.Fields() {
		switch name, options, _ := strings.Cut(field.Tag.Get("yaml"), ","); {
		case !field.IsExported() || name == "-":
		case options == "inline":
			collectFields(value, fields)
		case name == "":
			fields[strings.ToLower(field.Name)] = value
		default:
			fields[name] = value
		}
	}
}

func describeType(expected reflect.Type) string {
	switch zero := reflect.Zero(expected); {
	case expected == reflect.TypeFor[time.Duration]():
		return "a duration with a unit, such as 250ms"
	case zero.CanUint():
		return "a non-negative integer"
	case zero.CanInt():
		return "an integer"
	case zero.CanFloat():
		return "a number"
	case zero.Kind() == reflect.Array:
		return fmt.Sprintf("a list of %d values", zero.Len())
	}
	return map[reflect.Kind]string{reflect.Bool: "true or false", reflect.String: "a string", reflect.Slice: aList, reflect.Struct: aMap, reflect.Map: aMap}[expected.Kind()]
}

func describeNode(node *yaml.Node) string {
	switch {
	case node.Kind == yaml.MappingNode:
		return "a map"
	case node.Kind == yaml.SequenceNode:
		return fmt.Sprintf("a list of %d values", len(node.Content))
	case isNull(node):
		return "no value"
	}
	return fmt.Sprintf("%.60q", node.Value)
}
