import { call, caller, endpoint, kind, refuse, schema, t } from "hopwire";

const db = schema({ jar: kind({ heard: t.array(t.string).default([]) }), lid: kind({}) });
const { jar } = db.kinds;
const shop = endpoint("shop", { args: t.i64, returns: t.string, giveUpAfter: "1h" });

jar.create("open", {}, () => ({}));
const heard = jar.message("heard", { posted: true, args: shop.reply }, (self, reply) => {
  const { key, outcome, answer } = reply;
  self.heard.push(`${key} ${outcome} ${answer} ${reply.caller.name} ${caller().name}`);
});
const unposted = jar.message("unposted", { args: shop.reply }, () => {});
const other = jar.message("other", { posted: true }, () => {});

const args = { keys: t.array(t.string), on: t.optional(t.string), by: t.optional(t.string) };
jar.message("order", { from: "members", args }, (self, { keys, on, by }) => {
  const then = (by === "unposted" ? unposted : by === "other" ? other : heard) as typeof heard;
  // oxlint-disable-next-line unicorn/no-thenable
  for (const key of keys) call(shop, 7n, { key, then, on: (on ?? self.id) as typeof self.id });
  if (by === "regret") refuse("regret");
});
