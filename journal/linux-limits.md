# The capacity with only what Linux allows

**Problem.** The profile `three_radio` has [advantages that field mode lacks](field-radios.md#what-linux-does-not-offer), and no figure said what they are worth.

`scenarios/variants/wifi-linux.yaml` removes those that the model can express:

| | `wifi.yaml` | `wifi-linux.yaml` |
|---|---|---|
| Access channels | 11, four with radar detection | 7 |
| A drone's power on channels 36 to 48; a handheld's | 23 dBm; 23 dBm | 17 dBm; 20 dBm |
| Mesh; third radio | 27 dBm; 24 dBm | 24 dBm; 18 dBm |
| Contention windows | The node's, up to 1,023 slots | The driver's |

The channels are those that `swarmnet plan` writes for three radios in the United States. No key could keep the driver's windows, since `min_window_slots` sets one category, so `tuning.wifi.disable_contention_windows` is new.
The variant still has no 802.11 beacons and no peering frames, its settings change at once, and each packet has its own signal level.
