// A program and its packages mean the same after bundling as they do under Node.js.

import assert from "node:assert/strict";
import { test } from "node:test";
import { agreesWithNode, hopwireTest, packageOf, passes, programOfCases } from "./programs.js";

/** Every way to name a function. Each file has it, so that the names clash. */
const NAMED = `
  const early = [helper.name];
  function helper() {}
  function* turns() {}
  async function later() {}
  class Payment { static none = new Payment(); static seen = this.name; pay = () => {}; #own = () => {}; own() { return this.#own; } }
  class LimitError extends Error { constructor() { super(); this.name = new.target.name; } }
  class Titled { static name = "its own"; }
  class Spoken { static name() {} }
  const arrow = () => {}, plain = function () {}, anonymous = class {}, record = class Inner { static self = Inner; };
  function nested() {
    const before = helper.name;
    function helper() {}
    function fresh() {}
    const arrow = () => {}, unique = () => {};
    class Payment {}
    let assigned, turns;
    assigned = () => {};
    turns ??= class {};
    const { plain = () => {} } = {};
    const object = { key: () => {}, "a b": function () {}, 7: class {}, ["com" + "puted"]: () => {}, method() {} };
    return [before, ...[helper, fresh, arrow, unique, Payment, assigned, turns, plain, ...Object.values(object)].map((it) => it.name)];
  }
  (function atOnce() { early.push(atOnce.name); })();
  (function called() { early.push(called.name); }).call();
  (async function waited() { early.push(waited.name); })();
  early.push((() => (function inner() {}).name)(), new (function Made() { this.name = Made.name; })().name);
  const names = () => [
    early, nested(), Payment.seen, Payment.none.constructor.name, Payment.none.pay.name, Payment.none.own().name,
    String(new LimitError()), typeof Spoken.name, Object.getOwnPropertyDescriptor(Payment, "name"),
    [helper, turns, later, Titled, arrow, plain, anonymous, record].map((it) => it.name),
  ];`;

test("classes and functions keep their names", () => {
  agreesWithNode({
    ...packageOf("sloppy", `${NAMED} exports.names = names;`),
    ...packageOf("strict", `"use strict"; ${NAMED} exports.names = names;`),
    ...packageOf("modern", `${NAMED} export { names };`, { type: "module" }),
    "src/one.js": `${NAMED} export { names }; export default function () {}`,
    "src/two.js": `${NAMED} export { names }; export default class {}`,
    "src/lazy.js": `${NAMED} export { names };`,
    "src/cases.js": `
      import { names as sloppy } from "sloppy";
      import { names as strict } from "strict";
      import { names as modern } from "modern";
      import first, { names as one } from "./one.js";
      import second, { names as two } from "./two.js";
      const { names: lazy } = await import("./lazy.js");
      export const cases = { sloppy, strict, modern, one, two, lazy, defaults: () => [first.name, second.name] };`,
  });
});

test("a closure whose name has not changed is made without setting its name", () => {
  const count = (make) => `() => { for (let n = 0; n < 70_000; n++) { ${make} } }`;
  const closures = count("const closure = () => n; closure();");
  // Setting the name each time would run out of fuel.
  passes(
    programOfCases({ "src/cases.js": `export const cases = { closures: ${closures} };` }, [
      "test it fits\nsend jar:a run name=closures",
    ]),
  );
});

const MODES = `
  const outcome = (work) => { try { return work(); } catch (error) { return error.name; } };
  const top = this === exports;
  exports.modes = () => [
    top,
    (function () { return this === globalThis; })(),
    (function () { return typeof this; }).call(5),
    (function (a) { a = 2; return arguments[0]; })(1),
    outcome(() => { const rates = Object.freeze({ fee: 1 }); rates.fee = 2; return rates.fee; }),
    outcome(() => { "text".mark = 1; return delete Object.prototype; }),
    outcome(() => { for (undeclared = 0; undeclared < 3; undeclared++); return delete globalThis.undeclared; }),
    outcome(function self() { return arguments.callee === self; }),
    outcome(() => { { function inBlock() {} } return inBlock.name; }),
    outcome(() => { eval("var made = 4"); return made; }),
    (function () { "use strict"; return this === undefined; })(),
    require("helper").twice(2),
  ];`;

