// Corrections to the compiler's library, made in its text. See compiler.js.

import asc from "assemblyscript/asc";

/** `MEMORY_BYTES_MAX` of crates/vm, in pages. */
const PAGES_MAX = 128;

export const OVERFLOW = "an i32 overflowed; use i64, or write `| 0` if it is meant to wrap";
const OTHER_OVERFLOW = "an integer overflowed; bound it, or write `| 0` if it is meant to wrap";
const NO_HOLES = "this would leave holes in an array; use `push`";
const NO_POWER = "a negative power of zero is a division by zero";

export function correctLibrary() {
  correctMemory();
  correctCollections();
  correctTypedArrays();
  trapAtHoles();
  correctStrings();
  correctNumbers();
  correctLastDigits();
  correctParsedFractions();
  correctDates();
}

/** The allocator asked for twice its memory and counted on being told no, but the host traps. */
function correctMemory() {
  replace("rt/stub", "max(pagesBefore, pagesNeeded)", `max(min(pagesBefore, ${PAGES_MAX} - pagesBefore), pagesNeeded)`);
}

function correctCollections() {
  // A Uint8ClampedArray took an unsigned value, so a negative one trapped before it could be clamped.
  const clamp = "store<u8>(this.dataStart + <usize>index, ~(<i32>value >> 31)";
  for (const check of ["if (<u32>index >= <u32>this.byteLength) throw new RangeError(E_INDEXOUTOFRANGE);\n    ", ""]) {
    replace("typedarray", `value: native<u8>): void {\n    ${check}${clamp}`, `value: i32): void {\n    ${check}${clamp}`);
  }
  // An array that grew again had its removed elements back. And it may not grow by holes that would pass for values: see holes.js.
  const clearUpTo = (end) => `if (${end} > this.length_) { allowHoles<T>(); ` +
    `memory.fill(this.dataStart + (<usize>this.length_ << alignof<T>()), 0, <usize>(${end} - this.length_) << alignof<T>()); }`;
  replace("array", "this.length_ = newLength;", `${clearUpTo("newLength")} this.length_ = newLength;`);
  replace("array", "this.length_ = index + 1;", `${clearUpTo("index")} this.length_ = index + 1;`);
  asc.libraryFiles.array += `
    @inline function allowHoles<T>(): void {
      if (!isReference<T>() || isNullable<T>()) abort("${NO_HOLES}");
      else if (isDefined(changetype<T>(0).__hash)) abort("${NO_HOLES}");
    }`;
  // A range that ends before it starts is empty.
  for (const file of ["array", "staticarray", "typedarray"]) {
    replace(file, "min(last - from, len - to)", "max(min(last - from, len - to), 0)");
  }
  // Beyond 48 elements, a sort did not keep equal ones in order. A merge has the second run
  // reversed, and went on into it from the wrong end once the first was used up.
  replace("util/sort", "if (comparator(a, b) < 0) {\n      store<T>(ptr + (<usize>k", "if (i > m || comparator(a, b) < 0) {\n      store<T>(ptr + (<usize>k");
  // It goes by the declared type.
  begin("array", "static isArray<U>(value: U): bool {", `if (isManaged<U>() && !isFunction<U>()) {
    if (idof<U>() == idof<Object>()) ERROR("Array.isArray cannot tell what an Object holds; use instanceof Array"); }`);
  // The only element of an i64[] was cut to 32 bits when it was joined.
  replace("util/string", "itoa64(<i32>value, 10)", "itoa64(<i64>value, 10)");
  // The difference of two i32s may not fit in one.
  replace("util/sort", "i32(a) - i32(b)", "i32(a > b) - i32(a < b)");
  // A null was equal to every string, which left even the others out of order. It is sorted as the text "null".
  replace("util/sort", "changetype<usize>(b) ||\n        changetype<usize>(a) == 0 ||\n        changetype<usize>(b) == 0\n      ) return 0;",
    `changetype<usize>(b)) return 0;
      if (changetype<usize>(a) == 0) a = changetype<T>("null");
      if (changetype<usize>(b) == 0) b = changetype<T>("null");`);
  // Sets and maps compare references by id, so they must hash them by id.
  const byAddress = "} else if (isReference<T>()) {";
  replace("util/hash", byAddress, `} else if (isDefined(key.__hash)) { return key.__hash(); ${byAddress}`);
  // As keys, the two zeros are one, and so is every NaN.
  for (const float of ["f32", "f64"]) replace("util/hash", `(${float}(key))`, `(isNaN(key) ? <${float}>NaN : ${float}(key) + 0)`);
  const found = "entry.key == key) return entry;";
  for (const [file, type] of [["map", "K"], ["set", "T"]]) {
    replace(file, found, `${found} if (isFloat<${type}>()) { if (!(taggedNext & EMPTY) && isNaN(entry.key) && isNaN(key)) return entry; }`);
  }
  // Address zero is a hole in an array of objects, but in one of references it is the null one.
  for (const file of ["array", "staticarray"]) {
    replace(file, "if (!isNullable<T>()) {", "if (!isNullable<T>() && !isDefined(value.__hash)) {");
  }
}

