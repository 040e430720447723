// @ts-check
// The buttons that choose a view. The style sheet shows the cards whose `data-views` name it.

import { find } from "./dom.js";
import { openObjects } from "./objects.js";

/** @type {NodeListOf<HTMLButtonElement>} */
const buttons = document.querySelectorAll("nav button");

for (const button of buttons) button.onclick = () => showView(button.value);

/** @param {string} view */
export function showView(view) {
  find("main").dataset.view = view;
  for (const button of buttons) button.ariaPressed = String(button.value === view);
  if (view === "objects") openObjects();
}
