// Package yamlfile decodes the YAML files that users write. The YAML library does the decoding; this
// package makes each error name the file, the line and the key.
package yamlfile

import (
	"errors"
	"fmt"
	"path/filepath"
	"reflect"
	"slices"
	"strings"

	"go.yaml.in/yaml/v4"
)

const (
	maxNestingDepth = 32
	// maxValueCount bounds the expansion of YAML aliases.
	maxValueCount = 1_000_000
)

// Decoder overlays one YAML document on a Go value: maps merge and lists replace. It rejects unknown
// keys, and records the line of each key for validation.
type Decoder struct {
	Locations  Locations
	File       string
	IsReadOnly bool // the locations were recorded by an earlier pass
	SkipsNull  bool // a key without a value keeps its default instead of being an error
	// IsFilePath selects the keys whose value becomes an absolute path, starting at File. It may be nil.
	IsFilePath func(path string) bool
	// Extend overlays the file that the key `extends` names. If it is nil, that key is unknown.
	Extend func(name string) error
}

// keyedNode is a node of the document with its key, relative to the decoded value.
type keyedNode struct {
	*yaml.Node
	key string
}

// overlay is the decoding of one node.
type overlay struct {
	*Decoder
	target reflect.Value
	prefix string // the path of target
	// nodes is indexed by yaml.Node.Column, which is how an error of the library names its node.
	nodes []keyedNode
}

// DecodeNode overlays node, the value of the key at path, on the value that target points to.
func (d *Decoder) DecodeNode(node *yaml.Node, target any, path string) error {
	o := &overlay{Decoder: d, target: reflect.ValueOf(target).Elem(), prefix: path}
	indexed, err := o.indexNode(node, "", 0)
	if err != nil {
		return err
	}
	if err := indexed.Load(target, yaml.WithKnownFields(), yaml.WithUniqueKeys()); err != nil {
		var cause *yaml.LoadError
		if !errors.As(err, &cause) || cause.Mark.Column >= len(o.nodes) {
			return d.Locations.NewError(path, "%v", err)
		}
		return o.explainError(o.nodes[cause.Mark.Column], cause.Message)
	}
	return nil
}

func (o *overlay) getPath(key string) string {
	if key == "" || key[0] == '[' {
		return o.prefix + key
	}
	return JoinPath(o.prefix, key)
}

func (d *Decoder) recordLocation(path string, node *yaml.Node) {
	if !d.IsReadOnly {
		d.Locations[path] = location{d.File, node.Line}
	}
}

// indexNode returns a copy of source without aliases, and records where each of its keys is.
func (o *overlay) indexNode(source *yaml.Node, key string, depth int) (*yaml.Node, error) {
	if depth > maxNestingDepth || len(o.nodes) > maxValueCount {
		return nil, o.Locations.NewError(o.getPath(key), "file has more than %d levels of nesting or %d values", maxNestingDepth, maxValueCount)
	}
	if source.Kind == yaml.AliasNode {
		source = source.Alias
	}
	node := o.copyNode(source, key)
	switch node.Kind {
	case yaml.ScalarNode:
		return node, o.adjustScalar(keyedNode{node, key})
	case yaml.SequenceNode:
		if !o.IsReadOnly {
			o.Locations.removeChildren(o.getPath(key))
		}
		for index, child := range source.Content {
			childKey := fmt.Sprintf("%s[%d]", key, index)
			o.recordLocation(o.getPath(childKey), child)
			if err := o.appendChild(node, child, childKey, depth); err != nil {
				return nil, err
			}
		}
		return node, nil
	}
	return node, o.indexEntries(node, source, key, depth)
}

func (o *overlay) copyNode(source *yaml.Node, key string) *yaml.Node {
	node := &yaml.Node{Kind: source.Kind, Style: source.Style, Tag: source.Tag, Value: source.Value, Line: source.Line, Column: len(o.nodes)}
	o.nodes = append(o.nodes, keyedNode{node, key})
	return node
}

func (o *overlay) appendChild(parent, source *yaml.Node, key string, depth int) error {
	child, err := o.indexNode(source, key, depth+1)
	parent.Content = append(parent.Content, child)
	return err
}

func (o *overlay) indexEntries(node, source *yaml.Node, key string, depth int) (err error) {
	for pair := range slices.Chunk(source.Content, 2) {
		name, value := pair[0], pair[1]
		switch {
		case name.Tag == "!!merge": // the keys of each base are keys of this map
			bases := &yaml.Node{Kind: yaml.SequenceNode}
			node.Content = append(node.Content, o.copyNode(name, key), bases)
			if value.Kind != yaml.SequenceNode {
				value = &yaml.Node{Content: pair[1:]}
			}
			for _, base := range value.Content {
				err = errors.Join(err, o.appendChild(bases, base, key, depth))
			}
		case !o.SkipsNull || !isNull(value) || !o.isKnownKey(key, name.Value):
			childKey := JoinPath(key, name.Value)
			o.recordLocation(o.getPath(childKey), name)
			node.Content = append(node.Content, o.copyNode(name, childKey))
			err = o.appendChild(node, value, childKey, depth)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// isKnownKey reports whether the map at parentKey may have the key name.
func (o *overlay) isKnownKey(parentKey, name string) bool {
	field, knownKeys := findField(o.target, JoinPath(parentKey, name), true)
	return field.IsValid() || len(knownKeys) == 0
}

// adjustScalar overrides the library where it would misread a user: it ignores a missing value, and
// takes 010 for octal.
func (o *overlay) adjustScalar(node keyedNode) (err error) {
	field, _ := findField(o.target, node.key, true)
	switch path := o.getPath(node.key); {
	case isNull(node.Node) && field.IsValid() && !slices.Contains([]string{aMap, aList, ""}, describeType(field.Type())):
		return o.explainError(node, "")
	case node.Tag == "!!int" && strings.Trim(node.Value, "0123456789") == "" && field.Kind() != reflect.String:
		node.Value = strings.TrimLeft(node.Value[:len(node.Value)-1], "0") + node.Value[len(node.Value)-1:]
	case o.IsFilePath != nil && o.IsFilePath(path) && node.Value != "":
		node.Tag = "!!str"
		node.Value, err = filepath.Abs(ResolvePath(o.File, node.Value))
	}
	return err
}

func isNull(node *yaml.Node) bool { return node.Tag == "!!null" }
