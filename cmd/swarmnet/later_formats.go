//go:build laterformats

package main

import (
	"github.com/vuhara/swarmnet/internal/net/formats"
	"github.com/vuhara/swarmnet/internal/testbed/laterformats"
)

// The build tag makes a program that stands for a later release in tests. It must never run in a real mission.
func init() { formats.Release = laterformats.Table }
