// What `lab/measure/long-runs` lets members run.
import { kind, schema, t } from "hopwire";

const { grinder } = schema({ grinder: kind({ turns: t.i32.default(0) }) }).kinds;

function spin(): never {
  for (;;);
}

grinder.create("open", {}, () => ({}));
grinder.message("spin", { from: "members" }, spin);
grinder.query("ponder", { from: "members", returns: t.bool }, spin);

// Those that turn one grinder conflict, and so go through the program's lane.
grinder.message("turn", { from: "members", args: { rounds: t.i32 } }, (self, { rounds }) => {
  while (rounds--);
  self.turns++;
});
