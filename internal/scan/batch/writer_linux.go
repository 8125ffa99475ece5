package batch

import (
	"errors"

	"golang.org/x/sys/unix"
)

// IsOpenForWriting reports whether a process is still writing path: the kernel then refuses a read lease.
// It returns false where it cannot tell, as for another user's file.
func IsOpenForWriting(path string) bool {
	descriptor, err := unix.Open(path, unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer func() { _ = unix.Close(descriptor) }() // releases the lease
	var volume unix.Statfs_t
	_ = unix.Fstatfs(descriptor, &volume) // an unknown type counts as local
	switch uint32(volume.Type) {
	case unix.NFS_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC:
		return false // these also refuse a lease that the server has not delegated
	}
	_, err = unix.FcntlInt(uintptr(descriptor), unix.F_SETLEASE, unix.F_RDLCK)
	return errors.Is(err, unix.EAGAIN)
}
