// The steps of the probe, which both of its versions share.

/** Bounded moves keep a balance within this of zero. Cells start at zero, so all sum to zero. */
const BOUND: i64 = 100;
const DIGEST_MODULUS: i64 = 1_000_003;
/** A letter's tag is above every request's. */
const LETTER_TAGS: i64 = 1_000_000_000_000;

/** `Cell` is the class that one version of the program stores. */
export class Probe<Cell> {
  /** The tag, then one observation for each step so far. */
  observations: string[] = [];
  /** The ids of the letters sent. They follow the observations in the result. */
  letters: string[] = [];

  constructor(public tag: i64) {}

  performAll(steps: string[]): string[] {
    this.observations.push(this.tag.toString());
    for (let index = 0; index < steps.length; index++) {
      const observation = this.perform(index, steps[index].split(" "));
      this.observations.push(observation);
    }
    return this.observations.concat(this.letters);
  }

  perform(index: i32, words: string[]): string {
    const verb = words[0];
    if (verb == "refuse") return this.refuseWith("asked_to");
    if (verb == "cancel") return Timer.withId(words[1]).cancel().toString();

    const first = named<Cell>(words[1]);
    if (verb == "read") return spell(first.get().list);
    if (verb == "append") return this.append(first, index, 0);
    if (verb == "balance") return first.get().balance.value.toString();
    if (verb == "exists") return first.exists().toString();
    if (verb == "create") return create(first);
    if (verb == "recall") return recall(first, words[2]);
    if (verb == "post") return this.post(first, index, words[2], words.slice(3).join(" "));

    const second = named<Cell>(words[2]);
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
    const value = ((this.tag * 100 + index) * 1000 + (digest % 1000)) | 0;
    cell.get().append(value);
    return value.toString();
  }

  /** `delay` is "now", or milliseconds. */
  post(to: Ref<Cell>, index: i32, delay: string, step: string): string {
    const tag = (LETTER_TAGS + this.tag * 100 + index) | 0;
    // Changes nothing but the next letter's id, so that a rerun may send another than was voted on.
    if (digestOfText(this.observations.join(" ")) % 4 == 0) send(to).receive(0, 0, "").cancel();
    const due = delay == "now" ? 0 : now() + i64.parse(delay);
    const letter = due ? sendAt(to, due).receive(due, tag, step) : send(to).receive(0, tag, step);
    this.letters.push(letter.id);
    return "posted";
  }

  receive(due: i64, step: string): string[] {
    if (now() < due) refuse("early");
    return this.performAll([step]);
  }

  /** The message digests all that was observed, so a refusal made on a torn state shows. */
  refuseWith(code: string): string {
    const seen = digestOfText(this.observations.join(" "));
    refuse(code, "request " + this.tag.toString() + " saw " + seen.toString());
    return "";
  }
}

function named<Cell>(id: string): Ref<Cell> {
  return Ref.named<Cell>(id.substring("cell:".length));
}

function create<Cell>(cell: Ref<Cell>): string {
  cell.create();
  return "true";
}

function destroy<Cell>(doomed: Ref<Cell>, heir: Ref<Cell>): string {
  const cell = doomed.get();
  const list = spell(cell.list);
  const estate = cell.balance.value;
  if (estate != 0) force(doomed, heir, estate);
  doomed.destroy();
  return list;
}

function recall<Cell>(cell: Ref<Cell>, historyId: string): string {
  const past = cell.at(historyId);
  return past ? spell(past.list) + ";" + past.balance.value.toString() : "absent";
}

function offer<Cell>(from: Ref<Cell>, to: Ref<Cell>, amount: i64): bool {
  const fits = from.get().balance.tryAdd(-amount, -BOUND);
  if (fits) to.get().balance.add(amount);
  return fits;
}

function fill<Cell>(from: Ref<Cell>, to: Ref<Cell>, amount: i64): bool {
  const fits = to.get().balance.tryAdd(amount, i64.MIN_VALUE, BOUND);
  if (fits) from.get().balance.add(-amount);
  return fits;
}

function force<Cell>(from: Ref<Cell>, to: Ref<Cell>, amount: i64): bool {
  from.get().balance.add(-amount);
  to.get().balance.add(amount);
  return true;
}

function spell(list: i64[]): string {
  return list.join(",");
}

function digestOfList(list: i64[]): i64 {
  let digest: i64 = 0;
  for (let index = 0; index < list.length; index++) digest = mix(digest, list[index]);
  return digest;
}

export function digestOfText(text: string): i64 {
  let digest: i64 = 0;
  for (let index = 0; index < text.length; index++) digest = mix(digest, text.charCodeAt(index));
  return digest;
}

function mix(digest: i64, value: i64): i64 {
  return (digest * 31 + (value % DIGEST_MODULUS)) % DIGEST_MODULUS;
}
