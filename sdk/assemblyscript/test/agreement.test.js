// The same expressions, run by Node.js and by the corrected compiler, on every choice of awkward
// values. They must agree, except that a program traps where Node.js has no value, or none that an i32 holds.

import assert from "node:assert/strict";
import test from "node:test";
import asc from "assemblyscript/asc";
import ts from "typescript";
import "../lib/build.js"; // It corrects the compiler.

const STRINGS = ["", " ", "a", "aa", "ab", "A", "abcabc", "   a", "\t\n a b  ", "a,b,,c,", ",", "é😀ß", "ΑΣ İ", "ΝΙΚΟΣ ΠΑΠΑΣ-1ΑΣ", `Α${".".repeat(31)}Σ ΑΣ${".".repeat(31)}Α`, "$&$$$`$'$1$", "x".repeat(40)];
const NUMERALS = [
  ...["", " ", "-", "+1", "0", "007", " 12 ", "1\t", "1\n2", "12abc", "abc", "1 2", "1,000", "0x1f", "0x", "-0x10", "0b11", "0o7"],
  ...["1.5", ".5", "5.", ".", "1e3", "1e", "1e+", "1E-2", "-.5e1", "1.2.3", "1_000", "Infinity", "-Infinity", "NaN", "1e400", "1e-400", "0.1", "19.99"],
  ...["2147483647", "2147483648", "-2147483648", "-2147483649", "9007199254740993", "9223372036854775807", "9223372036854775808"],
  ...["-9223372036854775808", "18446744073709551617", "123456789012345678901234567890", "0.000001234", "1.7976931348623157e308", "5e-324"],
];
const DATES = [
  ...["2030", "2030-02", "2028-02-29", "2030-1-5", "0001-01-01", "-000001-03-01", "+012345-06-07", "1969-12-31T23:59:59.999Z", "2030-01-15T10:30"],
  ...["2030-01-15 10:30:05", "2030-01-15T10:30:00.5Z", "2030-01-15T10:30:00.123456Z", "2030-01-15T24:00:00Z", "2030-01-15T10:30:00+05:30"],
  ...["2030-01-15T10:30:00-0830", "", "soon", "2030-15-45", "2030-00-10", "15/01/2030", "2030-01-15T99:99:00Z", "2030-01-15T24:00:01Z"],
  ...["2030-01-15T10", "2030-01-15T10:30Zz", "2030-01-15T10:30:00+25:00", "2030-01-15T10:30:00.Z", "-000000-01-01T00:00Z"],
];
const json = (values) => values.map((value) => JSON.stringify(value));

/** An expression's variables: the letters, their type and their values. */
const VARIABLES = [
  ["stu", "string", json(STRINGS)],
  ["n", "string", json(NUMERALS)],
  ["d", "string", json(DATES)],
  ["ijk", "i32", [-100, -7, -2, -1, 0, 1, 2, 3, 6, 40]],
  ["pq", "i32", [-2147483648, -2147483647, -46341, -2, -1, 0, 1, 2, 7, 31, 32, 46341, 2147483647]],
  ["m", "i32", [-2600000, -43200, -720, -25, -13, -1, 0, 1, 11, 12, 14, 60, 99, 720, 43200, 2592000]],
  ["r", "i32", [2, 8, 10, 16, 36]],
  ["xy", "f64", "0.0 -0.0 1.0 -1.5 0.5 -0.5 2.5 0.1 19.99 100.0 1e21 1e20 1e-7 123456.789 4503599627370497.0 NaN Infinity -Infinity".split(" ")],
  ["w", "i64", [-62198755200000, -86400001, -1, 0, 951782400000, 1896134400000, 1896048000123, 4107542399999, 253402300800000]],
  ["ab", "i32[]", json([[], [5], [3, 1, 2], [1, 2, 2, 1, 0, -4], [9, 8, 7, 6, 5, 4, 3, 2, 1]])],
  ["l", "i32", [0, 1, 2, 3, 4, 5, 7, 20, 31, 33, 48, 49, 65, 100, 333, 1000]],
];

