// Code that reads as if it meant one thing, and once compiled to another.

import { lowestOf, isNamed, stepsTaken } from "rules";

const OVERDRAFT = 3_000_000_000;
const BITS: u32 = 0xffff_ffff;
const LEAST_I32 = -2_147_483_648;
const SEATS: i64[] = [1, -OVERDRAFT];
const ROWS: i32[][] = [[1], []];
const NOBODY = new Ref<Box>();

let dozen = 12;
@lazy const GROSS = max(-(dozen * -dozen), 0) >>> (dozen / 12);

namespace Office {
  export namespace Desk {
    export let visits = 0;
  }
  export class Door {
    static knocks: i32 = 0;
  }
}

class Queue {
  constructor(public waiting: Ref<Box>[]) {}

  get next(): Box {
    return this.waiting.shift().get();
  }

  @operator("[]") take(skipped: i32): Box {
    return this.waiting.splice(skipped, 1)[0].get();
  }
}

@object class Box {
  floor: i64 = -OVERDRAFT;
  extremes: i64[] = [-BITS, -LEAST_I32, -9_223_372_036_854_775_808, 0x7fff_ffff_ffff_ffff];
  least: i32 = LEAST_I32;
  text: string = "null \"é\"\u2028";
  seats: i64[] = SEATS;
  rows: i32[][] = ROWS;
  friends: Ref<Box>[] = [NOBODY];
  friend: Ref<Box>;
  timer: Timer;
  copy: Timer;

  @create open(): void {}

  @message set(floor: i64 = -BITS, seats: i64[] = SEATS): void {
    seats.push(9);
    this.floor = floor;
    this.seats = seats;
  }

  @message setByCall(): void {
    this.set();
    this.set();
  }

  @message setByLetter(): void {
    SEATS.push(7);
    send(Ref.to(this)).set();
  }

  @message payLast(boxes: Ref<Box>[]): i32 {
    boxes.pop().get().floor += 1;
    boxes.pop().get().floor++;
    --boxes.pop().get().floor;
    return boxes.length;
  }

  @message addInTurn(numbers: i64[]): i64[] {
    for (let place = 0; place < 2; ) numbers[place++] += 10;
    return numbers;
  }

  @message negateInCode(): i64 {
    return -OVERDRAFT;
  }

  @message openTwo(first: Ref<Box>, second: Ref<Box>): void {
    const changed = first.create();
    second.create();
    changed.seats.push(2);
    changed.rows[0].push(2);
    assert(SEATS.length == 2 && ROWS[0].length == 1);
  }

  @message distinct(boxes: Ref<Box>[]): i32 {
    const set = new Set<Ref<Box>>();
    const map = new Map<Ref<Box>, i32>();
    for (let i = 0; i < boxes.length; i++) {
      set.add(boxes[i]);
      map.set(boxes[i], i);
    }
    assert(map.size == set.size && set.values().length == set.size);
    assert(set.delete(Ref.named<Box>("a")) && map.has(Ref.named<Box>("a")));
    return map.size;
  }

  @message locate(boxes: Ref<Box>[], box: Ref<Box>): i32[] {
    const fixed = StaticArray.fromArray(boxes);
    assert(fixed[0] == boxes[0] && fixed.at(-1) == boxes.at(-1));
    assert(boxes.includes(box) == fixed.includes(box));
    return [boxes.indexOf(box), boxes.lastIndexOf(box)];
  }

  /** Every way to ask whether there is one. */
  @message isThere(box: Ref<Box>): bool {
    const isThere = !box.isNull;
    let rounds = 0;
    for (let link = box; link; link = this.friend) rounds++;
    if (box) rounds++;
    assert(rounds == (isThere ? 2 : 0));
    assert((box ? true : false) == isThere && !box != isThere && (box != null) == isThere);
    const either = box || Ref.to(this);
    assert(either == (isThere ? box : Ref.to(this)));
    assert(!this.friend && !this.friends[0] && !new Array<Ref<Box>>(1).fill(new Ref<Box>())[0]);
    return isThere;
  }

  @message nameOr(name: string): string {
    const maybe: string | null = name == "null" ? null : name;
    if (maybe) assert(maybe.length > 0);
    if (name) assert(name.length > 0);
    return name || "nobody";
  }

