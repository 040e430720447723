// Signs in, finds out what the token may see, and keeps that much up to date.

import { everySecond, get, isSignedIn, signIn, signOut, takeTokenFromAddress } from "./api.js";
import { showCluster } from "./cluster.js";
import { showContention } from "./contention.js";
import { element, find, plural, render } from "./dom.js";
import { suggestObject } from "./history.js";
import { watchMoney } from "./money.js";
import { showMetrics } from "./monitor.js";
import { findDemo, showNodes } from "./nodes.js";
import { showRates } from "./rates.js";
import { showTraces } from "./timeline.js";
import { showView } from "./views.js";

let hasLooked = false;

async function lookAtCluster() {
  let activity;
  try {
    activity = await get("v1/activity", { seconds: hasLooked ? 3 : 3600 });
  } catch (problem) {
    if (problem.status !== 403) return handleProblem(problem);
    everySecond(lookAtMetrics);
    return false;
  }
  if (!hasLooked) await findDemo();
  hasLooked = true;
  reveal("operator");
  find("main").classList.remove("stale");
  showHeader(activity.cluster);
  showNodes(activity.cluster, showRates(activity));
  showCluster(activity.cluster);
  showTraces(activity.traces);
  showContention(activity);
  if (activity.sampled >= 20 && activity.hot.length) suggestObject(activity.hot[0].object);
}

/** Of those who are not operators, only a monitor is given the metrics. */
async function lookAtMetrics() {
  let isReady;
  try {
    isReady = showMetrics(await get("metrics"));
  } catch (problem) {
    // A proxy may keep `/metrics` from everyone, and that must not keep a member from its objects.
    if (problem.status === 401 || !find("#metrics").hidden) return handleProblem(problem);
    find("main").hidden = false;
    showHealth("accent", "Only operators see the cluster itself");
    return problem.status !== 403;
  }
  reveal("monitor");
  showView("metrics");
  find("main").classList.remove("stale");
  showHealth(isReady ? "good" : "warn", isReady ? "This node is ready" : "This node is not ready");
}

/** Returns whether to go on looking. */
function handleProblem({ status, message }) {
  if (status === 401) {
    askForToken(message);
  } else {
    find("main").classList.add("stale");
    showHealth("bad", message);
  }
  return status !== 401;
}

function showHeader({ controllers, placement, link_delay_ms, nodes, closed }) {
  const distance = link_delay_ms ? `, ${link_delay_ms} ms apart` : "";
  const regions = plural(new Set(nodes.map((node) => node.region)).size, "region");
  render(find("#shape"), `${plural(controllers, "controller")}, ${placement} in ${regions}${distance}`);
  const leaders = nodes.flatMap((node) => node.replicas).filter((replica) => replica.leader);
  const led = new Set(leaders.map((replica) => replica.controller));
  const ready = nodes.filter((node) => node.ready).length;
  const leaderless = controllers + 1 - led.size;
  const count = `${ready} of ${nodes.length} nodes ready${closed ? ", closed to members" : ""}`;
  if (leaderless) showHealth("bad", `${count}, ${plural(leaderless, "group")} without a leader`);
  else showHealth(ready === nodes.length && !closed ? "good" : "warn", count);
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
  showHealth("note", "Connecting…");
  everySecond(lookAtCluster);
  watchMoney(() => reveal("auditor"));
} else {
  askForToken("");
}