function correctTypedArrays() {
  // The end of what `set` writes may not fit in an i32.
  replace("typedarray", "sourceLen + offset > target.length", "offset > target.length - sourceLen");
  // Between types, `set` read elements that it had already overwritten.
  const loop = "for (let i = 0; i < sourceLen; i++) {";
  replace("typedarray", loop, `const sourceBytes = <usize>sourceLen << alignof<valueof<UArray>>();
    if (sourceStart < targetStart + (<usize>sourceLen << alignof<valueof<TArray>>()) && targetStart < sourceStart + sourceBytes) {
      const copy = heap.alloc(sourceBytes);
      memory.copy(copy, sourceStart, sourceBytes);
      sourceStart = copy;
    }
    ${loop}`);
  // A fraction keeps its low bits, as in a cast. A clamped array rounds it to the nearest.
  replace("typedarray", "isFinite<valueof<UArray>>(value) ? <valueof<TArray>>value : 0", "isFinite(value) ? <valueof<TArray>>__lowBits(value) : 0");
  replace("typedarray", "isFinite<valueof<UArray>>(value)\n              ? <valueof<TArray>>max<valueof<UArray>>(0, min<valueof<UArray>>(255, value))",
    "!isNaN(value) ? <valueof<TArray>>nearest<f64>(max<f64>(0, min<f64>(255, value)))");
  // An i64 was cut to 32 bits before it was clamped.
  replace("typedarray", "} else if (sizeof<valueof<TArray>>() <= 4) {", "} else if (sizeof<valueof<UArray>>() <= 4) {");
  // A NaN whose sign is set was sorted first.
  for (const bits of ["i32", "i64"]) {
    const first = `let ia = reinterpret<${bits}>(`;
    replace("util/sort", first, `if (isNaN(a) || isNaN(b)) return i32(isNaN(a)) - i32(isNaN(b)); ${first}`);
  }
}

/** Only `[]` and `at` checked for a hole, or for an element that a callback had removed. Now every element is got by `[]`. */
function trapAtHoles() {
  for (const [file, start] of [["array", "this.dataStart"], ["staticarray", "changetype<usize>(this)"]]) {
    replace(file, `load<T>(${start} + (<usize>i << alignof<T>()))`, "this.__get(i)");
    begin(file, "private __uget(index: i32): T {", "if (isReference<T>()) return this.__get(index);");
    replace(file, `SORT<T>(${start},`, `if (isReference<T>()) for (let i = 0; i < this.length; i++) this.__get(i); SORT<T>(${start},`);
  }
  replace("array", "load<T>(this.dataStart + (<usize>(--len) << alignof<T>()))", "this.__get(--len)");
  replace("array", "let element = load<T>(base);", "let element = this.__get(0);");
  // Unlike its kin, TypeScript's `findIndex` does not skip what has been removed.
  const findIndex = "findIndex(fn: (value: T, index: i32, array: Array<T>) => bool): i32 {\n    for (let i = 0, len = this.length_; i < ";
  replace("array", `${findIndex}min(len, this.length_)`, `${findIndex}len`);
  // TypeScript's `flat` leaves holes out.
  replace("array", "return outArray;", "if (isReference<valueof<T>>()) for (let i = 0; i < size; i++) outArray[i]; return outArray;");
  // If the array shrank, the rest of the result was whatever the memory had held.
  replace("array", "let outStart = out.dataStart;\n    for (", "let outStart = out.dataStart; memory.fill(outStart, 0, <usize>len << alignof<U>());\n    for (");
  const mapping = "; ++i) {\n      let result = fn(";
  replace("array", `min(len, this.length_)${mapping}`, `len${mapping.replace("{", "{ if (i >= this.length_) { allowHoles<U>(); break; }")}`);
}

