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

interface Memo {
  postings: object[];
}

type TallyIn<Object> = { [N in keyof Object]: Object[N] extends Tally ? N : never }[keyof Object];

/** The kinds that have statements, by name. */
const declared = new Map<string, { memoKind: string; tallies: string[] }>();
/** For each object that this transaction has posted to, the id of its last memo. */
const lastMemos = new Map<string, string>();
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
  return ((self: never, args: never) => ((message = name), handler(self, args))) as Handler;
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
  const kind = declared.get(id.slice(0, id.indexOf(":")));
  if (!kind) throw new TypeError(`post needs the kind of ${id} to have { statements: true }`);
  const place = kind.tallies.indexOf(tally as string);
  if (place < 0) throw new TypeError(`${id} has no tally ${String(tally)}`);
  const counterparty = checked("counterparty", details.counterparty);
  const posting = { tally: place, amount, counterparty, ref: checked("ref", details.ref) };
  const sum = object[tally] as Tally;
  // Even without bounds, `tryAdd` is forbidden on another firm's private tally.
  if (details.min === undefined && details.max === undefined) sum.add(amount);
  else if (!sum.tryAdd(amount, details)) return false;

  const memos = new Pages(kind.memoKind, id);
  const last = lastMemos.get(id);
  const postings = last === undefined ? undefined : (memos.get(last) as unknown as Memo).postings;
  if (postings && postings.length < POSTINGS_MAX) postings.push(posting);
  else {
    const memo = { of: id, message, postings: [posting] };
    lastMemos.set(id, memos.idOf(memos.add(memo as unknown as Page)));
  }
  return true;
}
