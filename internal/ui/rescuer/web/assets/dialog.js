// Questions and notices of both pages. The browser's own confirm() would stop the page's scripts, and with them the alarms.

import { createNode, render } from "./dom.js";
import { guardMovedButtons } from "./guard.js";

/** Resolves with the value of the pressed button, or "" after Escape. @param {string} text @param {VirtualNode[]} buttons @returns {Promise<string>} */
function showDialog(text, buttons) {
  const dialog = document.body.appendChild(document.createElement("dialog"));
  dialog.setAttribute("role", "alertdialog");
  dialog.setAttribute("aria-label", text);
  render(dialog, createNode("form", { method: "dialog" }, createNode("p.text", {}, text), buttons));
  dialog.showModal();
  guardMovedButtons();
  return new Promise((resolve) => dialog.addEventListener("close", () => {
    dialog.remove();
    resolve(dialog.returnValue);
  }));
}

/** @param {string} question */
export async function askConfirmation(question) {
  return (await showDialog(question, [createNode("button.primary.guarded", { value: "Yes" }, "Yes"), createNode("button", { autofocus: true }, "No")])) === "Yes";
}

/** @param {string} text */
export const showNotice = (text) => showDialog(text, [createNode("button.primary", {}, "OK")]);
