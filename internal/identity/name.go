package identity

import (
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

// reservedNames have a meaning of their own as a message's address or in the API's paths. A direct message
// to a device called "all" would reach every handheld.
var reservedNames = []string{"all", "team", "default", RoleCommandPost.String()}

// normalizeName removes the differences in spacing and Unicode composition that a reader cannot see.
func normalizeName(name string) string {
	return strings.Join(strings.Fields(norm.NFC.String(name)), " ")
}

// normalizeDeviceName is normalizeName without the invisible characters that pasted text brings, such as direction
// marks and zero-width spaces. It keeps a joiner between two non-ASCII characters, where it is part of the spelling.
func normalizeDeviceName(name string) string {
	if !utf8.ValidString(name) {
		return name // validateNames refuses it
	}
	characters := []rune(name)
	var visible []rune
	for index, character := range characters {
		isSpelling := unicode.Is(unicode.Join_Control, character) && index > 0 && index+1 < len(characters) &&
			min(characters[index-1], characters[index+1]) >= utf8.RuneSelf
		if isSpelling || !unicode.In(character, unicode.Cf, unicode.Other_Default_Ignorable_Code_Point) {
			visible = append(visible, character)
		}
	}
	return normalizeName(string(visible))
}

// FoldCallsign returns the same text for all spellings of one callsign or team: in any letter case, spacing
// and Unicode form, and with the curly apostrophe that a phone's keyboard substitutes.
func FoldCallsign(name string) string {
	return strings.ReplaceAll(normalizeName(cases.Fold().String(norm.NFKC.String(name))), "’", "'")
}

// FoldDeviceName is FoldCallsign without invisible characters. A callsign that an earlier release certified may have some.
func FoldDeviceName(name string) string { return FoldCallsign(normalizeDeviceName(name)) }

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
	if callsign := FoldDeviceName(d.Callsign); isReserved(callsign) && callsign != d.Role.String() {
		return fmt.Errorf("callsign %q is reserved as an address", normalizeName(d.Callsign))
	}
	if team := FoldDeviceName(d.Team); isReserved(team) && team != "default" {
		return fmt.Errorf("team %q is reserved as an address", normalizeName(d.Team))
	}
	return nil
}
