// Package job places, leases and commits compute jobs. Requester is the handheld's side and Worker
// is the drone's side.
package job

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

// Limits of a request and of its result.
const (
	MaxInputBytes          = 16 << 20
	MaxOutputBytes         = 48 << 10
	MaxKindBytes           = 64
	MaxIdempotencyKeyBytes = 255
	MaxAnnotationBytes     = 4 << 10
	MaxDeadline            = 24 * time.Hour
)

var (
	// ErrInvalidRequest is wrapped by the error for a request outside the limits.
	ErrInvalidRequest = errors.New("invalid job request")
	// ErrKeyConflict reports an idempotency key that was used for a different request.
	ErrKeyConflict = errors.New("idempotency key belongs to a different job request")
	// ErrTooManyJobs reports that the handheld has reached its limit of open jobs.
	ErrTooManyJobs = errors.New("too many open jobs on this handheld")
)

// ID identifies a job across all handhelds and restarts.
type ID struct {
	Requester mesh.Peer
	Sequence  uint64
}

// String returns the text form, such as "j-h12-9f86d081884c7d65-3".
func (id ID) String() string {
	return mesh.FormatItemID("j", id.Requester, id.Sequence)
}

// ParseID is the inverse of ID.String.
func ParseID(text string) (ID, bool) {
	requester, sequence, isValid := mesh.ParseItemID("j", text)
	id := ID{requester, sequence}
	return id, isValid && id.String() == text
}

// Request describes a job to submit.
type Request struct {
	Kind  string
	Input []byte // must not be modified after Submit
	// Work describes Input. A zero Work.Bytes means len(Input).
	Work     Work
	Deadline time.Duration
	// AllowLate keeps the job going past its deadline. The input is then kept in the handheld's store,
	// so the job also waits out lost coverage and restarts instead of being refused.
	AllowLate      bool
	Urgent         bool
	IdempotencyKey string // optional
	// InputDigest is the SHA-256 of the user's file, which a repeated key must match. Zero selects that of Input.
	InputDigest [sha256.Size]byte
	// Annotation is stored with the job and never leaves the handheld.
	Annotation []byte
	// Age is the time since the client's request ended. The deadline and RefusalTimeout count from then.
	Age time.Duration
	// Ticket lets the caller refuse the job without the event loop. It is optional, and unused with AllowLate.
	Ticket *Ticket
	// OnDiscard, unless nil, is called in place of the observers when the ledger discards the job; see Ticket.Withdraw.
	OnDiscard func(Status)
	// Local, unless nil, is the job's outcome. No drone then learns of the job.
	Local *LocalExecution
}

// LocalExecution is an execution on the requester's own computer.
type LocalExecution struct {
	Output []byte
	// Err fails the job. It may wrap ErrExecutorDied.
	Err              error
	Queued, Executed time.Duration
}

func (e *LocalExecution) getOutcome() outcome {
	if errors.Is(e.Err, ErrExecutorDied) {
		return outcome{state: Failed, reason: ReasonExecutorCrashed, detail: "the job repeatedly crashed the handheld's scan process"}
	}
	return getExecutionOutcome(e.Output, e.Err)
}

func (q *Request) validate() error {
	switch {
	case q.Kind == "" || len(q.Kind) > MaxKindBytes:
		return fmt.Errorf("%w: kind has %d bytes; expected 1 to %d", ErrInvalidRequest, len(q.Kind), MaxKindBytes)
	case len(q.Input) == 0 || len(q.Input) > MaxInputBytes:
		return fmt.Errorf("%w: input has %d bytes; expected 1 to %d", ErrInvalidRequest, len(q.Input), MaxInputBytes)
	case q.Deadline <= 0 || q.Deadline > MaxDeadline:
		return fmt.Errorf("%w: deadline is %v; expected more than 0 and at most %v", ErrInvalidRequest, q.Deadline, MaxDeadline)
	case len(q.IdempotencyKey) > MaxIdempotencyKeyBytes:
		return fmt.Errorf("%w: idempotency key has %d bytes; the limit is %d", ErrInvalidRequest, len(q.IdempotencyKey), MaxIdempotencyKeyBytes)
	case len(q.Annotation) > MaxAnnotationBytes:
		return fmt.Errorf("%w: annotation has %d bytes; the limit is %d", ErrInvalidRequest, len(q.Annotation), MaxAnnotationBytes)
	}
	return nil
}

func (q *Request) computeDigest() []byte {
	inputDigest := q.InputDigest
	if inputDigest == [sha256.Size]byte{} {
		inputDigest = sha256.Sum256(q.Input)
	}
	digest := sha256.Sum256(wire.Buffer(inputDigest[:]).Text(q.Kind).Duration(q.Deadline).Bool(q.AllowLate).Bool(q.Urgent))
	return digest[:16]
}
