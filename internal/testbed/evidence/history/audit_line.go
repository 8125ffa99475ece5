package history

import (
	"strconv"

	"github.com/vuhara/swarmnet/internal/base/audit"
)

// AppendAudit is Append. It encodes the records of a message's copies, which are nearly all, without reflection.
func (w *Writer) AppendAudit(record AuditRecord) {
	isSimple := record.Event == audit.Event{Kind: record.Kind, Item: record.Item, HasReceipt: record.HasReceipt}
	if !isSimple || needsEscaping(record.Item) || needsEscaping(string(record.Kind)) {
		w.Append(record)
		return
	}
	line := append(append(w.pending.AvailableBuffer(), `{"event":"`...), record.Kind...)
	line = append(append(append(line, `","item":"`...), record.Item...), '"')
	if record.HasReceipt {
		line = append(line, `,"has_receipt":true`...)
	}
	line = append(append(line, `,"drone":"`...), record.Drone.String()...)
	line = strconv.AppendInt(append(line, `","time_us":`...), int64(record.Time), 10)
	w.pending.Write(append(line, "}\n"...))
}

// needsEscaping is true for any character but a lowercase letter, a digit or a hyphen.
func needsEscaping(text string) bool {
	for _, letter := range []byte(text) {
		if letter != '-' && (letter < '0' || letter > '9') && (letter < 'a' || letter > 'z') {
			return true
		}
	}
	return false
}
