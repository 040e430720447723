// No `catch` can hide that a program lacks something that Node.js has.

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { test } from "node:test";
import { LACKING } from "../lib/mend/lacking.js";
import { agreesWithNode, hopwireTest, packageOf, passes, programOfCases } from "./programs.js";

const swallowed = (use) => `() => { try { ${use}; return "valid"; } catch { return "invalid"; } }`;

/**
 * Runs each use inside a `try`, in CommonJS, in a package's ES module and in the author's own file.
 *
 * @param {[use: string, told: string][]} uses
 * @param {string} head Comes before them in each file.
 */
function eachTraps(uses, head = "") {
  const all = `${head}; const all = [${uses.map(([use]) => swallowed(use))}];`;
  const files = {
    ...packageOf("old", `${all} exports.all = all;`),
    ...packageOf("modern", `${all} export { all };`, { type: "module" }),
    "src/cases.js": `import old from "old"; import { all as modern } from "modern"; ${all}
      export const cases = { ...[...old.all, ...modern, ...all] };`,
  };
  const steps = [...uses, ...uses, ...uses].map(
    ([use, told], n) =>
      `test ${n}: ${use.replace("#", "")}\nsend jar:a run name="${n}" => refused trapped ${JSON.stringify(told)}`,
  );
  passes(programOfCases(files, steps));
}

test("every global of this Node.js is there, or ends the transaction when it is used", () => {
  const list = "console.log(Object.getOwnPropertyNames(globalThis).join())";
  const listed = spawnSync(process.execPath, ["--input-type=module"], { input: list });
  const names = [...String(listed.stdout).trim().split(","), "__dirname", "__filename"];
  assert.ok(names.includes("structuredClone"));
  const uses = names.map((name) => `${name}: ${swallowed(`globalThis.used = ${name}`)}`);
  const steps = names.map((name) => `test ${name}\nsend jar:a run name="${name}" => "\\"valid\\""`);
  const files = { "src/cases.js": `export const cases = { ${uses} };` };
  const { printed } = hopwireTest(programOfCases(files, steps));
  const unexplained = names.filter(
    (name) =>
      !new RegExp(`^ok +${name}\\b|ReferenceError: ${name} is not defined`, "m").test(printed),
  );
  assert.deepEqual(unexplained, [], printed);
});

test("a missing global ends the transaction, however it is reached and caught", () => {
  eachTraps(
    [
      ['new URL("https://a.example")', "URL is not defined"],
      ['URL.canParse("a:b")', "URL is not defined"],
      ["typeof Buffer.from", "Buffer is not defined"],
      ["globalThis.kept = { structuredClone }", "structuredClone is not defined"],
      ["process.env.HOME?.length", "process is not defined"],
      ["1 instanceof Blob", "Blob is not defined"],
      ['new globalThis.URL("a:b")', "URL is not defined"],
      ['global["Buffer"].from("a")', "Buffer is not defined"],
      ['new root[["U", "RL"].join("")]("a:b")', "URL is not defined"],
      ['root[String("structuredClone")](1)', "structuredClone is not defined"],
      ['[root].map((scope) => new scope.URL("a:b"))', "URL is not defined"],
      ["globalThis.global.structuredClone(1)", "structuredClone is not defined"],
      ["root.structuredClone(1)", "structuredClone is not defined"],
      ['new Link("a:b")', "URL is not defined"],
      ["new Query()", "URLSearchParams is not defined"],
      ["clone(1)", "structuredClone is not defined"],
      ["const { randomUUID } = web", "crypto is not defined"],
      ["(function (scope) { new scope.Intl.NumberFormat(); })(root)", "Intl is not defined"],
      ["new (class extends root.EventTarget {})()", "EventTarget is not defined"],
      ['(async () => new URL("a:b"))().catch(() => {})', "URL is not defined"],
      ['(() => { try { new URL("a:b"); } finally { return; } })()', "URL is not defined"],
      ['import("node:url").catch(() => {})', 'the module "node:url"'],
      ['require.resolve("./index.js")', "require.resolve is not defined"],
      ['require("url").parse("a:b")', 'the module "url"'],
      ['"a".localeCompare("b")', "localeCompare depends on a locale"],
      ["[1].toLocaleString()", "toLocaleString depends on a locale"],
      ['new TextDecoder("latin1")', "only UTF-8"],
      ["new TextDecoder().decode(undefined, { stream: true })", "only a whole text"],
      ['/(a)/.test("a") && RegExp.$1.length', "no RegExp.$1"],
    ],
    `const root = typeof self === "object" ? self : Function("return this")();
     const { URL: Link } = root, web = globalThis?.crypto, clone = root.structuredClone;
     const Query = typeof URLSearchParams === "undefined" ? null : URLSearchParams`,
  );
});

