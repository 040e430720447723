// The source of the modules here, for reading only. They stand for those that users have deployed, so
// they are never built again. Each engine has one.

import { kind, schema, t } from "hopwire";

const db = schema({ account: kind({ notes: t.array(t.string).default([]), balance: t.tally }) });
const { account } = db.kinds;

let stops = 0;
const hop = () => db.get(`account:${++stops}`);
const dive = (depth: number): number => (depth > 0 ? dive(depth - 1) + 1 : hop().notes.length);

account.message("mix", { returns: t.string }, (self) => {
  const sorted = [3, 1, 2].sort((a, b) => (hop().balance.add(1n), a - b));
  const nan = new BigUint64Array(Float64Array.of(Math.sqrt(-stops)).buffer)[0];
  self.notes.push(hop().id);
  return [sorted, Math.random(), Math.exp(stops), nan, new Date().toISOString()].join(" ");
});

account.message("litter", { returns: t.i32 }, () => {
  const watched = Array.from({ length: 30_000 }, (_, n) => {
    const cycle: { self?: unknown } = {};
    cycle.self = cycle;
    if (n % 10_000 === 0) hop();
    return n % 1_000 ? null : new WeakRef(cycle);
  });
  return watched.filter((each) => each?.deref()).length;
});

account.message("dive", { args: { depth: t.i32 }, returns: t.i32 }, (_, { depth }) => dive(depth));

account.message("burn", {}, () => {
  for (let n = 0; ; n++) console.log(n < 9 ? hop().id : "");
});

account.message("hoard", {}, () => {
  for (const all = []; ; hop()) all.push(new Uint8Array(1 << 22));
});

account.message("crash", {}, () => void hop().notes[0].length);
