package job

import (
	"errors"
	"fmt"
	"slices"
)

// Tuning selects alternatives that the journal compares. The zero value is the default.
type Tuning struct {
	// Placement is empty for predictive placement. PlacementNearest is the reference
	// of journal/placement.md; it gains nothing and is only for comparison.
	Placement string `yaml:"placement"`
	// OfferCount is how many drones receive each offer; the default is 4. One offer saves a few packets
	// and lengthens the tail (journal/placement.md); lower it only on radios with very scarce airtime.
	OfferCount int `yaml:"offer_count"`
	// SecondCopy is empty to choose per job, or SecondCopyMesh or SecondCopyDirect. Either fixed choice
	// is slower on some radios (journal/second-copy.md); SecondCopyMesh saves the handhelds' batteries.
	SecondCopy string `yaml:"second_copy"`
	// AlwaysOffer asks for bids even if the best drone is lightly loaded. It gains fresher
	// estimates, and is off because it costs a round trip. Turn it on only for comparison (journal/placement.md).
	AlwaysOffer bool `yaml:"always_offer"`
	// SkipBids always uploads at once to the drone with the best beacon. It saves a round trip under
	// heavy load, and is off because it wastes uploads in a crowd (journal/job-tail.md). Turn it
	// on where a round trip is much longer than an upload.
	SkipBids bool `yaml:"skip_bids"`
	// Split is empty to split a scan between holder and standby when the gain outweighs the extra work.
	// SplitNever saves the halo's work and is slower; SplitAlways lengthens the queues. Both are for
	// comparison (journal/scan-during-upload.md).
	Split string `yaml:"split"`
	// DisableHandOver keeps a job on its first holder even if the standby could start it sooner. It
	// saves nothing and exists to measure the hand-over (journal/placement.md).
	DisableHandOver bool `yaml:"disable_hand_over"`
	// AcceptStaleResults commits the first result whatever its token. It is as safe, because the ledger is
	// write-once, and saves a round trip for a fenced result. It is off because the saving is rare and a
	// fenced drone then decides the outcome (journal/commit-point-and-fencing.md); turn it on if results
	// are often fenced.
	AcceptStaleResults bool `yaml:"accept_stale_results"`
	// DisableLeases lets a holder run without a lease. It saves the renewals but duplicates work after
	// a split, and exists to measure that (journal/commit-point-and-fencing.md).
	DisableLeases bool `yaml:"disable_leases"`
	// DisableRepeats keeps a drone from repeating its partners' scans in idle time. It halves the processor time of scans,
	// and is off because most flipped activations then go unnoticed and no result is corrected
	// (journal/untrusted-processors.md). Turn it on only where the computer's power or heat is the limit.
	DisableRepeats bool `yaml:"disable_repeats"`
	// DisableKnownScans saves a short scan every 15 s, and an excluded drone is then never readmitted. It exists to
	// measure the other checks (journal/untrusted-processors.md).
	DisableKnownScans bool `yaml:"disable_known_scans"`
}

// PlacementNearest runs each job on the drone with the best link.
const PlacementNearest = "nearest"

// The ways in which an input reaches the second drone.
const (
	SecondCopyMesh   = "mesh"   // the first drone forwards it
	SecondCopyDirect = "direct" // the handheld sends it twice, if it hears both drones
)

// The alternatives to splitting by load.
const (
	SplitAlways = "always"
	SplitNever  = "never"
)

// Validate reports a value that is out of range.
func (t Tuning) Validate() error {
	if t.OfferCount < 0 {
		return fmt.Errorf("tuning.job.offer_count is %d: expected a positive number", t.OfferCount)
	}
	return errors.Join(
		validateChoice("placement", t.Placement, PlacementNearest),
		validateChoice("second_copy", t.SecondCopy, SecondCopyMesh, SecondCopyDirect),
		validateChoice("split", t.Split, SplitAlways, SplitNever))
}

func validateChoice(key, value string, choices ...string) error {
	if value != "" && !slices.Contains(choices, value) {
		return fmt.Errorf("tuning.job.%s is %q: expected one of %q, or nothing", key, value, choices)
	}
	return nil
}