test("so does one that is reached through a function, a property or reflection", () => {
  eachTraps(
    [
      ...[
        'new (getGlobal().URL)("a:b")',
        'new env.root.URL("a:b")',
        'getGlobal()?.URL.canParse("a:b")',
        'const Link = getGlobal().URL || env.root.webkitURL; new Link("a:b")',
        'const { URL: Link } = env.root; new Link("a:b")',
        '((root, factory) => factory(root))(globalThis, (root) => { var U = root.URL; new U("a:b"); })',
        'const Link = (0, eval)("this").URL; new Link("a:b")',
        '(function () { var U = this.URL; new U("a:b"); }).call(env.root)',
        'new (Reflect.get(globalThis, "URL"))("a:b")',
        'const Link = Reflect.get(globalThis, "URL"); new Link("a:b")',
      ].map((use) => [use, "URL is not defined"]),
      ['new Kept("a")', "Blob is not defined"],
      ['var load = require; load("crypto")', 'the module "crypto"'],
      ['["url"].map(require)', 'the module "url"'],
    ],
    "const env = { root: globalThis }, getGlobal = () => env.root, Kept = getGlobal().Blob",
  );
});

test("another object's member may have the name of a missing global", () => {
  agreesWithNode({
    "src/cases.js": `const env = { own: { n: 1, fetch() { return this.n; }, URL: class { n = 2; } } };
      const get = () => env.own, none = () => undefined;
      class Child extends class { process() { return 3; } } {
        #crypto = { n: 4 };
        all = () => [super.process(), [this][0].#crypto.n];
      }
      export const cases = {
        calls: () => [get().fetch(), env.own?.fetch(), (get()?.fetch)(), get().fetch?.(), new env.own.URL(), new (get().URL)()],
        chains: () => [none()?.a.fetch(), none()?.fetch(), none()?.a.URL.b, get().Blob?.a],
        classes: () => new Child().all(),
        written: () => { const it = { a: {} }; it.a.process = 1; it.a.process++; [it.a.File] = [5]; delete it.a.URL; return it; },
        patterns: () => { const { URL: Own, fetch, Blob = 6 } = get(); return [new Own(), fetch.call({ n: 7 }), Blob]; },
        absent: ${swallowed("const run = get().process; run()")},
        absentAtOnce: ${swallowed('Reflect.get(get(), "process")()')},
      };`,
  });
});

test("a module that a package's browser field leaves empty can be tested for, but not used", () => {
  const uses = (crypto) =>
    `has: () => typeof ${crypto}.createHash, use: ${swallowed(`${crypto}.createHash("md5")`)}`;
  const browser = { crypto: false };
  const local = { browser: { "./native.js": false } };
  for (const hasher of [
    {
      ...packageOf("hasher", `exports.cases = { ${uses('require("./native")')} };`, local),
      "src/node_modules/hasher/native.js": "exports.createHash = () => 1;",
    },
    packageOf(
      "hasher",
      `import { createHash } from "crypto"; const all = { createHash }; export const cases = { ${uses("all")} };`,
      { browser, type: "module" },
    ),
    packageOf("hasher", `exports.cases = { ${uses('require("crypto")')} };`, { browser }),
    packageOf("hasher", `import * as all from "crypto"; export const cases = { ${uses("all")} };`, {
      browser,
      type: "module",
    }),
  ]) {
    const files = { ...hasher, "src/cases.js": 'export { cases } from "hasher";' };
    passes(
      programOfCases(files, [
        'test a test\nsend jar:a run name=has => "\\"undefined\\""',
        'test a use\nsend jar:a run name=use => refused trapped "the module"',
      ]),
    );
  }
});

test("a WeakRef keeps its object while the handler runs", () => {
  agreesWithNode({
    "src/cases.js": `export const cases = {
      kept: () => [new WeakRef({ a: 1 }).deref(), WeakRef.name, String(new WeakRef({}))],
      number: ${swallowed("new WeakRef(1)")},
    };`,
  });
});

test("the message names the package, and the author's line that called it", () => {
  const files = {
    "src/cases.js": `import * as z from "zod";
      export const cases = { url: () => z.url().safeParse("https://a.example").success,
        own: ${swallowed("import.meta.url.length")} };`,
  };
  passes(
    programOfCases(files, [
      `test zod\nsend jar:a run name=url => refused trapped "src/cases.js:2: ReferenceError: URL is not defined: the package zod needs it"`,
      `test own\nsend jar:a run name=own => refused trapped "src/cases.js:3: ReferenceError: import.meta.url is not defined"`,
    ]),
  );
});

