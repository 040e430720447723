// The probe: a program made to be checked. One message performs a list of steps over any cells,
// and returns everything that it observed. lab/check/src/probe says the same in Rust, and a
// change to either must be made to both.

import { Probe } from "./steps";

@object class Cell {
  /** Only ever appended to, with unique values, so that one read shows the order of its writers. */
  list: i64[] = [];
  balance: Tally = new Tally();

  @create open(tag: i64, steps: string[]): string[] {
    return new Probe<Cell>(tag).performAll(steps);
  }

  @message run(tag: i64, steps: string[]): string[] {
    return new Probe<Cell>(tag).performAll(steps);
  }

  @message receive(due: i64, tag: i64, step: string): string[] {
    return new Probe<Cell>(tag).receive(due, step);
  }

  append(value: i64): void {
    this.list.push(value);
  }
}