/** Functions that both languages compile. */
const SHARED = `
  function mixed(length: i32): i32[] {
    const all: i32[] = [];
    for (let at = 0; at < length; at++) all.push(((at * 7919 + length) % 13) * 1000 + at);
    return all;
  }
  function churn(length: i32): string {
    const map = new Map<string, i32>(), set = new Set<i32>(), all = mixed(length);
    for (let at = 0; at < length; at++) {
      const key = all[at] % 37;
      if (at % 3 == 2) { map.delete(key.toString()); set.delete(key); }
      else { map.set(key.toString(), at); set.add(key); }
    }
    return list(map.keys()).join() + list(map.values()).join() + list(set.values()).join() + map.size.toString();
  }
  function countKeys(first: f64, second: f64): string {
    return new Set<f64>().add(first).add(second).size.toString() + new Map<f64, i32>().set(first, 1).has(second).toString();
  }
  /** Copies between two views of one buffer, the one \`shift\` elements into it. */
  function widen(shift: i32, isNarrowing: bool): string {
    const wide = new Uint16Array(12), bytes = bytesOf(wide);
    for (let at = 0; at < bytes.length; at++) bytes[at] = at + 1;
    if (isNarrowing) bytes.set(wide.subarray(0, 4), shift);
    else wide.set(bytes.subarray(2, 10), shift);
    return bytes.join();
  }
  function setIn<T, U>(target: T, source: U): string {
    target.set(source);
    return target.join();
  }
  function sorted(first: f64, second: f64): string {
    const all = new Float64Array(2);
    all.set([first, second]);
    return all.sort().join();
  }
  function hashStep(hash: i32, next: i32): i32 {
    hash = hash * 31 + next;
    hash = hash & hash;
    return hash;
  }
  function choose(text: string): i32 {
    let found = 0;
    switch (text) { case "a": found += 1; case "": found += 2; break; default: found += 4; case "a" + "b": found += 8; }
    return found;
  }`;

