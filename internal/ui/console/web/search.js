// Finds a rescuer, a team or a drone by name, and says where it is.

import { projectPosition, unprojectPoint } from "/assets/atlas.js";
import { openConversation } from "/assets/chat.js";
import { TEAM_PREFIX, foldText, getTitle, listContacts, searchAddresses } from "/assets/contacts.js";
import { createNode, getElement, getInput, render } from "/assets/dom.js";
import { formatAge, formatCount, joinParts } from "/assets/format.js";
import { getPositionAgeSeconds } from "/assets/handheld.js";
import { onChange, scheduleRender, state } from "/assets/state.js";
import { createCoordinates } from "/assets/widgets.js";
import { describeDrone, formatPhoneContact, formatSender } from "./format.js";
import { map } from "./map.js";
import { COVERAGE_CLASSES } from "./style.js";
import { getAgeSeconds, getViewAgeSeconds, isCurrent, swarm } from "./swarm.js";

const RESULT_LIMIT = 8;
const input = getInput("search");

/** @param {MapView} view @param {string} title @param {Position | undefined} position @param {string[]} lines */
function createResult(view, title, position, lines, address = "") {
  const showOnMap = () => {
    if (position) map.focus(projectPosition(view.origin, position));
    map.reveal();
  };
  const writeMessage = () => {
    input.value = "";
    openConversation(address);
  };
  return createNode("article.entry", { key: address || title },
    createNode("div.row", {},
      createNode("button.link.grow", { click: showOnMap }, title),
      address && createNode("button.small", { click: writeMessage }, "Message")),
    !address.startsWith(TEAM_PREFIX) && createCoordinates(position),
    lines.map((line) => createNode("p.muted", {}, line)));
}

/** @typedef {{position: Position, ageSeconds: number, source: string}} Fix */

/** Returns the position that a person's open mayday states. @param {MapView} view @param {Contact} contact @returns {Fix[]} */
function listMaydayFixes(view, { address }) {
  return view.pinned.flatMap((incident) => (incident.kind === "mayday" && incident.address === address && incident.position && !incident.position_source && !incident.sender_position
    ? [{ position: incident.position, ageSeconds: getAgeSeconds((incident.maydays?.at(-1) ?? incident).sent_at), source: "position in the mayday" }] : []));
}

/** Returns a person's newest position. That of a phone's handheld counts only if there is no other. @param {MapView} view @param {Contact} contact */
function locateRescuer(view, contact) {
  const heard = view.handhelds.find(([index]) => `h${index}` === contact.id);
  const report = state.positions.find(({ address }) => address === contact.address);
  const fixes = listMaydayFixes(view, contact);
  if (report?.position) fixes.push({ position: report.position, ageSeconds: getPositionAgeSeconds(report), source: "position" });
  if (heard && !(contact.phone && fixes.length)) {
    const source = contact.phone ? `position of handheld ${contact.handheld}` : "position";
    fixes.push({ position: unprojectPoint(view.origin, { x: heard[1], y: heard[2] }), ageSeconds: heard[3] + getViewAgeSeconds(), source });
  }
  const [newest] = fixes.sort((a, b) => a.ageSeconds - b.ageSeconds);
  const contactText = joinParts(contact.phone && formatPhoneContact(report), heard && isCurrent() && `handheld ${COVERAGE_CLASSES[heard[4]].label}`);
  return { position: newest?.position, text: joinParts(contactText, newest ? `${newest.source} from ${formatAge(newest.ageSeconds)}` : "No position has been reported") };
}

/** A team's result is followed by its members. @param {MapView} view @param {string} query */
function createRescuerResults(view, query) {
  const contacts = listContacts();
  const addresses = searchAddresses(query).filter((address) => address !== "all").slice(0, RESULT_LIMIT);
  /** @param {string} address */
  const listMembers = (address) => contacts.filter((contact) => contact.address === address || TEAM_PREFIX + contact.team === address);
  const expanded = addresses.flatMap((address, index) => [address, ...(index === 0 ? listMembers(address).map((member) => member.address) : [])]);
  return [...new Set(expanded)].map((address) => {
    const members = listMembers(address);
    const locations = members.map((member) => locateRescuer(view, member));
    const position = locations.find((location) => location.position)?.position;
    return address.startsWith(TEAM_PREFIX)
      ? createResult(view, getTitle(address), position, [formatCount(members.length, "member")], address)
      : createResult(view, formatSender(members[0]), position, [locations[0].text], address);
  });
}

/** @param {MapView} view @param {string} query */
function createDroneResults(view, query) {
  /** @param {string} id */
  const isMatch = (id) => [id, `drone${id}`, `drone${id.slice(1)}`].includes(foldText(query));
  return [
    view.drones.filter(({ id }) => isMatch(id)).map((drone) => (
      createResult(view, `Drone ${drone.id}`, drone.at ? unprojectPoint(view.origin, drone.at) : undefined, describeDrone(drone)))),
    view.unheard_drones.filter(isMatch).map((id) => createResult(view, `Drone ${id}`, undefined, ["never reported"])),
  ];
}

input.addEventListener("input", scheduleRender);
onChange(() => {
  const [query, results] = [input.value.trim(), getElement("search-results")];
  results.hidden = !query;
  results.dataset.empty = state.contacts.length ? "No rescuer, team or drone has that name." : "Not known: no data.";
  render(results, query && swarm.view && [createDroneResults(swarm.view, query), createRescuerResults(swarm.view, query)]);
});
