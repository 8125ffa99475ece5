# Handhelds that reach the drones only through others, while those relays fail and every kind of disk is lost.
seed: 4103
duration_s: 60
drain_s: 120
area: {width_m: 2400, height_m: 1800}
command_post: {at: [1800, 1300]}
drones:
  - {name: fleet, count: 6, pattern: patrol}
handhelds:
  - {name: outside, count: 4, placement: {kind: point, at: [1800, 1300], radius_m: 300}, walk_mps: 1}
  - {name: door, count: 2, placement: {kind: point, at: [500, 500], radius_m: 15}, walk_mps: 0}
  - {name: steady, count: 3, drone_loss_db: 100, placement: {kind: point, at: [590, 500], radius_m: 20}, walk_mps: 0}
  - {name: restarted, count: 2, drone_loss_db: 100, placement: {kind: point, at: [590, 500], radius_m: 20}, walk_mps: 0}
  - {name: wiped, count: 2, drone_loss_db: 100, placement: {kind: point, at: [690, 500], radius_m: 15}, walk_mps: 0}
  - {name: rolled-back, count: 2, drone_loss_db: 100, placement: {kind: point, at: [690, 500], radius_m: 15}, walk_mps: 0}
  - {name: deep, count: 2, drone_loss_db: 100, placement: {kind: point, at: [790, 500], radius_m: 10}, walk_mps: 0}
jobs:
  size_kb: [{value: 20, share: 1}]
  phases: [{from_s: 0, per_s: 1}]
messages:
  phases: [{from_s: 0, per_s: 15}]
  maydays: [{from_s: 0, per_s: 0.3}]
radio:
  wifi: {profile: three_radio}
events:
  - {at_s: 3, every_s: 9, kind: pause, drone: {nearest_to: [500, 500]}, for_s: 1.3}
  - {at_s: 6, kind: handhelds_offline, group: door, for_s: 14}
  - {at_s: 9, every_s: 17, kind: kill_handhelds, group: restarted, for_s: 1.5, disk: same}
  - {at_s: 15, kind: kill_handhelds, group: wiped, for_s: 2, disk: empty}
  - {at_s: 24, kind: kill, drone: {nearest_to: [500, 500]}, label: wiped-drone}
  - {at_s: 25, kind: restart, drone: wiped-drone, disk: empty}
  - {at_s: 30, kind: kill_handhelds, group: rolled-back, for_s: 1, disk: stale, stale_by_s: 6}
  - {at_s: 36, kind: kill_handhelds, group: door, for_s: 8, disk: same}
  - {at_s: 50, kind: kill, drone: {random: 3}, label: power-cut}
  - {at_s: 51, kind: restart, drone: power-cut, disk: same}
