//go:build !linux

package sandbox

import (
	"errors"
	"os/exec"
)

func wrapCommand(command *exec.Cmd, _ []string) { command.Err = errors.ErrUnsupported }
