// The engine ends a transaction that uses a missing global, however it was reached. This adds what
// only the code shows: which package needs it, Node's modules, and a use of what stands in for a
// global after a test has found nothing, as in `const Link = root.URL ?? null; new Link()`.

import { isBuiltin } from "node:module";
import { userOf } from "../sources.js";
import { asNode } from "../syntax.js";

/**
 * @typedef {import("../syntax.js").Bundle} Bundle
 * @typedef {import("../syntax.js").Node} Node
 */

/** Those of Node.js 20 to 24. A list keeps a module the same, whichever version builds it. */
export const LACKING = new Set(
  `AbortController AbortSignal Atomics Blob BroadcastChannel Buffer ByteLengthQueuingStrategy
  CloseEvent CompressionStream CountQueuingStrategy Crypto CryptoKey CustomEvent DecompressionStream
  Event EventTarget File FormData Headers Intl MessageChannel MessageEvent MessagePort Navigator
  Performance PerformanceEntry PerformanceMark PerformanceMeasure PerformanceObserver
  PerformanceObserverEntryList PerformanceResourceTiming ReadableByteStreamController ReadableStream
  ReadableStreamBYOBReader ReadableStreamBYOBRequest ReadableStreamDefaultController
  ReadableStreamDefaultReader Request Response SubtleCrypto TextDecoderStream TextEncoderStream
  TransformStream TransformStreamDefaultController URL URLPattern URLSearchParams WebAssembly
  WebSocket WritableStream WritableStreamDefaultController WritableStreamDefaultWriter __dirname
  __filename clearImmediate clearInterval clearTimeout crypto fetch navigator process setImmediate
  setInterval setTimeout structuredClone`.split(/\s+/),
);
const LACKING_IN_META = new Set(["url", "dirname", "filename", "resolve"]);
/** Stands for the global object among the names of globals. */
const GLOBAL = "globalThis";
/** Goes before the name of a member whose object only a run can show to be the global one. */
const PERHAPS = "?";

/**
 * @param {Bundle} bundle
 */
export function guardWhatIsLacking(bundle) {
  const flow = new Flow(bundle);
  const { calls, definition } = bundle.helper("__require");
  const requires = new Set(calls);
  for (const node of bundle.nodes) {
    const user = () => userOf(bundle.fileOf(node));
    /** @type {(name: string) => string} */
    const missing = (name) =>
      `__hopwireBundle.missing(${JSON.stringify(name)},${JSON.stringify(user())})`;
    const reference = bundle.references.get(node);
    watchRead(bundle, flow, node);
    if (reference?.resolved === null) {
      if (LACKING.has(node.name) && !reference.isWrite() && node.parent.operator !== "typeof")
        guardName(bundle, node, missing(node.name));
    } else if (requires.has(node) || node.type === "ImportExpression") {
      // Node.js would not find a package that is not installed either.
      const { value } = node.source ?? node.arguments[0] ?? {};
      if (typeof value === "string" && !isBuiltin(value)) continue;
      const name = value ? `the module "${value}"` : "a module whose name is computed";
      bundle.wrap(node, `(${missing(name)},`, ")");
    } else if (definition && node.name === "__require" && reference?.isRead() && isKept(node)) {
      const renamed = `__hopwireBundle.renamedRequire(${JSON.stringify(user())})`;
      bundle.wrap(node, "(", `,${renamed})`);
    } else if (node.object?.meta?.name === "import" && LACKING_IN_META.has(keyOf(node))) {
      if (node.parent.operator !== "typeof")
        bundle.wrap(node, `(${missing(`import.meta.${keyOf(node)}`)},`, ")");
    } else if (failsIfUndefined(node)) {
      if (!node.optional && node.object?.name === "__require" && keyOf(node) === "resolve") {
        bundle.wrap(node.object, `(${missing("require.resolve")},`, ")");
      } else if (!isInOptionalChain(node)) {
        // Such a call loses its `this`, which no function of the global object needs.
        const name = flow.lackingIn(node);
        const perhaps = !node.object && !node.expression && flow.perhapsLackingIn(node);
        if (name) bundle.wrap(node, "((", `)??${missing(name)})`);
        else if (perhaps) {
          const given = [perhaps, user()].map((it) => JSON.stringify(it));
          bundle.wrap(node, "(__hopwireBundle.checkedIfSought((", `),${given}))`);
        }
      }
    }
  }
}

/**
 * `Flow` cannot follow the global object through every function and property. So where a member
 * with the name of a missing global is read, the run looks at which object it is read from.
 *
 * @param {Bundle} bundle
 * @param {Flow} flow
 * @param {Node} node
 */
function watchRead(bundle, flow, node) {
  const { object, key } = readBy(bundle, node);
  if (!object || !LACKING.has(key) || object.type === "Super" || isInOptionalChain(object)) return;
  if (failsIfUndefined(node) || (!node.callee && flow.globalsIn(object).has(GLOBAL))) return;
  bundle.wrap(object, "(__hopwireBundle.watched((", `),${JSON.stringify(key)}))`);
}

/**
 * @param {Bundle} bundle
 * @param {Node} node
 * @returns {{ object?: Node, key: string }} What it reads, if it is a member, a property in a
 *   declaration's pattern, or a call of `Reflect.get`.
 */
function readBy(bundle, node) {
  if (node.type === "MemberExpression") return { object: node.object, key: keyOf(node) };
  if (node.parent?.type === "ObjectPattern" && node.parent.parent.id === node.parent)
    return { object: node.parent.parent.init, key: keyOf(node) };
  if (!bundle.isGlobal(node.callee?.object, "Reflect") || keyOf(node.callee) !== "get")
    return { key: "" };
  const [object, key] = node.arguments;
  return object?.type === "SpreadElement" ? { key: "" } : { object, key: String(key?.value) };
}

