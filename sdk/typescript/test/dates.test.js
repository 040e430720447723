// Dates are read from text as Node.js reads them, and `Date` is otherwise what it was.

import assert from "node:assert/strict";
import { test } from "node:test";
import { agreesWithNode, hopwireTest, packageOf, programOfCases } from "./programs.js";

const SEEDS = Number(process.env.AGREEMENT_SEEDS ?? 3);
const PER_SEED = 4_000;
const PER_CASE = 40;

/** Each element at its bounds, and just past them. */
// prettier-ignore
const ELEMENTS = {
  Y: ["1985", "2027", "2028", "0000", "0001", "0031", "0099", "9999", "85", "7", "+275760", "-271821", "+275761", "+002027", "-000001", "10000"],
  M: ["00", "01", "02", "04", "09", "12", "13", "0", "4", "99"],
  D: ["00", "01", "13", "20", "28", "29", "30", "31", "32", "0", "9"],
  h: ["00", "01", "12", "13", "23", "24", "25", "9"],
  m: ["00", "00", "30", "59", "60", "61", "5"],
  f: ["0", "000", "001", "5", "999", "0001", "9999", "999999999", "123456789012", ""],
  N: ["Jan", "feb", "April", "DEC", "Sept", "Foo"],
  O: ["", "", "Z", "z", "+00:00", "-05:30", "+23:59", "+24:00", "+01:60", "+0530", "-2400", "+01", " GMT", " UTC+2", " GMT+0100 (CET)", " EST", " pm", " AM"],
  X: ["", "", "", " ", "-", "+", ":", ".", ",", "/", "(", ")", "T", "x", "0", "1", "\u00a0", "\u2028", "\ufeff", "\0", "\n", "é", "Mon "],
};
// prettier-ignore
const FORMS = [
  "Y", "Y-M", "Y-M-D", "Y-M-DTh:mO", "Y-M-DTh:m:mO", "Y-M-DTh:m:m.fO", "Y-MTh:mO", "YTh:m:mO", "Y-M-D h:m:mO", "Y-M-D h:m:m.fO",
  "M/D/Y", "Y/M/D h:mO", "D.M.Y", "N D, Y", "D N Y h:m:mO", "Sat, D N Y h:m:mO", "Sat N D Y h:m:mO", "D-N-Y", "N Y", "h:m N D Y",
  "XY-M-DX", "YXMXDXhXmXmXfO", "XDXNXYXh:mXOX", "Y-M-DXh:m:mXO",
];

/**
 * @param {number} seed
 * @returns {string[]}
 */
function texts(seed) {
  let state = seed;
  /** @type {(choices: string[]) => string} */
  const pick = (choices) => {
    state = (Math.imul(state, 1_664_525) + 1_013_904_223) >>> 0;
    return choices[Math.floor((state / 2 ** 32) * choices.length)];
  };
  return Array.from({ length: PER_SEED }, () =>
    pick(FORMS).replace(/[YMDhmfNOX]/g, (element) => pick(ELEMENTS[element])),
  );
}

for (let seed = 1; seed <= SEEDS; seed++) {
  test(`${PER_SEED} texts from seed ${seed} are the dates that they are in Node.js`, () => {
    const all = texts(seed);
    const valid = all.filter((text) => !Number.isNaN(Date.parse(text))).length;
    assert.ok(valid > PER_SEED / 10 && valid < PER_SEED * 0.9, `${valid} are valid`);
    const cases = Array.from({ length: PER_SEED / PER_CASE }, (_, n) => {
      const some = JSON.stringify(all.slice(n * PER_CASE, (n + 1) * PER_CASE));
      return `n${n}: () => ${some}.map((text) => [text, Date.parse(text), +new Date(text)])`;
    });
    agreesWithNode({ "src/cases.js": `export const cases = { ${cases} };` });
  });
}

test("every way to the constructor refuses an impossible date, and takes what it did", () => {
  const ways = `(text) => [
    new Date(text), new Date(new String(text)), new Date([text]), new Date({ [Symbol.toPrimitive]: (hint) => hint === "default" && text }),
    new Date({ valueOf: () => text }), new (class extends Date {})(text), Reflect.construct(Date, [text]), new (new Date(0).constructor)(text),
    new (Date.bind(null, text))(), new Date(...[text]), Date.parse({ toString: () => text }), [text].map(Date.parse)[0], Function("text", "return new Date(text)")(text),
  ]`;
  agreesWithNode({
    ...packageOf("old", `exports.ways = ${ways};`),
    "src/cases.js": `import old from "old";
      const outcome = (work) => { try { return work(); } catch (error) { return error.name; } };
      class Day extends Date { get twice() { return 2 * this; } }
      export const cases = {
        own: () => ["1985-00-00", "1985-04-12", "-000000-01-01T00:00:00Z"].map(${ways}),
        package: () => ["2027-12-00", "2027-12-01"].map(old.ways),
        others: () => [5, 5.5, null, undefined, true, 5n, Symbol(), {}, Object.create(null), Object.assign(new Date(1001), { valueOf: () => 7 })]
          .map((value) => outcome(() => +new Date(value))),
        parts: () => [new Date(2027, 0), new Date(2027, 1, 30, 1, 2, 3, 4), new Day(2027, 0).twice, new Day(4).twice, Date.UTC(2027, 0)],
        itself: () => [Date.name, Date.length, Date.parse.name, Date.parse.length, Object.keys(Date), typeof Date(0), Date(0) === String(new Date(0)),
          new Date() instanceof Date, new Day() instanceof Day, Date.prototype.constructor === Date, Object.prototype.toString.call(new Day(0))],
      };`,
  });
});

test("the author's top level cannot read the clock, and a package is told that it is 1970", () => {
  const clock = packageOf("clock", "exports.first = +new Date; exports.ask = () => +new Date();");
  for (const [top, told] of [
    ["console.log(`at ${clock.first + clock.ask()}`)", "at 0"],
    ["console.log(new Date())", "src/cases.js:1: the time can be used only inside a handler"],
    ["console.log(Date())", "the time can be used only inside a handler"],
    ["new (class extends Date {})()", "the time can be used only inside a handler"],
  ]) {
    const files = {
      ...clock,
      "src/cases.js": `import clock from "clock"; export let cases; ${top}`,
    };
    const { status, printed } = hopwireTest(programOfCases(files, ["test it builds"]));
    assert.ok(printed.includes(told) && status === Number(told !== "at 0"), printed);
  }
});
