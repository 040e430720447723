// Makes JavaScript programs of statements at random, whose results the language's standard fixes exactly.
//
// They dwell on what a compiler can get wrong: closures that outlive their loop, every way out of a
// block, names that hide others, defaults, generators and long strings. A program tells what it does
// with `note(value)`, and hands closures to `keep`, to be called when it has ended.

import { randomness } from "./randomness.js";

/** These are few, so that they often hide each other. */
const VARIABLES = ["a", "b", "c", "d"];
const FUNCTIONS = ["f", "g"];

/**
 * What the programs call. `run` gives a promise of all that a program has noted. `tick` throws once a
 * program has run for long enough, which ends every loop and every recursion.
 */
export const PRELUDE = `
  let notes, kept, waits, ticks, hop;
  const shown = (value) =>
    value instanceof Error ? value.name
    : typeof value === "function" ? "function " + value.name
    : typeof value === "string" && value.length > 40 ? value.length + value.slice(-9)
    : Array.isArray(value) ? "[" + value.map(shown) + "]"
    : typeof value === "object" ? "object" : String(value);
  const note = (value) => (notes.length < 400 && notes.push(shown(value)), value);
  const keep = (closure) => void (kept.length < 30 && kept.push(closure));
  const tick = () => { if (++ticks > 90) throw "tired"; return ticks; };
  const fail = (value) => { throw value; };
  const small = (value) => (typeof value === "number" ? value : shown(value).length);
  const long = (value) => "x".repeat(600) + small(value);
  const flat = (value) => ["x".repeat(600), small(value)].join("");
  const attempt = (work) => { try { note(work()); } catch (error) { note(error); } };
  const counted = (name, failsAt) => {
    let n = 0;
    const next = () => (++n === failsAt ? fail("next") : { value: n, done: n > 3 });
    return { [Symbol.iterator]: () => ({ next, return: () => (note("closed " + name), {}) }) };
  };
  async function* slow(failsAt) {
    try { for (const n of [1, 2, 3]) yield n === failsAt ? fail("next") : n; }
    finally { await null; note("cleaned"); if (failsAt === 9) fail("cleaning"); }
  }
  async function run(program, hopper) {
    [notes, kept, waits, ticks, hop] = [[], [], [], 0, hopper];
    try { note(await program()); } catch (error) { note(error); }
    for (const wait of waits) await wait;
    for (const closure of [...kept, ...kept]) { ticks = 80; attempt(closure); }
    return notes.join(" ");
  }`;

/**
 * @typedef {object} Place What the code that is being written may use.
 * @property {number} depth How much deeper statements may nest.
 * @property {Set<string>} taken The names that this block can no longer declare.
 * @property {string[]} exits Statements that leave a block.
 * @property {boolean} [isAsync]
 * @property {boolean} [isGenerator]
 */

/**
 * The same seed always gives the same programs.
 *
 * @param {number} seed
 * @param {number} count
 * @param {boolean} isSloppy
 * @returns {string[]} Each is an asynchronous function with no parameters.
 */
