// Where quickjs-ng or esbuild once differed from Node.js. Each case is the body of an asynchronous
// function, and what Node.js 26 answers for it. `all` is an empty array, and `called()` calls its items.

/** An iterable that tells `all` when it is closed. Its `next` throws at the step `failsAt`. */
const WATCHED = `const watched = (failsAt) => { let n = 0; return { [Symbol.iterator]() { return this; },
  next() { if (++n === failsAt) throw "next"; return { value: [n, n], done: n > 2 }; }, return: () => (all.push("closed"), {}) }; };`;

/** @type {Record<string, [string, unknown]>} */
// prettier-ignore
export const CASES = {
  "continue ends the variables of an iteration": [
    "for (let i = 0; i < 3; i++) { all.push(() => i); continue; } for (let i = 0; i++ < 2; ) { all.push(() => i); continue; } return called();",
    [0, 1, 2, 1, 2]],
  "so does an error that is caught": [
    "for (const i of [0, 1, 2]) try { const j = i; all.push(() => j); throw 1; } catch {} return called();",
    [0, 1, 2]],
  "so does an error that leaves a catch": [
    "for (const i of [0, 1]) try { try { throw i; } catch (e) { all.push(() => e); throw 9; } } catch {} return called();",
    [0, 1]],
  "so does a return that is overridden": [
    "for (const i of [0, 1]) try { const j = i; all.push(() => j); return; } finally { continue; } return called();",
    [0, 1]],
  "a default in a loop's pattern does not see the last iteration": [
    "for (const { a = a } of [{ a: 1 }, {}]) all.push(a);",
    "threw ReferenceError"],
  "defaults and the body share their parameters": [
    `return [((n, get = () => n) => (n++, get()))(1), ((n, a = n++) => n)(1), (({ n }, set = () => (n = 5)) => (set(), n))({}),
      ((n, get = () => n, a = n++) => { var n; n *= 10; return [n, get()]; })(1),
      (0, eval)("(n, get = () => n) => [eval('++n'), (() => eval('++n'))(), get()]")(1)];`,
    [2, 2, 5, [20, 2], [2, 3, 3]]],
  "a function in a block hides nothing outside it": [
    "function fee() { return 5; } return ((waived) => { if (waived) { function fee() { return 0; } all.push(fee()); } return [all, fee()]; })(true);",
    [[0], 5]],
  "a function in a switch belongs to all its clauses": [
    "function book() {} switch (all.length) { case 1: function book() { return 1; } function other() {} function* turns() {} case 0: return [book(), book.name, other.name, turns.name]; }",
    [1, "book", "other", "turns"]],
  "a function can have the name of a parameter or a var": [
    "return (function (a) { var b = 5; a = 1; function a() {} function b() {} return [a, b]; })();",
    [1, 5]],
  "long strings are equal however they were made": [
    `const long = "1".repeat(600), joined = all.length + long, flat = [0, long].join(""), half = "0." + long;
      return [joined == flat, flat != joined, half > 0n, 0n < half, joined < BigInt(flat) + 1n];`,
    [true, false, false, false, true]],
  "an asynchronous generator answers every request": [
    `const ended = (async function* () { yield 1; })(), stopped = (async function* () { yield 1; })();
      return Promise.all([ended.next(), ended.next(), ended.next(), ended.next(), stopped.return(2), stopped.next()].map(async (it) => (await it).done));`,
    [false, true, true, true, true, true]],
  "yield* does not await what its iterator returns": [
    `const inner = { [Symbol.asyncIterator]: () => ({ next: () => ({}), return: () => ({ done: true, value: Promise.resolve(1) }) }) };
      const outer = (async function* () { yield* inner; })(); await outer.next(); return (await outer.return()).value instanceof Promise;`,
    true],
  // This is the answer of the standard and of Node.js 20. Node.js 26 calls `next`.
  "yield* passes a rejection that it is told to return to its iterator's throw": [
    `const inner = { [Symbol.asyncIterator]: () => ({ next: () => ({}), throw: (error) => ({ value: error }) }) };
      const outer = (async function* () { yield* inner; })(); await outer.next(); return outer.return(Promise.reject(7));`,
    { value: 7, done: false }],
  "for await waits for its iterator to close, and keeps the first error": [
    `async function* items() { try { yield 1; } finally { await 0; await 0; all.push("closed"); throw "second"; } }
      try { for await (const _ of items()) throw "first"; } catch (error) { all.push(error); } return all;`,
    ["closed", "first"]],
  "for await closes an iterator that gives a rejection, and not one that fails": [
    `function* rejections() { try { yield Promise.reject(1); } finally { all.push("ended"); } }
      const failing = { [Symbol.asyncIterator]: () => ({ next: () => Promise.reject(2), return: () => all.push("closed") }) };
      for (const items of [rejections(), failing]) try { for await (const _ of items); } catch (error) { all.push(error); } return all;`,
    ["ended", 1, 2]],
  "an iterator that has failed or ended is not closed": [
    `${WATCHED} for (const read of [(it) => [...it], Array.from, (it) => Uint8Array.from(it), (it) => new Set(it), (it) => new Map(it),
      (it) => new AggregateError(it), (it) => Map.groupBy(it, String), (it) => Promise.all(it), (it) => Promise.race(it), (it) => new Uint8Array(it)]) try { await read(watched(2)); } catch {}
      [1].values().flatMap(() => watched()).toArray(); return all;`,
    []],
  "groupBy closes its iterator after an error": [
    `${WATCHED} for (const of of [Map, Object]) try { of.groupBy(watched(), () => { throw 1; }); } catch {} return all;`,
    ["closed", "closed"]],
  "groupBy gives its callback no this, and reads a key once": [
    "Object.groupBy([1], function () { all.push(typeof this); return { toString: () => all.push('read') }; }); return all;",
    ["undefined", "read"]],
  "Array.from takes a null iterator for none": [
    "return Array.from({ length: 1, 0: 7, [Symbol.iterator]: null });",
    [7]],
  "sort keeps ties as Node.js does, whatever the comparison answers for them": [
    `const bids = (length) => Array.from({ length }, (_, n) => ({ n, price: BigInt((n * 7) % 3) }));
      const first = (length, compare) => bids(length).sort(compare).slice(0, 3).map((bid) => bid.n);
      return [...[8, 500].flatMap((length) => [first(length, (a, b) => (a.price > b.price ? -1 : 1)), first(length, (a, b) => (a.price < b.price ? 1 : -1))]),
        first(8, (a, b) => a.price > b.price), [...Uint8Array.of(10, 21, 11, 20, 12, 22, 13, 23).sort((a, b) => (a - (a % 10) < b - (b % 10) ? -1 : 1))]];`,
    [[2, 5, 1], [5, 2, 7], [2, 5, 8], [497, 494, 491], [0, 1, 2], [13, 12, 11, 10, 23, 22, 20, 21]]],
  "a frozen array cannot be sorted, even if it is in order": [
    "Object.freeze([1, 2]).sort();",
    "threw TypeError"],
  "an array that holds itself can be joined": [
    "all.push(1, all, [2, all]); return [all.join('-'), String(all)];",
    ["1--2,", "1,,2,"]],
  "set reads a typed array before it overwrites it": [
    "const wide = new Uint16Array(4), narrow = new Uint8Array(wide.buffer, 0, 4); narrow.set([1, 2, 3, 4]); wide.set(narrow); return [...wide];",
    [1, 2, 3, 4]],
  "a spread takes the characters of a string": [
    "return { ...JSON.parse('\"ab\"'), ...all.length };",
    { 0: "a", 1: "b" }],
  "a spread leaves out what a getter has deleted": [
    "return Object.keys({ ...{ get a() { delete this.b; }, b: 1 } });",
    ["a"]],
  "Object.assign leaves out what a setter has deleted": [
    "const source = { a: 1, b: 2 }; return Object.keys(Object.assign({ set a(_) { delete source.b; } }, source));",
    ["a"]],
  "a computed key becomes text before its value is worked out": [
    "const key = [1]; return { [key]: key.push(2) };",
    { 1: 2 }],
  "a proxy can report a getter": [
    "return Object.getOwnPropertyDescriptor(new Proxy({ get a() { return 2; } }, Reflect), 'a').get();",
    2],
  "an array behind a proxy can grow": [
    "const watched = new Proxy(all, { defineProperty: Reflect.defineProperty }); watched.push(1); Object.defineProperty(watched, 'length', { writable: true }); return all;",
    [1]],
  "an error's stack takes any value, and is not among its keys": [
    "const error = new Error(); error.stack = undefined; error.stack = 'mine'; return [error.stack, Object.keys(error)];",
    ["mine", []]],
  "any object can be given a stack": [
    "const old = {}; Error.captureStackTrace(old); return [typeof old.stack, Object.keys(old)];",
    ["string", []]],
  "every digit counts in reading a number": [
    "return ['9007199254740993.' + '0'.repeat(60) + '1', '9007199254740993.' + '0'.repeat(900) + '1', '9007199254740993.' + '0'.repeat(900), '0.' + '0'.repeat(323) + '9'.repeat(900)].map(Number);",
    [9007199254740994, 9007199254740994, 9007199254740992, 1e-323]],
  "a number has the digits of Node.js in any radix": [
    "return [(0.1).toString(3), (-123.456).toString(7), (1e21).toString(36), (0.7).toString(36), (0.5).toString(2), (-0).toString(2), Number.parseInt('77499a7ca344', 27).toString(27)];",
    ["0.0022002200220022002200220022002201", "-234.312256641535441", "5v1j4f4ds7c000", "0.p777777777", "0.1", "0", "77499a7ca344"]],
  "a slash after a member or a template divides": [
    "return ['fees.default', 'fees?.in', 'of', '`8`'].map((it) => Function('fees', 'of', `const { a = ${it} / 2 } = {}; return a;`)({ default: 8, in: 4 }, 6));",
    [4, 2, 3, 4]],
  "a regular expression can begin a statement in a default": [
    "return ((a = () => { if (!all.length) /[(']/.test(all.push(1)); { all.push(2); } /[)]/.test(all.push(3)); }) => (a(), all))();",
    [1, 2, 3]],
  "a generator can be left from the pattern of a loop": [
    `${WATCHED} function* asks() { try { for (const { rate = yield } of watched()); } finally { all.push("ended"); } }
      const it = asks(); it.next(); it.return(); return all;`,
    ["closed", "ended"]],
  "in evaluated text, which esbuild does not see, continue can name any label of a loop": [
    "return Function('all', 'a: b: for (const n of [1, 2]) { for (;;) { all.push(n); continue a; } continue b; } return all;')(all);",
    [1, 2]],
  "jumps can go round in a circle": [
    "if (all.length) for (;;) { l: break l; l: break l; l: break l; } return 1;",
    1],
  "an operator can follow a test for a private field": [
    "return new (class { #p; is = (#p in this) >= all.length; })().is;",
    true],
};

/**
 * @param {string} body
 * @returns {string} An expression for a promise of what the case answers, as JSON.
 */
export function expressionOf(body) {
  return `(async (all, called = () => all.map((it) => it())) => { ${body} })([])
    .catch((error) => "threw " + error.name).then(JSON.stringify)`;
}
