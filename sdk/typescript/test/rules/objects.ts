import * as hopwire from "hopwire";

const { kind, schema, t } = hopwire;

const db = schema({
  jar: kind(
    { firm: t.owner, lid: t.i32.default(0), sweets: t.tally, nuts: t.sharedTally },
    { indexes: { byLid: { on: ["firm", "lid"] }, lidless: { on: ["firm"], only: { lid: 0 } } } },
  ),
  deal: kind({ parties: t.readers, paid: t.tally }, { indexes: { byParty: { on: ["parties"] } } }),
});
const { deal, jar } = db.kinds;

jar.create("open", { args: { firm: t.string, sweets: t.i64 } }, (_id, given) => given);

const shake = jar.message("shake", { posted: true }, () => {});

/** Runs statements that have the SDK, `db`, `shake` and `self`. */
function run(self: object, { js }: { js: string }): string {
  const scope = { ...hopwire, db, shake, self };
  return String(
    new Function(...Object.keys(scope), `"use strict"; ${js}`)(...Object.values(scope)),
  );
}

const statements = { args: { js: t.string }, returns: t.string };
jar.query("ask", { from: "owner", ...statements }, run);
jar.message("do", { from: "members", ...statements }, run);
deal.query("ask", { from: "readers", ...statements }, run);
deal.query("inspect", statements, run);

deal.create("strike", { args: { parties: t.array(t.string) } }, (_id, given) => given);

deal.message("pay", { from: "readers", returns: t.bool }, (self) =>
  self.paid.tryAdd(1n, { max: 1n }),
);

jar.message(
  "past",
  {
    args: { of: t.id("jar"), at: t.string, changes: t.bool.default(false) },
    returns: t.array(t.i64),
  },
  (_self, { of, at, changes }) => {
    const was = db.at(at, of) ?? hopwire.refuse("absent");
    if (changes) Object.assign(was, { lid: 9 });
    return [BigInt(was.lid), was.sweets.value];
  },
);
