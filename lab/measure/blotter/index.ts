// Trades with two readers each, for timing pages and streams.
import { kind, schema, t } from "hopwire";

const terms = { parties: t.array(t.string), number: t.i64 };

export const db = schema({
  trade: kind(
    { parties: t.readers, number: t.i64, settled: t.bool.default(false) },
    {
      indexes: { unsettled: { on: ["parties", "number"], only: { settled: false } } },
      watched: true,
    },
  ),
  batch: kind({ size: t.i32 }),
});

db.kinds.trade.create("book", { args: terms }, (_, given) => given);

db.kinds.batch.create("book", { args: { trades: t.array(t.record(terms)) } }, (_, { trades }) => {
  db.prefetch(trades.map(({ number }) => `trade:${number}` as const));
  for (const trade of trades) db.create(`trade:${trade.number}`, trade);
  return { size: trades.length };
});
