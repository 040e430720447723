// Calls to other systems. A call is an object, which a worker turns into a request and then into a letter.

import { schema } from "./database.js";
import { engine } from "./engine.js";
import {
  DeclaredMessage,
  type Duration,
  type Message,
  kind,
  millisecondsOf,
  postedMessage,
} from "./kinds.js";
import { type Caller, caller, datedId, now, refuse } from "./transaction.js";
import {
  type Given,
  type Id,
  type Infer,
  type Ins,
  type Type,
  type ValueType,
  t,
} from "./types.js";

const NAME = /^[a-z0-9_]{1,27}$/;
/** It goes into headers as it is. */
const KEY = /^[!-~]{1,200}$/;
const ID = /^\w+:(?=.{1,128}$)(~\d+-)?[\w.@-]+$/;
const ID_NAME_LENGTH_MAX = 128;
const GIVE_UP_AFTER_MS = { least: 1_000, most: 366 * 86_400_000 };
const { random } = Math;

/** The arguments of the message that is told how a call has ended. */
type Reply<Returns extends ValueType> = {
  key: Type<string>;
  /** Who made the call. In the letter, `caller()` is the worker. */
  caller: Type<{ name: string; role: Caller["role"] }>;
  /** After `unknown`, the endpoint may have acted, or may still act. */
  outcome: Type<"answered" | "unknown">;
  answer: Type<Infer<Returns> | null, Given<Returns> | null, false>;
};

export interface Endpoint<Args extends ValueType, Returns extends ValueType> {
  /** Exists only for the compiler. */
  readonly "~": { args: Args };
  /** Give this as the `args` of the posted message that takes the answers. */
  readonly reply: Reply<Returns>;
}

interface DeclaredEndpoint {
  readonly reply: object;
  readonly kind: string;
  /** The kind that has an object for each key that has been used. */
  readonly usedKind: string;
  readonly giveUpAfter: number;
}

/** How this transaction's calls are named. Every run of a request draws the same. */
let draw = "";
let drawn = 0;

/** Declares another system by name. Only the worker's file has its address. */
export function endpoint<Args extends ValueType, Returns extends ValueType>(
  name: string,
  options: { args: Args; returns: Returns; giveUpAfter: Duration },
): Endpoint<Args, Returns> {
  if (!NAME.test(name))
    throw new TypeError(`an endpoint's name is 1 to 27 of a-z, 0-9 and _, not "${name}"`);
  const giveUpAfter = millisecondsOf(String(options.giveUpAfter) as Duration);
  if (!(giveUpAfter >= GIVE_UP_AFTER_MS.least && giveUpAfter <= GIVE_UP_AFTER_MS.most))
    throw new RangeError(`giveUpAfter must be from a second to a year, such as "24h"`);
  const sender = t.record({ name: t.string, role: t.enum("member", "operator", "auditor") });
  const fields = {
    key: t.string,
    caller: sender,
    madeAt: t.time,
    giveUpAt: t.time,
    /** The object and the message that the answer goes to. */
    on: t.string,
    message: t.string,
    args: options.args as unknown as Type<unknown>,
  };
  // The compiler is told of one fixed name.
  const own = `${name}_call` as "call";
  const used = `${name}_used` as "used";
  const db = schema({
    [own]: kind(fields, { indexes: { waiting: { on: ["madeAt"] } } }),
    [used]: kind({}),
  });
  const answer = t.optional(options.returns as unknown as Type<unknown>);
  // Without an answer, this gives the call up.
  db.kinds[own].message("answer", { args: { answer } }, (self, given) => {
    const { key, caller: made, on, message } = self;
    const outcome = given.answer === null ? "unknown" : "answered";
    const posted = postedMessage(on.slice(0, on.indexOf(":")), message);
    if (!posted) refuse("unknown_message", `this version cannot send ${message} to ${on}`);
    engine.send(posted.number, on, { key, caller: made, outcome, answer: given.answer });
    db.destroy(self.id);
  });
  const reply = { key: t.string, caller: sender, outcome: t.enum("answered", "unknown"), answer };
  return { reply, kind: own, usedKind: used, giveUpAfter } satisfies DeclaredEndpoint as never;
}

/**
 * Saved with this transaction. A worker then posts `args` until it has an answer or gives up, and
 * exactly one letter tells `on` which. Every request carries `key`, by which the endpoint must drop repeats.
 * A key that another call to this endpoint has had is refused as `already_exists`.
 */
export function call<Args extends ValueType, Returns extends ValueType, K extends string>(
  to: Endpoint<Args, Returns>,
  args: NoInfer<Given<Args>>,
  options: {
    key: string;
    then: Message<K, string, NoInfer<Ins<Reply<Returns>>>, unknown, true>;
    on: NoInfer<Id<K>>;
  },
): void {
  const { kind: own, usedKind, giveUpAfter, reply } = to as unknown as DeclaredEndpoint;
  const { key, then, on } = options;
  if (typeof key !== "string" || !KEY.test(key))
    refuse("bad_key", "a call's key is 1 to 200 printable ASCII characters, without spaces");
  const message = then instanceof DeclaredMessage && then.args === reply && then.schema.name;
  if (!message || postedMessage(on.slice(0, on.indexOf(":")), message) !== (then as unknown))
    refuse(
      "trapped",
      "`then` must be a posted message of the kind of `on`, with the endpoint's `reply` as its args",
    );
  // An id that no letter could go to would otherwise show only after the endpoint had acted.
  if (!ID.test(on)) refuse("trapped", "`on` must be an object's id");
  // The endpoint would give a second call the first one's answer. No id can be created twice.
  engine.create(`${usedKind}:${nameFor(key)}`, {});
  draw ||= `${(random() * 2 ** 53).toString(36)}.`;
  const madeAt = now();
  const giveUpAt = new Date(madeAt.getTime() + giveUpAfter);
  const id = datedId(own, draw + (drawn++).toString(36));
  engine.create(id, { key, caller: caller(), madeAt, giveUpAt, on, message, args });
}

/** A key, in the characters and the length of an id. Two keys that shared a name would only be refused. */
function nameFor(key: string): string {
  const name = key.replace(/[^A-Za-z0-9.-]/g, (sign) => `_${sign.charCodeAt(0).toString(16)}`);
  if (name.length <= ID_NAME_LENGTH_MAX) return name;
  // This is FNV-1a with 128 bits. No shorter key's name has two underscores in a row.
  let hash = 0x6c62_272e_07bb_0142_62b8_2175_6295_c58dn;
  for (const sign of key)
    hash = BigInt.asUintN(128, (hash ^ BigInt(sign.charCodeAt(0))) * ((1n << 88n) + 0x13bn));
  const ending = `__${hash.toString(16)}`;
  return name.slice(0, ID_NAME_LENGTH_MAX - ending.length) + ending;
}
