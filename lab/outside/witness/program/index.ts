// A program whose every answer and every write depends on all that it read, so that a wrong read
// leaves a mark. ../judge/model.py is the same program in Python.

const MODULUS: i64 = 1_000_000_007;

// The check makes each new version by overwriting both numbers in the module with one of its own.
// They differ here so that the compiler keeps one on each side of a hop.
const VERSION_BEFORE_HOPS: i64 = 4_000_000_001;
const VERSION_AFTER_HOPS: i64 = 4_000_000_002;

function mix(value: i64, other: i64): i64 {
  return (value * 31 + other + 1) % MODULUS;
}

// So small that it keeps returning to states that it has had before.
@object class Knob {
  value: i32 = 0;

  @message touch(): i32 {
    return this.turn(1);
  }

  // Gives the old value. A multiple of three changes nothing.
  turn(by: i64): i32 {
    const before = this.value;
    this.value = <i32>((before + by) % 3);
    return before;
  }
}

// A linked queue, whose counter names its links.
@object class Line {
  pushed: i64 = 0;
  touches: i64 = 0;
  head: Ref<Link> = new Ref<Link>();
  tail: Ref<Link> = new Ref<Link>();

  @create open(): void {}

  @message touch(): void {
    this.touches++;
  }
}

@object class Link {
  salt: i64 = 0;
  payee: Ref<Cell> = new Ref<Cell>();
  next: Ref<Link> = new Ref<Link>();
}

@object class Cell {
  @owner firm: string = "";
  cap: i64 = 0;
  value: i64 = 0;
  writes: i64 = 0;
  @shared balance: Tally = new Tally();
  timer: Timer = new Timer();

  @create open(firm: string, cap: i64, balance: i64): void {
    this.firm = firm;
    this.cap = cap;
    this.balance.add(balance);
  }

  // Bounded adds that sum to zero. A late leg that does not fit must undo the earlier ones.
  @message("owner") move(cells: Ref<Cell>[], amounts: i64[]): string {
    for (let leg = 0; leg < cells.length; leg++) {
      const cell = cells[leg].get();
      if (!cell.balance.tryAdd(amounts[leg], 0, cell.cap)) refuse("out_of_bounds", cells[leg].id);
    }
    return caller().name;
  }

  // Rewrites each cell from those before it. Some values refuse or trap, after the writes.
  @message("owner") stir(cells: Ref<Cell>[], salt: i64): i64 {
    let carried = salt;
    for (let index = 0; index < cells.length; index++) {
      const cell = cells[index].get();
      carried = mix(carried, cell.value);
      cell.write(carried);
    }
    this.write(mix(carried, this.value));
    if (carried % 11 == 0) refuse("unlucky", carried.toString());
    assert(carried % 13 != 0);
    return carried;
  }

  // Writes only here from what it reads elsewhere: the shape of write skew.
  @message("owner") copy(cells: Ref<Cell>[]): i64[] {
    return this.keep(this.look(cells));
  }

  // Changes nothing, so only its answer can be wrong.
  @message("owner") look(cells: Ref<Cell>[]): i64[] {
    const seen: i64[] = [];
    for (let index = 0; index < cells.length; index++) note(seen, cells[index].find());
    return seen;
  }

  @message("owner") recall(cells: Ref<Cell>[], at: string): i64[] {
    const seen: i64[] = [];
    for (let index = 0; index < cells.length; index++) note(seen, cells[index].at(at));
    return this.keep(seen);
  }

  @message("owner") spawn(child: Ref<Cell>, amount: i64): void {
    const cell = child.create();
    cell.open(this.firm, this.cap, amount);
    if (!this.balance.tryAdd(-amount, 0, this.cap)) refuse("out_of_bounds");
  }

  @message("owner") absorb(child: Ref<Cell>): i64 {
    const amount = child.get().balance.value;
    child.destroy();
    this.balance.add(amount);
    return amount;
  }

  @message("owner") sign(cells: Ref<Cell>[]): i64[] {
    const versions: i64[] = [];
    versions.push(VERSION_BEFORE_HOPS);
    this.look(cells);
    versions.push(VERSION_AFTER_HOPS);
    return versions;
  }

  // One letter for each salt: at once, or as timers if there is a delay. Some then refuse.
  @message("owner") post(to: Ref<Cell>, salts: i64[], delay: i64): string[] {
    const letters: string[] = [];
    const version = this.sign([])[0]; // A constant would be encoded by the compiler, out of reach.
    for (let index = 0; index < salts.length; index++) {
      const due = delay ? now() + delay : 0;
      if (delay) this.timer = sendAt(to, due).hear(salts[index], due, version);
      letters.push(delay ? this.timer.id : send(to).hear(salts[index], due, version).id);
    }
    this.write(mix(this.value, salts[0]));
    if (this.value % 11 == 0) refuse("unlucky", this.value.toString());
    return letters;
  }

