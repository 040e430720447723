// @ts-check
// The copies that are kept away from the nodes: the backup, and the archive of old history.

/** @import { Cluster } from "./answers.js" */

import { duration, element, find, plural, render } from "./dom.js";

/** What `hopwire backup --follow` promises. */
const LAG_MS_MAX = 5000;
/** @type {[unit: string, milliseconds: number][]} */
const UNITS = [
  ["day", 86_400_000],
  ["hour", 3_600_000],
  ["minute", 60_000],
];

/** @param {Cluster} cluster */
export function showBackups(cluster) {
  render(find("#archive .scroll"), archiveState(cluster));
  render(find("#backup .scroll"), backupState(cluster));
  find("#backup").hidden = cluster.backup === undefined;
}

/** @param {Cluster} cluster */
function backupState({ backup }) {
  if (!backup) return verdict("warn", "None has reported", "Since this node started. Run hopwire backup --follow.");
  const [unit, length = 1] = UNITS.find(([, length]) => backup.lag_ms >= 2 * length) ?? [];
  const lag = unit ? plural(Math.floor(backup.lag_ms / length), unit) : duration(backup.lag_ms);
  return verdict(
    backup.lag_ms > LAG_MS_MAX ? "warn" : "good",
    `${lag} behind`,
    `It has everything up to ${backup.time}.`,
  );
}

/** @param {Cluster} cluster */
function archiveState({ archive, nodes }) {
  if (!archive) return verdict("", "None", "All history stays on the nodes' disks.");
  const replicas = nodes.flatMap((node) => node.replicas);
  const failures = replicas.flatMap((replica) => replica.archive_failure ?? []);
  const waiting = replicas.reduce((sum, replica) => sum + replica.files_to_archive, 0);
  if (failures.length) return verdict("bad", `Failing for ${plural(failures.length, "replica")}`, archive, failures[0]);
  return verdict("good", waiting ? `${plural(waiting, "file")} waiting` : "No file waiting", archive);
}

/**
 * @param {string} tone
 * @param {string} headline
 * @param {string[]} notes
 */
function verdict(tone, headline, ...notes) {
  return [element("strong", { class: tone }, headline), notes.map((note) => element("p", { class: "note" }, note))];
}
