// A member's back end. It has a member's token, and its types come from the program.
// A firm without the source gets the same types from `hopwire generate --lang typescript`.
import { type Answer, Refused, type State, connect } from "@hopwire/client";
import type * as clearing from "./index.js";

const hopwire = connect<typeof clearing>();

type Trade = State<typeof clearing, "trade">["terms"] & { id: string; bookedAt: Date };

export interface Statement {
  opening: bigint;
  lines: { time: Date; request: string; amount: bigint }[];
  closing: bigint;
}

/** Where this back end keeps its place in the stream. */
export interface Bookmark {
  load(): Promise<string | undefined>;
  save(historyId: string): Promise<void>;
}

/** Newest first, and all at one cut. */
export async function* unsettledTrades(firm: string): AsyncIterable<Trade> {
  let place = {};
  for (;;) {
    const search = { is: [firm], order: "desc", ...place } as const;
    const { objects, next, at } = await hopwire.page("trade", "unsettled", search);
    for (const { id, fields } of objects) yield { id, ...fields.terms, bookedAt: fields.bookedAt };
    if (next === null) return;
    place = { after: next, at };
  }
}

/** With `home`, only the firm's own controller is asked. */
export async function oldestOpenOrders(firm: string): Promise<string[]> {
  const { objects } = await hopwire.page("limit_order", "open", { is: [firm], home: firm });
  return objects.map(({ id }) => id);
}

export async function statement(firm: string, from: Date, to: Date): Promise<Statement> {
  const id = `cash:USD@${firm}` as const;
  const opening = (await hopwire.get(id, { at: from }))?.fields.balance ?? 0n;
  const lines = [];
  let closing = opening;
  for await (const { time, request, fields } of hopwire.history(id, { from, to })) {
    if (!fields) break;
    lines.push({ time, request, amount: fields.balance - closing });
    closing = fields.balance;
  }
  return { opening, lines, closing };
}

export async function movedSince(firm: string, since: Date): Promise<[string, bigint][]> {
  const { result } = await hopwire.query(`member:m@${firm}`, "balances", { since });
  return [...result].map(([currency, { opening, closing }]) => [currency, closing - opening]);
}

/** Returns the answers for those that were not placed. */
export async function placeOrders(
  firm: string,
  orders: { ref: string; price: string }[],
): Promise<Answer[]> {
  const answers = await hopwire.sendMany(
    orders.map(({ ref, price }) => ({
      object: `limit_order:${ref}@${firm}` as const,
      message: "place",
      arguments: { terms: { side: "buy", currency: "USD", quantity: 100, price } },
      key: ref,
    })),
  );
  return answers.filter((answer) => answer.outcome !== "committed");
}

/** It runs for ever. A crash may repeat the last event, and the key makes that harmless. */
export async function meetMarginCalls(bookmark: Bookmark): Promise<void> {
  const after = await bookmark.load();
  for await (const { historyId, entries } of hopwire.watch(["margin_call"], { after })) {
    for (const { object, fields } of entries)
      if (fields?.status === "open")
        await hopwire.send(object, "meet", {}, { key: "meet" }).catch((error) => {
          if (!(error instanceof Refused)) throw error;
          console.log(object, "was not met:", error.code);
        });
    await bookmark.save(historyId);
  }
}
