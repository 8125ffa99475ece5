package identity

import (
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// reservedNames have a meaning of their own as a message's address or in the API's paths. A direct message
// to a device called "all" would reach every handheld.
var reservedNames = []string{"all", "team", "default", RoleCommandPost.String()}

// normalizeName removes the differences in spacing and Unicode composition that a reader cannot see.
func normalizeName(name string) string {
	return strings.Join(strings.Fields(norm.NFC.String(name)), " ")
}

// foldCallsign returns the same text for all spellings of one callsign.
func foldCallsign(callsign string) string { return strings.ToLower(normalizeName(callsign)) }

// validateNames checks the callsign and the team of a new device.
func (d Device) validateNames() error {
	for _, name := range []string{d.Callsign, d.Team} {
		if len(name) > MaxNameBytes || !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl) {
			return fmt.Errorf("name %q must be at most %d bytes of UTF-8 without control characters", name, MaxNameBytes)
		}
	}
	isReserved := func(name string) bool {
		return slices.Contains(reservedNames, name) || strings.HasPrefix(name, "team:")
	}
	if callsign := foldCallsign(d.Callsign); isReserved(callsign) && callsign != d.Role.String() {
		return fmt.Errorf("callsign %q is reserved as an address", normalizeName(d.Callsign))
	}
	if team := foldCallsign(d.Team); isReserved(team) && team != "default" {
		return fmt.Errorf("team %q is reserved as an address", normalizeName(d.Team))
	}
	return nil
}
