// The interpreter: it runs generated scripts over kinds of object whose stored bytes differ.
// lab/check/src/probe/script.rs says the same in Rust, and a change to either must be made to
// both. An @object cannot inherit, so each kind spells out the same three messages.

import { Script, receive, run } from "./script";

/** Stores no bytes at all. */
@object class GenMark {
  @create open(tag: i64, steps: string[]): string[] { return run(tag, steps); }
  @message run(tag: i64, steps: string[]): string[] { return run(tag, steps); }
  @message receive(due: i64, tag: i64, step: string): string[] { return receive(due, tag, step); }
}

@object class GenFlag {
  on: bool = false;
  @create open(tag: i64, steps: string[]): string[] { return run(tag, steps); }
  @message run(tag: i64, steps: string[]): string[] { return run(tag, steps); }
  @message receive(due: i64, tag: i64, step: string): string[] { return receive(due, tag, step); }
}

@object class GenCount {
  a: i64 = 0;
  @create open(tag: i64, steps: string[]): string[] { return run(tag, steps); }
  @message run(tag: i64, steps: string[]): string[] { return run(tag, steps); }
  @message receive(due: i64, tag: i64, step: string): string[] { return receive(due, tag, step); }
}

@object class GenGate {
  on: bool = false;
  a: i64 = 0;
  @create open(tag: i64, steps: string[]): string[] { return run(tag, steps); }
  @message run(tag: i64, steps: string[]): string[] { return run(tag, steps); }
  @message receive(due: i64, tag: i64, step: string): string[] { return receive(due, tag, step); }
}

@object class GenPair {
  a: i64 = 0;
  b: i64 = 0;
  @create open(tag: i64, steps: string[]): string[] { return run(tag, steps); }
  @message run(tag: i64, steps: string[]): string[] { return run(tag, steps); }
  @message receive(due: i64, tag: i64, step: string): string[] { return receive(due, tag, step); }
}

@object class GenTrio {
  a: i64 = 0;
  b: i64 = 0;
  c: i64 = 0;
  @create open(tag: i64, steps: string[]): string[] { return run(tag, steps); }
  @message run(tag: i64, steps: string[]): string[] { return run(tag, steps); }
  @message receive(due: i64, tag: i64, step: string): string[] { return receive(due, tag, step); }
}

/** Anything from four bytes to more than an object may hold. */
@object class GenPage {
  a: i64 = 0;
  text: string = "";
  @create open(tag: i64, steps: string[]): string[] { return run(tag, steps); }
  @message run(tag: i64, steps: string[]): string[] { return run(tag, steps); }
  @message receive(due: i64, tag: i64, step: string): string[] { return receive(due, tag, step); }
}

/** Tallies, and no stored bytes. */
@object class GenMeter {
  s: Tally = new Tally();
  t: Tally = new Tally();
  @create open(tag: i64, steps: string[]): string[] { return run(tag, steps); }
  @message run(tag: i64, steps: string[]): string[] { return run(tag, steps); }
  @message receive(due: i64, tag: i64, step: string): string[] { return receive(due, tag, step); }
}

@object class GenPurse {
  a: i64 = 0;
  s: Tally = new Tally();
  @create open(tag: i64, steps: string[]): string[] { return run(tag, steps); }
  @message run(tag: i64, steps: string[]): string[] { return run(tag, steps); }
  @message receive(due: i64, tag: i64, step: string): string[] { return receive(due, tag, step); }
}

/** Performs an instruction whose second word names an object of any kind. */
@global function actOnAnyKind(script: Script, kind: string, name: string, words: string[]): void {
  if (kind == "gen_mark") script.act(Ref.named<GenMark>(name), words);
  else if (kind == "gen_flag") script.act(Ref.named<GenFlag>(name), words);
  else if (kind == "gen_count") script.act(Ref.named<GenCount>(name), words);
  else if (kind == "gen_gate") script.act(Ref.named<GenGate>(name), words);
  else if (kind == "gen_pair") script.act(Ref.named<GenPair>(name), words);
  else if (kind == "gen_trio") script.act(Ref.named<GenTrio>(name), words);
  else if (kind == "gen_page") script.act(Ref.named<GenPage>(name), words);
  else if (kind == "gen_meter") script.act(Ref.named<GenMeter>(name), words);
  else if (kind == "gen_purse") script.act(Ref.named<GenPurse>(name), words);
  else unreachable();
}
