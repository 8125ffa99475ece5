//go:build !linux

package batch

// IsOpenForWriting returns false, because only Linux can tell.
func IsOpenForWriting(string) bool { return false }
