import { type Id, caller, cancel, nameOf, refuse, sendAt, t } from "hopwire";
import { type Escrow, db } from "./db";
import {
  actsFor,
  debit,
  requireAtMost,
  requirePayable,
  requirePositive,
  requireUnfrozen,
} from "./rules";

const { account, escrow } = db.kinds;
const USERS_PER_ESCROW_MAX = 256;

const admission = { users: t.array(t.string).default([]), openToAll: t.bool.default(false) };
const opening = { cap: t.i64, firm: t.string.default(""), ...admission };

escrow.create("open", { from: "owner", args: opening }, (_id, fields) => {
  if (!actsFor(fields.firm)) refuse("forbidden", "give your own name as the firm");
  requirePositive(fields.cap, "cap");
  requireAtMost(USERS_PER_ESCROW_MAX, fields.users.length, "too_many_users");
  return fields;
});

escrow.message("admit", { from: "owner", args: admission }, (self, { users, openToAll }) => {
  requireAtMost(USERS_PER_ESCROW_MAX, users.length, "too_many_users");
  self.users = users;
  self.openToAll = openToAll;
});

account.message(
  "deposit",
  { from: "owner", args: { escrow: t.id("escrow"), amount: t.i64 } },
  (self, args) => {
    requireUnfrozen(self);
    requirePositive(args.amount, "amount");
    debit(self, args.amount);
    if (!tryReceive(db.get(args.escrow), args.amount))
      refuse("escrow_full", "this exceeds its cap");
  },
);

escrow.message(
  "release",
  { from: "owner", args: { to: t.id("account"), amount: t.i64 } },
  (self, { to, amount }) => {
    requirePositive(amount, "amount");
    if (!self.balance.tryAdd(-amount, { min: 0n }))
      refuse("insufficient_funds", "the escrow holds less");
    const payee = db.get(to);
    requirePayable(payee);
    payee.balance.add(amount);
  },
);

escrow.message("statement", { from: "owner", returns: t.i64 }, (self) => self.balance.value);

/** Sets the time at which it expires, in milliseconds since 1970, in place of any set before. */
escrow.message(
  "expireAt",
  { from: "owner", args: { time: t.i64, refundTo: t.id("account") }, returns: t.id("letter") },
  (self, { time, refundTo }) => {
    if (!db.find(refundTo)) refuse("not_found", `there is no ${refundTo}`);
    const term = db.find(termOf(self)) ?? db.create(termOf(self), { firm: self.firm });
    if (term.timer) cancel(term.timer);
    term.timer = sendAt(new Date(Number(time)), expire, self.id, { refundTo });
    return term.timer;
  },
);

escrow.message("keep", { from: "owner", returns: t.bool }, callOffExpiry);

// Letters from the AssemblyScript version may be waiting, so the argument keeps the type of its `Ref`.
const expire = escrow.message(
  "expire",
  { args: { refundTo: t.optional(t.id("account")) }, posted: true },
  (self, { refundTo }) => {
    const payee = db.get(refundTo ?? refuse("not_found", "name an account to refund"));
    requirePayable(payee);
    const held = self.balance.value;
    self.balance.add(-held);
    payee.balance.add(held);
    callOffExpiry(self);
    if (db.find(termOf(self))) db.destroy(termOf(self));
    db.destroy(self.id);
  },
);

function termOf({ id }: Escrow): Id<"term"> {
  return `term:${nameOf(id)}`;
}

/** Says whether there was one. */
function callOffExpiry(self: Escrow): boolean {
  const timer = db.find(termOf(self))?.timer;
  return timer ? cancel(timer) : false;
}

export function tryReceive(self: Escrow, amount: bigint): boolean {
  const mayUse =
    self.openToAll || self.firm === "" || actsFor(self.firm) || self.users.includes(caller().name);
  if (!mayUse) refuse("forbidden", "the escrow's owner has not said that your firm may use it");
  return self.balance.tryAdd(amount, { min: 0n, max: self.cap });
}
