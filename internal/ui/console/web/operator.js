// The name that this browser's actions carry. Nothing verifies it.

import { getInput } from "/assets/dom.js";
import { state } from "/assets/state.js";

const STORAGE_KEY = "swarmnet.console.operator";
const input = getInput("operator");

function loadOperator() {
  state.operator = input.value = localStorage.getItem(STORAGE_KEY) ?? "";
}

input.addEventListener("input", () => {
  state.operator = input.value.trim();
  localStorage.setItem(STORAGE_KEY, state.operator);
});
addEventListener("storage", ({ key }) => key === STORAGE_KEY && loadOperator());
loadOperator();
