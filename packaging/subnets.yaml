# The IPv4 subnet of each radio interface that drone.yaml and handheld.yaml name. `swarmnet export` numbers the
# drones up from its first address, and the handhelds down from its last. An interface that is not listed here
# gets no address from swarmnet.
subnets:
  - {interface: wlan0, prefix: 172.20.0.0/16}
  - {interface: wlan1, prefix: 172.21.0.0/16}
  - {interface: wlan2, prefix: 172.22.0.0/16}
