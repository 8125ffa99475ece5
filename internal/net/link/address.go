package link

import (
	"cmp"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/net/radio"
)

const (
	maxAddressCount = 8
	// addressLifetime is how long an address is tried after its latest packet. It exceeds maxBeaconInterval.
	addressLifetime = 10 * time.Second
)

type heardAddress struct {
	address   radio.Address
	heardTime time.Duration
}

// addressList holds the unauthenticated addresses from which a neighbor is heard, one for each radio that
// the two nodes share. That an address is heard does not prove that it is reachable.
type addressList []heardAddress

// recordAddress notes a packet from address. In a full list it replaces the least recently heard entry.
func (l *addressList) recordAddress(now time.Duration, address radio.Address) {
	index := l.findAddress(address)
	if index < 0 && len(*l) < maxAddressCount {
		*l = append(*l, heardAddress{address, now})
		return
	}
	if index < 0 {
		index = l.findAddress(slices.MinFunc(*l, func(a, b heardAddress) int { return cmp.Compare(a.heardTime, b.heardTime) }).address)
	}
	(*l)[index] = heardAddress{address, now}
}

// selectNextAddress returns the address that follows failedAddress in round-robin order, or failedAddress if no other is heard.
func (l *addressList) selectNextAddress(now time.Duration, failedAddress radio.Address) radio.Address {
	*l = slices.DeleteFunc(*l, func(entry heardAddress) bool { return now-entry.heardTime > addressLifetime })
	if len(*l) == 0 {
		return failedAddress
	}
	return (*l)[(l.findAddress(failedAddress)+1)%len(*l)].address
}

func (l *addressList) findAddress(address radio.Address) int {
	return slices.IndexFunc(*l, func(entry heardAddress) bool { return entry.address == address })
}
