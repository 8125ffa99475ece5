# wifi.yaml with only what Linux allows on 802.11s in the United States (docs/radios.md): the channels and powers that
# "swarmnet plan" takes from wireless-regdb, no access channel with radar detection, and the driver's contention windows.
extends: ../wifi.yaml
radio:
  wifi:
    profile: ""
    channels:
      - {role: access, numbers: [1], eirp_dbm: 30}
      - {role: access, numbers: [6], eirp_dbm: 30}
      - {role: access, numbers: [11], eirp_dbm: 30}
      - {role: access, numbers: [36], eirp_dbm: 23}
      - {role: access, numbers: [40], eirp_dbm: 23}
      - {role: access, numbers: [44], eirp_dbm: 23}
      - {role: access, numbers: [48], eirp_dbm: 23}
      - {role: mesh, numbers: [149, 153, 157, 161], eirp_dbm: 30}
      - {role: third, numbers: [100, 104, 108, 112], eirp_dbm: 24, radar: true}
tuning:
  wifi: {disable_contention_windows: true}
