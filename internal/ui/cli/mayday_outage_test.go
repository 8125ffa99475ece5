package cli

import (
	"fmt"
	"net"
	"os"
	"syscall"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
)

func TestLinkErrorsAreAnOutage(t *testing.T) {
	for _, test := range []struct {
		causes []syscall.Errno
		isSent bool
	}{
		{[]syscall.Errno{syscall.EHOSTUNREACH}, true},
		{[]syscall.Errno{syscall.ENETUNREACH, syscall.ECONNREFUSED}, true},
		{[]syscall.Errno{syscall.ECONNREFUSED}, false},
	} {
		command, causes := &cobra.Command{}, test.causes
		command.SetContext(t.Context())
		command.SetErr(t.Output())
		isSent, _ := callThroughOutage(&sendOptions{isMayday: true}, command, func() (bool, error) {
			if len(causes) == 0 {
				return true, nil
			}
			cause := &net.OpError{Op: "dial", Err: os.NewSyscallError("connect", causes[0])}
			causes = causes[1:]
			return false, fmt.Errorf("%w: %w", client.ErrUnreachable, cause)
		})
		require.Equal(t, test.isSent, isSent, "%v", test.causes)
	}
}
