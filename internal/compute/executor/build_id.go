package executor

import (
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"

	"github.com/vuhara/swarmnet/internal/base/version"
)

// executableHeaderBytes covers the Go build ID of an ELF or Mach-O file, which includes a hash of the file's content.
const executableHeaderBytes = 64 << 10

// getProgramIdentity returns a string that differs between programs from different sources.
var getProgramIdentity = sync.OnceValue(func() string {
	executablePath, _ := os.Executable() // computeProgramIdentity cannot open an empty path
	return computeProgramIdentity(version.Get(), executablePath)
})

// computeProgramIdentity adds a digest of the executable to the moduleVersion of a build from an archive or a modified tree.
func computeProgramIdentity(moduleVersion, executablePath string) string {
	if strings.HasPrefix(moduleVersion, "v") && !strings.HasSuffix(moduleVersion, "+dirty") {
		return moduleVersion
	}
	digest := sha256.New()
	if executable, err := os.Open(executablePath); err == nil {
		_, _ = io.CopyN(digest, executable, executableHeaderBytes) // a file can be shorter
		_ = executable.Close()
	}
	return fmt.Sprintf("%s %x", moduleVersion, digest.Sum(nil))
}
