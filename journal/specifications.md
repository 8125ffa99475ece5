# The code against its specifications

## Problem

The first comparison ([review.md](review.md)) knew Cursor-on-Target and server-sent events only from quotations, and called both
conformant. This one opened the sources and, where possible, ran the other side's own code. None of that code is in the repository.
Each fix has a test; the exceptions are the MAVLink heartbeat period and the token's directory sync.

## Cursor-on-Target and TAK

**Opened:** ATAK-CIV 4.6.0.5 (`commoncommo`'s streaming, message and contact code; the chat, emergency, marker, preference and
certificate importers; the MITRE and `takcot` schemas), the TLS and PKCS #12 code of 5.5.1, TAK Server 5.7 (`SubmissionService`,
`makeCert.sh`), and the package writers of taky and OpenTAKServer.

**Run:** commoncommo 4.6, built with OpenSSL 3.6, as two clients of `swarmnet up --tak`. The driver composed events as ATAK's Java
code does. `xmllint` accepted all 87 received events (seven types) under the base event schema.

The schema was never the problem. The mismatches were in what ATAK does:

| The source says | Before | After |
|---|---|---|
| `GeoChatService` builds one copy of a team chat per member, each with a new `time` | The idempotency key included `time`, so a team of ten received one message **9 times** | Once. `time` counts only for a chat with no message ID |
| The receive buffer is 65,536 bytes, and a larger event is discarded | A 40 KB text with quotes and line ends, 160 KB as XML, **never arrived** | It arrives truncated, with a note |
| The emergency tool's "Geo-fence Breached" has type `b-a-g` | Refused as an unknown type; **no mayday** | Relayed |
| `MarkerImporter` counts 1.5 × (`stale` − `start`) from the receipt, and a stale contact is deleted after 5 minutes | An hour-old position looked fresh after a reconnection. An absent team mate left the contact list | `start` gives the remaining lifetime, and contacts repeat every minute |
| TAK Server takes a connection's UID from its first position | Any later position replaced the rescuer's own, and the address of direct chat | Other UIDs are markers |

The first three were reproduced with commoncommo; the last two come from reading.

Conformant: framing at `</event>` with no bytes before the next declaration; the pong, which commoncommo requests after 15 s of
silence and needs within 25 s; staying with XML when the server offers no protobuf; time formats; the GeoChat, receipt, emergency
and deletion fields.

Wrong guesses: that chat to another team's color would go to the wrong people (ATAK locks those rooms), and that replayed markers
had the contacts' lifetime fault (ATAK never expires a marker with `archive`).

Left alone: every relayed marker has `archive`, so ATAK ignores its stale time. A deletion without `__forcedelete`, which ATAK treats
as "stale", is relayed as a deletion. The `takcot` detail schemas were read but not used for validation: they type a callsign as
`NMTOKEN`, which forbids the spaces that real ones have, and `link.xsd` is not well-formed.

### A credential for the TAK port

| Option | Finding |
|---|---|
| The `<auth>` message over TCP | commoncommo builds it only for TLS connections |
| `<auth>` over TLS | The device still needs a trust store, and then a typed password too |
| Certificate enrollment | A second HTTPS port and a password |
| **TLS with a client certificate in a data package** | One file to import. Chosen |

- commoncommo verifies the server's leaf against the trust store, with dates and without the host name, and sends only its own leaf.
  So the authority signs both leaves, and they are valid from 2000 to 2099.
- Only the authority is stored. Each start issues new leaves, so an address change needs no migration.
- TLS became the default although that breaks existing connections, because the old default gave away a rescuer's messages. A TCP
  client gets a chat notice with the upgrade step, which commoncommo received.
- node-cot refused the first manifest, because it requires a parameter on each entry.

Not verified: the import dialogs of the three applications. WinTAK and iTAK have no public source.

## Server-sent events

**Opened:** section 9.2 of the HTML standard, in an older build; the current source file could not be obtained. Compared: status and
media type, field syntax, dispatch at a blank line, the last event ID, `retry`, comments, and the rule that any status but 200
ends an `EventSource` for good. No mismatch: a resuming client gets its 200 before the server calls anything that can fail. The
page's parser handles only the subset that the server writes, and says so. The Go client polls and has no parser.

