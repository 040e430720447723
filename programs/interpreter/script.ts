// The steps of a request, and the instructions of a script. docs/checking.md lists them.

import { digestOfText } from "../probe/steps";

/** A letter's tag is above every request's. */
const LETTER_TAGS: i64 = 1_000_000_000_000;
const REGISTERS = "wxyz";

export function run(tag: i64, steps: string[]): string[] {
  return new Script(tag).performAll(steps);
}

export function receive(due: i64, tag: i64, step: string): string[] {
  if (due && now() < due) refuse("early");
  return run(tag, [step]);
}

export class Script {
  /** The tag, then one observation for each step so far. */
  observations: string[] = [];
  /** The ids of the letters sent. They follow the observations in the result. */
  letters: string[] = [];
  registers: StaticArray<i64> = new StaticArray<i64>(REGISTERS.length);

  constructor(public tag: i64) {}

  performAll(steps: string[]): string[] {
    this.observations.push(this.tag.toString());
    for (let index = 0; index < steps.length; index++) {
      this.observations.push("");
      const step = steps[index];
      const instructions = step.startsWith("do ") ? step.substring(3).split("; ") : [step];
      for (let next = 0; next < instructions.length; next++) {
        this.perform(instructions[next].split(" "));
      }
    }
    return this.observations.concat(this.letters);
  }

  perform(words: string[]): void {
    while (words[0] == "if" || words[0] == "unless") {
      if ((this.value(words[1]) != 0) != (words[0] == "if")) return;
      words = words.slice(2);
    }
    const verb = words[0];
    if (verb == "let") {
      const result = compute(this.value(words[2]), words[3], this.value(words[4]));
      this.registers[REGISTERS.indexOf(words[1])] = result;
    } else if (verb == "now") this.learn(words[1], now());
    else if (verb == "cancel") this.observe(Timer.withId(words[1]).cancel().toString());
    else if (verb == "refuse") this.refuseWithDigest();
    else if (verb == "trap") unreachable();
    else {
      const id = this.resolve(words[1]);
      const colon = id.indexOf(":");
      actOnAnyKind(this, id.substring(0, colon), id.substring(colon + 1), words);
    }
  }

  act<T>(ref: Ref<T>, words: string[]): void {
    const verb = words[0];
    if (verb == "has") this.learn(words[2], ref.exists() ? 1 : 0);
    else if (verb == "fetch") ref.prefetch(words.length > 2 ? words[2] : "");
    else if (verb == "make") ref.create();
    else if (verb == "post") this.post(ref, words[2], words.slice(3).join(" "));
    else if (verb == "past") {
      const past = ref.at(words[4]);
      this.learn(words[3], past ? read<T>(past, words[2]) : -1);
    } else {
      const object = ref.get();
      if (verb == "drop") ref.destroy();
      else if (verb == "load") this.learn(words[3], read(object, words[2]));
      else if (verb == "store") write(object, words[2], this.value(words[3]));
      else this.add(tally(object, words[2]), words);
    }
  }

  add(to: Tally, words: string[]): void {
    if (words[0] == "add") return to.add(this.value(words[3]));
    const fits = to.tryAdd(this.value(words[4]), this.value(words[5]), this.value(words[6]));
    this.learn(words[3], fits ? 1 : 0);
  }

  /** `delay` is "now", or milliseconds. */
  post<T>(to: Ref<T>, delay: string, step: string): void {
    const tag = (LETTER_TAGS + this.tag * 100 + this.observations.length - 2) | 0;
    const due = delay == "now" ? 0 : now() + i64.parse(delay);
    const letter = due ? sendAt(to, due).receive(due, tag, step) : send(to).receive(0, tag, step);
    this.letters.push(letter.id);
    this.observe("posted");
  }

  /** A register or a number. */
  value(word: string): i64 {
    const register = REGISTERS.indexOf(word);
    return register < 0 ? i64.parse(word) : this.registers[register];
  }

  /** Puts a register's value in the place of `$x`. */
  resolve(id: string): string {
    const at = id.indexOf("$");
    if (at < 0) return id;
    return id.substring(0, at) + this.value(id.charAt(at + 1)).toString() + id.substring(at + 2);
  }

  learn(register: string, value: i64): void {
    this.registers[REGISTERS.indexOf(register)] = value;
    this.observe(value.toString() + ",");
  }

  observe(text: string): void {
    this.observations[this.observations.length - 1] += text;
  }

  /** The message digests all that was observed, so a refusal made on a torn state shows. */
  refuseWithDigest(): void {
    const seen = digestOfText(this.observations.join(" "));
    refuse("asked_to", "request " + this.tag.toString() + " saw " + seen.toString());
  }
}

/** Sums and products wrap. Division is unsigned, so that a remainder can index a family, and traps on zero. */
function compute(left: i64, operator: string, right: i64): i64 {
  if (operator == "+") return (left + right) | 0;
  if (operator == "-") return (left - right) | 0;
  if (operator == "*") return (left * right) | 0;
  if (operator == "/") return <i64>(<u64>left / <u64>right);
  if (operator == "%") return <i64>(<u64>left % <u64>right);
  assert(operator == "<");
  return left < right ? 1 : 0;
}

function read<T>(object: T, field: string): i64 {
  if (isDefined(object.on)) if (field == "on") return object.on ? 1 : 0;
  if (isDefined(object.a)) if (field == "a") return object.a;
  if (isDefined(object.b)) if (field == "b") return object.b;
  if (isDefined(object.c)) if (field == "c") return object.c;
  if (isDefined(object.text)) if (field == "text") return object.text.length;
  return tally(object, field).value;
}

/** A flag keeps the lowest bit. A text becomes that many of a letter, which its length chooses. */
function write<T>(object: T, field: string, value: i64): void {
  if (isDefined(object.on)) if (field == "on") { object.on = (value & 1) != 0; return; }
  if (isDefined(object.a)) if (field == "a") { object.a = value; return; }
  if (isDefined(object.b)) if (field == "b") { object.b = value; return; }
  if (isDefined(object.c)) if (field == "c") { object.c = value; return; }
  if (isDefined(object.text)) if (field == "text") {
    object.text = String.fromCharCode(97 + <i32>(value % 26)).repeat(<i32>value);
    return;
  }
  unreachable();
}

function tally<T>(object: T, field: string): Tally {
  if (isDefined(object.s)) if (field == "s") return object.s;
  if (isDefined(object.t)) if (field == "t") return object.t;
  return unreachable();
}
