package host

import "path/filepath"

// CreateDirectory creates path and its missing parents, so that they survive a power loss.
func CreateDirectory(path string) error { return createDirectory(filepath.Clean(path)) }