## TIFF

**Opened:** `golang.org/x/image/tiff` 0.49 and the descriptions of several converters of DJI's radiometric JPEG. The text of TIFF 6.0
was not found, so libtiff 4.7.2 served as the reference: `tiffcp` and ImageMagick wrote one camera image in 79 variants, and
each decoded frame had to correlate with the original above 0.9999. Before, 25 did; now 62 do, and 17 get an error with the cause.

| Variant | Before | After |
|---|---|---|
| No `PhotometricInterpretation` | **Inverted without a message** | Black is zero |
| `FillOrder` 2 | **Noise without a message** | Error |
| A thumbnail as the first page | The thumbnail was scanned | The first full page |
| Signed 16- and 32-bit, unsigned 32-bit, 32- and 64-bit floating point, with all three predictors | Refused, although converters write temperatures so | Read |
| Unsorted tags | Refused | Read |
| BigTIFF, separate planes | "Not TIFF", "not enough pixel data" | Errors that name them |
| Strips that claim the same bytes many times | Decompressed each time | Error |

Both byte orders, WhiteIsZero, tiles, LZW, Deflate, PackBits and the horizontal predictor were right. Orientation is ignored, as
documented. Still refused: 14-bit packing, 16-bit floating point, gray with alpha, and JPEG or Zstandard compression.

The library still does all decompression: it gets a directory that describes a 32-bit sample as one RGBA pixel. Temperatures are not
simply stretched to 16 bits, because `hotspot` takes one count as the least noise, and steps of 0.1 °C would become false alarms.
One count is the smallest step between neighbors. The 16-bit and floating-point files of the camera image gave the same 11 hot spots.

A wrong guess: seven signed files failed at first, because ImageMagick labels unsigned values as signed without converting them. They
passed once the values fitted 15 bits.

## MAVLink

**Opened:** `common.xml`, `standard.xml`, `minimal.xml`, `ardupilotmega.xml`, the mission and heartbeat protocols of the developer
guide, PX4's `mavlink_mission.cpp`, ArduPilot's `MissionItemProtocol.cpp`, and gomavlib 3.3.5. No autopilot was run.

| The source says | Before | After |
|---|---|---|
| PX4 warns the pilot of a message from outside the current transfer | A ground station's `MISSION_COUNT` made the drone request items too | It only listens |
| PX4 ignores `MISSION_SET_CURRENT` during a download | A download every minute, even with a mission ID | Once for each ID |
| A client that gives up must cancel | It went silent | `MAV_MISSION_OPERATION_CANCELLED` |
| Heartbeats are usually at 1 Hz, with a timeout after four or five | gomavlib's default of one in 5 s | 1 Hz |
| `NAV_ROI` has a position but is no destination; two ArduPilot maneuvers lie above `NAV_LAST`; `NAV_ARC_WAYPOINT` is a destination | The predicted path went to the ROI and ignored the maneuvers; an imported plan skipped the arc | Fixed |

Conformant: units, axes, frames, the invalid markers of position and battery, and ArduPilot's mode numbers. Left alone:
`autocontinue` is ignored, which can only make a prediction too early.

## Noise

**Opened:** revision 34 (sections 9.3, 11.4 and 14) and flynn/noise 1.1.0. No mismatch. The link's own key agreement, cipher and nonce
layout reproduce the library's four `Noise_NNpsk0_25519_AESGCM_SHA256` vectors, transport messages included. A retransmitted
handshake message is the same bytes, so no ephemeral key encrypts twice. A nonce enters the replay window only after decryption.

## fdatasync and directory sync

**Opened:** `fsync(2)`, renameio 2.0.2, and each file write outside the testbed. The store is right.

| Mismatch | Fix |
|---|---|
| renameio syncs the file and not the directory, so a power loss could replace an API token that was already in use | `secretfile.Write` syncs both |
| A bulletin was written in place. A partial one made the mission directory unloadable, and a retry kept it | Atomic replacement |