test("CommonJS is sloppy unless it says that it is strict", () => {
  agreesWithNode({
    ...packageOf("sloppy", `/* "use strict" */ ${MODES}`),
    ...packageOf("strict", `#!/bin/node\n// A licence.\n'use client'; 'use strict'\n${MODES}`),
    ...packageOf("helper", "this.twice = (n) => require('./more').two * n; this.one = 1; return;"),
    "src/node_modules/helper/more.js": "exports.two = require('./index').one + 1; // é\u2028",
    ...packageOf("script", "installed = (function () { return typeof this; })();"),
    ...packageOf("bare", "globalThis.inModule = (function () { return typeof this; })();", {
      type: "module",
    }),
    ...packageOf(
      "wrapped",
      "(function (root, make) { root.Money = make(); })(this, function () { return [typeof this, `${1}\\n`]; });",
    ),
    ...packageOf("shimmed", "exports.one = (require('./native.js'), 1);", {
      browser: { "./native.js": false },
    }),
    "src/node_modules/shimmed/native.js": "exports.files = require('fs');",
    "src/own.cjs": MODES,
    "src/cases.js": `
      import sloppy from "sloppy";
      import strict from "strict";
      import own from "./own.cjs";
      import wrapped from "wrapped";
      import "script";
      import "shimmed";
      import "bare";
      const top = typeof this;
      export const cases = {
        sloppy: sloppy.modes, strict: strict.modes, own: own.modes,
        others: () => [top, installed, inModule, wrapped, typeof Money, typeof module, typeof exports],
      };`,
  });
});

test("in sloppy mode a function in a block is seen outside it once its declaration is reached", () => {
  const old = `exports.seen = (stop) => {
      const seen = [], look = () => seen.push([typeof fee, typeof tax, typeof levy].join());
      out: { look(); function fee() {} look(); if (stop) break out; function tax() {} }
      switch (stop) { case false: look(); function levy() {} case true: look(); }
      return seen;
    };
    try { exports.top = [typeof globalThis.early, (() => typeof early)()]; function early() {} } catch {}
    exports.top.push(typeof early);`;
  agreesWithNode({
    ...packageOf("old", old),
    "src/cases.js": `import old from "old";
      export const cases = { it: () => [old.seen(true), old.seen(false), old.top] };`,
  });
});

test("a package's own source map changes nothing", () => {
  const map = { version: 3, sources: ["webpack:///was.ts"], names: [], mappings: "AAAA" };
  const link = `\n//# sourceMappingURL=data:application/json;base64,${btoa(JSON.stringify(map))}\n`;
  const early = "const early = (() => { try { return late; } catch { return 0; } })(), late = 1;";
  agreesWithNode({
    ...packageOf("strict", `"use strict"; ${MODES}${link}`),
    ...packageOf("helper", "exports.twice = (n) => 2 * n;"),
    ...packageOf("modern", `${early} export { early };${link}`, { type: "module" }),
    "src/own.cjs": `"use strict"; ${MODES}${link}`,
    "src/own.js": `export const one = 1;${link}`,
    "src/cases.js": `import strict from "strict"; import own from "./own.cjs";
      import { early } from "modern"; import { one } from "./own.js";
      export const cases = { strict: strict.modes, own: own.modes, early: () => [early, one] };`,
  });
});

