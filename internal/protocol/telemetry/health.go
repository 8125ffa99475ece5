package telemetry

import (
	"maps"
	"slices"
	"strings"

	"github.com/vuhara/swarmnet/internal/base/wire"
)

const (
	maxReportedFaults   = 8
	maxFaultDetailBytes = 160
	// versionPeriod is the number of reports from one that carries the version to the next.
	versionPeriod = 8
	// UnknownBattery is the BatteryPercent of a drone whose autopilot reports none.
	UnknownBattery = -1
)

// Health describes a drone's equipment.
type Health struct {
	BatteryPercent int
	FreeStoreMiB   int
	CoreCount      int    // for jobs
	IsFixed        bool   // on a mast or a parked truck
	Version        string // of the program; empty until a report has carried it
}

// Fault is one entry of mesh.Environment.Faults.
type Fault struct{ Name, Detail string }

// listFaults returns the first maxReportedFaults of faults by name, with their details truncated.
func listFaults(faults map[string]string) (listed []Fault) {
	if len(faults) == 0 {
		return nil
	}
	for _, name := range slices.Sorted(maps.Keys(faults))[:min(len(faults), maxReportedFaults)] {
		detail := faults[name]
		if len(detail) > maxFaultDetailBytes {
			detail = strings.ToValidUTF8(detail[:maxFaultDetailBytes], "") + "…"
		}
		listed = append(listed, Fault{name, detail})
	}
	return listed
}

func appendFaults(buffer wire.Buffer, faults []Fault) wire.Buffer {
	buffer = buffer.Size(len(faults))
	for _, fault := range faults {
		buffer = buffer.Text(fault.Name).Text(fault.Detail)
	}
	return buffer
}

func readFaults(reader *wire.Reader) (faults []Fault) {
	for range reader.Count(maxReportedFaults) {
		faults = append(faults, Fault{reader.Text(), reader.Text()})
	}
	return faults
}
