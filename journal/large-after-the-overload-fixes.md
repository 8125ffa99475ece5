# Does `large.yaml` deliver every message again?

**Question.** On real processes, 843f9177 still lacked 26,000 messages 40 s after the load, where f8f3d34d delivered all. The fix of [short lags](bugs/bug-672-short-lag.md) should end that. One host cannot tell,
because the 1,000 drones and their handhelds need about 200 cores, and the simulator has no stalls of a hypervisor.
