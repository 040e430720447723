import { kind, refuse, schema, t } from "hopwire";

const db = schema({
  jar: kind({ sweets: t.tally, was: t.i64.default(0n), notes: t.queue(t.string) }),
  lid: kind({}),
});
const { jar, lid } = db.kinds;

jar.create("open", {}, () => ({}));
jar.message("add", { args: { sweets: t.i64 } }, (self, { sweets }) => self.sweets.add(sweets));
jar.message("close", {}, (self) => db.destroy(self.id));
jar.query("note", { returns: t.optional(t.string) }, (self) => self.notes.last() ?? null);

jar.job("fill", { args: { by: t.i64.default(1n) }, cron: "0 0 * * *" }, (self, { by }, run) => {
  if (!self.sweets.tryAdd(by, { max: 9n })) refuse("full");
  self.was = run.atCut().sweets.value;
});
jar.job("label", {}, (self, _, run) => self.notes.push(`${run.name} ${run.cut.toISOString()}`));
jar.job("meddle", { args: { all: t.array(t.i32) } }, (_, { all }) => void (all as number[]).pop());
jar.job("rewrite", { args: { all: t.map(t.i32) } }, (_, { all }) =>
  (all as Map<string, number>).clear(),
);
const Dates = t.record({ one: t.time, more: t.map(t.array(t.time)) });
jar.job("postpone", { args: { due: Dates } }, (self, { due }) => {
  const dates = [due.one, ...due.more.get("a")!];
  for (const date of dates) date.setUTCDate(date.getUTCDate() + 1);
  self.notes.push(dates.map((date) => date.getUTCDate()).join());
});
jar.job("stall", {}, () => refuse("job_stale"));

lid.keepJobs();