const EXPRESSIONS = {
  strings: `
    s.trim(); s.trimStart(); s.trimEnd(); s.toUpperCase(); s.toLowerCase(); s.at(i); s.charAt(i); s.slice(i, j); s.slice(i)
    s.substring(i, j); s.substr(i, j); s.indexOf(t, i); s.lastIndexOf(t, i); s.lastIndexOf(t); s.includes(t, i); s.startsWith(t, i)
    s.endsWith(t, i); s.endsWith(t); s.padStart(i, t); s.padEnd(i, t); s.repeat(i); s.replace(t, u); s.replaceAll(t, u)
    s.split(t).join("|"); s.split(t, i).length; s < t; s <= t; s > t; s >= t; s == t; s + t; s || t; s && t; !s; choose(s)
    [s, t, u].sort().join("|"); [s, t].join(u); [s, t].indexOf(u); \`\${s}-\${i}-\${x}\`; encodeURIComponent(s); encodeURI(s)
    decodeURIComponent(encodeURIComponent(s)); String.fromCharCode(65 + i * i, l); String.fromCharCode(65, i); String.fromCodePoint(l * 128)`,
  arrays: `
    a.at(i); a.slice(i, j); a.splice(i, j); (a.splice(i, j), a); (a.splice(i), a); a.fill(7, i, j); a.copyWithin(i, j, k); a.concat(b)
    a.indexOf(i, j); a.lastIndexOf(i, j); a.includes(i, j); a.reverse(); a.pop(); a.shift(); (a.unshift(i), a); (a.push(i), a); a.join(s)
    [a, b].flat(); [a, b].join(s); a.filter((v) => v > 1); a.findIndex((v) => v == 2); a.findLastIndex((v) => v == 2)
    a.reduceRight((sum, v) => sum * 2 + v, 0); a.every((v) => v > 0); a.some((v) => v < 0); [x, y].includes(x); [x, y].indexOf(x); [x, y].join()
    [i > 0, j > 0].join(s); [p, q].join(s); mixed(l).sort((v, z) => v - z); mixed(l).sort((v, z) => (v >> 11) - (z >> 11)); mixed(l).reverse()
    mixed(l).sort((v, z) => (z % 3) - (v % 3)); mixed(l).sort((v, z) => (z >> 12) - (v >> 12)); mixed(l).sort((v, z) => 0)`,
  "typed arrays": `
    widen(i, true); widen(i, false); widen(p, false); sorted(x, y); sorted(-x, y)
    ${["Int8", "Uint8", "Uint8Clamped", "Int16", "Uint16", "Int32", "Uint32"].flatMap((type) => ["x", "x * 101", "p"].map((value) =>
      `setIn(new ${type}Array(1), [${value}])`)).join(";")}`,
  "maps and sets": `churn(l); countKeys(x, y); new Map<string, i32>().set(s, i).get(t); new Set<string>().add(s + t).has(u)`,
  numbers: `
    parseInt(n); parseInt(n.slice(0, 9), r); parseFloat(n); x.toString(); parseFloat((x / y + 0).toString()); parseFloat((x * y + 0).toString()); Math.round(0.49999999999999994); p.toString(r); w.toString(r); x % y; x < y; !x
    Math.round(x); Math.floor(x); Math.ceil(x); Math.trunc(x); Math.sign(x); Math.abs(x); Math.max(x, y); Math.min(x, y); Math.sqrt(x); x || y; x && y`,
  operators: `
    p + q; p - q; p * q; -p; abs(p); abs(p) | 0; p % q; (p + q) | 0; (p * i + q) & 255; -p | 0; p << q; p >> q; p >>> q; ~p; p ^ q; i ** l; p ** 2; p || q; p && q
    (p += q, p); (p -= q, p); (p *= q, p); (p++, p); (--p, p); (a[0] += p, a); (a[0]++, a); i + (i = j) + i; i++ + i++; (i += i++, i); (a.push(i), a[0] = a.pop(), a)
    (a[i & 0] = (i = j)) + i; [i++, i++, i]; (p >>>= q, p); (p << q) | (p >>> -q); (a[0] = p, a[0]++, a); (a[0] = p, --a[0])
    ((i || j) > k ? 1 : 2); ((i && j) == k ? 1 : 2); ((i || j) - 1 ? 1 : 2); !((i || j) & 2); (1 + 1 == i ? 1 : 2); (~(i || j) ? 1 : 2); !~(i && j)
    1 + i == 2; 1 << (l & 31) > 1; (1 - i ? 1 : 2); s + (s = t) < (s = u) + s; (s = t) > (s = u) == (s == u); \`\${i++} \${i++}\`; i < (i = j); i == (i = j); (s += s += t, s)`,
  wraps: `~(p + q); ~~(p * i); (i > 0 ? p + q : p * i) | 0; hashStep(p, q)`,
  dates: `
    time(d); new Date(w).toISOString(); new Date(w).toUTCString(); new Date(w).getUTCDay(); Date.UTC(2030, m, i); Date.UTC(i, j, m); Date.UTC(2030, 0, 1, m, m, m, p)
    ${["Month", "Date", "Hours", "Minutes", "Seconds", "Milliseconds"].map((unit) => `(date = new Date(w), date.setUTC${unit}(m), date.getTime())`).join(";")}
    (date = new Date(w), date.setUTCMonth(i, j), date.getTime()); (date = new Date(w), date.setUTCFullYear(2000 + i), date.getTime())
    (date = new Date(w), date.setUTCDate(p), date.getTime()); (date = new Date(w), date.setUTCMonth(p), date.getTime())`,
};

/** Each value as text, by a way that does not depend on how a fraction is printed. */
const IN_A_PROGRAM = `
  function show<T>(value: T): string {
    if (isFloat<T>()) return isNaN(value) ? "NaN" : "bits " + reinterpret<u64>(value).toString();
    else return value.toString();
  }
  export function reset(): void { heap.reset(); }
  function bytesOf(wide: Uint16Array): Uint8Array { return Uint8Array.wrap(wide.buffer); }
  function list<T>(values: T[]): T[] { return values; }
  function time(text: string): i64 { return Date.parse(text).getTime(); }`;
const IN_NODE = `const list = Array.from, abs = Math.abs, time = Date.parse, bytesOf = (wide) => new Uint8Array(wide.buffer);`;

/** Whether what a program gave, or `undefined` if it trapped, is what Node.js did. */
function agree(got, expected, mayOverflow) {
  const hasNoValue = expected === undefined || Number.isNaN(expected);
  if (got === undefined) return hasNoValue || (mayOverflow && [expected].flat().some((value) => value !== (value | 0)));
  if (!got.startsWith("bits ")) return got === String(expected) && expected !== undefined;
  return Object.is(new Float64Array(new BigUint64Array([BigInt(got.slice(5))]).buffer)[0], expected);
}

function variablesOf(expression) {
  const used = (letter) => new RegExp(`\\b${letter}\\b`).test(expression);
  return VARIABLES.flatMap(([letters, type, values]) => [...letters].filter(used).map((name) => ({ name, type, values })));
}