test("a test for a global still says that it is absent, and a program may supply one", () => {
  const tests = `[typeof URL, typeof globalThis.URL, "URL" in globalThis, globalThis.Buffer?.from("a") ?? 1,
    typeof process === "object" && process.versions.node, !globalThis.crypto, typeof (Intl),
    ((web) => (web ? web.subtle : 2))(globalThis.crypto), ((URL) => URL.length)("abc"), globalThis.process?.env.HOME ?? 3,
    typeof [globalThis][0].URL, typeof Reflect.get(globalThis, "URL"), [globalThis][0].crypto?.subtle ?? 4]`;
  const absent = ["undefined", "undefined", false, 1, false, true, "undefined", 2, 3, 3];
  absent.push("undefined", "undefined", 4);
  const files = {
    ...packageOf("tester", `exports.tests = () => ${tests};`),
    ...packageOf("filler", "structuredClone = (value) => [value]; globalThis.Blob ??= class {};"),
    "src/cases.js": `import { tests } from "tester"; import "filler";
      export const cases = { tests, given: () => [structuredClone(1), globalThis.structuredClone(2), new Blob()] };`,
  };
  passes(
    programOfCases(files, [
      `test tests\nsend jar:a run name=tests => ${JSON.stringify(JSON.stringify(absent))}`,
      'test given\nsend jar:a run name=given => "[[1],[2],{}]"',
    ]),
  );
});

test("at the top level only a package that is loading may catch it, and the build says so", () => {
  const probe = `const check = ${swallowed("new WebAssembly.Memory({})")};`;
  const named = "WebAssembly is not defined: the package prober";
  for (const [code, type, top, status, told] of [
    [`${probe} check();`, "commonjs", "", 0, named],
    [`${probe} check();`, "module", "", 0, named],
    [`${probe} globalThis.check = check;`, "commonjs", "check();", 1, named],
    [`${probe} globalThis.check = check;`, "module", "check();", 1, named],
    [`(${swallowed('Function("new URL(0)")()')})();`, "module", "", 0, "URL is not defined"],
    [
      'globalThis.check = Function("try { new URL(0) } catch {}");',
      "module",
      "check();",
      1,
      "URL is not defined",
    ],
  ]) {
    const files = {
      ...packageOf("prober", code, { type }),
      "src/cases.js": `import "prober"; export let cases; ${top}`,
    };
    const ran = hopwireTest(programOfCases(files, ["test it builds"]));
    assert.equal(ran.status, status, ran.printed);
    assert.ok(ran.printed.includes(told), ran.printed);
  }
});

test("the lesser methods of the globals that a program has work as in Node.js", () => {
  const shows = "dir table trace assert count countReset group groupEnd time timeLog timeEnd";
  agreesWithNode({
    "src/cases.js": `export const cases = {
      console: ${swallowed(`for (const name of "${shows}".split(" ")) console[name]("a")`)},
      performance: ${swallowed('performance.mark("a"); performance.measure("a"); performance.clearMarks()')},
      encodeInto: () => Array.from({ length: 16 }, (_, room) => {
        const bytes = new Uint8Array(room);
        return [new TextEncoder().encodeInto("\\ufeffaé🏦\\ud800", bytes), [...bytes]];
      }),
    };`,
  });
});

test("a missing global in text that is put together ends the transaction", () => {
  eachTraps(
    [
      'Function(["new U", "RL(0)"].join(""))()',
      '(0, eval)("try { new U" + "RL(0) } catch {}")',
      'Function("root", "try { root.U" + "RL.canParse(0) } finally { return }")(globalThis)',
    ].map((use) => [use, "URL is not defined"]),
  );
});

test("so does one that is kept, passed on or named by a computed text, whatever its use", () => {
  const uses = `new it("a:b") | it() | it.call(null) | it?.a ?? it.a | it[0] | it.length | it.a = 1
    | it[key] = 1 | it[key]++ | delete it.a | const { a } = it | const [a] = it | 1 instanceof it
    | "a" in it | (class { static #a; static b = #a in it }) | (class extends it {}) | it\`a\`
    | for (const a of it); | [...it] | it(...[1]) | new it(...[1]) | [1].map(it) | Object.keys(it)
    | Reflect.construct(it, []) | Reflect.get(it, "a") | new Proxy(it, {}) | Object.create(it)
    | Function.prototype.apply.call(it) | Promise.all(it).catch(() => {})
    | new Map([[1, it]]).get(1)() | [it].slice()[0]() | ({ ...{ it } }).it()
    | (function* () { yield it; })().next().value() | (async () => (await it)())().catch(() => {})`;
  eachTraps([
    ...uses
      .split("|")
      .map((use) => [
        `const key = ["U", "RL"].join(""); ((it) => { ${use.trim()} })({ a: [globalThis][0][key] }.a)`,
        "URL is not defined",
      ]),
    ['const kept = { Link: [globalThis][0].URL }; new kept.Link("a:b")', "URL is not defined"],
    ['Object.create(globalThis)["fet" + "ch"]()', "fetch is not defined"],
    ['new Proxy(globalThis, {})["fet" + "ch"]()', "fetch is not defined"],
    ["performance.getEntries()", "performance.getEntries is not defined"],
  ]);
});

