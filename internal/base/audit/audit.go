// Package audit defines the evidence that drones record about copies, leases and executions.
package audit

import (
	"fmt"
	"hash/crc32"
	"time"
)

// Kind names an audit event.
type Kind string

// The audit event kinds.
const (
	Synced   Kind = "synced"   // a copy of Item is on this drone's disk
	Released Kind = "released" // this drone deleted its copy of Item
	Holding  Kind = "holding"  // this drone is the holder of an accepted, unfinished job
	Starting Kind = "starting" // an execution waits for the sync of its crash count, which already includes it
	Started  Kind = "started"  // an execution began, with LeaseRemaining
	Stopped  Kind = "stopped"  // an execution ended; Completed tells whether it produced an outcome
	Takeover Kind = "takeover" // this standby raised the term
	Fenced   Kind = "fenced"   // this drone learned that a higher token replaced its own
	// Tombstoned means that the outcome which released this drone's copy of a job is now on its disk.
	Tombstoned Kind = "tombstoned"
	// Repeated means that this drone has scanned some of a job again, after its outcome, to verify the result.
	Repeated Kind = "repeated"
	// Excluded means that this drone has proved faulty and takes no more jobs. It has no Item.
	Excluded Kind = "excluded"
)

// Event is one audit record. The log adds the drone and the time.
type Event struct {
	Kind Kind `json:"event"`
	// Item is the job ID or message ID in the text form that the handheld's API shows.
	Item           string        `json:"item"`
	Token          string        `json:"token,omitempty"`
	LeaseRemaining time.Duration `json:"lease_remaining_ns,omitempty"`
	Completed      bool          `json:"completed,omitempty"`
	// InputDigest is set on a Synced event whose copy is a job's input; see GetInputDigest.
	InputDigest string `json:"input_digest,omitempty"`
	// HasReceipt is set on a Released event whose cause is the receipt of the destination.
	HasReceipt bool `json:"has_receipt,omitempty"`
	// Part is empty unless a Stopped event is about one part of a split job, such as "1/2".
	Part string `json:"part,omitempty"`
	// Work is what a paced execution did. Only Stopped and Repeated events have it.
	Work *Work `json:"work,omitempty"`
}

// GetInputDigest returns the length and a checksum of a job's input as it is uploaded. A partial or damaged copy has others.
func GetInputDigest(input []byte) string {
	return fmt.Sprintf("%d-%08x", len(input), crc32.Checksum(input, crc32.MakeTable(crc32.Castagnoli)))
}
