import { type Stored, kind, schema, t } from "hopwire";

export const db = schema({
  /** Cash, and a position in one instrument. */
  account: kind({
    firm: t.owner,
    instrument: t.string,
    frozen: t.bool.default(false),
    creditLimit: t.i64.default(0n),
    lastTicket: t.i64.default(0n),
    balance: t.tally.conserved("money"),
    position: t.tally,
  }),
  /** An offer to sell, holding the securities on offer. */
  order: kind({
    seller: t.optional(t.id("account")),
    quantity: t.i64,
    price: t.i64,
    firm: t.owner.default(""),
    sharedLevies: t.i32.default(0),
  }),
  /** Money that a firm holds for others, up to a cap. */
  escrow: kind({
    firm: t.owner,
    cap: t.i64,
    balance: t.sharedTally.conserved("money"),
    openToAll: t.bool.default(false),
    users: t.array(t.string).default([]),
  }),
  /** The expiry of the escrow of the same name. */
  term: kind({ firm: t.owner, timer: t.optional(t.id("letter")) }),
  /** Numbers the offers and trades that are reported to it, without gaps. */
  book: kind({ tickets: t.i64.default(0n), lastPrice: t.i64.default(0n) }),
  custodian: kind({ parent: t.optional(t.id("custodian")), suspended: t.bool.default(false) }),
  /** Fees, in hundredths of a percent. */
  rulebook: kind({
    commissionBasisPoints: t.i64,
    levyBasisPoints: t.i64,
    halted: t.bool.default(false),
    edition: t.i64,
  }),
  /** A member, at `firm:NAME@NAME`. */
  firm: kind({
    name: t.owner,
    rulebook: t.optional(t.id("rulebook")),
    suspended: t.bool.default(false),
  }),
});

export type Account = Stored<typeof db, "account">;
export type Custodian = Stored<typeof db, "custodian">;
export type Escrow = Stored<typeof db, "escrow">;
export type Firm = Stored<typeof db, "firm">;
export type Rulebook = Stored<typeof db, "rulebook">;
