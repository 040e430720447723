// What the tests need of a program and Tallyhall does not do, including misbehaviour.
@object class Cell {
  value: i64 = 0;

  @create open(value: i64): void {
    this.value = value;
  }

  @message set(value: i64): void {
    this.value = value;
  }

  @message close(): void {
    Ref.to<Cell>(this).destroy();
  }

  /** Carries a deep stack, a growing heap and earlier objects across each hop. */
  @message walk(cells: Ref<Cell>[]): string {
    const trail: string[] = [];
    this.value = visit(cells, 0, this.value, trail);
    return trail.join(",");
  }

  @message peek(cell: Ref<Cell>): i64 {
    return cell.get().value;
  }

  @message takeTicket(dispenser: Ref<Cell>): i64 {
    const counter = dispenser.get();
    counter.value += 1;
    this.value = counter.value;
    return this.value;
  }

  @message recall(cell: Ref<Cell>, at: string): i64 {
    const past = cell.at(at);
    return past == null ? -1 : past!.value;
  }

  @message spin(other: Ref<Cell>): void {
    other.get().value = -1;
    while (this.value != i64.MIN_VALUE) this.value |= 1;
  }

  @message hoard(other: Ref<Cell>): void {
    other.get().value = -1;
    const hoard: Uint8Array[] = [];
    while (hoard.length >= 0) hoard.push(new Uint8Array(1 << 20));
  }

  @message plunge(other: Ref<Cell>): void {
    other.get().value = -1;
    this.value = plunge(this.value);
  }
}

/** Fills a log quickly. */
@object class Page {
  text: string = "";

  @create open(text: string): void {
    this.text = text;
  }
}

/** Changes hands. */
@object class Deed {
  @owner holder: string = "";

  @create("owner") claim(): void {
    this.holder = caller().name;
  }

  @message("owner") give(to: string): void {
    this.holder = to;
  }

  @message("owner") burn(): void {
    Ref.to<Deed>(this).destroy();
  }
}

function visit(cells: Ref<Cell>[], index: i32, carried: i64, trail: string[]): i64 {
  if (index == cells.length) return carried;
  const cell = cells[index].get();
  const mixed = (carried * 31 + cell.value) | 0;
  trail.push(mixed.toString());
  const rest = visit(cells, index + 1, mixed, trail);
  cell.value = rest ^ mixed;
  return (rest + index) | 0;
}

function plunge(depth: i64): i64 {
  return depth == -1 ? 0 : plunge(depth + 1) ^ plunge(depth + 2);
}