test("imports run in order, and give what they do in Node.js", () => {
  const runs = (name) => `(globalThis.order ??= []).push("${name}");`;
  agreesWithNode({
    ...packageOf(
      "counter",
      `${runs("counter")} exports.count = 0; exports.bump = () => ++exports.count;`,
    ),
    ...packageOf(
      "babel",
      `${runs("babel")} Object.defineProperty(exports, "__esModule", { value: true }); exports.default = 1;`,
    ),
    "src/rates.js": `${runs("rates")} import { early } from "./fees.js";
      export const RATE = 5, SPREAD = 1; export let last = 2; export class Rate {} export var old = 3;
      export default 4; export const seen = early; export const move = () => ++last;`,
    "src/fees.js": `${runs("fees")} import four, { RATE, SPREAD, last, Rate, old } from "./rates.js";
      const outcome = (work) => { try { return String(work()); } catch (error) { return error.name; } };
      export const early = [() => RATE * 2, () => SPREAD, () => last, () => Rate, () => old, () => four, () => own].map(outcome);
      const own = 1;`,
    "src/cases.js": `
      import counter, { bump, count } from "counter";
      import * as rates from "./rates.js";
      import babel from "babel";
      export const cases = {
        order: () => order,
        early: () => rates.seen,
        copied: () => [bump(), count, counter.count, babel],
        live: () => [rates.move(), rates.last],
        namespace: () => [Object.keys(rates), rates[Symbol.toStringTag], ["constructor", "toString"].map((it) => it in rates)],
      };`,
  });
});

test("a file that runs on demand cannot use its variables before they are set", () => {
  const late = `import { outcome } from "./outcome.js";
    const uses = () => [() => RATE * 2, () => ({ fee }), () => typeof unset, () => (count += 1), () => (unset = unset ?? 1),
      () => new Plan().rate, () => [first, rest], () => old, () => four].map(outcome);
    export const seen = [uses()];
    export const RATE = 5, fee = RATE + 1;
    let unset, count = 0;
    seen.push(uses());
    class Plan { rate = RATE; }
    const { first = 1, ...rest } = { second: 2 };
    var old = 3;
    export default 4;
    import four from "./late.js";
    let last;
    seen.push(uses(), last);
    export let never;`;
  agreesWithNode({
    "src/outcome.js":
      "export const outcome = (work) => { try { return work(); } catch (error) { return error.name; } };",
    "src/late.js": late,
    "src/cases.js": `const RATE = 0, late = await import("./late.js");
      export const cases = { it: () => [RATE, late.seen, late.fee, late.never] };`,
  });
});

test("the build says where a file cannot mean what it does in Node.js", () => {
  for (const [code, status, told] of [
    ["with (Math) exports.pi = PI;", 1, "old/index.js:1"],
    ["\nexports.f = function () { arguments = []; };", 1, "old/index.js:2"],
    ["export const f = (name) => eval(name); f('1');", 0, "the package old calls eval"],
  ]) {
    const files = { ...packageOf("old", code), "src/cases.js": 'import "old"; export let cases;' };
    const ran = hopwireTest(programOfCases(files, ["test it builds"]));
    assert.equal(ran.status, status, ran.printed);
    assert.ok(ran.printed.includes(told), ran.printed);
  }
});

test("a template does not depend on concat, and the author's own calls of it do", () => {
  agreesWithNode({
    "src/cases.js": `const one = Math.abs(1), named = { toString: () => "text", valueOf: () => 2 };
      const all = () => [\`a\${one}\`, \`\${named}\${(one, 3)}\\n\${[one, 2]})\`.length, 2 * \`\${one}\${one + one}\`,
        \`\${\`\${{ one }.one},\`}b\${"c"}\${Math.max(one, 2)}\`, \`a\${one}\`.concat(one, "b"), \`a\`.concat(one), "a".concat(one)];
      export const cases = { all, replaced() {
        const { concat } = String.prototype;
        String.prototype.concat = () => "replaced";
        try { return all(); } finally { String.prototype.concat = concat; }
      } };`,
  });
});

test("a namespace cannot be extended", () => {
  agreesWithNode({
    ...packageOf("old", "exports.two = 2;"),
    "src/other.js": "export const one = 1;",
    "src/both.js": 'export * from "old"; export const one = 1;',
    "src/cases.js": `import * as other from "./other.js"; import * as both from "./both.js";
      export const cases = { it: () => [[other, both].map(Object.isExtensible), both.two] };`,
  });
});

test("a stack has only the author's frames, as the manual says", () => {
  const files = {
    "src/cases.js": 'export const cases = { it: () => new Error("a").stack.split("\\n")[0] };',
  };
  const step = 'test stack\nsend jar:a run name=it => "\\"    at it (src/cases.js:1)\\""';
  passes(programOfCases(files, [step]));
});
