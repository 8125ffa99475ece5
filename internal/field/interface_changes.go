package field

import (
	"context"

	"github.com/mdlayher/netlink"
)

// Linux's NETLINK_ROUTE, and its groups RTMGRP_LINK and RTMGRP_IPV4_IFADDR.
const netlinkRoute, linkAndAddressGroups = 0, 0x01 | 0x10

// subscribeToInterfaceChanges returns a function that blocks until an interface or an IPv4 address has changed since its previous
// return, or until ctx ends. Without the kernel's notices, and after an overflow of them, it returns at once.
// Listing the interfaces every second instead would wake an idle handheld 20 times a second.
func subscribeToInterfaceChanges(ctx context.Context) (waitForChange func()) {
	connection, err := netlink.Dial(netlinkRoute, &netlink.Config{Groups: linkAndAddressGroups})
	if err != nil {
		return func() {}
	}
	context.AfterFunc(ctx, func() { _ = connection.Close() }) // it has nothing to write
	changes := make(chan struct{}, 1)
	go func() {
		defer close(changes)
		for {
			if _, err := connection.Receive(); err != nil {
				return
			}
			select {
			case changes <- struct{}{}:
			default:
			}
		}
	}()
	return func() { <-changes }
}
