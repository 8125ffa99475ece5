# Configuration of `swarmnet handhelds`. deployment.md describes every key.
mission_directory: mission
data_directory: /var/lib/swarmnet
radio:
  access_interfaces: [wlan0] # reaches drones
  # If the drones choose their channels, replace that key; see radios.md:
  # wifi: {country: US, access: {interface: wlan0}}
gpsd: 127.0.0.1:2947
# A stationary device, such as a command post, has a position in place of gpsd:
# position: {latitude: -6.16, longitude: 35.75}
# To serve the team's phones over HTTPS, give the handheld's address on their network:
# api: {address: "192.168.42.1:8470"}