test("every method that this Node.js has on an object that a program has is there, or traps", () => {
  const list = `const methods = [];
    const add = (name, object) => { for (const key of Object.getOwnPropertyNames(object ?? {}))
      if (typeof Object.getOwnPropertyDescriptor(object, key).value === "function") methods.push(name + "." + key); };
    for (const name of Object.getOwnPropertyNames(globalThis)) {
      const object = globalThis[name];
      if (Object(object) !== object || object === globalThis) continue;
      add(name, object), add(name + ".prototype", object.prototype);
    }
    add("performance", Performance.prototype), add("performance", EventTarget.prototype);
    console.log(methods.join())`;
  const listed = spawnSync(process.execPath, ["--input-type=module"], { input: list });
  const methods = String(listed.stdout).trim().split(",");
  assert.ok(methods.includes("performance.getEntries"));
  // The manual says that stacks differ. The other two are no part of Node's interface.
  const isExcused = (name) => /\.(prepareStackTrace|constructor|_std\w+)$/.test(name);
  const had = methods.filter((name) => !LACKING.has(name.split(".")[0]) && !isExcused(name));
  const cases = had.map((name) => `"${name}": ${swallowed(`${name}.name`)}`);
  const steps = had.map((name) => `test ${name}\nsend jar:a run name="${name}" => "\\"valid\\""`);
  const files = { "src/cases.js": `export const cases = { ${cases} };` };
  const { printed } = hopwireTest(programOfCases(files, steps));
  const unexplained = had.filter(
    (name) => !new RegExp(`^ok +${name}\\b|Error: ${name} is not defined`, "m").test(printed),
  );
  assert.deepEqual(unexplained, []);
});

test("what stands for a missing global is undefined in every other way", () => {
  const uses = `it | !it | it ? 1 : 2 | Boolean(it) | it === undefined | it == null | Object.is(it) | +it
    | it ^ 0 | it >>> 0 | it + "" | it < 1 | typeof it | it ?? 1 | [it].includes() | [undefined].indexOf(it)
    | new Set([it, undefined]).size | new Map([[undefined, 1]]).get(it) | "abc".charAt(it)
    | "abc".slice(it) | "abc".repeat(it) | [1, 2].at(it) | [1, 2].fill(0, it) | Math.imul(it, 1)
    | Uint8ClampedArray.of(it)[0] | Int32Array.of(it)[0] | new ArrayBuffer(it).byteLength
    | (1.5).toFixed(it) | ((a = 1) => a)(it) | [2, it, 1].sort() | ({ ...it }) | ({ undefined: 1 })[it]
    | (() => { while (it) return 1; })() | (() => { try { [it][1].a; } catch { return 1; } })()
    | (() => { try { ((a, b) => b.c)(it); } catch { return 1; } })()`;
  const cases = uses.split("|").map((use) => `() => [${use}]`);
  agreesWithNode({
    "src/cases.js": `const it = typeof __hopwireBundle === "object" ? globalThis["U" + "RL"] : undefined;
      export const cases = { ...[${cases}], absentEverywhere: ${swallowed("globalThis.nothing()")} };`,
  });
});

/** Each throws a TypeError in Node.js too, and not because of `globalThis.URL`. */
const refusedForAnother = (uses) => ({
  "src/cases.js": `export const cases = { ...[${uses.map(swallowed)}] };`,
});

test("a built-in function that is given a missing global may throw for another reason", () => {
  agreesWithNode(
    refusedForAnother([
      "Object.assign(null, globalThis.URL)",
      "[1].map(5, globalThis.URL)",
      "Reflect.apply({}, globalThis.URL, [])",
      "Object.freeze([1]).fill(globalThis.URL)",
    ]),
  );
});

test(
  "so may one that checks its arguments by itself",
  { todo: "journal/bugs/trap-for-another-argument.md" },
  () => {
    agreesWithNode(refusedForAnother(["Object.defineProperty(5, globalThis.URL, {})"]));
  },
);

test("a limit that Node.js does not have ends the transaction", () => {
  eachTraps([
    ["2n ** 2000000n", "BigInt is too large"],
    ["1n << 2000000n", "BigInt is too large"],
    ["BigInt.asUintN(2000000, -1n)", "BigInt is too large"],
    ["Math.max.apply(null, Array(70000))", "too many arguments"],
    ["Math.max(...new Uint8Array(70000))", "too many arguments"],
    ['new RegExp("()".repeat(300))', "a regular expression has too many captures"],
    ["new ArrayBuffer(2 ** 31)", "an ArrayBuffer is too large"],
  ]);
});
