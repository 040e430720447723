// Makes a bundle mean what its files mean under Node.js.

import { shortenDates } from "./mend/dates.js";
import { guardWhatIsLacking } from "./mend/lacking.js";
import { keepLateDeadZones } from "./mend/late-modules.js";
import { findDirectEvals, keepDeadZones, keepNamespaces, keepSloppyMode } from "./mend/modules.js";
import { keepNames } from "./mend/names.js";
import { encloseLeadingPatterns, encloseNestedNew } from "./mend/parentheses.js";
import { assignWhereDeclared, declareInSwitches } from "./mend/block-functions.js";
import { restoreTemplates } from "./mend/templates.js";

/**
 * @param {import("./syntax.js").Bundle} bundle
 * @param {string} folder
 * @returns {string[]} Warnings about what may still differ.
 */
export function mend(bundle, folder) {
  keepLateDeadZones(bundle, folder);
  keepNames(bundle);
  declareInSwitches(bundle);
  assignWhereDeclared(bundle);
  keepDeadZones(bundle, folder);
  keepNamespaces(bundle);
  shortenDates(bundle);
  encloseNestedNew(bundle);
  encloseLeadingPatterns(bundle);
  restoreTemplates(bundle);
  guardWhatIsLacking(bundle);
  keepSloppyMode(bundle, folder);
  return findDirectEvals(bundle);
}
