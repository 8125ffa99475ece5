// The heights of the pinned groups, and which of their cards are on the screen.

import { getElement } from "/assets/dom.js";

// A longer first card scrolls within its group.
const MAX_CARD_HEIGHT_SHARE = 0.3;
// Of the maydays in progress, the first title suffices.
const HANDLED_HEIGHT_PIXELS = 30;
const TOLERANCE_PIXELS = 1;

/** Gives each group the height of its whole first card, however many cards and groups there are. */
export function reserveFirstCards() {
  const pinned = getElement("pinned");
  const heights = [...pinned.children].map(({ children: [heading, list] }) => {
    const cardHeight = list.id === "handled-maydays" ? HANDLED_HEIGHT_PIXELS : list.children[0].getBoundingClientRect().height;
    return Math.ceil(list.getBoundingClientRect().top - heading.getBoundingClientRect().top + Math.min(cardHeight, MAX_CARD_HEIGHT_SHARE * innerHeight));
  });
  const { rowGap, paddingTop, paddingBottom } = getComputedStyle(pinned);
  pinned.style.gridTemplateRows = heights.map((height) => `minmax(${height}px, auto)`).join(" ");
  pinned.style.setProperty("--reserved-height", `calc(${heights.reduce((sum, height) => sum + height, 0)}px + ${heights.length - 1} * ${rowGap} + ${paddingTop} + ${paddingBottom})`);
}

/** Reports whether card is on the screen from its top, and either whole or as far as its group has room. @param {Element} card */
export function isCardVisible(card) {
  const [box, list, area] = [card, card.parentElement ?? card, getElement("pinned")].map((element) => element.getBoundingClientRect());
  return !document.hidden && box.top + TOLERANCE_PIXELS >= Math.max(0, list.top, area.top)
    && box.top + Math.min(box.height, list.height) - TOLERANCE_PIXELS <= Math.min(innerHeight, list.bottom, area.bottom);
}
