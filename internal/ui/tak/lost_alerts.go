package tak

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"github.com/vuhara/swarmnet/internal/mission/fold"
)

// The origin of a mayday lists the digests of its alerts' UIDs, and a repair returns it with the mayday. A gateway whose
// disk has lost those alerts can thus still end each of them.

// maxNamedAlertCount keeps an origin within an idempotency key.
const maxNamedAlertCount = 16

func digestUID(uid string) string { return fmt.Sprintf("%.4x", sha256.Sum256([]byte(uid))) }

func (a alert) getDigest() string {
	if a.UID == "" {
		return a.Digest
	}
	return digestUID(a.UID)
}

// newOrigin returns an alert.Origin that names the first of alerts, and before them those of the emergency tool.
func newOrigin(deviceID string, alerts []alert) string {
	var digests []string
	for _, active := range alerts {
		if strings.HasSuffix(active.UID, emergencyUIDSuffix) {
			digests = slices.Insert(digests, 0, active.getDigest())
		} else {
			digests = append(digests, active.getDigest())
		}
	}
	return strings.Join(append([]string{deviceID, rand.Text()[:13]}, digests[:min(len(digests), maxNamedAlertCount)]...), "/")
}

// adoptLostAlerts applies to alerts the latest of the open maydays, if the stored alerts do not know them.
func adoptLostAlerts(alerts []alert, maydays []fold.MaydayMessage) []alert {
	for _, mayday := range maydays {
		isReplaced := slices.ContainsFunc(maydays, func(other fold.MaydayMessage) bool { return other.Origin != "" && other.Follows(mayday) })
		fields := strings.Split(mayday.Origin, "/")
		if isReplaced || len(fields) < 3 || slices.ContainsFunc(alerts, func(known alert) bool { return known.isNamedBy(mayday) }) {
			continue
		}
		digests := fields[2:]
		alerts = slices.DeleteFunc(alerts, func(known alert) bool {
			return len(digests) < maxNamedAlertCount && !slices.Contains(digests, known.getDigest()) &&
				slices.ContainsFunc(maydays, func(earlier fold.MaydayMessage) bool { return known.isNamedBy(earlier) && mayday.Follows(earlier) })
		})
		for _, digest := range digests {
			if !slices.ContainsFunc(alerts, func(known alert) bool { return known.getDigest() == digest }) {
				alerts = append(alerts, alert{Digest: digest, Text: mayday.Text, Position: mayday.Position, DeviceID: fields[0], Origin: mayday.Origin})
			}
		}
	}
	return alerts
}