/**
 * @param {Node} node
 * @returns {boolean} Whether its value goes elsewhere, and is not only called or looked into.
 */
function isKept(node) {
  const { parent } = node;
  return (
    !failsIfUndefined(node) &&
    parent.object !== node &&
    !parent.shorthand &&
    parent.operator !== "typeof"
  );
}

/**
 * The global is still looked for, since the program may have given itself one.
 *
 * @param {Bundle} bundle
 * @param {Node} node
 * @param {string} missing
 */
function guardName(bundle, node, missing) {
  const key = node.parent.shorthand ? `${node.name}:` : "";
  bundle.wrap(node, `${key}(globalThis.`, `??${missing})`);
}

/**
 * @param {Node} node
 * @returns {boolean} Whether its value is used in a way that throws for `undefined`, and so is no test.
 */
function failsIfUndefined(node) {
  const { parent } = node;
  if (!parent || parent.optional) return false;
  return (
    parent.callee === node ||
    parent.object === node ||
    parent.superClass === node ||
    (parent.right === node && (parent.operator === "instanceof" || parent.operator === "in")) ||
    (parent.init === node && parent.id?.type === "ObjectPattern")
  );
}

/**
 * @param {Node | undefined} node
 * @returns {boolean} Whether parentheses round it would change what a `?.` skips.
 */
function isInOptionalChain(node) {
  return Boolean(node && (node.optional || isInOptionalChain(node.object ?? node.callee)));
}

/**
 * @param {Node} node A member, or a property in a pattern.
 * @returns {string} Its name, which is empty if it is computed.
 */
function keyOf(node) {
  const key = node.property ?? node.key ?? {};
  return String((node.computed ? key.value : (key.name ?? key.value)) ?? "");
}

/** Follows globals through variables, as in `const root = globalThis, { URL: Link } = root`. */
class Flow {
  /** @type {Map<unknown, Set<string>>} */
  #held = new Map();

  /** @param {Bundle} bundle */
  constructor(bundle) {
    this.bundle = bundle;
  }

  /**
   * @param {Node} node
   * @returns {string | undefined} One of `LACKING` that its value may be.
   */
  lackingIn(node) {
    return [...this.globalsIn(node)].find((name) => LACKING.has(name));
  }

  /**
   * @param {Node} node
   * @returns {string | undefined} One of `LACKING` that its value may be, if that was read from the
   *   global object.
   */
  perhapsLackingIn(node) {
    return [...this.globalsIn(node)]
      .find((name) => name.startsWith(PERHAPS))
      ?.slice(PERHAPS.length);
  }

  /**
   * @param {Node | null | undefined} node
   * @returns {Set<string>} Which of `GLOBAL` and `LACKING` its value may be, some after `PERHAPS`.
   */
  globalsIn(node) {
    switch (node?.type) {
      case "Identifier": {
        const variable = this.bundle.references.get(node)?.resolved;
        if (variable) return this.#heldBy(variable);
        return new Set(node.name === GLOBAL || LACKING.has(node.name) ? [node.name] : []);
      }
      case "MemberExpression":
        return this.#member(node, () => this.globalsIn(node.object));
      case "ConditionalExpression":
        return new Set([...this.globalsIn(node.consequent), ...this.globalsIn(node.alternate)]);
      case "LogicalExpression":
        return new Set([...this.globalsIn(node.left), ...this.globalsIn(node.right)]);
      case "ChainExpression":
        return this.globalsIn(node.expression);
      case "SequenceExpression":
        return this.globalsIn(node.expressions.at(-1));
      case "CallExpression": {
        const { key } = readBy(this.bundle, node);
        if (LACKING.has(key)) return new Set([PERHAPS + key]);
        // `Function("return this")()` is the old way to the global object.
        return new Set(this.bundle.isGlobal(node.callee.callee, "Function") ? [GLOBAL] : []);
      }
      default:
        return new Set();
    }
  }

  /**
   * @param {Node} node A member, or a property in a pattern.
   * @param {() => Set<string>} ofObject
   * @returns {Set<string>}
   */
  #member(node, ofObject) {
    const key = keyOf(node);
    const name = key === "global" ? GLOBAL : key;
    if (name !== GLOBAL && !LACKING.has(name)) return new Set();
    if (ofObject().has(GLOBAL)) return new Set([name]);
    return new Set(name === GLOBAL ? [] : [PERHAPS + name]);
  }

  /**
   * @param {import("eslint-scope").Variable} variable
   * @returns {Set<string>}
   */
  #heldBy(variable) {
    const known = this.#held.get(variable);
    if (known) return known;
    const held = new Set();
    this.#held.set(variable, held);
    const writes = variable.references.filter((it) => it.isWrite()).map((it) => it.identifier);
    for (const target of [...variable.identifiers, ...writes])
      for (const name of this.#givenTo(asNode(target))) held.add(name);
    return held;
  }

  /**
   * @param {Node} target A name or a pattern that is given a value.
   * @returns {Set<string>}
   */
  #givenTo(target) {
    const { parent } = target;
    if (parent.id === target) return this.globalsIn(parent.init);
    if (parent.left === target) return this.globalsIn(parent.right);
    if (parent.parent?.type === "ObjectPattern")
      return this.#member(parent, () => this.#givenTo(parent.parent));
    // A parameter of a function that is called where it is written.
    const place = parent.params?.indexOf(target);
    return this.globalsIn(parent.parent?.callee === parent ? parent.parent.arguments[place] : null);
  }
}
