// Package packaging holds the files of the Debian package.
package packaging

import "embed"

// Templates holds the configurations from which a new mission starts.
//
//go:embed drone.yaml handheld.yaml subnets.yaml
var Templates embed.FS
