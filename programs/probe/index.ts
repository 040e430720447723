// The probe: a program made to be checked. One message performs a list of steps over any cells,
// and returns everything that it observed. crates/check/src/probe says the same in Rust, and a
// change to either must be made to both.

/** Bounded moves keep a balance within this of zero. Cells start at zero, so all sum to zero. */
const BOUND: i64 = 100;
const DIGEST_MODULUS: i64 = 1_000_003;

@object class Cell {
  /** Only ever appended to, with unique values, so that one read shows the order of its writers. */
  list: i64[] = [];
  balance: Tally = new Tally();

  @create open(tag: i64, steps: string[]): string[] {
    return new Probe(tag).performAll(steps);
  }

  @message run(tag: i64, steps: string[]): string[] {
    return new Probe(tag).performAll(steps);
  }
}

class Probe {
  /** The tag, then one observation for each step so far. */
  observations: string[] = [];

  constructor(public tag: i64) {}

  performAll(steps: string[]): string[] {
    this.observations.push(this.tag.toString());
    for (let index = 0; index < steps.length; index++) {
      const observation = this.perform(index, steps[index].split(" "));
      this.observations.push(observation);
    }
    return this.observations;
  }

  perform(index: i32, words: string[]): string {
    const verb = words[0];
    if (verb == "refuse") return this.refuseWith("asked_to");

    const first = named(words[1]);
    if (verb == "read") return spell(first.get().list);
    if (verb == "append") return this.append(first, index, 0);
    if (verb == "balance") return first.get().balance.value.toString();
    if (verb == "exists") return first.exists().toString();
    if (verb == "create") return create(first);
    if (verb == "recall") return recall(first, words[2]);

    const second = named(words[2]);
    if (verb == "copy") return this.append(second, index, digestOfList(first.get().list));
    if (verb == "destroy") return destroy(first, second);

    const amount = i64.parse(words[3]);
    if (verb == "offer") return offer(first, second, amount).toString();
    if (verb == "fill") return fill(first, second, amount).toString();
    if (verb == "force") return force(first, second, amount).toString();
    if (verb != "pay") return this.refuseWith("unknown_step");
    return offer(first, second, amount) ? "true" : this.refuseWith("insufficient_funds");
  }

  append(cell: Ref<Cell>, index: i32, digest: i64): string {
    const value = (this.tag * 100 + index) * 1000 + (digest % 1000);
    cell.get().list.push(value);
    return value.toString();
  }

  /** The message digests all that was observed, so a refusal made on a torn state shows. */
  refuseWith(code: string): string {
    const seen = digestOfText(this.observations.join(" "));
    refuse(code, "request " + this.tag.toString() + " saw " + seen.toString());
    return "";
  }
}

function named(id: string): Ref<Cell> {
  return Ref.named<Cell>(id.substring("cell:".length));
}

function create(cell: Ref<Cell>): string {
  cell.create();
  return "true";
}

function destroy(doomed: Ref<Cell>, heir: Ref<Cell>): string {
  const cell = doomed.get();
  const list = spell(cell.list);
  const estate = cell.balance.value;
  if (estate != 0) force(doomed, heir, estate);
  doomed.destroy();
  return list;
}

function recall(cell: Ref<Cell>, historyId: string): string {
  const past = cell.at(historyId);
  return past ? spell(past.list) + ";" + past.balance.value.toString() : "absent";
}

function offer(from: Ref<Cell>, to: Ref<Cell>, amount: i64): bool {
  const fits = from.get().balance.tryAdd(-amount, -BOUND);
  if (fits) to.get().balance.add(amount);
  return fits;
}

function fill(from: Ref<Cell>, to: Ref<Cell>, amount: i64): bool {
  const fits = to.get().balance.tryAdd(amount, i64.MIN_VALUE, BOUND);
  if (fits) from.get().balance.add(-amount);
  return fits;
}

function force(from: Ref<Cell>, to: Ref<Cell>, amount: i64): bool {
  from.get().balance.add(-amount);
  to.get().balance.add(amount);
  return true;
}

/** Not `list.join`, which in AssemblyScript 0.28.20 cuts a lone i64 down to 32 bits. */
function spell(list: i64[]): string {
  return list.map<string>((value: i64) => value.toString()).join(",");
}

function digestOfList(list: i64[]): i64 {
  let digest: i64 = 0;
  for (let index = 0; index < list.length; index++) digest = mix(digest, list[index]);
  return digest;
}

function digestOfText(text: string): i64 {
  let digest: i64 = 0;
  for (let index = 0; index < text.length; index++) digest = mix(digest, text.charCodeAt(index));
  return digest;
}

function mix(digest: i64, value: i64): i64 {
  return (digest * 31 + (value % DIGEST_MODULUS)) % DIGEST_MODULUS;
}