function correctStrings() {
  // `replaceAll` doubled its buffer once, whatever was needed, and wrote past its end.
  replace("string", "if (offset + chunk + replaceLen > outSize) {", "while (offset + chunk + replaceLen > outSize) {");
  replace("string", "if (offset + rest > outSize) {", "while (offset + rest > outSize) {");
  // `trim` counted each leading space twice, and so left some.
  replace("string", "while (offset < size && isSpace(load<u16>(changetype<usize>(this) + offset))) {\n      offset += 2; size -= 2;",
    "while (size && isSpace(load<u16>(changetype<usize>(this) + offset))) {\n      offset += 2; size -= 2;");
  // The empty string is found wherever the search starts.
  replace("string", "if (!searchLen) return 0;", "if (!searchLen) return min(max(start, 0), this.length);");
  replace("string", "if (!searchLen) return this.length;", "if (!searchLen) return min(max(start, 0), this.length);");
  // A second code of zero or less was taken for none.
  replace("string", "surr: i32 = -1): String {\n    let hasSur = surr > 0;", "surr: i32 = i32.MIN_VALUE): String {\n    let hasSur = surr != i32.MIN_VALUE;");
  // Only the nearest letter before a sigma decides whether it ends a word, however far off that letter is.
  replace("util/string", "found = true;", "found = true; break;");
  replace("util/string", "const lookaheadLimit = 30;", "const lookaheadLimit = len;");
  // A negative width pads nothing.
  replace("string", "let targetSize = <usize>length << 1;", "let targetSize = <usize>max(length, 0) << 1;");
  // It compared code units, which puts "Z" before "a".
  begin("string", "localeCompare(other: String): i32 {", 'ERROR("there are no locales; compare strings with < and >");');
  // `$$`, `$&` and the like, in a replacement, were taken for plain text.
  for (const [method, isAll] of [["replace", false], ["replaceAll", true]]) {
    begin("string", `${method}(search: String, replacement: String): String {`,
      `if (replacement.includes("$")) return replaceByPattern(this, search, replacement, ${isAll});`);
  }
  asc.libraryFiles.string += `
    function replaceByPattern(text: string, search: string, pattern: string, isAll: bool): string {
      const pieces: string[] = [];
      let done = 0;
      for (let at = text.indexOf(search); at >= 0; ) {
        pieces.push(text.slice(done, at));
        done = at + search.length;
        let from = 0;
        for (let sign = pattern.indexOf("$"); sign >= 0; sign = pattern.indexOf("$", from)) {
          const kind = pattern.charAt(sign + 1);
          const piece: string | null =
            kind == "$" ? "$" : kind == "&" ? search : kind == "\`" ? text.slice(0, at) : kind == "'" ? text.slice(done) : null;
          pieces.push(pattern.slice(from, sign));
          pieces.push(piece == null ? "$" : piece);
          from = sign + (piece == null ? 1 : 2);
        }
        pieces.push(pattern.slice(from));
        at = isAll && at < text.length ? text.indexOf(search, max(done, at + 1)) : -1;
      }
      pieces.push(text.slice(done));
      return pieces.join("");
    }`;
}

