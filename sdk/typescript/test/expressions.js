// Makes JavaScript expressions at random, whose results the language's standard fixes exactly.
//
// In a form, `$n` is a number, `$b` a bigint, `$s` a string, `$a` an array, `$o` an object, `$d` a
// date, `$r` a regular expression, `$i` a small integer and `$x` anything. `hop(v)` gives `v`, after
// moving the program. `a|b` between « and » is a choice.

import { randomness } from "./randomness.js";

// prettier-ignore
const LEAVES = {
  i: ["0", "1", "2", "3", "5", "(-1)", "(-2)"],
  n: ["0", "(-0)", "1", "(-7)", "0.1", "2.5", "1.005", "255", "1e21", "1e-7", "2147483647", "(-2147483648)", "4294967296", "9007199254740993", "5e-324", "1.7976931348623157e308", "123456.789", "NaN", "Infinity"],
  b: ["0n", "1n", "(-1n)", "97n", "10000n", "2147483647n", "(-2147483648n)", "4294967296n", "9223372036854775807n", "(-9223372036854775808n)", "(10n ** 40n + 7n)"],
  s: ['""', '"a"', '"Acme Ltd"', '" 12.50 "', '"0x1F"', '"1e3"', '"-7"', '"a,b,,c"', '"Straße İ"', '"é€🏦"', '"e\\u0301"', '"\\ud800"', '"$&$1"', '"l1\\nl2"', '"%41%zz"'],
  a: ["[]", "[3, 1, 2]", "[10, 9, 1]", '["b", "a", "B"]', "[1, , 3]", "[[1], [2, [3]]]", "[null, undefined, NaN]"],
  o: ["({})", "({ b: 1, a: 2, 1: 3, 0: 4 })", "({ a: { b: [1] }, c: null })", "({ get a() { return hop(5) } })", "({ valueOf() { return hop(3) } })", '({ toString() { return hop("k") } })', "({ toJSON() { return hop([1]) } })"],
  d: ["new Date(0)", 'new Date("2028-02-29T23:59:59.999Z")', 'new Date("2027-01-08")', 'new Date("2027-01-08T10:15:00+05:30")', "new Date(-1e12)"],
  r: ["/a/gi", "/(\\d+)\\.(\\d*)/", "/\\s+/g", "/(?<first>\\p{L})/u", "/(?<=,)|^$/gm", "/[^a-z]*?$/s", "/(.)\\1|\\b/g"],
  x: ["null", "undefined", "true", "false"],
};

