//go:build !linux

package process

import "github.com/vuhara/swarmnet/internal/node/host"

func keepLoopOnItsCore(*host.Loop) {}