function correctNumbers() {
  // Parsing took a tab for a 9, read past the end of blank text, and gave an integer of 0 for
  // what is no number, or a wrapped one for what is too large.
  rewrite("util/string", "export function strtol<T>(str: string, radix: i32 = 0): T {", `
    let at = 0;
    while (isSpace(str.charCodeAt(at))) at++;
    const isNegative = str.charCodeAt(at) == CharCode.MINUS;
    if (isNegative || str.charCodeAt(at) == CharCode.PLUS) at++;
    if (str.charCodeAt(at) == CharCode._0) {
      const mark = str.charCodeAt(at + 1) | 32;
      let marked = mark == CharCode.x ? 16 : 0;
      // \`parseInt\` knows no other prefix, but \`i64.parse\` does.
      if (!isFloat<T>() && !marked) marked = mark == CharCode.b ? 2 : mark == CharCode.o ? 8 : 0;
      if (marked && (!radix || (radix == 16 && marked == 16))) { radix = marked; at += 2; }
    }
    if (!radix) radix = 10;
    const first = at;
    let whole: u64 = 0, rough: f64 = 0, isHuge = false;
    for (; radix >= 2 && radix <= 36; at++) {
      const code = <u32>str.charCodeAt(at);
      const digit: u32 = code - CharCode._0 < 10 ? code - CharCode._0 : (code | 32) - CharCode.a < 26 ? (code | 32) - CharCode.a + 10 : 36;
      if (digit >= <u32>radix) break;
      isHuge = isHuge || whole > (u64.MAX_VALUE - digit) / <u64>radix;
      whole = whole * <u64>radix + digit;
      if (isFloat<T>()) rough = isHuge ? rough * radix + digit : <f64>whole;
    }
    if (isFloat<T>()) {
      if (isHuge && radix == 10) rough = strtod(str.slice(first, at));
      return <T>(at == first ? NaN : isNegative ? -rough : rough);
    } else {
      if (at == first) throw new RangeError("Invalid number");
      const value = <T>(isNegative ? 0 - whole : whole);
      const isWhole = (isNegative ? 0 - <u64>value : <u64>value) == whole;
      if (isHuge || !isWhole || (whole != 0 && isNegative != value < 0)) throw new RangeError("Number out of range");
      return value;
    }`);
  // Other integers were parsed as an i32 or an i64, whose range is not theirs, and then cut.
  for (const type of ["i8", "i16", "isize", "u8", "u16", "u32", "u64", "usize"]) {
    const parsed = /64|size/.test(type) ? "i64" : "i32";
    for (const file of ["builtins", "number"]) replace(file, `<${type}>strtol<${parsed}>`, `strtol<${type}>`);
  }
  // A whole f64 was printed as "100.0".
  replace("util/number", 'if (value == 0) return "0.0";', 'if (value == 0) return "0";');
  replace("util/number", "store<u16>(buffer, CharCode._0,  4);\n    return 3;", "return 1;");
  replace("util/number", "(CharCode._0 << 16));\n    return length + 2;", "(CharCode._0 << 16));\n    return length;");
  replace("util/number", "return kk + 2;", "return kk;");
  // Its radix was ignored.
  replace("number", "return dtoa(this);", 'if (radix && radix != 10) throw new RangeError("Only an integer has a radix"); return dtoa(this);');
  // For arithmetic.js. A power is exact, unless it is too large for an i32.
  asc.libraryFiles.math += `
    export function __narrowed(value: i64): i32 { assert(value == <i64><i32>value, "${OVERFLOW}"); return <i32>value; }
    export function __otherThan(value: i32, bound: i32): i32 { assert(value != bound, "${OVERFLOW}"); return value; }
    export function __atLeast(value: i32, bound: i32): i32 { assert(value >= bound, "${OVERFLOW}"); return value; }
    export function __boundedPower(base: i64, exponent: i64): i64 {
      assert(base != 0 || exponent >= 0, "${NO_POWER}");
      if (exponent < 0 || abs(base) < 2) return ipow32(<i32>base, <i32>exponent);
      let power: i64 = 1;
      for (; exponent > 0 && abs(power) <= 0x8000_0000; exponent--) power *= base;
      return power;
    }`;
  // For conversions.js. The low 64 bits of a number's whole part. As in TypeScript's `| 0`, a NaN has none set.
  asc.libraryFiles.math += `
    export function __lowBits(value: f64): i64 {
      if (!(abs(value) >= 9223372036854775808.0)) return <i64>value;
      assert(isFinite(value), "infinity was cast to an integer");
      const bits = reinterpret<i64>(value), places = ((bits >> 52) & 0x7ff) - 1075;
      const size = places < 64 ? ((bits & 0xF_FFFF_FFFF_FFFF) | 0x10_0000_0000_0000) << places : 0;
      return bits < 0 ? -size : size;
    }`;
  // And for the other integer types, of which the widest have none wider to be worked out in.
  asc.libraryFiles.math += `
    function __fits(isSo: bool): void { assert(isSo, "${OTHER_OVERFLOW}"); }
    function __fitted<T>(exact: i64): T { __fits(exact == <i64><T>exact); return <T>exact; }
    export function __sum<T>(a: T, b: T): T {
      if (sizeof<T>() < 8) return __fitted<T>(<i64>a + <i64>b);
      const sum = a + b;
      __fits(isSigned<T>() ? ((a ^ sum) & (b ^ sum)) >= 0 : sum >= a);
      return sum;
    }
    export function __difference<T>(a: T, b: T): T {
      if (sizeof<T>() < 8) return __fitted<T>(<i64>a - <i64>b);
      const difference = a - b;
      __fits(isSigned<T>() ? ((a ^ b) & (a ^ difference)) >= 0 : a >= b);
      return difference;
    }
    export function __product<T>(a: T, b: T): T {
      if (sizeof<T>() < 8) return __fitted<T>(<i64>a * <i64>b);
      if (isSigned<T>() && a == <T>-1) return __difference<T>(0, b);
      const product = a * b;
      __fits(a == 0 || product / a == b);
      return product;
    }
    export function __quotient<T>(a: T, b: T): T { return __fitted<T>(<i64>a / <i64>b); }
    export function __power<T>(base: T, exponent: T): T {
      assert(base != 0 || exponent >= 0, "${NO_POWER}");
      if (exponent < 0 || (base < 2 && !(isSigned<T>() && base < <T>-1))) return <T>(base ** exponent);
      let power: T = 1;
      for (; exponent > 0; exponent--) power = __product<T>(power, base);
      return power;
    }
    export function __anyBut<T>(value: T, wrapped: T): T { __fits(value != wrapped); return value; }
    export function __eitherSign<T>(value: T): T {
      assert(<i64>value << (64 - 8 * sizeof<T>()) >= 0, "signed and unsigned integers were mixed; cast both to i64");
      return value;
    }
    export function __places<T>(count: T): T {
      assert(<u64>count < 8 * sizeof<T>(), "an integer was shifted by as many places as it has, or by fewer than none");
      return count;
    }
    export function __onlyZero<T>(value: T): T { __fits(value == 0); return value; }`;
}

