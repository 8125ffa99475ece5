# Small computers: the cipher, idle wake-ups, one message at a time and exports

All times are from a loaded x86 host. No ARM computer was available.

## ChaCha20-Poly1305

A Raspberry Pi 4 has no AES instructions, so AES-GCM is slow there and does not run in constant time.

| Packet | Measure | Software AES-GCM | ChaCha20-Poly1305 | AES-GCM with instructions |
|---|---|---|---|---|
| 1,356 bytes | arm64 instructions, counted under QEMU | 208,387 | 18,244 | |
| 64 bytes | The same | 16,568 | 3,481 | |
| 1,356 bytes | Sealing and opening on x86, µs | 49 | 2.8 | 1.2 |

A link session uses AES only if both ends report the instructions, in one byte of the handshake. Beacons and relayed datagrams have no negotiation, so they always use ChaCha20, which costs a fast computer 1.6 µs.
Stored messages and pictures keep AES, since old copies must stay readable.

That byte changed the timing of every simulation, and exposed a fault of admission. A drone reserves capacity for an infrequent requester only after it has refused that one, but the requester asked another drone in each round. It now asks the first one again.

## An idle handheld

With five drones and 17 handhelds in field mode:

| Change | Wake-ups per second | Cores |
|---|---|---|
| Before | 273 | 0.009 to 0.010 |
| The loop parks in the Go scheduler, so the runtime's monitor thread sleeps too | 186 | |
| A socket filter drops the beacons that the handheld ignores | 109 | 0.0045 |
| The same program later, on two rescuers' handhelds in three runs | 89 to 105 | 0.0042 to 0.0057 |
| The check for a suspend reads its clocks with raw system calls, which do not wake the monitor thread | 85 to 87 | 0.0046 to 0.0049 |
| Interfaces are listed after a notice of the kernel, instead of every second | 64 to 69 | 0.0034 to 0.0045 |

The target of 50 was missed. The loop turns 39 times a second, half of them for the drones' beacons and most others for the idle tick of 50 ms, on which timers of every layer rely.
Each turn now wakes one thread. The other 27 wake-ups follow two tasks that run once a second, the store's check of its files and the reading of `bulletins/`: while a goroutine is in a system call, the monitor thread wakes every 20 µs.
The store's check was left as it is, because it finds damage. These radios have no nl80211. With it, a handheld also reads signal levels ten times a second, which was not measured.

## One message at a time

A client that waited for each message also waited for the store's sync interval. Such a message is now synced at once.

| Client | Before, messages per second | After |
|---|---|---|
| One connection, 200 bytes | 62 | 277 |
| One connection, 20 KB | 62 | 229 |
| 16 connections | 852, with 0.07 syncs each | 1,224, with 0.27 |

## Exports

Every export had its own copy of the list of members, so their size grew with the square of the devices. With hard links, 2,500 devices take 60 MB instead of 528, and 20,000 take 494 MB and 20 s.
