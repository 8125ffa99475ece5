// The bodies of the console's API. The rescuer page's types.d.ts has the types that they build on.

interface Cluster { id: string; kind: string; at: Point; count: number; probability: number }

interface Share { area_m2: number; searched_m2: number; weak_m2: number }

interface Finding { kind: string; text: string; names?: string; at?: Point; position?: Position; radius_m: number; handheld_count: number; age_s: number }

interface Drone {
  id: string;
  at: Point | null;
  velocity: Point;
  age_s: number;
  state: string;
  utilization: number;
  held_job_count: number;
  held_message_count: number;
  handheld_count: number;
  battery_percent?: number;
  free_store_mib: number;
  core_count: number;
  is_fixed?: boolean;
  version: string;
  faults?: string;
}

type Sample = { time_ms: number } & Record<string, number | null | undefined>;

interface MapView extends Totals {
  time: string;
  origin: Position;
  command_post: Point | null;
  handheld_id: string;
  heard_drone_count: number;
  is_collecting: boolean;
  drone_count: number;
  handheld_count: number;
  contact_count: number;
  recent_duration_s: number;
  recent_job_count: number;
  on_time_job_count: number;
  interval_s: number;
  budget_bytes_per_s: number;
  reach_m: number;
  incident_revision: number;
  footprint_count: number;
  pinned: Incident[];
  omitted_message_count: number;
  has_testbed: boolean;
  drones: Drone[];
  unheard_drones: string[];
  links: [first: number, second: number, lifetimeSeconds: number][];
  handhelds: [index: number, x: number, y: number, ageSeconds: number, coverage: number][];
  findings: Finding[];
  advice: Finding[];
  samples: Sample[];
}
