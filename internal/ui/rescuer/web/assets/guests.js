// The outsiders who have written to a team. The handheld adds them to the team's messages, and the page only shows them.

import { formatQuery, requestJSON, sleep } from "./api.js";
import { TEAM_PREFIX } from "./contacts.js";
import { state } from "./state.js";
import { runAction } from "./widgets.js";

const RETRY_DELAY_MS = 1000;

const loaded = { address: "", cursor: -1, guests: /** @type {Contact[]} */ ([]) };

/** @param {string} address */
async function loadGuests(address) {
  const cursor = state.status.inbox_cursor;
  const roster = await requestJSON(`${state.basePath}/guests?${formatQuery({ team: address.slice(TEAM_PREFIX.length) })}`).catch(() => sleep(RETRY_DELAY_MS));
  if (roster) Object.assign(loaded, { address, cursor, guests: roster.contacts });
}

/** Returns the guests of a conversation, and requests them again after each change of the inbox. @param {string} address */
export function listGuests(address) {
  if (address.startsWith(TEAM_PREFIX) && (loaded.address !== address || loaded.cursor !== state.status.inbox_cursor)) runAction("load guests", () => loadGuests(address));
  return loaded.address === address ? loaded.guests : [];
}