/**
 * Grisu2 finds digits that read back as the number, but beyond 15 they may not be the fewest, or the
 * nearest. Those are worked out again exactly, as by Burger and Dybvig (1996).
 */
function correctLastDigits() {
  const rough = "let len = grisu2(value, buffer, sign, isSingle);";
  replace("util/number", rough, `${rough}
    if (!isSingle && (len - sign > 15 || value < f64.MIN_NORMAL_VALUE)) len = sign + exactDigits(value, buffer + (sign << 1), len - sign + _K - 1);`);
  asc.libraryFiles["util/number"] += `
    @lazy @inline const BIG_BYTES = 160;
    @lazy @inline const BIGS = memory.data(5 * BIG_BYTES, 4);
    /** How many bytes of each big number are in use. */
    @lazy let bigBytes: usize = 0;
    /** to = a * factor + b * sign. Returns what is carried out, which is negative if the result is. */
    function bigCombine(to: usize, a: usize, factor: i64, b: usize = 0, sign: i64 = 0): i64 {
      let carry: i64 = 0;
      for (let at: usize = 0; at < bigBytes; at += 4) {
        carry += <i64>load<u32>(a + at) * factor + <i64>load<u32>(b + at) * sign;
        store<u32>(to + at, <u32>carry);
        carry >>= 32;
      }
      return carry;
    }
    function bigScale(big: usize, base: i64, times: i32): void { for (; times > 0; times--) bigCombine(big, big, base); }
    function bigCompare(a: usize, b: usize): i32 {
      for (let at = bigBytes; at > 0; at -= 4) {
        const x = load<u32>(a + at - 4), y = load<u32>(b + at - 4);
        if (x != y) return x < y ? -1 : 1;
      }
      return 0;
    }
    /** Writes the digits, sets _K, and returns how many they are. At least \`point\` places come before the point. */
    function exactDigits(value: f64, buffer: usize, point: i32): i32 {
      const bits = reinterpret<u64>(value), biased = <i32>(bits >> 52), fraction = bits & 0xF_FFFF_FFFF_FFFF;
      const exponent = max(biased, 1) - 1075, isEven = i32(!(bits & 1));
      // The value is rest / unit, and what lies up to below / unit under it, or above / unit over it, reads back as it.
      const rest = BIGS, unit = rest + BIG_BYTES, below = unit + BIG_BYTES, above = below + BIG_BYTES, spare = above + BIG_BYTES;
      bigBytes = <usize>(abs(exponent) / 32 + 4) << 2;
      memory.fill(BIGS, 0, 5 * BIG_BYTES);
      store<u64>(rest, (fraction | (u64(biased != 0) << 52)) << 2);
      store<u32>(unit, 4);
      store<u32>(below, !fraction && biased > 1 ? 1 : 2);
      store<u32>(above, 2);
      for (let big = rest; big < spare; big += BIG_BYTES) {
        bigScale(big, 2, big == unit ? -exponent : exponent);
        bigScale(big, 10, big == unit ? point : -point);
      }
      for (; bigCombine(spare, rest, 1, above, 1) == 0 && bigCompare(spare, unit) + isEven > 0; point++) bigScale(unit, 10, 1);
      let count = 0;
      for (let isLast = false; !isLast; count++) {
        bigScale(rest, 10, 1); bigScale(below, 10, 1); bigScale(above, 10, 1);
        let digit = 0;
        for (; bigCompare(rest, unit) >= 0; digit++) bigCombine(rest, rest, 1, unit, -1);
        bigCombine(spare, rest, 1, above, 1);
        const mayStay = bigCompare(rest, below) < isEven, mayRise = bigCompare(spare, unit) + isEven > 0;
        bigCombine(spare, rest, 2);
        if (mayRise && (!mayStay || bigCompare(spare, unit) + (digit & 1) > 0)) digit++;
        store<u16>(buffer + (count << 1), CharCode._0 + digit);
        isLast = mayStay || mayRise;
      }
      _K = point - count;
      return count;
    }`;
}

