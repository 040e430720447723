// Reads a date from text, with the result that Node.js gives in UTC. The standard fixes only
// ISO 8601, so test/dates.test.js holds the rest to Node.js by comparison.

const { parse: parseInEngine, UTC } = Date;

/** The usual spellings, with every element in bounds. The engine reads these rightly, and for less fuel. */
const USUAL =
  /^\d{4}-(?:0[1-9]|1[0-2])-(?:0[1-9]|[12]\d|3[01])(?:T(?:[01]\d|2[0-3]):[0-5]\d(?::[0-5]\d(?:\.\d{1,9})?)?(?:Z|[+-](?:[01]\d|2[0-3]):[0-5]\d)?)?$/;
/** As much of an ISO date as is in bounds. */
const ISO_DATE =
  /^(\d{4}|\+\d{6}|-(?!0{6})\d{6})(?!\d)(?:-(0[1-9]|1[0-2])(?!\d)(?:-(0[1-9]|[12]\d|3[01])(?!\d))?)?/;
const ISO_TIME = /^T(\d\d):(\d\d)(?::(\d\d)(?:\.(\d+))?)?(?:Z|([+-])([01]\d|2[0-3]):?([0-5]\d))?$/i;
const NUMBER = /\d+/y;
/** Every character from `A` up counts as a letter, except for spaces. */
const WORD = /(?:[A-\uffff](?<![^\S\u2028\u2029]))+/y;
const MONTHS = "jan feb mar apr may jun jul aug sep oct nov dec".split(" ");
// prettier-ignore
const ZONES = new Map(Object.entries({
  z: 0, ut: 0, utc: 0, gmt: 0, edt: -4, est: -5, cdt: -5, cst: -6, mdt: -6, mst: -7, pdt: -7, pst: -8,
}));
const TIME_MAX = 8.64e15;

/** What a text has said so far. */
interface Elements {
  /** Up to three numbers, in the order of the text. */
  date: number[];
  namedMonth?: number;
  /** The hour, minute, second and millisecond. */
  time: number[];
  /** 0 after `am`, and 12 after `pm`. */
  halfDay?: number;
  /** It has no minutes while they are still to come. */
  zone?: { sign: number; hours: number; minutes?: number };
}

/** @internal Milliseconds since 1970, or NaN. */
export function parseDate(whole: string): number {
  if (USUAL.test(whole)) return parseInEngine(whole);
  const [text] = whole.split("\0");
  const [start = "", ...numbers] = ISO_DATE.exec(text) ?? [];
  const date = numbers.filter(Boolean).map(Number);
  const reader = new Reader(text, start.length);
  if (start && reader.isAtEnd()) return instant(date, { date, time: [] });
  if (start && reader.peek(WORD)?.toLowerCase() === "t") return isoInstant(date, reader.rest());
  // The dash after an unfinished ISO date is no sign.
  if (start && date.length < 3) reader.skip("-");
  // There is no year minus zero. Node.js would drop it, and read what follows as a day in 2001.
  if (/^-0{6}(?!\d)/.test(text)) return NaN;
  return inFreeForm(reader, date);
}

function isoInstant(date: number[], rest: string): number {
  const match = ISO_TIME.exec(rest);
  if (!match) return NaN;
  const [, hour, minute, second = 0, fraction = "0", sign, hours = 0, minutes = 0] = match;
  if (hour === "24" && Number(fraction) > 0) return NaN;
  const time = [Number(hour), Number(minute), Number(second), millisecondsOf(fraction)];
  const zone = { sign: sign === "-" ? -1 : 1, hours: Number(hours), minutes: Number(minutes) };
  return instant(date, { date, time, zone });
}

class Reader {
  constructor(
    private readonly text: string,
    public at: number,
  ) {}

  isAtEnd(): boolean {
    return this.at >= this.text.length;
  }

  rest(): string {
    return this.text.slice(this.at);
  }

  next(): string {
    return this.text.charAt(this.at);
  }

  peek(pattern: RegExp): string | undefined {
    pattern.lastIndex = this.at;
    return pattern.exec(this.text)?.[0];
  }

  take(pattern: RegExp): string | undefined {
    const taken = this.peek(pattern);
    this.at += taken?.length ?? 0;
    return taken;
  }

  skip(character: string): boolean {
    const isThere = this.next() === character;
    if (isThere) this.at++;
    return isThere;
  }

  /** Skips one character, or a remark in parentheses. */
  skipFiller(): void {
    let depth = 0;
    do {
      if (this.next() === "(") depth++;
      if (this.next() === ")") depth--;
      this.at++;
    } while (depth > 0 && !this.isAtEnd());
  }
}

/** Digits past the ninth that counts are dropped. */
function numberOf(digits: string): number {
  return Number(digits.replace(/^0+/, "").slice(0, 9));
}

function millisecondsOf(fraction: string): number {
  return Math.floor((numberOf(fraction) * 1000) / 10 ** Math.min(fraction.length, 9));
}

