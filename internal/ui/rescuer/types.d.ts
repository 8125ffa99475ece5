// The bodies of the HTTP API, as openapi.yaml defines them, and the types that the pages' modules share.

interface Position { latitude: number; longitude: number; uncertainty_m?: number }

interface Contact {
  id: string;
  address: string;
  callsign: string;
  team?: string;
  command_post?: boolean;
  phone?: boolean;
  handheld?: string;
}

interface Status extends Contact {
  position?: Position;
  handheld_position?: Position;
  drones: string[];
  mission?: string;
  scan_core_count?: number;
  gateway?: Contact;
  nearby_count?: number;
  carried_count?: number;
  inbox_cursor: number;
  inbox_read_cursor: number;
  recovering?: boolean;
  revoked?: boolean;
  faults?: Record<string, string>;
}

interface PositionReport extends Contact { position?: Position; age_ms: number; contact_age_ms?: number }
interface Phone { callsign: string; address: string; paired_at: string }

interface Content<Data = any> { content_type?: string; text?: string; data?: Data; bytes?: string; attachment?: string; original_size?: string; urgent?: boolean }

interface Delivery<Data = any> extends Content<Data> {
  data: Data;
  content_type: string;
  id: string;
  cursor: number;
  from: Contact;
  to?: Contact[];
  flag?: "late" | "early" | "maybe_repeat";
  was_early?: boolean;
  maybe_repeat?: boolean;
  resend_of?: string;
  channel?: string;
  sent_at: string;
  received_at: string;
}

/** An entry of the outbox. One that the handheld has not accepted yet has `to` and no recipients. */
interface Message<Data = any> extends Content<Data> {
  id: string;
  state: "pending" | "rejected" | "queued" | "stored" | "delivered";
  sent_at: string;
  to?: string[];
  /** The maydays that a cancellation ends. */
  known_mayday_ids?: string[];
  /** Its bytes are in IndexedDB. */
  has_file?: boolean;
  /** It is lost if the page is closed. */
  is_unsaved?: boolean;
  explanation?: string;
  channel?: string;
  recipients?: Contact[];
  recipient_count?: number;
  undelivered?: Contact[];
  undelivered_count?: number;
  carriers?: Contact[];
  revoked?: Contact[];
  phones?: (Contact & { state: "unconfirmed" | "not_paired" | "received" })[];
}

interface Mayday { cancel?: boolean; except?: string[]; text?: string; position?: Position; position_source?: string }
interface Person { confidence: number; probability?: number; frame?: number; position?: Position; camera?: Position; repeat?: boolean; picture?: string; track?: { best_s: number; job_id?: string } }
interface Point { x: number; y: number }
interface Sender { sender: string; address: string; callsign: string; handheld?: string; team?: string }

interface Sighting extends Sender {
  job_id: string;
  image_name?: string;
  batch?: string;
  detection_count: number;
  position?: Position;
  position_source?: string;
  warnings?: string[];
  people: Person[];
  thumbnail_attachment?: string;
  crops_attachment?: string;
  crop_count?: number;
  captured_at?: string;
  sent_at: string;
  withdrawn_at?: string;
}

interface Handling { status: string; verdict?: string; assignee?: string; assignee_address?: string }
interface IncidentAction extends Handling { message_id: string; callsign: string; operator?: string; text?: string; sent_at: string }
interface Briefing { message_id: string; subject: string; position?: Position; position_source?: string; sender_position?: Position; end_state?: string }
interface Batch { id: string; incident_count: number; open_count: number; likely_count: number; probability: number; revision: number }

interface Incident extends Sender, Handling {
  id: string;
  kind: "mayday" | "survivor" | "marker" | "sector" | "message" | "reference";
  state: string;
  briefing?: Briefing;
  position?: Position;
  at?: Point;
  position_source?: string;
  position_at?: string;
  sender_position?: Position;
  sender_start?: Position;
  name?: string;
  text?: string;
  latest_text?: string;
  marker?: { uid?: string; cot_type?: string; outline?: Outline; operator?: string; stale_at?: string; archived?: boolean; fields?: Record<string, string>; patients?: Record<string, string>[] };
  detection_count?: number;
  probability?: number;
  rank?: number;
  warnings?: string[];
  maydays?: { sent_at: string; received_at: string }[];
  sightings?: Sighting[];
  actions?: IncidentAction[];
  message_ids?: string[];
  sent_at: string;
  received_at: string;
  ended_at?: string;
  removed_by?: { callsign: string; handheld?: string; operator?: string };
  cursor: number;
  revision: number;
  batch?: Batch;
}