/** A function of the number of a choice of values. */
function functionOf(expression, index) {
  const declarations = variablesOf(expression).map(({ name, type, values }) => `
    const ${name}s: ${type}[] = [${values}];
    let ${name} = ${name}s[choice % ${values.length}]${type.endsWith("[]") ? ".slice()" : ""};
    choice = (choice - (choice % ${values.length})) / ${values.length};`);
  return `function run${index}(choice: i32): string { let date = new Date(0); ${declarations.join("")} return show(${expression}); }`;
}

async function compile(source) {
  const options = { runtime: "stub", optimizeLevel: 3 };
  const { error, stderr, binary } = await asc.compileString(source, options);
  assert.ifError(error && stderr.toString());
  const abort = () => {
    throw "trapped";
  };
  return new WebAssembly.Instance(new WebAssembly.Module(binary), { env: { abort } });
}

function runProgram({ exports }, name, choice) {
  exports.reset();
  try {
    const text = exports[name](choice);
    const memory = Buffer.from(exports.memory.buffer);
    return memory.toString("utf16le", text, text + memory.readUInt32LE(text - 4));
  } catch {
    return undefined;
  }
}

/** Each is given `a` and `b`, in a program, and as BigInts in Node.js. */
const INTEGER_EXPRESSIONS = [
  ...["a + b", "a - b", "a * b", "a / b", "-a", "abs(a)", "a ** (b & 127)", "(a + b) * b", "(a += b, a)", "(a -= b, a)", "(a *= b, a)"],
  ...["(a++, a)", "++a", "(a--, a)", "--a", "(all[0] += b, all[0])", "(all[0]++, all[0])", "(a + b) | 0", "(a * b) | 0", "-a | 0"],
];

for (const type of ["i8", "u8", "i16", "u16", "i32", "u32", "i64", "u64"]) {
  test(`arithmetic on ${type} is exact, or traps`, async () => {
    const bits = Number(type.slice(1));
    const fitted = (value) => (type[0] === "i" ? BigInt.asIntN(bits, value) : BigInt.asUintN(bits, value));
    const edges = [0n, 2n, 1n << BigInt(bits / 2), 1n << BigInt(bits - 2), 1n << BigInt(bits - 1)];
    const values = [...new Set(edges.flatMap((edge) => [edge - 1n, edge, edge + 1n, -edge]).map(fitted))];
    const functions = INTEGER_EXPRESSIONS.map((expression, index) => `
      export function run${index}(x: i64, y: i64): i64 {
        let a = <${type}>x, b = <${type}>y;
        const all: ${type}[] = [a];
        const result: ${type} = ${expression};
        return <i64>result;
      }`);
    const { exports } = await compile(IN_A_PROGRAM + functions.join(""));
    const attempt = (run) => { try { return run(); } catch { return undefined; } };
    INTEGER_EXPRESSIONS.forEach((expression, index) => {
      const inNode = new Function("a", "b", "abs", `const all = [a]; return ${expression.replace(/(?<=[&|] )\d+/, "$&n")};`);
      for (const [a, b] of values.flatMap((a) => values.map((b) => [a, b]))) {
        const exact = attempt(() => inNode(a, b, (value) => (value < 0n ? -value : value)));
        const steps = expression === "(a + b) * b" ? [a + b, exact] : [exact];
        const fits = steps.every((step) => step !== undefined && fitted(step) === step);
        const expected = expression.endsWith("| 0") ? fitted(exact) : fits ? exact : undefined;
        exports.reset();
        assert.equal(attempt(() => fitted(exports[`run${index}`](a, b))), expected, `${expression} with a=${a} b=${b}`);
      }
    });
  });
}

test("a fraction is printed as Node.js prints it", async () => {
  const program = await compile(`${IN_A_PROGRAM} export function print(value: f64): string { return value.toString(); }`);
  const ofBits = (bits) => new Float64Array(new BigUint64Array([bits]).buffer)[0];
  const bitsOf = (value) => new BigUint64Array(new Float64Array([value]).buffer)[0];
  const upTo = (length, make) => Array.from({ length }, (_, index) => make(index));
  const edges = [...upTo(2098, (index) => 2 ** (index - 1074)), ...upTo(632, (index) => Number(`1e${index - 323}`))];
  const values = [
    ...edges.flatMap((edge) => [-1n, 0n, 1n].map((step) => ofBits(bitsOf(edge) + step))),
    ...upTo(20_000, (index) => ofBits(BigInt(index) ** 3n * 0x9e37_79b9_7f4a_7c15n)),
    ...upTo(20_000, (index) => (index * 7919) / ((index % 997) + 1)),
    ...upTo(2_000, (index) => ofBits(BigInt(index))),
    ...upTo(2_000, (index) => 2 ** 49 + index / 8),
  ];
  for (const value of values) assert.equal(runProgram(program, "print", value), String(value));
});

