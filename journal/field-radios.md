# Field mode runs Linux's Wi-Fi

**Problem.** The protocol chooses channels, powers and rates through `radio.Device`, which only the testbed implemented. A real device had one access channel and one mesh channel, on which 25 drones [carried about 3 jobs a second](wifi-baseline.md).

## Who holds the privilege

| Option | Verdict |
|---|---|
| The node has `CAP_NET_ADMIN` | It parses every packet and image, and starts ffmpeg and the operator's commands, which would inherit an ambient capability |
| The node opens the netlink socket and then drops the capability | The kernel checks the sender's capability at each command |
| The node calls `iw` through sudo | A handheld changes its rate mask for each upload, and a process start is slow on a small computer. Not timed |
| **A second process with two capabilities and no key** | It accepts only `radio.Settings`, and checks them against the configured channels and the country's rules again |

The node sends its whole wish, and the server compares that with the kernel's state twice a second. A late card, a reset, and a restart of either process are then one case, and have no code of their own.
The channel list comes from the country's rules and not from the card, so that a drone with a dead third radio still starts.

## What Linux does not offer

| The model allows | Linux 6.1 | Consequence |
|---|---|---|
| Contention windows | `nl80211_set_wiphy` refuses them unless the interface is an access point. Seen on mac80211_hwsim and in the source | Every radio reports this limitation |
| A handheld sends at once on a channel with radar detection | Only a station does. A mesh point must listen for 60 s | Such channels are refused for access and mesh radios |
| Conducted limits of power | wireless-regdb has one figure, which the kernel treats as radiated | The antenna's gain is subtracted: 24 dBm on the mesh in the United States, where the model has 27 |
| No 802.11 beacons | Every mesh point sends them. At 100 TU and about 0.35 ms each, 150 drones would fill half of the mesh channel | 1,000 TU, except on a drone's access radio, whose beacon starts each handover |
| A signal level for each packet | One for each peer, polled ten times a second | A new peer's first packets have none |

Access points on the drones and stations on the handhelds would remove the first two rows for the access radios. They need hostapd, an association for each handover, and another way for links between handhelds. That was not tried.

## Other choices

- **No ARP.** A request is a broadcast that is repeated only after 1 s, which is four handovers long. The hardware address holds the IPv4 address, and the server adds a neighbor entry at each new station.
- **A driver without a survey** still gives a shared channel, which counts as idle. Otherwise the node would mix the Wi-Fi handover with the routing and pacing of ideal links, which no trial covers.
- **A radar does not wait for the node.** The server leaves the channel itself, and the kernel does if the server dies (`NL80211_ATTR_SOCKET_OWNER`).

On mac80211_hwsim, a standby overhears uploads through a monitor interface beside its mesh point. That shows that the kernel allows it, and not that a card's firmware does.
