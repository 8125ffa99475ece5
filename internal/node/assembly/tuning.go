package assembly

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/vuhara/swarmnet/internal/net/link"
	"github.com/vuhara/swarmnet/internal/net/predict"
	"github.com/vuhara/swarmnet/internal/net/route"
	"github.com/vuhara/swarmnet/internal/protocol/attachment"
	"github.com/vuhara/swarmnet/internal/protocol/custody"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/protocol/telemetry"
)

// Tuning is the `tuning` key of a scenario or a configuration file. The zero value is the default.
type Tuning struct {
	Link       link.Tuning       `yaml:"link"`
	WiFi       WiFiTuning        `yaml:"wifi"`
	Route      route.Tuning      `yaml:"route"`
	Job        job.Tuning        `yaml:"job"`
	Custody    custody.Tuning    `yaml:"custody"`
	Message    message.Tuning    `yaml:"message"`
	Attachment attachment.Tuning `yaml:"attachment"`
	Telemetry  telemetry.Tuning  `yaml:"telemetry"`
	Upload     UploadTuning      `yaml:"upload"`
}

// UploadTuning selects how the testbed's handhelds prepare a file.
type UploadTuning struct {
	// FullCounts uploads every count of the sensor for a person scan. That saves about 10 ms of x86 processor time on
	// the handheld and 7 ms on a drone. It is off because it doubles the bytes for the same result; turn it on only
	// for comparison (journal/quantized-upload.md).
	FullCounts bool `yaml:"full_counts"`
}

// Validate reports an out-of-range value, also of a protocol that this type of node does not run.
// The router checks its own.
func (t Tuning) Validate() error {
	if t.Custody.CapacityBytes < 0 {
		return fmt.Errorf("tuning.custody.capacity_bytes is %d: expected a positive number", t.Custody.CapacityBytes)
	}
	return cmp.Or(t.Link.Validate(), t.Job.Validate(), t.Message.Validate(), t.Attachment.Validate())
}

// ValidateForField refuses the switches that exist only for comparison. Each makes a mission worse.
func (t Tuning) ValidateForField() error {
	isSetByKey := map[string]bool{
		"link.disable_stall_tolerance": t.Link.DisableStallTolerance,
		"wifi":                         t.WiFi != WiFiTuning{},
		"link.disable_parity":          t.Link.DisableParity,
		"link.disable_grants":          t.Link.DisableGrants,
		"route.vicinity_drones":        t.Route.VicinityDrones != 0,
		"route.predict.mode":           cmp.Or(t.Route.Predict.Mode, predict.ModeFused) != predict.ModeFused,
		"attachment.delivery":          t.Attachment.Delivery != "",
		"upload.full_counts":           t.Upload.FullCounts,
		"job.placement":                t.Job.Placement != "",
		"job.always_offer":             t.Job.AlwaysOffer,
		"job.split":                    t.Job.Split != "",
		"job.disable_hand_over":        t.Job.DisableHandOver,
		"job.disable_leases":           t.Job.DisableLeases,
	}
	for _, key := range slices.Sorted(maps.Keys(isSetByKey)) {
		if isSetByKey[key] {
			return fmt.Errorf("tuning.%s exists only for comparisons in the testbed: remove it", key)
		}
	}
	return nil
}
