# `wifi.yaml` on real processes

**Question.** Does `wifi.yaml` carry on real processes at full size what it carries in the simulator? One host of 32 cores cannot say: [`peak.yaml` with real images already saturates it](../docs/performance.md#on-a-saturated-host),
and the 13 channels of the air need about one core each on top. The simulator also gives all drones the same clock and charges no processor time, and slots of airtime depend on both.
