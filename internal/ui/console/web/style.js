// The colors and names that the map, its legend and the lists share.

// Ascending by minimum predicted lifetime. Hue and brightness both change, for color-blind readers.
export const LINK_CLASSES = [
  { minimumSeconds: 0, color: "#ff5c66", label: "under 5 s" },
  { minimumSeconds: 5, color: "#ffb547", label: "5 to 20 s" },
  { minimumSeconds: 20, color: "#5fd0c0", label: "20 to 40 s" },
  { minimumSeconds: 40, color: "#3a76b8", label: "over 40 s" },
];

// Indexed by the coverage value of a handheld.
export const COVERAGE_CLASSES = [
  { color: "#a9bccf", label: "in contact", isInContact: true },
  { color: "#e6d86a", label: "linked to one drone only", isInContact: true },
  { color: "#ff5c66", label: "out of contact" },
  { color: "#b48cff", label: "behind a partition" },
];

export const PHONE_STATES = {
  connected: { color: "#a9bccf", label: "phone, connected", symbol: "○" },
  silent: { color: "#ff5c66", label: "phone, not connected", symbol: "○" },
};

/** @type {Record<string, {color: string, label: string, isFresh?: boolean}>} */
export const DRONE_STATES = {
  reporting: { color: "#ffffff", label: "reporting", isFresh: true },
  overloaded: { color: "#ff8a2b", label: "overloaded", isFresh: true },
  draining: { color: "#7fb7ff", label: "handing over", isFresh: true },
  landed: { color: "#5d6c7d", label: "landed" },
  silent: { color: "#ff5c66", label: "silent" },
  cut_off: { color: "#b48cff", label: "cut off" },
};

/** @type {Record<string, string>} */
export const FINDING_COLORS = { partition: "#b48cff", gap: "#ff5c66", overload: "#ff8a2b", silent: "#ff5c66", fault: "#ffb547", unheard: "#93a4b8" };
export const ADVICE_COLOR = "#5ee7ff";
export const MUTED_COLOR = "#93a4b8";
