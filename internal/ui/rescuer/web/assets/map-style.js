// The colors and symbols that the maps of both pages share.

export const BACKGROUND_COLOR = "#06090d";

/** @type {Record<string, MapStyle>} */
export const INCIDENT_KINDS = {
  mayday: { color: "#ff3b47", label: "mayday", symbol: "!" },
  message: { color: "#ffb547", label: "urgent message", symbol: "!" },
  survivor: { color: "#4ade80", label: "likely or confirmed finding", symbol: "✚" },
  unlikely: { color: "#8f9a6b", label: "less probable finding", symbol: "?" },
  hazard: { color: "#ffd400", label: "hazard", symbol: "▲", glyph: "!", cornerCount: 3 },
  marker: { color: "#7fb7ff", label: "marker", symbol: "◆", glyph: "", cornerCount: 4 },
  sector: { color: "#5ee7ff", label: "sector", symbol: "▢" },
};

export const [ASSIGNED_COLOR, DONE_COLOR] = ["#ff7bf0", "#ffffff"];

export const SEARCH_CLASSES = [
  { color: "#2f7a4d", label: "seen well" },
  { color: "#8f8430", label: "seen poorly" },
  { color: "#584c85", label: "in view, not searched" },
  { color: "#ff8a2b", label: "gap between scans" },
];
