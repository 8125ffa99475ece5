// Names and searches the addresses of the mission: "all", "team:NAME" and those of the contacts.

import { formatName, formatTeam } from "./format.js";
import { memoize, state } from "./state.js";

export const TEAM_PREFIX = "team:";
const SEARCH_RESULT_LIMIT = 50;

/** Removes case, accents and separators, so that "Team 10" finds "team-10". @param {string} text */
export const foldText = (text) => text.normalize("NFKD").toLowerCase().replace(/[\p{M}\p{P}\p{Z}]/gu, "");

/** @type {() => Contact[]} returns the roster, and the phones of other handhelds that have reported a position */
export const listContacts = memoize(() => [state.positions, state.contacts], () => (
  [...new Map([...state.positions, ...state.contacts].map((contact) => [contact.address, contact])).values()]));

/** @param {Contact} contact */
const getContactTitle = (contact) => formatName(contact) + (contact.command_post && !contact.phone && !/command/i.test(contact.callsign) ? " (command post)" : "");

/** @param {string} address */
export function getTitle(address) {
  if (address === "all") return "All hands";
  if (address.startsWith(TEAM_PREFIX)) return formatTeam(address.slice(TEAM_PREFIX.length));
  const contact = state.contacts.find((candidate) => candidate.address === address);
  return contact ? getContactTitle(contact) : address.replace(/@(h\d+)$/, (_, id) => ` (${state.contacts.find((handheld) => handheld.address === id)?.callsign ?? id})`);
}

/** Returns the addresses whose title or ID contains query, exact matches first. @param {string} query */
export function searchAddresses(query) {
  const folded = foldText(query);
  const contacts = listContacts();
  const teams = new Set(contacts.flatMap(({ team }) => (team ? [team] : [])));
  const candidates = [
    ["all", "All hands", "all", "everybody", "everyone"],
    ...[...teams].map((team) => [TEAM_PREFIX + team, formatTeam(team), team]),
    ...contacts.map((contact) => [contact.address, contact.callsign, formatName(contact), contact.address, contact.command_post && !contact.phone ? "command post" : ""]),
  ];
  const [exact, partial] = /** @type {string[][]} */ ([[], []]);
  for (const [address, ...names] of candidates) {
    const foldedNames = names.map(foldText);
    if (foldedNames.includes(folded) && folded) exact.push(address);
    else if (foldedNames.some((name) => name.includes(folded))) partial.push(address);
  }
  return [...exact, ...partial].slice(0, SEARCH_RESULT_LIMIT);
}
