//go:build !linux

package client

import "syscall"

// setAcknowledgementTimeout leaves an unacknowledged request to silenceTimeout.
func setAcknowledgementTimeout(string, string, syscall.RawConn) error { return nil }
