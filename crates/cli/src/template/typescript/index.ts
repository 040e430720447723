import { kind, refuse, schema, t } from "hopwire";

// Each kind of object has a name: this one's ids look like jar:mine.
const db = schema({
  jar: kind({ sweets: t.tally }),
});
const { jar } = db.kinds;

// Each message is a transaction: all of its changes are saved, or none.
jar.create("open", { args: { sweets: t.i64 } }, (_id, { sweets }) => {
  if (sweets < 0n) refuse("negative_count");
  return { sweets };
});

jar.message("give", { args: { to: t.id("jar"), sweets: t.i64 } }, (self, { to, sweets }) => {
  if (sweets <= 0n) refuse("nothing_to_give");
  if (!self.sweets.tryAdd(-sweets, { min: 0n })) refuse("too_few_sweets");
  db.get(to).sweets.add(sweets); // the running program hops to the other jar's controller
});
