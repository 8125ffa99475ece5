package store

import (
	"errors"
	"strings"
)

// ListFlags returns the keys of the resident records under prefix, without it. It includes the lost ones, so a record
// that consists of its key alone outlasts damage to its value.
func ListFlags(source Store, prefix string) (suffixes []string) {
	for record, err := range source.Read(KeyRange{Prefix: prefix, IsResidentOnly: true}) {
		if err == nil || errors.Is(err, ErrCorrupt) {
			suffixes = append(suffixes, strings.TrimPrefix(record.Key, prefix))
		}
	}
	return suffixes
}
