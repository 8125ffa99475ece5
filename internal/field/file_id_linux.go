package field

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// getBirthTime returns when file was created, if its file system records that.
func getBirthTime(file *os.File) (birthTime time.Time, isKnown bool) {
	var info unix.Statx_t
	err := unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_BTIME, &info)
	return time.Unix(info.Btime.Sec, int64(info.Btime.Nsec)), err == nil && info.Mask&unix.STATX_BTIME != 0 && info.Btime.Sec != 0
}

// getFileHandle returns the kernel's handle of file, or nil if its file system has none. Unlike an inode number, a handle is not reused.
func getFileHandle(file *os.File) []byte {
	var fileSystem unix.Statfs_t
	if unix.Fstatfs(int(file.Fd()), &fileSystem) != nil {
		return nil
	}
	return getPersistentHandle(file, &fileSystem)
}

// getPersistentHandle returns nil for FUSE, whose handles change at each mount.
func getPersistentHandle(file *os.File, fileSystem *unix.Statfs_t) []byte {
	if fileSystem.Type == unix.FUSE_SUPER_MAGIC {
		return nil
	}
	handle, _, err := unix.NameToHandleAt(int(file.Fd()), "", unix.AT_EMPTY_PATH)
	if err != nil {
		return nil
	}
	return handle.Bytes()
}