/** Text with many digits, or a large exponent, was read as a neighbour of the nearest number. It is now divided out exactly. */
function correctParsedFractions() {
  rewrite("util/string", "export function strtod(str: string): f64 {", `
    let at = 0;
    while (isSpace(str.charCodeAt(at))) at++;
    const sign = str.charCodeAt(at) == CharCode.MINUS ? -1.0 : 1.0;
    if (sign < 0 || str.charCodeAt(at) == CharCode.PLUS) at++;
    if (str.startsWith("Infinity", at)) return sign * Infinity;
    // The number is the \`count\` digits from \`first\` on, times ten to the \`exponent\`.
    let first = 0, count = 0, exponent: i64 = 0, whole: u64 = 0, hasDigits = false, hasPoint = false;
    for (; ; at++) {
      const digit = <u32>(str.charCodeAt(at) - CharCode._0);
      if (digit < 10) {
        hasDigits = true;
        if (!count) first = at;
        if (count || digit) count++;
        if (hasPoint) exponent--;
        whole = whole * 10 + digit;
      } else if (!hasPoint && str.charCodeAt(at) == CharCode.DOT) hasPoint = true;
      else break;
    }
    if (!hasDigits) return NaN;
    if ((str.charCodeAt(at++) | 32) == CharCode.e) {
      const isNegative = str.charCodeAt(at) == CharCode.MINUS;
      if (isNegative || str.charCodeAt(at) == CharCode.PLUS) at++;
      let written: i64 = 0;
      for (; <u32>(str.charCodeAt(at) - CharCode._0) < 10; at++) written = min<i64>(written * 10 + str.charCodeAt(at) - CharCode._0, i32.MAX_VALUE);
      exponent += isNegative ? -written : written;
    }
    if (!count || exponent + count < -330) return sign * 0.0;
    if (exponent + count > 310) return sign * Infinity;
    // Both operands are exact, so there is one rounding.
    if (count <= 15 && abs(exponent) <= 22) return sign * (exponent < 0 ? <f64>whole / pow10(<i32>-exponent) : <f64>whole * pow10(<i32>exponent));
    return sign * nearestFraction(str, first, count, <i32>exponent);`);
  asc.libraryFiles["util/string"] += `import { nearestFraction } from "./number";`;
  asc.libraryFiles["util/number"] += `
    /** No number that lies halfway between two f64s has more digits. Of any others it matters only whether all are zero. */
    @lazy @inline const DIGITS_MAX = 780;
    export function nearestFraction(text: string, at: i32, count: i32, exponent: i32): f64 {
      const kept = min(count, DIGITS_MAX);
      exponent += count - kept;
      bigBytes = <usize>((kept + abs(exponent)) / 9 + 3) << 2;
      // The value is rest / unit, times two to the \`power\`.
      const rest = heap.alloc(2 * bigBytes), unit = rest + bigBytes;
      memory.fill(rest, 0, 2 * bigBytes);
      store<u32>(unit, 1);
      let hasMore = false;
      for (let read = 0; read < count; at++) {
        const digit = text.charCodeAt(at) - CharCode._0;
        if (digit < 0) continue;
        if (read++ < kept) bigCombine(rest, rest, 10, unit, digit);
        else if (digit) hasMore = true;
      }
      bigScale(exponent < 0 ? unit : rest, 10, abs(exponent));
      let power = 0;
      for (; bigCompare(rest, unit) >= 0; power++) bigScale(unit, 2, 1);
      for (; bigCompare(rest, unit) < 0; power--) bigScale(rest, 2, 1);
      let bits: u64 = 0;
      for (let left = min(53, power + 1075); left > 0; left--) {
        const isSet = bigCompare(rest, unit) >= 0;
        bits = bits * 2 + u64(isSet);
        bigCombine(rest, rest, 2, unit, isSet ? -2 : 0);
      }
      if (bigCompare(rest, unit) + i32(hasMore || (bits & 1) != 0) > 0) bits++;
      heap.free(rest);
      return power > 1023 ? Infinity : power < -1075 ? 0 : reinterpret<f64>((<u64>max(power + 1022, 0) << 52) + bits);
    }`;
}

