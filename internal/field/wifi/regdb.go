package wifi

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/vuhara/swarmnet/internal/base/input"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

// DefaultDatabasePath is where the package wireless-regdb installs the file from which the kernel takes the countries' rules.
const DefaultDatabasePath = "/lib/firmware/regulatory.db"

const (
	databaseHeader   = "RGDB\x00\x00\x00\x14" // version 20
	maxDatabaseBytes = 1 << 20
	// An offset in the file counts units of offsetUnitBytes.
	offsetUnitBytes = 4
)

// The flags of a rule in the file.
const (
	flagNoOFDM = 1 << iota
	flagNoOutdoor
	flagRadar
	flagNoInitiation
	flagAutomaticWidth
)

// Rules is what one country allows. It lets a computer without radios check channels as a node will.
type Rules struct{ rules []rule }

// ReadRules returns the rules of country from the regulatory database at path.
func ReadRules(path, country string) (Rules, error) {
	content, err := input.ReadFile(path, maxDatabaseBytes)
	if err != nil {
		return Rules{}, fmt.Errorf("read the countries' rules, which the package wireless-regdb installs: %w", err)
	}
	rules, err := parseDatabase(content, country)
	if err != nil {
		return Rules{}, fmt.Errorf("%s: %w", path, err)
	}
	return Rules{rules}, nil
}

// parseDatabase reads a table of countries, each with the offset of a list of the offsets of its rules.
func parseDatabase(content []byte, country string) (_ []rule, err error) {
	if !bytes.HasPrefix(content, []byte(databaseHeader)) {
		return nil, errors.New("expected a regulatory.db of version 20")
	}
	decodeAt := func(offset int, target any) {
		if _, decodeErr := binary.Decode(content[min(offset, len(content)):], binary.BigEndian, target); decodeErr != nil {
			err = errors.New("the regulatory database is truncated")
		}
	}
	var entry struct {
		Country    [2]byte
		ListOffset uint16
	}
	for offset := len(databaseHeader); err == nil && (entry.ListOffset == 0 || string(entry.Country[:]) != country); offset += binary.Size(entry) {
		if decodeAt(offset, &entry); err == nil && entry.ListOffset == 0 {
			return nil, fmt.Errorf("there is no country %.20q: expected its two letters of ISO 3166, such as US, TZ or GB. If that is right, the regulatory database has no rules for it", country)
		}
	}
	var list struct{ HeaderBytes, RuleCount, DFSRegion uint8 }
	decodeAt(offsetUnitBytes*int(entry.ListOffset), &list)
	ruleOffsets := make([]uint16, list.RuleCount)
	decodeAt(offsetUnitBytes*int(entry.ListOffset)+(int(list.HeaderBytes)+1)&^1, ruleOffsets)
	var rules []storedRule
	for _, offset := range ruleOffsets {
		var stored struct {
			Length, Flags                 uint8
			MaxEIRPMBm                    uint16
			StartKHz, EndKHz, MaxWidthKHz uint32
		}
		decodeAt(offsetUnitBytes*int(offset), &stored)
		rules = append(rules, storedRule{rule{
			startMHz: int(stored.StartKHz / 1000), endMHz: int(stored.EndKHz / 1000), maxWidthMHz: int(stored.MaxWidthKHz / 1000), maxEIRPDBm: float64(stored.MaxEIRPMBm) / 100,
			isIndoors: stored.Flags&flagNoOutdoor != 0, isPassive: stored.Flags&(flagNoOFDM|flagNoInitiation) != 0, detectsRadar: stored.Flags&flagRadar != 0,
		}, stored.Flags&flagAutomaticWidth != 0})
	}
	return completeRules(rules, list.DFSRegion != 0), err
}

// ResolveChannels returns the channels of a completed config by role, or the error with which a node would refuse it.
func (r Rules) ResolveChannels(config *Config) ([radio.RoleCount][]radio.ChannelInfo, error) {
	return config.resolveChannels(r.rules)
}

// ListChannels returns the channels that a drone's radio of role may use at widthMHz with the default antenna.
func (r Rules) ListChannels(role radio.Role, widthMHz int) (channels []radio.ChannelInfo) {
	config := RadioConfig{WidthMHz: widthMHz, AntennaGainDBi: new(float64(droneGainDBi))}
	for _, number := range config.listAllowedChannels(role, r.rules) {
		channel, _ := config.resolveChannel(role, number, r.rules)
		channels = append(channels, channel)
	}
	return slices.DeleteFunc(channels, func(channel radio.ChannelInfo) bool {
		return channel.Number <= lastLowChannel && widthMHz > narrowWidthMHz
	})
}