/** Each corner is a longitude and a latitude. */
type Outline = [number, number][];
interface TaskMarker { uid: string; deleted?: boolean; version?: number; position?: Position; outline?: Outline; remarks?: string }
interface TaskStep { message_id: string; state: string; callsign: string; handheld?: string; operator?: string; sent_at: string }

interface Task {
  id: string;
  incident_id: string;
  kind: string;
  title: string;
  text?: string;
  assignee: string;
  assignee_address: string;
  marker?: TaskMarker;
  state: string;
  outdated?: boolean;
  released?: boolean;
  steps: TaskStep[];
  /** This handheld has sent the deciding answer, and no command post has confirmed it. */
  answer_pending?: boolean;
}

interface Totals { open_survivor_count: number; unreviewed_count: number; likely_count: number; likely_cursor: number; alarm_probability: number }
interface Alerts extends Totals { maydays: Incident[]; answered: Incident[]; casevacs?: Incident[]; change_count: number; faults?: string[]; partial?: boolean }

interface Detection extends Person { x_min: number; y_min: number; x_max: number; y_max: number }

interface Video {
  batch: string;
  id: string;
  state: "scanning" | "finished";
  name: string;
  submitted_by?: string;
  submitted_at: string;
  duration_s: number;
  progress_s: number;
  finding?: string;
  summary?: string;
  withdrawn?: boolean;
  result?: Scan;
  gaps?: { start_s: number; end_s: number; reason: string }[];
  error?: string;
}

interface Scan {
  width: number;
  height: number;
  detections: Detection[];
  verdict?: string;
  frame_count?: number;
  resolution_m?: number;
  position?: Position;
  warnings?: string[];
}

interface Job {
  batch?: string;
  id: string;
  state: "pending" | "accepted" | "succeeded" | "refused" | "failed" | "unknown";
  finding?: "people" | "nobody" | "hot_spots" | "no_hot_spots" | "not_scanned";
  explanation: string;
  kind: string;
  name?: string;
  reason?: string;
  submitted_at: string;
  allow_late: boolean;
  local?: boolean;
  urgent: boolean;
  late: boolean;
  result?: Scan;
  retried_as?: string;
  report_message_id?: string;
  report?: { state: string; explanation: string };
  report_withdrawn?: boolean;
  correction?: { state: string; drone: string; result?: Job["result"] };
}

interface JobSummary { total: number; states: Record<string, number>; findings: Record<string, number>; withdrawn_count?: number }

interface Pairing {
  callsign: string;
  url: string;
  qr_code: string;
  certificate_qr_code?: string;
  certificate_sha256?: string;
}

/** A position on the canvas, in CSS pixels. */
type Pixel = [number, number];
interface Bounds { left: number; right: number; bottom: number; top: number }
interface SearchedGround { image: HTMLImageElement; has_ground: boolean; bounds: Bounds; searched_m2: number; weak_m2: number; gap_m2: number }

interface TileMap {
  id: string;
  attribution?: string;
  min_zoom: number;
  max_zoom: number;
  tile_pixels: number;
  bounds: { west: number; south: number; east: number; north: number };
}

/** The legend shows symbol. The map draws glyph, which defaults to symbol, within a circle or a polygon of cornerCount corners. */
interface MapStyle { color: string; label: string; symbol: string; glyph?: string; cornerCount?: number }
interface MapArea { outline: Outline; color: string; position?: Position; label?: string; isSelected?: boolean }
/** A doubtful feature is drawn hollow: its position is old or somebody else's, or it is not sent. */
interface MapFeature { position?: Position; style: MapStyle; label?: string; isDoubtful?: boolean; incident?: Incident; createDetails?: () => Children }

/** The CSS class and the text of a state. */
interface Label { style: string; text: string }

interface VirtualNode { tag: string; key?: string; attributes: Record<string, unknown>; children: Children[] }
type Children = VirtualNode | string | false | 0 | null | undefined | Children[];
type Attributes = Record<string, string | number | boolean | undefined | Record<string, string> | ((event: any) => unknown)>;

interface Navigator { audioSession?: { type: string } }
