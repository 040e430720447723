import { refuse, t } from "hopwire";
import { db } from "./db";
import {
  actsFor,
  debit,
  requireNotNegative,
  requirePayable,
  requirePositive,
  requireUnfrozen,
} from "./rules";

const { account } = db.kinds;
const I64_MAX = 2n ** 63n - 1n;

const opening = {
  balance: t.i64,
  firm: t.string.default(""),
  creditLimit: t.i64.default(0n),
  instrument: t.string.default(""),
  position: t.i64.default(0n),
};

account.create("open", { args: opening, issues: ["money"] }, (_id, fields) => {
  requireNotNegative(fields.balance, "balance");
  requireNotNegative(fields.creditLimit, "creditLimit");
  requireNotNegative(fields.position, "position");
  return fields;
});

account.message(
  "pay",
  { from: "owner", args: { to: t.id("account"), amount: t.i64 } },
  (self, { to, amount }) => {
    requireUnfrozen(self);
    requirePositive(amount, "amount");
    const payee = db.get(to); // the running program hops to the payee's controller
    requirePayable(payee);
    debit(self, amount);
    payee.balance.add(amount);
  },
);

account.message("statement", { from: "owner", returns: t.i64 }, (self) => self.balance.value);

account.message("freeze", { args: { frozen: t.bool.default(true) } }, (self, { frozen }) => {
  self.frozen = frozen;
});

account.message("setCreditLimit", { args: { creditLimit: t.i64 } }, (self, { creditLimit }) => {
  requireNotNegative(creditLimit, "creditLimit");
  self.creditLimit = creditLimit;
});

const sweeping = { accounts: t.array(t.id("account")), keep: t.i64.default(0n) };

/** Brings each account to `keep`, against this one. Returns what this account gained. */
account.message(
  "sweep",
  { from: "owner", args: sweeping, returns: t.i64 },
  (self, { accounts, keep }) => {
    requireUnfrozen(self);
    requireNotNegative(keep, "keep");
    let net = 0n;
    for (const id of new Set(accounts)) {
      const swept = db.find(id);
      if (!swept || !actsFor(swept.firm)) refuse("not_found", `you have no ${id}`);
      if (swept === self) refuse("same_account", "an account cannot be swept into itself");
      requireUnfrozen(swept);
      const surplus = within64Bits(swept.balance.value - keep);
      swept.balance.add(-surplus);
      net = within64Bits(net + surplus);
    }
    if (net < 0n) debit(self, -net);
    else self.balance.add(net);
    return net;
  },
);

function within64Bits(sum: bigint): bigint {
  if (sum > I64_MAX || -sum > I64_MAX) refuse("overflow", "too large a sum");
  return sum;
}