test("an operand of the other sign keeps its value, or traps", async () => {
  const { exports } = await compile(`
    export function change(balance: u64, by: i64): u64 { balance += by; return balance; }
    export function less(count: u32, by: i32): u32 { count += by; return count; }
    export function add(total: i32, x: i64): i32 { const more = <u32>x; total += more; return total; }
    export function mix(hash: u32, next: i32): u32 { return (hash * 31 + next) | 0; }`);
  assert.equal(exports.change(3n, 5n), 8n);
  assert.throws(() => exports.change(3n, -5n));
  assert.throws(() => exports.less(0, -1));
  await assert.rejects(compile("export function less(count: u32): u32 { count += -1; return count; }"), /does not fit in an u32/);
  assert.equal(exports.add(6, 4n), 10);
  assert.throws(() => exports.add(6, 4_000_000_000n));
  assert.equal(exports.mix(1, -1), 30);
});

test("so does one in parentheses, and any integer that takes the other sign without a cast", async () => {
  const statements = [
    ...["balance += (credit - debit)", "balance += (credit, credit - debit)"],
    ...["balance = credit - debit", "balance = (credit - debit)", "balance = -(debit - credit)", "balance = (credit - debit) | 0"],
    ...["const change = credit - debit; balance = change", "const change = credit - debit; balance = max<u64>(change, 0)"],
  ];
  for (const statement of statements) {
    const { exports } = await compile(`
      export function net(credit: i64, debit: i64): u64 { let balance: u64 = 0; ${statement}; return balance; }`);
    assert.equal(exports.net(5n, 3n), 2n, statement);
    assert.throws(() => exports.net(3n, 5n), statement);
  }
  const { exports } = await compile(`
    export function power(base: i32, exponent: i32): i32 { base **= <u32>exponent; return base; }
    export function same(a: i32, b: i32): bool { return <u32>a == b; }
    export function mix(a: i32, b: i32): u32 { let hash: u32 = 0; hash = u32((a - b) | 0); hash ^= b; hash ^= b; return hash; }`);
  assert.equal(exports.power(3, 2), 9);
  assert.throws(() => exports.power(3, -1));
  assert.throws(() => exports.same(-1, -1));
  assert.equal(exports.mix(-3, -2), -1);
});

process.env.TZ = "UTC";

for (const [subject, text] of Object.entries(EXPRESSIONS)) {
  test(`${subject} mean what they do in Node.js`, async () => {
    const expressions = text.split(/[;\n]/).map((each) => each.trim()).filter(Boolean);
    const functions = expressions.map(functionOf);
    const program = await compile([SHARED, IN_A_PROGRAM, ...functions.map((each) => `export ${each}`)].join("\n"));
    const script = ts.transpile([SHARED, IN_NODE, ...functions].join("\n"), { target: ts.ScriptTarget.ES2022 });
    const inNode = new Function("show", `${script} return [${functions.map((_, index) => `run${index}`)}]`)((value) => value);
    const differences = expressions.flatMap((expression, index) => {
      const variables = variablesOf(expression);
      const found = [];
      for (let choice = 0; choice < variables.reduce((count, { values }) => count * values.length, 1); choice++) {
        let [expected, rest] = [undefined, choice];
        try {
          expected = inNode[index](choice);
        } catch {}
        const got = runProgram(program, `run${index}`, choice);
        if (agree(got, expected, subject === "operators")) continue;
        const chosen = variables.map(({ name, values }) => {
          const value = values[rest % values.length];
          rest = Math.floor(rest / values.length);
          return `${name}=${value}`;
        });
        found.push(`${expression} with ${chosen.join(" ")} is ${JSON.stringify(got)}, not ${JSON.stringify(String(expected))}`.slice(0, 250));
      }
      return found.slice(0, 2);
    });
    assert.equal(differences.length, 0, differences.join("\n"));
  });
}
