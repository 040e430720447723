// What only the operator sends: the members, and the rules, books and custodians that they use.

import { type Id, refuse, t } from "hopwire";
import { type Firm, db } from "./db";
import { requireNotNegative, requirePositive, tradeValue } from "./rules";

const { book, custodian, firm, rulebook } = db.kinds;

const BASIS_POINTS_MAX = 1_000n;
const BULK_MAX = 500;
const I32_MAX = 2 ** 31 - 1;

const suspension = { suspended: t.bool.default(true) };
const range = { first: t.i32, count: t.i32 };

book.create("open", {}, () => ({}));

custodian.create("open", { args: { parent: t.string.default("") } }, (_id, { parent }) => ({
  parent: parent === "" ? null : (`custodian:${parent}` as const),
}));

custodian.message("suspend", { args: suspension }, (self, { suspended }) => {
  self.suspended = suspended;
});

rulebook.create(
  "open",
  { args: { commissionBasisPoints: t.i64.default(0n), levyBasisPoints: t.i64.default(0n) } },
  (_id, rates) => {
    Object.values(rates).forEach(requireRate);
    return { ...rates, edition: 1n };
  },
);

rulebook.message(
  "amend",
  { args: { commissionBasisPoints: t.i64, levyBasisPoints: t.i64 } },
  (self, rates) => {
    Object.values(rates).forEach(requireRate);
    Object.assign(self, rates).edition++;
  },
);

rulebook.message("halt", { args: { halted: t.bool.default(true) } }, (self, { halted }) => {
  self.halted = halted;
});

firm.create("open", { args: { name: t.string, rulebook: t.id("rulebook") } }, (id, fields) => {
  const proper = `firm:${fields.name}@${fields.name}`;
  if (id !== proper) refuse("bad_name", `this firm's id must be ${proper}`);
  requireRulebook(fields.rulebook);
  return fields;
});

firm.message("adopt", { args: { rulebook: t.id("rulebook") } }, (self, args) => {
  requireRulebook(args.rulebook);
  self.rulebook = args.rulebook;
});

firm.message("suspend", { args: suspension }, (self, { suspended }) => {
  self.suspended = suspended;
});

firm.message(
  "openAccounts",
  {
    issues: ["money"],
    args: {
      ...range,
      balance: t.i64,
      instrument: t.string.default(""),
      position: t.i64.default(0n),
    },
  },
  (self, { first, count, balance, instrument, position }) => {
    for (const name of namesAt(self, first, count)) {
      db.create(`account:${name}`, { firm: self.name, instrument, balance, position });
      requireNotNegative(balance, "balance");
      requireNotNegative(position, "position");
    }
  },
);

firm.message(
  "openEscrows",
  { args: { ...range, cap: t.i64, openToAll: t.bool.default(false) } },
  (self, { first, count, cap, openToAll }) => {
    for (const name of namesAt(self, first, count)) {
      db.create(`escrow:${name}`, { firm: self.name, cap, openToAll });
      requirePositive(cap, "cap");
    }
  },
);

/** Each order is sold by the account of the same number, and brings its securities with it. */
firm.message(
  "openOrders",
  { args: { ...range, quantity: t.i64, price: t.i64 } },
  (self, { first, count, quantity, price }) => {
    const names = namesAt(self, first, count);
    tradeValue(quantity, price);
    for (const name of names) {
      db.create(`order:${name}`, { seller: `account:${name}`, quantity, price, firm: self.name });
    }
  },
);

function namesAt({ name }: Firm, first: number, count: number): string[] {
  if (count < 1 || count > BULK_MAX || first < 0 || first > I32_MAX - count) {
    refuse("bad_range", `open 1 to ${BULK_MAX} at a time, numbered from 0 up`);
  }
  return Array.from({ length: count }, (_, index) => `${first + index}@${name}`);
}

function requireRate(basisPoints: bigint): void {
  if (basisPoints < 0n || basisPoints > BASIS_POINTS_MAX) {
    refuse("bad_amount", `a fee is 0 to ${BASIS_POINTS_MAX} basis points`);
  }
}

function requireRulebook(id: Id<"rulebook">): void {
  if (!db.find(id)) refuse("not_found", `there is no ${id}`);
}