/** Numbers, words and offsets in any order, as in `Sat, 9 Jan 2027 4:15 pm GMT+0100`. */
function inFreeForm(reader: Reader, date: number[]): number {
  const said: Elements = { date, time: [] };
  // Words and signs that mean nothing may come only before the first number.
  let hasBegun = date.length > 0;
  while (!reader.isAtEnd()) {
    const next = reader.next();
    const digits = reader.take(NUMBER);
    const word = digits ? undefined : reader.take(WORD);
    const isSign = next === "+" || next === "-";
    const isInUtc = said.zone?.hours === 0 && said.zone.minutes === 0;
    const isOffset = isSign && (isInUtc || said.time.length > 0);
    if (digits) {
      if (!readNumber(reader, said, numberOf(digits))) return NaN;
    } else if (word) {
      if (!readWord(reader, said, word, hasBegun)) return NaN;
    } else if (isOffset) {
      if (!readOffset(reader, said)) return NaN;
    } else if (hasBegun && (isSign || next === ")")) return NaN;
    else reader.skipFiller();
    hasBegun ||= Boolean(digits) || isOffset;
  }
  return said.date.length > 0 ? instant(inIsoOrder(said), said) : NaN;
}

/** Each of these says whether the text can still be a date. */
function readNumber(reader: Reader, said: Elements, number: number): boolean {
  const { date, time, zone } = said;
  if (reader.skip(":")) {
    if (reader.skip(":")) return time.push(number, 0) === 2;
    reader.skip(".");
    return time.push(number) <= 4;
  }
  const hasPoint = reader.skip(".");
  const endsTime = number < [0, 60, 60, 1000, 0][time.length];
  if (hasPoint && endsTime) {
    const fraction = reader.take(NUMBER);
    if (fraction) said.time = [...time, number, millisecondsOf(fraction), 0].slice(0, 4);
    return Boolean(fraction);
  }
  if (zone && zone.minutes === undefined && number < 60) {
    zone.minutes = number;
    return true;
  }
  if (endsTime) {
    said.time = [...time, number, 0, 0].slice(0, 4);
    return (
      /^(?:[^\S\u2028\u2029]|[+-]|$)/.test(reader.next()) || /^z$/i.test(reader.peek(WORD) ?? "")
    );
  }
  reader.skip("-");
  return date.push(number) <= 3;
}

function readWord(reader: Reader, said: Elements, written: string, hasBegun: boolean): boolean {
  const word = written.replace(/[A-Z]/g, (letter) => letter.toLowerCase());
  const month = MONTHS.indexOf(word.slice(0, 3)) + 1;
  const offset = ZONES.get(word);
  if ((word === "am" || word === "pm") && said.time.length > 0) {
    said.halfDay = word === "pm" ? 12 : 0;
  } else if (month) {
    said.namedMonth = month;
    reader.skip("-");
  } else if (offset !== undefined && hasBegun) {
    said.zone = { sign: -1, hours: -offset, minutes: 0 };
  } else return !hasBegun && !reader.peek(NUMBER);
  return true;
}

function readOffset(reader: Reader, said: Elements): boolean {
  const sign = reader.next() === "-" ? -1 : 1;
  reader.at++;
  const digits = reader.take(NUMBER) ?? "";
  const number = numberOf(digits);
  if (reader.next() === ":") said.zone = { sign, hours: number };
  else if (digits.length === 0 || digits.length > 4) return false;
  else if (digits.length <= 2) said.zone = { sign, hours: number, minutes: 0 };
  else said.zone = { sign, hours: Math.floor(number / 100), minutes: number % 100 };
  return true;
}

/** The year comes first if it cannot be a day, and otherwise last. */
function inIsoOrder({ date: [first, second = 1, third = 1], namedMonth }: Elements): number[] {
  const isYearFirst = first < 1 || first > 31;
  const [year, month, day] = namedMonth
    ? [isYearFirst ? first : second, namedMonth, isYearFirst ? second : first]
    : isYearFirst
      ? [first, second, third]
      : [third, first, second];
  return [year < 0 || year > 99 ? year : year + (year < 50 ? 2000 : 1900), month, day];
}

function instant([year, month = 1, day = 1]: number[], { time, halfDay, zone }: Elements): number {
  const [written = 0, minute = 0, second = 0, millisecond = 0] = time;
  const hour = halfDay === undefined ? written : (written % 12) + halfDay;
  const sinceMidnight = ((hour * 60 + minute) * 60 + second) * 1000 + millisecond;
  const isInBounds =
    month >= 1 &&
    month <= 12 &&
    day >= 1 &&
    day <= 31 &&
    (halfDay === undefined || written <= 12) &&
    minute < 60 &&
    second < 60 &&
    millisecond < 1000 &&
    sinceMidnight <= 86_400_000;
  // The calendar repeats every 400 years. `UTC` would add 1900 to a small year, and refuse a large one.
  const cycles = Math.floor(year / 400) - 5;
  const midnight = UTC(year - 400 * cycles, month - 1, day) + cycles * 146_097 * 86_400_000;
  const offset = zone ? zone.sign * (zone.hours * 60 + (zone.minutes ?? 0)) * 60_000 : 0;
  const result = midnight + sinceMidnight - offset;
  return isInBounds && Math.abs(result) <= TIME_MAX ? result : NaN;
}
