# Configuration of `swarmnet drone`. deployment.md describes every key.
mission_directory: mission
data_directory: /var/lib/swarmnet
radio:
  mesh_interfaces: [wlan0] # reaches other drones
  access_interfaces: [wlan0] # reaches handhelds
  # To let the drone choose its channels and power, replace these two keys and tuning; see radios.md:
  # wifi: {country: US, access: {interface: wlan0}, mesh: {interface: wlan1, channels: [149]}}
tuning:
  link: {equal_share_percent: 50} # for one radio; remove it if each mesh link has its own radio
autopilot:
  endpoint: serial:/dev/serial0:921600
  low_battery_percent: 25
# monitor: 127.0.0.1:9464