  @message sorted(numbers: i32[]): i32[] {
    return numbers.sort();
  }

  @message joined(numbers: i64[]): string {
    return numbers.join();
  }

  @message arm(): void {
    this.timer = sendAt(Ref.to(this), now() + 9000).set();
    this.copy = this.timer;
  }

  @message isArmed(): bool {
    const timers = new Set<Timer>().add(this.timer).add(this.copy).add(Timer.withId(this.copy.id));
    assert(this.timer == this.copy && timers.size == 1 && [this.timer].includes(this.copy));
    assert(!Timer.withId("") && (this.timer != new Timer()) == !!this.timer);
    return this.timer ? true : false;
  }

  @message payInTurn(boxes: Ref<Box>[]): i32 {
    const queue = new Queue(boxes);
    queue.next.floor += 5;
    queue[0].floor++;
    Office.Desk.visits += 1;
    Office.Door.knocks++;
    assert(Office.Desk.visits + Office.Door.knocks == 2);
    return boxes.length;
  }

  @message insist(names: string[]): i32 {
    assert(names.pop(), "no name");
    const maybe: string | null = names.pop();
    return assert(maybe).length + assert<i32>(names.length + 1);
  }

  @message askPackage(name: string): i64[] {
    return [lowestOf(), isNamed(name) ? 1 : 0, stepsTaken()];
  }

  @message multiply(price: i32, quantity: i32): i64 {
    const total = price * quantity;
    return total;
  }

  @message worth(price: i64, quantity: i64): i64 {
    return price * quantity;
  }

  @message size(amount: i32): i32 {
    return abs(amount);
  }

  @message multiplyThenCast(price: i32, quantity: i32): i64 {
    return <i64>(price * quantity);
  }

  @message addMonth(total: i32, fee: i32): i32 {
    total = total * 31 + fee;
    return total;
  }

  @message lastStep(first: i32, end: i64): i32 {
    let last = first;
    for (let step = first; step < end; step++) if ((last = step) < 0) break;
    return last;
  }

  @message addUnderKeys(bit: i32): i32[] {
    const dues = new Map<i64, i32>().set(1 << 40, 10).set(256, 20);
    dues[1 << bit] += 1;
    const shares = new Map<f64, i32>().set(0.5, 30).set(0, 40);
    shares[1 / 2]++;
    return dues.values().concat(shares.values());
  }

  @message limitOr(limit: i32): i32 {
    return assert(limit || 100);
  }

  @message parseUnsigned(small: string, middling: string, large: string): string {
    return `${u8.parse(small)} ${u32.parse(middling)} ${u64.parse(large)}`;
  }

  @message halfGross(): i32 {
    return GROSS;
  }

  @message hash(text: string): i32 {
    let hash = (1 << 31) ^ 0x8000_0000;
    let bare = 0;
    for (let i = 0; i < text.length; i++) {
      hash = (hash * 31 + text.charCodeAt(i)) | 0;
      bare = (bare << 5) - bare + text.charCodeAt(i);
      bare |= 0;
    }
    assert(bare == hash);
    return hash;
  }

  @message monthsLater(day: string, months: i32): string {
    const due = Date.parse(day);
    due.setUTCMonth(due.getUTCMonth() + months);
    return due.toISOString().slice(0, 10);
  }

  @message hoursLater(day: string, hours: i32): string {
    const due = Date.parse(day);
    due.setUTCHours(due.getUTCHours() + hours);
    return due.toISOString().slice(0, 10);
  }

  @message memo(note: string): string {
    return "Re: {note}.".replaceAll("{note}", note.trim());
  }

  @message shorten(note: string, length: i32): string {
    return note.slice(0, length);
  }

  @message parse(text: string): i64 {
    return i64.parse(text);
  }

  @message regrow(numbers: i64[], length: i32, at: i32): i64[] {
    numbers.length = 1;
    numbers.length = length;
    numbers[at] = 1;
    return numbers;
  }

  @message befriend(length: i32): void {
    this.friends.length = length;
  }

  @message allocate(first: i32, second: i32): i32 {
    return new Uint8Array(first).fill(1).length + new Uint8Array(second).fill(1).length;
  }

  @message knowsItsClass(): bool {
    const anything: Object = this;
    return anything instanceof Box;
  }
}
