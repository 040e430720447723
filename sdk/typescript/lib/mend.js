// Makes a bundle mean what its files mean under Node.js.

import { shortenDates } from "./mend/dates.js";
import { guardWhatIsLacking } from "./mend/lacking.js";
import {
  findDirectEvals,
  findLateModules,
  keepDeadZones,
  keepNamespaces,
  keepSloppyMode,
} from "./mend/modules.js";
import { keepNames } from "./mend/names.js";
import { encloseNestedNew } from "./mend/nested-new.js";
import { restoreTemplates } from "./mend/templates.js";

/**
 * @param {import("./syntax.js").Bundle} bundle
 * @param {string} folder
 * @returns {string[]} Warnings about what may still differ.
 */
export function mend(bundle, folder) {
  keepNames(bundle);
  keepDeadZones(bundle, folder);
  keepNamespaces(bundle);
  shortenDates(bundle);
  encloseNestedNew(bundle);
  restoreTemplates(bundle);
  guardWhatIsLacking(bundle);
  keepSloppyMode(bundle, folder);
  return [...findDirectEvals(bundle), ...findLateModules(bundle)];
}
