package yamlfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"

	"go.yaml.in/yaml/v4"
)

// DecodeDocument overlays content, the text of File, on the struct that target points to.
func (d *Decoder) DecodeDocument(content []byte, target any) error {
	root, err := parseDocument(content)
	if err != nil {
		return fmt.Errorf("%s: %w", d.File, err)
	}
	d.recordLocation("", root)
	for index := 0; d.Extend != nil && root.Kind == yaml.MappingNode && index < len(root.Content); index += 2 {
		if key := root.Content[index]; key.Value == "extends" {
			var base string
			d.recordLocation("extends", key)
			if err := d.DecodeNode(root.Content[index+1], &base, "extends"); err != nil {
				return err
			}
			if err := d.Extend(base); err != nil {
				return fmt.Errorf("%s: extends: %w", location{d.File, key.Line}, err)
			}
			d.recordLocation("", root)
			root.Content = slices.Delete(root.Content, index, index+2)
			break
		}
	}
	return d.DecodeNode(root, target, "")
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
			return nil, explainSyntaxError(err, string(content))
		case isNull(document.Content[0]):
		case root != nil:
			return nil, fmt.Errorf("line %d: expected one YAML document, found a second", document.Line)
		default:
			root = document.Content[0]
		}
	}
}

// ResolvePath interprets path relative to the directory of the file that contains it.
func ResolvePath(containingFile, path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(filepath.Dir(containingFile), path)
}
