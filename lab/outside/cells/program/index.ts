// A cell runs a small script over other cells, so that a transaction can have any shape. ../judge/model.py does the same in Python.
// The check patches VERSION in the module for each deployment, and builds odd versions without the lines marked "even".
const VERSION: i64 = 0x123456789ab;

@object class Cell {
  @owner firm: string = "";
  n: i64 = 0;
  pad: string = "";
  timer: Timer = new Timer();
  @shared t: Tally = new Tally();

  @create("members") open(firm: string): void {
    this.firm = firm;
  }

  @message("owner") mine(): string {
    this.n += 1;
    return caller().name;
  }

  @message hear(tag: i64): i64 {
    if (tag % 7 == 6) refuse("deaf");
    if (tag % 2 == 0) this.t.add(1);
    else this.n = (this.n * 31 + tag) % 1009;
    return VERSION;
  }

  @message("members") rare(): i64 { return this.n++; } // even
  @message("members") swap(a: i64, b: i64): i64 { this.n = a * 1000 + b; return this.n; } // even
  // odd: @message("members") swap(b: i64, a: i64): i64 { this.n = a * 1000 + b; return this.n; }

  // Each step is four numbers: what to do, to which of `refs`, and two parameters.
  @message("members") run(refs: Ref<Cell>[], steps: i64[], at: string): i64[] {
    const out: i64[] = [];
    out.push(VERSION);
    let sum: i64 = 0;
    for (let i = 0; i < steps.length; i += 4) {
      const seen = this.step(refs, <i32>steps[i], refs[<i32>steps[i + 1]], steps[i + 2], steps[i + 3], at, sum);
      sum += seen;
      out.push(seen);
    }
    out.push(VERSION);
    return out;
  }

  step(refs: Ref<Cell>[], op: i32, ref: Ref<Cell>, a: i64, b: i64, at: string, sum: i64): i64 {
    if (op == 0) return weigh(ref.find()); // read
    if (op == 1) return ref.get().n; // read, but not the tally
    if (op == 2) return ticket(ref.get(), a);
    if (op == 3) ref.get().t.add(a);
    if (op == 4) return ref.get().t.tryAdd(a, 0, b) ? 1 : 0;
    if (op == 5 && !ref.get().t.tryAdd(a, 0, b)) refuse("bounds");
    if (op == 6) ref.create().firm = "m" + a.toString();
    if (op == 7) {
      if (ref.exists()) ref.destroy();
      else ref.create();
    }
    if (op == 8) return now();
    if (op == 9) return weigh(ref.at(at));
    if (op == 10) { // all of them, now or at the cut, with or without the hint
      let all: i64 = 0;
      if (a != 0) for (let i = 0; i < refs.length; i++) refs[i].prefetch(b != 0 ? at : "");
      for (let i = 0; i < refs.length; i++) all = (all * 31 + 1 + weigh(b != 0 ? refs[i].at(at) : refs[i].find())) % 1000000007;
      return all;
    }
    if (op == 11 && sum % a == 0) {
      assert(b == 0);
      refuse("unlucky");
    }
    if (op == 12) return ticket(refs[<i32>(sum % refs.length)].get(), a); // chosen by what was read
    if (op == 13) ref.get().n = sum % a;
    if (op == 14) send(ref).hear(a);
    if (op == 15) this.timer = sendAt(ref, now() + b).hear(a);
    if (op == 16) return this.timer.cancel() ? 1 : 0;
    if (op == 17) ref.get().firm = "m" + a.toString();
    if (op == 18) ref.get().pad = b.toString().repeat(<i32>a);
    if (op == 19) { // burn fuel
      let x: i64 = 1;
      for (let i: i64 = 0; i < a; i++) x = (x * 3) % 1000003;
      return x;
    }
    return 0;
  }
}

// The smallest object there is: a byte or two, which soon come round again.
@object class Counter {
  n: i64 = 0;

  @create start(): void {}

  @message take(others: Ref<Counter>[], states: i64): i64[] {
    const tickets: i64[] = [];
    for (let i = -1; i < others.length; i++) {
      const counter = i < 0 ? this : others[i].get();
      tickets.push(counter.n);
      counter.n = (counter.n + 1) % states;
    }
    return tickets;
  }
}

function weigh(cell: Cell | null): i64 {
  return cell === null ? 0 : 1 + cell.n * 100003 + cell.t.value;
}

function ticket(cell: Cell, states: i64): i64 {
  const was = cell.n;
  cell.n = (was + 1) % states;
  return was;
}
