package store

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"unicode"

	"github.com/vuhara/swarmnet/internal/store/files"
)

// Recovery, WriteBlocking and Close repair the damage that shows a loss. The file lossFileName therefore holds its description
// until the event loop runs, and the writes with which the node has reacted to HasLostWrites are synced.
// See journal/bugs/bug-new-failed-start-hides-loss.md.
const lossFileName = "unreported.loss"

// readLossFile takes over the loss of a start that has failed.
func (m *monitor) readLossFile() error {
	e := m.engine
	names, err := e.meter.List()
	if slices.Contains(names, lossFileName) {
		data, _, _ := files.ReadAllUncached(e.meter, lossFileName) // its existence is sufficient
		if strings.ContainsFunc(string(data), func(character rune) bool { return character > unicode.MaxASCII || !unicode.IsPrint(character) }) {
			data = nil
		}
		m.logLoss = cmp.Or(string(data), "an earlier start found damage to the store")
	}
	return err
}

// recordLoss saves the first loss of a start, and ignores "". A failed write is only logged, because a node must start on a damaged disk.
func (m *monitor) recordLoss(loss string) {
	if loss == "" || m.logLoss != "" {
		return
	}
	m.logLoss = loss
	if err := writeLossFile(m.engine.meter, loss); err != nil {
		m.engine.config.Logger.Error("stored records were lost, and the next start may not report it", "cause", loss, "error", err)
	}
}

func writeLossFile(system files.System, loss string) error {
	file, err := system.Open(lossFileName)
	if err != nil {
		return err
	}
	return errors.Join(files.WriteAndSync(file, []byte(loss), 0), file.Close(), system.Sync())
}

// removeLossFile removes the file after the writes that are queued or postponed now.
func (m *monitor) removeLossFile() {
	e := m.engine
	if e.isClosed {
		return
	}
	e.Write(func(error) {
		if len(e.postponed.latest) > 0 {
			e.config.Scheduler.After(checkInterval, m.removeLossFile)
			return
		}
		// After an error, the next start reports the loss once more.
		e.offloadWork(func() { _ = errors.Join(e.meter.Remove(lossFileName), e.meter.Sync()) }, func() {})
	})
}
