// Adds to tallies that say whom they came from or went to. Nodes read the memos in `model/src/memo.rs`.

import { hashOf } from "./collections/items.js";
import { type Page, Pages } from "./collections/pages.js";
import { engine } from "./engine.js";
import { type Id, type Shape, type Tally, t } from "./types.js";

const TEXT_LENGTH_MAX = 256;
/** So many of the longest are within the limit for an object. */
const POSTINGS_MAX = 128;

export interface Posting {
  /** Whom it came from or went to, such as an account's id. */
  counterparty?: string | null | undefined;
  /** The payment's reference. */
  ref?: string | null | undefined;
  /** With a bound it adds as `tryAdd` does. */
  min?: bigint;
  max?: bigint;
}

interface Line {
  tally: number;
  amount: bigint;
  counterparty?: unknown;
  ref?: unknown;
}

interface Memo {
  postings: Line[];
}

/** The plain adds that this transaction has made to one tally since it last posted to it. */
interface Unposted {
  amount: bigint;
  /** Once it has posted to the tally, this keeps their line in its memo up to date. */
  record?: (amount: bigint) => void;
}

type TallyIn<Object> = { [N in keyof Object]: Object[N] extends Tally ? N : never }[keyof Object];

/** The kinds that have statements, by name. */
const declared = new Map<string, { memoKind: string; tallies: string[] }>();
/** For each object that this transaction has posted to, the id of its last memo. */
const lastMemos = new Map<string, string>();
const unposted = new Map<Tally, Unposted>();
/** The engine's methods of a tally, once they have been replaced by ones that count. */
let plain: Pick<Tally, "add" | "tryAdd"> | undefined;
let message = "";

/** @internal Answers the name and the fields of the kind that holds its memos. */
export function declareStatements(kind: string, tallies: string[]): [string, Shape] {
  const memoKind = `${kind.slice(0, 18)}_memo_${hashOf(kind)}`;
  const text = t.optional(t.string);
  const posting = t.record({ tally: t.i32, amount: t.i64, counterparty: text, ref: text });
  declared.set(kind, { memoKind, tallies });
  return [memoKind, { of: t.id(kind), message: t.string, postings: t.array(posting) }];
}

/** @internal A program with no statements keeps its handlers as they are, and pays nothing. */
export function naming<Handler extends (...given: never[]) => unknown>(
  name: string,
  handler: Handler,
): Handler {
  if (declared.size === 0) return handler;
  return ((self: never, args: never) => (
    (message = name),
    handler(counting(self), args)
  )) as Handler;
}

function kindOf(id: string): { memoKind: string; tallies: string[] } | undefined {
  return declared.get(id.slice(0, id.indexOf(":")));
}

function count(tally: Tally, delta: bigint): void {
  const known = unposted.get(tally);
  if (!known) return void unposted.set(tally, { amount: delta });
  known.amount += delta;
  known.record?.(known.amount);
}

/**
 * @internal Every stored object passes through here before a handler sees it. Tallies share their methods,
 * which can be reached only through one of them, so the first that has a statement is used to replace them.
 */
export function counting<Stored>(object: Stored): Stored {
  if (plain || typeof object !== "object" || object === null) return object;
  const fields = object as Record<string, unknown>;
  const first = kindOf(fields.id as string)?.tallies[0];
  if (first === undefined) return object;
  const methods = Object.getPrototypeOf(fields[first]) as Tally;
  const { add, tryAdd } = (plain = { add: methods.add, tryAdd: methods.tryAdd });
  methods.add = function (this: Tally, delta) {
    add.call(this, delta);
    count(this, delta);
  };
  methods.tryAdd = function (this: Tally, delta, bounds) {
    return tryAdd.call(this, delta, bounds) && (count(this, delta), true);
  };
  return object;
}

/** @internal What a new object's tallies were given counts as their first plain add. */
export function countingOpening(object: object, given: object): object {
  const fields = counting(object) as Record<string, unknown>;
  for (const name of kindOf(fields.id as string)?.tallies ?? []) {
    const opening = (given as Record<string, bigint | undefined>)[name];
    if (opening) count(fields[name] as Tally, opening);
  }
  return object;
}

/** Answers the line as its memo has it, in which it can still be changed. */
function append(id: string, memoKind: string, line: Line): Line {
  const memos = new Pages(memoKind, id);
  const linesOf = (memo: string): Line[] => (memos.get(memo) as unknown as Memo).postings;
  let last = lastMemos.get(id);
  if (last !== undefined && linesOf(last).length < POSTINGS_MAX) linesOf(last).push(line);
  else {
    const memo = { of: id, message, postings: [line] };
    lastMemos.set(id, (last = memos.idOf(memos.add(memo as unknown as Page))));
  }
  return linesOf(last).at(-1)!;
}

function checked(name: string, text: unknown = null): unknown {
  if (typeof text === "string" && text.length > TEXT_LENGTH_MAX)
    engine.refuse("too_large", `a ${name} has at most ${TEXT_LENGTH_MAX} characters`);
  return text;
}

/**
 * Adds to a tally, and gives that amount a line of its own in the object's statement.
 *
 * It answers false, and does nothing, if the sum would be below `min` or above `max`.
 */
export function post<Object extends { readonly id: Id }>(
  object: Object,
  tally: NoInfer<TallyIn<Object>>,
  amount: bigint,
  details: Posting = {},
): boolean {
  const { id } = object;
  const kind = kindOf(id);
  if (!kind) throw new TypeError(`post needs the kind of ${id} to have { statements: true }`);
  const place = kind.tallies.indexOf(tally as string);
  if (place < 0) throw new TypeError(`${id} has no tally ${String(tally)}`);
  const counterparty = checked("counterparty", details.counterparty);
  const posting = { tally: place, amount, counterparty, ref: checked("ref", details.ref) };
  const sum = counting(object)[tally] as Tally;
  // Even without bounds, `tryAdd` is forbidden on another firm's private tally.
  if (details.min === undefined && details.max === undefined) plain!.add.call(sum, amount);
  else if (!plain!.tryAdd.call(sum, amount, details)) return false;

  // Plain adds get a line between the postings that they were made between, so that every balance is true.
  const appendPlain = (total: bigint): Line =>
    append(id, kind.memoKind, { tally: place, amount: total, counterparty: null, ref: null });
  const before = unposted.get(sum);
  if (before && !before.record && before.amount !== 0n) appendPlain(before.amount);
  append(id, kind.memoKind, posting);
  let after: Line | undefined;
  const record = (total: bigint): void => {
    if (after) after.amount = total;
    else if (total !== 0n) after = appendPlain(total);
  };
  unposted.set(sum, { amount: 0n, record });
  return true;
}