function correctDates() {
  // Months were not carried into years, and days were counted in 32 bits.
  rewrite("date", "function daysSinceEpoch(year: i32, month: i32, day: i32): i64 {", `
    const sinceMarch = <i64>year * 12 + month - 3;
    const years = floorDiv<i64>(sinceMarch, 12);
    if (abs(years) > 100_000_000) throw new RangeError(E_INVALIDDATE);
    const leapDays = floorDiv<i64>(years, 4) - floorDiv<i64>(years, 100) + floorDiv<i64>(years, 400);
    return years * 365 + leapDays + (153 * (sinceMarch - years * 12) + 2) / 5 + day - 1 - EPOCH_OFFSET;`);
  replace("date", "if (this.month == month + 1) return;", "");
  // Hours, minutes and seconds were multiplied in 32 bits.
  for (const unit of ["millis", "seconds", "minutes", "hours"]) {
    replace("date", `(${unit} - this.getUTC`, `(<i64>${unit} - this.getUTC`);
  }
  for (const unit of ["hour", "minute", "second"]) {
    replace("date", `    ${unit} * MILLIS_PER_`, `    <i64>${unit} * MILLIS_PER_`);
  }
  // Any text was some date. `epochMillis` cannot check the parts, since `Date.UTC` carries them.
  rewrite("date", "  static fromString(dateTimeString: string): Date {", `
    const text = new DateText(dateTimeString);
    let year = 0, month = 1, day = 1, hour = 0, minute = 0, second = 0, millis = 0, offset = 0;
    if (text.skip("-")) year = -text.number(6, 6, 1, 999_999);
    else year = text.skip("+") ? text.number(6, 6, 0, 999_999) : text.number(4, 4, 0, 9999);
    if (text.skip("-")) {
      month = text.number(1, 2, 1, 12);
      const days = daysSinceEpoch(year, month + 1, 1) - daysSinceEpoch(year, month, 1);
      if (text.skip("-")) day = text.number(1, 2, 1, <i32>days);
    }
    if (text.skip("T") || text.skip(" ")) {
      hour = text.number(2, 2, 0, 24);
      if (!text.skip(":")) throw new RangeError(E_INVALIDDATE);
      minute = text.number(2, 2, 0, hour == 24 ? 0 : 59);
      if (text.skip(":")) {
        second = text.number(2, 2, 0, hour == 24 ? 0 : 59);
        if (text.skip(".")) {
          let worth = 100;
          do {
            millis += worth * text.number(1, 1, 0, hour == 24 ? 0 : 9);
            worth /= 10;
          } while (text.isAtDigit);
        }
      }
      const sign = text.skip("+") ? 1 : text.skip("-") ? -1 : 0;
      if (sign) {
        offset = sign * 60 * text.number(2, 2, 0, 23);
        if (text.skip(":") || text.isAtDigit) offset += sign * text.number(2, 2, 0, 59);
      } else text.skip("Z");
    }
    if (text.at < dateTimeString.length) throw new RangeError(E_INVALIDDATE);
    return new Date(epochMillis(year, month, day, hour, minute - offset, second, millis));`);
  asc.libraryFiles.date += `
    class DateText {
      at: i32 = 0;
      constructor(private text: string) {}
      get isAtDigit(): bool { return <u32>(this.text.charCodeAt(this.at) - 48) < 10; }
      skip(sign: string): bool {
        const isThere = this.text.startsWith(sign, this.at);
        if (isThere) this.at++;
        return isThere;
      }
      number(fewestDigits: i32, mostDigits: i32, least: i32, most: i32): i32 {
        let value = 0, digits = 0;
        for (; digits < mostDigits && this.isAtDigit; digits++) value = value * 10 + this.text.charCodeAt(this.at++) - 48;
        if (digits < fewestDigits || value < least || value > most) throw new RangeError(E_INVALIDDATE);
        return value;
      }
    }`;
}

/** Puts a statement at the start of a function. */
function begin(file, heading, statement) {
  replace(file, heading, `${heading} ${statement}`);
}

/** Gives a function another body. The old one ends at the first brace that is indented as its heading is. */
function rewrite(file, heading, body) {
  const text = asc.libraryFiles[file];
  const end = `\n${heading.match(/^ */)[0]}}`;
  const start = text.indexOf(heading);
  replace(file, start < 0 ? heading : text.slice(start, text.indexOf(end, start)), heading + body);
}

function replace(file, wrong, right) {
  const text = asc.libraryFiles[file];
  if (!text.includes(wrong)) throw new Error(`the compiler's ${file} has changed; run \`npm ci\``);
  asc.libraryFiles[file] = text.replaceAll(wrong, () => right);
}
