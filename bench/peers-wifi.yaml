# peers.yaml on the Wi-Fi radios of wifi.yaml, with jobs only.
extends: peers.yaml
duration_s: 30
messages: {phases: []}
radio:
  wifi: {profile: three_radio}
  drone: {blockages_per_minute: 1.5}
