import * as hopwire from "hopwire";

const { kind, schema, t } = hopwire;

const db = schema({
  jar: kind({ firm: t.owner, lid: t.i32.default(0), sweets: t.tally, nuts: t.sharedTally }),
  deal: kind({ parties: t.readers, paid: t.tally }),
});
const { deal, jar } = db.kinds;

jar.create("open", { args: { firm: t.string, sweets: t.i64 } }, (_id, given) => given);

/** Runs statements that have the SDK, `db` and `self`. */
jar.message(
  "do",
  { from: "members", args: { js: t.string }, returns: t.string },
  (self, { js }) => {
    const scope = { ...hopwire, db, self };
    return String(
      new Function(...Object.keys(scope), `"use strict"; ${js}`)(...Object.values(scope)),
    );
  },
);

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
