// The visible part of a page. It lives in the browser's history, so that Back leaves a conversation or
// a picture and not the page.

import { scheduleRender } from "./state.js";

/** @typedef {{tab?: string, conversation?: string, overlay?: string, pane?: string, focus?: string, subject?: string}} Route */

/** @returns {Route} */
export const getRoute = () => history.state ?? {};

/** @param {Route} changes */
export function navigate(changes) {
  const route = { ...getRoute(), overlay: "", ...changes };
  if (JSON.stringify(route) !== JSON.stringify(getRoute())) history.pushState(route, "");
  scheduleRender();
}

/** Leaves a part of the route without a further history entry. @param {keyof Route} name */
export function leaveRoute(name) {
  history.replaceState({ ...getRoute(), [name]: "" }, "");
  scheduleRender();
}

addEventListener("popstate", scheduleRender);
addEventListener("keydown", ({ key }) => key === "Escape" && leaveRoute("overlay"));
