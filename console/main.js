// Signs in, finds out what the token may see, and keeps that much up to date.

import { everySecond, get, isSignedIn, signIn, signOut, takeTokenFromAddress } from "./api.js";
import { showContention } from "./contention.js";
import { element, find, plural, render } from "./dom.js";
import { suggestObject } from "./history.js";
import { watchMoney } from "./money.js";
import { showRates } from "./rates.js";
import { findDemo, showReplicas } from "./replicas.js";
import { showTraces } from "./timeline.js";

let hasLooked = false;

async function lookAtCluster() {
  let activity;
  try {
    activity = await get("v1/activity", { seconds: hasLooked ? 3 : 3600 });
  } catch (problem) {
    return handleProblem(problem);
  }
  if (!hasLooked) await findDemo();
  hasLooked = true;
  reveal("operator");
  find("main").classList.remove("stale");
  showHeader(activity.cluster);
  showReplicas(activity.cluster, showRates(activity));
  showTraces(activity.traces);
  showContention(activity);
  if (activity.sampled >= 20 && activity.hot.length) suggestObject(activity.hot[0].object);
}

/** Returns whether to go on looking. */
function handleProblem({ status, message }) {
  if (status === 401) {
    askForToken(message);
  } else if (status === 403) {
    find("main").hidden = false;
    showHealth("accent", "Only operators see the cluster itself");
  } else {
    find("main").classList.add("stale");
    showHealth("bad", message);
  }
  return status !== 401 && status !== 403;
}

function showHeader({ controllers, placement, link_delay_ms, nodes }) {
  const distance = link_delay_ms ? `, ${link_delay_ms} ms apart` : "";
  render(find("#shape"), `${plural(controllers, "controller")}, ${placement} in 3 regions${distance}`);
  const led = new Set(nodes.filter((node) => node.leader).map((node) => node.controller));
  const ready = nodes.filter((node) => node.ready).length;
  const leaderless = controllers + 1 - led.size;
  const count = `${ready} of ${nodes.length} replicas ready`;
  if (leaderless) showHealth("bad", `${count}, ${plural(leaderless, "group")} without a leader`);
  else showHealth(ready === nodes.length ? "good" : "warn", count);
}

function showHealth(tone, text) {
  render(find("#health"), element("span", { class: `pill ${tone}` }, text));
}

/** Only a courtesy: it is the node that refuses. */
function reveal(role) {
  if (!isSignedIn()) return;
  find("main").hidden = false;
  for (const card of document.querySelectorAll(`[data-needs=${role}]`)) card.hidden = false;
}

function askForToken(reason) {
  signOut();
  find("main").hidden = find("#sign-out").hidden = true;
  find("#sign-in").hidden = false;
  render(find("#health"));
  render(find("#sign-in [role=alert]"), reason);
  find("#sign-in input").focus();
}

// A new user gets a new page, so that nothing of the last one's stays on it.
find("#sign-in").onsubmit = (event) => {
  event.preventDefault();
  signIn(event.target.token.value.trim());
  location.reload();
};
find("#sign-out").onclick = () => {
  signOut();
  location.reload();
};
onhashchange = () => location.reload();

takeTokenFromAddress();
for (const card of document.querySelectorAll("[data-needs]")) card.hidden = true;
if (isSignedIn()) {
  find("#sign-out").hidden = false;
  everySecond(lookAtCluster);
  watchMoney(() => reveal("auditor"));
} else {
  askForToken("");
}
