//go:build !linux

package wifi

import (
	"context"
	"errors"
	"log/slog"
)

var errNotLinux = errors.New("radio.wifi needs Linux")

func readChannelPlan(context.Context, *Config) (channelPlan, error) {
	return channelPlan{}, errNotLinux
}

// Serve fails on any system but Linux.
func Serve(context.Context, *Config, *slog.Logger) error { return errNotLinux }

// NewFailureMonitor fails on any system but Linux.
func NewFailureMonitor() (*FailureMonitor, error) { return nil, errNotLinux }
