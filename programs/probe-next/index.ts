// The probe's second version, to deploy under load. It adds a field and a parameter.

import { Probe } from "../probe/steps";

@object class Cell {
  /** Only ever appended to, with unique values, so that one read shows the order of its writers. */
  list: i64[] = [];
  balance: Tally = new Tally();
  /** Counts the appends made by this version, starting from a default that is not zero. */
  marks: i64 = 7;

  @create open(tag: i64, steps: string[]): string[] {
    return new Probe<Cell>(tag).performAll(steps);
  }

  @message run(tag: i64, steps: string[]): string[] {
    return new Probe<Cell>(tag).performAll(steps);
  }

  /** The first version's letters lack `sealed`, and that version cannot read this one's. */
  @message receive(due: i64, tag: i64, step: string, sealed: bool = true): string[] {
    assert(sealed);
    return new Probe<Cell>(tag).receive(due, step);
  }

  append(value: i64): void {
    this.list.push(value);
    this.marks += 1;
  }
}
