package field

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vuhara/swarmnet/internal/testbed/sampledata"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata/samplevideo"
)

// A write lease blocks each open of its file, as a stalled network file system does.
func TestDroneStopsWhileItsCameraIsBlockedOnAFile(t *testing.T) {
	const stopTimeout = 40 * time.Second // the kernel revokes a lease after fs.lease-break-time, 45 s by default
	for name, content := range map[string][]byte{"a.jpg": sampledata.EmptyImage, "a.SRT": samplevideo.FormatTelemetry()} {
		t.Run(name, func(t *testing.T) {
			s := newCameraSwarm(t)
			if name == "a.SRT" {
				writeFile(t, filepath.Join(s.directory, "DCIM", "a.mp4"), string(samplevideo.EncodeFlight(t, "person.jpg", "-sn")))
			}
			leased, err := os.Open(writeFile(t, filepath.Join(s.directory, "DCIM", name), string(content)))
			require.NoError(t, err)
			defer func() { require.NoError(t, leased.Close()) }()
			require.Eventually(t, func() bool { // a concurrent fork may briefly hold the descriptor of writeFile
				_, err := unix.FcntlInt(leased.Fd(), unix.F_SETLEASE, unix.F_WRLCK)
				return err == nil
			}, testTimeout, 10*time.Millisecond, "F_SETLEASE failed")
			stopDrone := s.startDrone(0)
			require.Eventually(t, func() bool {
				leaseType, err := unix.FcntlInt(leased.Fd(), unix.F_GETLEASE, 0)
				return err == nil && leaseType != unix.F_WRLCK
			}, testTimeout, 10*time.Millisecond, "the camera did not open %s", name)

			stopped := make(chan struct{})
			go func() {
				stopDrone()
				close(stopped)
			}()
			select {
			case <-stopped:
			case <-time.After(stopTimeout):
				t.Fatalf("the drone has not stopped within %v while the open of %s blocks", stopTimeout, name)
			}
		})
	}
}