export function programs(seed, count, isSloppy = false) {
  const pick = randomness(seed);
  /** @type {<T>(...choices: (() => T)[]) => T} */
  const oneOf = (...choices) => pick(choices)();
  const digit = () => pick([..."01234"]);
  const variable = () => pick(VARIABLES);
  let labels = 0;

  /** @returns {string[]} Three different variables. */
  const three = () => {
    const start = pick([0, 1, 2, 3]);
    return [0, 1, 2].map((n) => VARIABLES[(start + n) % VARIABLES.length]);
  };

  /** @type {(place: Place, depth?: number) => string} */
  function value(place, depth = 2) {
    if (depth === 0) return oneOf(digit, variable, variable, () => "v");
    const inner = () => value(place, depth - 1);
    const delayed = () => value({ ...place, isAsync: false, isGenerator: false }, depth - 1);
    return oneOf(
      variable,
      digit,
      () => "tick()",
      () => `(small(${inner()}) ${pick(["+", "-", "<", "%"])} small(${inner()}))`,
      () => `(${inner()} ${pick(["&&", "||", "??", ","])} ${inner()})`,
      () => `(${variable()} ${pick(["=", "||=", "&&=", "??="])} ${inner()})`,
      () => `(${variable()} = small(${inner()}) + 1)`,
      () => `${pick(["note", "note", "hop"])}(${inner()})`,
      () => `(keep(() => ${delayed()}), ${inner()})`,
      () => `(keep(() => ${variable()}), ${digit()})`,
      () =>
        oneOf(
          () => `(v += small(${inner()}))`,
          () => `(${variable()}++)`,
          () => `(--${variable()})`,
          () => "(v++)",
        ),
      () =>
        oneOf(
          () => `(${pattern(place, three())} = [${inner()}])`,
          () => `[${inner()}, ...counted(0, ${digit()}), ${inner()}]`,
          () => `[${inner()}][small(${inner()}) % 2]?.[note("length")]`,
          () => `({ k: ${inner()} }[note("k")] ${pick(["-=", "??=", "&&="])} ${inner()})`,
          () => `(${inner()} ? ${inner()} : ${inner()})`,
          () => `\`\${small(${inner()})}-\${typeof ${variable()}}\``,
          // Where an asynchronous generator reads an ordinary iterator, each Node.js closes that in its own way.
          () =>
            place.isGenerator && !place.isAsync ? `(yield* counted(1, ${digit()}))` : "tick()",
          () => (place.isGenerator && place.isAsync ? `(yield* slow(${pick([0, 2, 9])}))` : "v"),
        ),
      () =>
        `(tick(), ${pick(FUNCTIONS)}(${pick([inner, () => "", () => `undefined, ${inner()}`])()}))`,
      () =>
        `(${pick(["long", "flat"])}(${inner()}) ${pick(["==", "!=", "===", "<="])} long(${inner()}))`,
      () => (place.isGenerator ? `(yield ${inner()})` : pick(FUNCTIONS)),
      () => (place.isAsync ? `(await ${inner()})` : `({ default: 8 }.default / small(${inner()}))`),
      () => oneOf(variable, variable, () => `(tick() % 3 ? ${inner()} : fail(${digit()}))`),
    );
  }

  /** @type {(place: Place) => string} */
  const condition = (place) =>
    pick([() => "tick() % 2", () => "tick() % 3", () => value(place, 1)])();

  /** @type {(place: Place, declared?: string[], exits?: string[]) => Place} */
  const within = (place, declared = [], exits = []) => ({
    ...place,
    depth: place.depth - 1,
    taken: new Set(declared),
    exits: [...place.exits, ...exits],
  });

  /** @type {(place: Place) => string} */
  function statements(place) {
    const all = Array.from({ length: pick([1, 2, 3, 4]) }, () => statement(place));
    // A variable that is used before its declaration ends the block, so most declarations come first.
    const early = all.filter((it) => it.startsWith("let ") && pick([true, true, true, false]));
    return [...early, ...all.filter((it) => !early.includes(it))].join(" ");
  }

  /** @type {(place: Place, declared?: string[], exits?: string[]) => string} */
  const block = (...given) => `{ ${statements(within(...given))} }`;

  /** @type {(place: Place, names: string[]) => string} */
  const pattern = (place, [first, second]) =>
    oneOf(
      () => `{ ${first} = ${value(place, 1)}, other: ${second} = ${value(place, 1)} }`,
      () => `{ length: ${first} = ${value(place, 1)}, ...${second} }`,
      () => `[${first} = ${value(place, 1)}, ${second} = ${value(place, 1)}]`,
    );

  /** @type {(place: Place, sort?: Partial<Place>, arrow?: string) => string} Parameters and a body. */
  function callable(place, sort = {}, arrow = "") {
    const names = three();
    const head = { ...place, isAsync: false, isGenerator: false };
    const parameters = oneOf(
      () => names.join(),
      () => `${names[0]}, ${names[1]} = ${value(head)}, ${names[2]} = ${value(head)}`,
      () => `${names[0]} = ${digit()}, ${names[1]} = keep(() => ${names[0]}), ...${names[2]}`,
      () => `${names[2]}, ${pattern(head, names)} = []`,
    );
    const body = within({ ...head, ...sort, exits: [] }, names);
    const again = pick(["", "", `var ${names[0]};`, `var ${names[1]} = 7;`, "var v;"]);
    return `(${parameters}) ${arrow} { tick(); ${again} ${statements(body)} return ${value(body, 1)}; }`;
  }

  /** @type {(place: Place, names: string[], write: (name: string) => string) => string} */
  function declaration(place, names, write) {
    const name = pick(names);
    if (place.taken.has(name)) return `note(${name});`;
    place.taken.add(name);
    return write(name);
  }

  /** @type {(place: Place) => string} */
  function loop(place) {
    const [first, second] = [`l${labels++}`, `l${labels++}`];
    const exits = ["break", "continue", `break ${first}`, `break ${second}`, `continue ${second}`];
    const names = three();
    const [name] = names;
    const items = () => pick(["[1, 2, 3]", `counted(${digit()})`, `counted(0, ${digit()})`]);
    const head = oneOf(
      () => `for (let ${name} = 0; tick(), ${name} < 3; ${name}++)`,
      () => `for (let ${name} = (keep(() => ${name}), 0); tick(), ${name}++ < 3; )`,
      () => `for (let ${name} = 0; tick() % 4; keep(() => ${name}), ${name} = ${value(place, 1)})`,
      () => `for (let ${name} of ${items()})`,
      () => `for (let ${name} in { x: 1, y: 2 })`,
      () => `for (let ${pattern(place, names)} of [[1, 2], [], "a"])`,
      () => `for (${pattern(place, names)} of [[1], []])`,
      () => "while (tick() % 4)",
      () => (place.isAsync ? `for await (let ${name} of slow(${pick([0, 2, 9])}))` : "do"),
    );
    const ending = head === "do" ? " while (tick() % 3);" : "";
    return `${first}: ${second}: ${head} ${block(place, [], exits)}${ending}`;
  }

  /** @type {(place: Place) => string} */
  function attempt(place) {
    const name = variable();
    const caught = () =>
      oneOf(
        () => `catch ${block(place)}`,
        () => `catch (${name}) { keep(() => ${name}); ${statements(within(place, [name]))} }`,
      );
    const last = () => `finally ${block(place)}`;
    return `try ${block(place)} ${oneOf(caught, caught, last, () => `${caught()} ${last()}`)}`;
  }

  /** @type {(place: Place) => string} */
  function choice(place) {
    const inside = within(place, [], ["break"]);
    const clauses = pick([
      ["case 0", "case 1", "default"],
      ["case 2", "default", "case 0"],
    ]);
    return `switch (tick() % 3) { ${clauses.map((it) => `${it}: ${statements(inside)}`).join(" ")} }`;
  }

  /** @type {(place: Place) => string} */
  function generator(place) {
    const isAsync = place.isAsync && pick([true, false]);
    const made = `(${isAsync ? "async " : ""}function* ${callable(place, { isAsync, isGenerator: true })})()`;
    const requests = [1, 2, 3, 4].map(
      () => `it.${pick(["next", "next", "next", "return", "throw"])}(${digit()})`,
    );
    if (pick([true, false]))
      return `for ${isAsync ? "await " : ""}(let ${variable()} of ${made}) ${block(place, [], ["break", "continue"])}`;
    const answered = `({ value, done }) => note([value, done])`;
    if (isAsync)
      return `{ const it = ${made}; await Promise.all([${requests}].map((p) => p.then(${answered}, note))); }`;
    return `{ const it = ${made}; ${requests.map((it) => `attempt(() => Object.values(${it}));`).join(" ")} }`;
  }

  /** @type {(place: Place, name: string) => string} */
  function subclass(place, name) {
    const inside = { ...place, isAsync: false, isGenerator: false, exits: [] };
    const parent = `class { constructor(n) { note(n); } m${callable(place)} }`;
    return [
      `class ${name} extends (${parent}) { #own = ${value(inside, 1)};`,
      `static { keep(() => ${name}); note(${value(inside, 1)}); }`,
      `constructor(${variable()} = keep(() => this.#own)) { try { super(${value(inside, 1)}); } finally { keep(() => super.m()); } } }`,
      `attempt(() => new ${name}());`,
    ].join(" ");
  }

  /** @type {(place: Place) => string} */
  function statement(place) {
    const simple = [
      () => `note(${value(place)});`,
      () => `note([${VARIABLES}]);`,
      () => `keep(() => [${variable()}, ${variable()}]);`,
      () => `keep(() => (${variable()} = small(${variable()}) + 1));`,
      () =>
        declaration(
          place,
          VARIABLES,
          (name) =>
            `let ${name} = ${pick(["tick()", "tick()", value(place, 1)])}; keep(() => ${name});`,
        ),
      () =>
        `if (${condition(place)}) ${pick([...place.exits, ...place.exits, `return ${value(place, 1)}`, "throw 1"])};`,
      () => (place.exits.length > 0 ? `if (tick() % 2) ${pick(place.exits)};` : "v = tick();"),
    ];
    if (place.depth <= 0) return oneOf(...simple);
    const label = `l${labels++}`;
    return oneOf(
      ...simple,
      () => loop(place),
      () => loop(place),
      () => attempt(place),
      () => attempt(place),
      () => choice(place),
      () => generator(place),
      () => `if (${condition(place)}) ${block(place)} else ${block(place)}`,
      () => `${label}: ${block(place, [], [`break ${label}`])}`,
      // In sloppy mode Node.js departs from the standard if a block's function hides an outer block's.
      () =>
        isSloppy && place.depth !== 1
          ? oneOf(...simple)
          : declaration(place, FUNCTIONS, (name) => `function ${name}${callable(place)}`),
      () => `attempt(${callable(place, {}, "=>")});`,
      () => `waits.push((async ${callable(place, { isAsync: true }, "=>")})().then(note, note));`,
      () => declaration(place, FUNCTIONS, (name) => subclass(place, name)),
      () =>
        `attempt(() => new (class { own = keep(() => ${variable()}); m${callable(place)} })().m(${digit()}));`,
    );
  }

  return Array.from({ length: count }, () => {
    const place = { depth: pick([2, 2, 3, 3]), taken: new Set(), exits: [], isAsync: true };
    const guarded = () =>
      `try { ${pick([loop, loop, generator, block])(place)} } catch (error) { note(error); }`;
    return `async () => { let a = 1, b = 2, c = 3, d = 4; var v = 5; function f(n) { return n; } let g = () => 9; ${guarded()} ${guarded()} }`;
  });
}