// prettier-ignore
const FORMS = {
  i: [],
  n: ["($n «+|-|*|/|%|&|^|<<|>>|>>>» $n)", "(«-|+|~»$x)", "($x «-|*» $x)", "Math.«round|floor|ceil|trunc|abs|sign|sqrt|fround|clz32»($n)", "Math.«min|max|imul»($n, $n)", "«Number|parseFloat|parseInt»($x)", "Number($b)", "Number($b «<|<=|==|>» $n)", "($n | $n)", "$s.«indexOf|lastIndexOf»($s)", "$s.charCodeAt($i)", "$s.search($r)", "$a.«indexOf|push|unshift»($x)", "$d.«getTime|getUTCDay|getMonth|getFullYear|getHours|getTimezoneOffset»()", "Date.UTC(2027, $i, $i * 20)"],
  b: ["($b «+|-|*|/|%|&|^» $b)", "($b «<<|>>» BigInt($i * 13))", "($b ** BigInt($i))", "(«-|~»$b)", "($b | $b)", "BigInt(Math.trunc($n))", "BigInt($x)", "BigInt.«asIntN|asUintN»(«1|32|64|65», $b)", "((v) => «++v|--v»)($b)"],
  s: ["($s + $x)", "`${$x}:${$x}`", "String($x)", "(typeof $x)", "$n.«toFixed|toPrecision|toExponential»($i)", "$b.toString(«2|10|16|36»)", "$s.«toUpperCase|toLowerCase|trim|trimEnd|toWellFormed»()", '$s.normalize("«NFC|NFD|NFKC»")', "$s.«slice|substring»($i, $i)", "$s.«padStart|padEnd»(9, $s)", "$s.repeat($i)", "$s.«replace|replaceAll»(«$r|$s», «$s|(m) => hop(m + m)»)", "$a.join($s)", "String(JSON.stringify($x, «null|(k, v) => hop(v)», $i))", "$d.«toISOString|toUTCString»()", "«encodeURIComponent|decodeURIComponent»($s)", "new TextDecoder().decode(new TextEncoder().encode($s).«slice($i)|slice(0, $i)|reverse()»)"],
  a: ["[$x, ...$a]", "[...$s]", "$s.split(«$s|$r»)", "[...$s.matchAll($r)]", "$a.«map|filter|flatMap»((v, i) => hop(«v|i|v + $x»))", "$a.«toSorted|toReversed|flat»()", "[$i, $i, $i].sort((p, q) => hop(p - q))", "$a.«slice|toSpliced|copyWithin»($i, $i)", "$a.«concat|fill»($x)", "$a.with($i, $x)", "Object.«keys|values|entries»(«$o|$a|$s»)", "[...new Set([...$a, $x, $x])]", "[...new Map([[$x, 1], [$x, 2]])]", "Array.from(«Int8Array|Uint8ClampedArray|Uint32Array|Float32Array».of($n, $n))", "[...BigInt64Array.of($b)]", "[...(function* () { try { yield hop($x); yield* $a } finally { yield 0 } })()]", "(([p = $x, ...rest]) => [rest, p])($a)"],
  o: ["({ ...$o, [$x]: $x })", "Object.assign($o, $o)", "Object.fromEntries([[$s, $x]])", "(({ a, ...rest }) => rest)($o)", "new Proxy($o, { get: (o, k) => hop(o[k]) })", "new (class extends (class { p = $x }) { #q = hop($x); r = this.#q })()"],
  d: ["new Date($n)", "new Date(2027, $i, $i, $i)", "new Date($d.«setUTCMonth|setDate|setFullYear»($i * 7))"],
  x: ["$n", "$b", "$s", "$a", "$o", "[$d].map(Number)", "($x «==|===|<|>=|+|&&|??» $x)", "($b «<|==|>=» «$n|$s»)", "($x ? $x : $x)", "(!$x)", "$o?.a?.b", "$a.«at($i)|includes($x)|reduce((p, q) => hop(p + q))|findLast(hop)»", "$r.exec($s)", "JSON.parse(«$s|JSON.stringify($o), (k, v) => hop(v)»)", "Number.«isInteger|isSafeInteger»($n)", "(() => { try { return $x } catch (e) { return hop(e.name) } })()"],
};

/**
 * The same seed always gives the same expressions.
 *
 * @param {number} seed
 * @param {number} count
 * @returns {string[]}
 */
export function expressions(seed, count) {
  const pick = randomness(seed);
  /** @type {(most: number, choices: string[]) => string} */
  const some = (most, choices) =>
    Array.from({ length: 1 + Number(pick([..."012345678"].slice(0, most))) }, () =>
      pick(choices),
    ).join("");
  const sign = () => pick(["", "-"]);
  const digits = () => some(9, [..."0012345599"]);
  // Limbs at the edges of a carry, and decimals at the edges of a rounding.
  const drawn = {
    b: () =>
      `(${sign()}0x${some(5, ["00000000", "ffffffff", "80000000", "7fffffff", "00000001", "9e3779b9", "3"])}n)`,
    n: () =>
      `(${sign()}${Number(digits())}.${digits()}e${pick(["0", "0", "3", "9", "-9", "19", "300"])})`,
  };
  /** @type {(sort: string, depth: number) => string} */
  const make = (sort, depth) => {
    const isLeaf =
      sort === "x" ? pick([..."0001"]) === "1" && depth < 3 : depth <= 0 || sort === "i";
    if (isLeaf && sort in drawn && pick([..."01"]) === "1") return drawn[sort]();
    if (isLeaf) return pick(LEAVES[sort]).replace(/^\d.*/, "($&)");
    return pick(depth > 0 ? FORMS[sort] : FORMS.x.slice(0, 5))
      .replace(/«(.*?)»/g, (_, choices) => pick(choices.split("|")))
      .replace(/\$([a-z])/g, (_, inner) =>
        make(inner, inner === "r" ? 0 : depth - Number(pick([..."112"]))),
      );
  };
  return Array.from({ length: count }, () => make(pick([..."nnbbssaaodx"]), 3));
}
