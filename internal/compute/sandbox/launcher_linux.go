package sandbox

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

// launcherName, as the first argument, makes this program cover the paths that follow, and then execute the command after "--".
const launcherName = "swarmnet-launcher"

func init() {
	if len(os.Args) == 0 || os.Args[0] != launcherName {
		return
	}
	separator := slices.Index(os.Args, "--")
	fmt.Fprintln(os.Stderr, launchCommand(os.Args[1:separator], os.Args[separator+1:]))
	_ = unix.Kill(os.Getpid(), unix.SIGKILL) // an exit status would count as the command's, and so as a fault of its input
	select {}
}

// wrapCommand makes command start as the launcher, in a new mount namespace. A user other than root needs a user namespace for that,
// which also denies the command the memory and the open files of its parent.
func wrapCommand(command *exec.Cmd, hiddenPaths []string) {
	command.Args = slices.Concat([]string{launcherName}, hiddenPaths, []string{"--", command.Path}, command.Args[1:])
	command.Path, _ = getExecutablePath() // it cannot fail on Linux
	attributes := cmp.Or(command.SysProcAttr, &syscall.SysProcAttr{})
	command.SysProcAttr, attributes.Cloneflags = attributes, unix.CLONE_NEWNS
	if userID, groupID := os.Geteuid(), os.Getegid(); userID != 0 {
		attributes.Cloneflags |= unix.CLONE_NEWUSER
		attributes.UidMappings = []syscall.SysProcIDMap{{ContainerID: userID, HostID: userID, Size: 1}}
		attributes.GidMappings = []syscall.SysProcIDMap{{ContainerID: groupID, HostID: groupID, Size: 1}}
		attributes.AmbientCaps = []uintptr{unix.CAP_SYS_ADMIN}
	}
}

// launchCommand returns only after an error. It must run on the main thread, as an init function does, because capabilities belong to a thread.
func launchCommand(hiddenPaths, arguments []string) error {
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_SLAVE, ""); err != nil {
		return fmt.Errorf("stop the propagation of mounts: %w", err)
	}
	for _, path := range hiddenPaths {
		path = findAccessibleAncestor(path)
		err := unix.Mount("tmpfs", path, "tmpfs", unix.MS_RDONLY, "mode=0")
		if errors.Is(err, unix.ENOTDIR) {
			err = unix.Mount(os.DevNull, path, "", unix.MS_BIND, "")
		}
		if err != nil && !errors.Is(err, unix.ENOENT) && !errors.Is(err, unix.ENOTDIR) {
			return fmt.Errorf("hide %s: %w", path, err)
		}
	}
	if err := dropCapabilities(); err != nil {
		return fmt.Errorf("drop the capabilities: %w", err)
	}
	return unix.Exec(arguments[0], arguments, os.Environ())
}

// dropCapabilities keeps the command from unmounting a cover, and from following its parent's /proc/PID/root. A command of root
// keeps CAP_DAC_OVERRIDE, because ffmpeg opens its input again, which may belong to another user.
func dropCapabilities() error {
	for capability := uintptr(0); os.Geteuid() == 0; capability++ {
		if capability == unix.CAP_DAC_OVERRIDE {
			continue
		}
		if err := unix.Prctl(unix.PR_CAPBSET_DROP, capability, 0, 0, 0); errors.Is(err, unix.EINVAL) { // beyond the kernel's last one
			break
		} else if err != nil {
			return err
		}
	}
	header, sets := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, [2]unix.CapUserData{}
	if err := unix.Capget(&header, &sets[0]); err != nil {
		return err
	}
	sets[0].Inheritable, sets[1].Inheritable = 0, 0 // also empties the ambient set
	return unix.Capset(&header, &sets[0])
}

// findAccessibleAncestor returns path, or the directory that denies access to it. A command that owns that directory could change its mode.
func findAccessibleAncestor(path string) string {
	for path != "/" {
		if _, err := os.Lstat(path); !errors.Is(err, unix.EACCES) {
			break
		}
		path = filepath.Dir(path)
	}
	return path
}
