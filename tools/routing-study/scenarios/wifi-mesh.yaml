# The drones and radios of wifi.yaml with almost no handhelds, for -mesh.
extends: ../../../scenarios/peak.yaml
handhelds:
  - {name: staff, count: 2, placement: {kind: point, at: [3000, 4000], radius_m: 80}, walk_mps: 0.2}
radio:
  wifi: {profile: three_radio}
  drone: {blockages_per_minute: 1.5}
