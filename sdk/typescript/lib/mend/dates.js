// Lets a `new Date` that cannot be reading a text go past the SDK's constructor, to the engine's.

/**
 * That saves fuel. It also lets the engine see who reads the clock at the top level, where the
 * author may not, and a package is told that it is 1970.
 *
 * @param {import("../syntax.js").Bundle} bundle
 */
export function shortenDates(bundle) {
  for (const { type, callee, arguments: given } of bundle.nodes) {
    if (type !== "NewExpression" || !bundle.isGlobal(callee, "Date") || given.length === 1)
      continue;
    if (given.some((/** @type {{ type: string }} */ it) => it.type === "SpreadElement")) continue;
    // The program may have put a third constructor in their place.
    bundle.wrap(callee, "(", "===__hopwireBundle.CheckedDate?__hopwireBundle.EngineDate:Date)");
  }
}