  @message("owner") cancel(): bool {
    return this.timer.cancel();
  }

  @message hear(salt: i64, due: i64, sentBy: i64): string {
    if (now() < due) refuse("early");
    if (VERSION_AFTER_HOPS < sentBy) refuse("older_version");
    this.write(mix(this.value, salt));
    if (this.value % 11 == 0) refuse("unlucky", this.value.toString());
    return caller().name;
  }

  // Turns each knob by what those before it showed.
  @message("owner") turn(knobs: Ref<Knob>[], salt: i64): i64[] {
    const seen: i64[] = [];
    let carried = salt;
    for (let index = 0; index < knobs.length; index++) {
      seen.push(knobs[index].get().turn(carried));
      carried = mix(carried, seen[index]);
    }
    return this.keep(seen);
  }

  // Reads hundreds, with or without asking for them together, and turns one in each `stride`.
  @message("owner") sweep(knobs: Ref<Knob>[], together: bool, stride: i32): i64 {
    if (together) Ref.getAll(knobs);
    let carried: i64 = 0;
    for (let index = 0; index < knobs.length; index++) {
      const knob = knobs[index].get();
      carried = mix(carried, stride && index % stride == 0 ? knob.turn(carried) : knob.value);
    }
    return carried;
  }

  @message("owner") resweep(knobs: Ref<Knob>[], at: string): i64 {
    for (let index = 0; index < knobs.length; index++) knobs[index].prefetch(at);
    let carried: i64 = 0;
    for (let index = 0; index < knobs.length; index++) {
      const knob = knobs[index].at(at);
      carried = mix(carried, knob ? knob.value : -1);
    }
    return carried;
  }

  @message("owner") push(line: Ref<Line>, prefix: string, suffix: string, salt: i64): i64 {
    const queue = line.get();
    const newest = Ref.named<Link>(prefix + queue.pushed.toString() + suffix);
    this.link(newest, salt);
    if (queue.tail.isNull) queue.head = newest;
    else queue.tail.get().next = newest;
    queue.tail = newest;
    return queue.pushed++;
  }

  // Each link names a cell to rewrite, and the next link.
  @message("owner") take(line: Ref<Line>, most: i32): i64[] {
    const queue = line.get();
    const salts: i64[] = [];
    if (queue.head.isNull) refuse("empty");
    while (salts.length < most && !queue.head.isNull) {
      const oldest = queue.head;
      const link = oldest.get();
      const payee = link.payee.get();
      payee.write(mix(payee.value, link.salt));
      salts.push(link.salt);
      queue.head = link.next;
      oldest.destroy();
    }
    if (queue.head.isNull) queue.tail = queue.head;
    return salts;
  }

  @message("owner") walk(line: Ref<Line>, most: i32): i64[] {
    const salts: i64[] = [];
    for (let at = line.get().head; salts.length < most && !at.isNull; at = at.get().next) salts.push(at.get().salt);
    return salts;
  }

  // Writes the time into each cell, and may name a new object by it. Some times refuse.
  @message("owner") stamp(cells: Ref<Cell>[], prefix: string): i64[] {
    const seen = this.peek(cells);
    if (prefix) this.link(Ref.named<Link>(prefix + now().toString()), seen[0]);
    for (let index = 0; index < cells.length; index++) cells[index].get().keep(seen);
    if (now() % 11 == 0) refuse("unlucky", now().toString());
    return this.keep(seen);
  }

  @message("owner") peek(cells: Ref<Cell>[]): i64[] {
    const time = now();
    return [time].concat(this.look(cells));
  }

  // Some versions swap these parameters' names, or cannot take the message: see drive/versions.py.
  @message("owner") weigh(north: i64, south: i64, cells: Ref<Cell>[]): i64[] {
    const seen = [north, south];
    for (let index = 0; index < cells.length; index++) cells[index].get().keep(seen);
    return [this.sign([])[0]].concat(this.keep(seen));
  }

  @message sow(knobs: Ref<Knob>[]): void {
    for (let index = 0; index < knobs.length; index++) knobs[index].prefetch();
    for (let index = 0; index < knobs.length; index++) knobs[index].create();
  }

  // For operators only.
  @message touch(): string {
    this.write(this.value);
    return caller().name;
  }

  write(value: i64): void {
    this.value = value;
    this.writes++;
  }

  link(id: Ref<Link>, salt: i64): void {
    const link = id.create();
    link.salt = salt;
    link.payee = Ref.to(this);
  }

  keep(seen: i64[]): i64[] {
    let value = this.value;
    for (let index = 0; index < seen.length; index++) value = mix(value, seen[index]);
    this.write(value);
    return seen;
  }
}

function note(seen: i64[], cell: Cell | null): void {
  seen.push(cell ? cell.value : -1);
  seen.push(cell ? cell.balance.value : -1);
}
