import * as host from "./host";

/**
 * A signed 64-bit count, such as a balance. Its value stays with the host, which notes only the
 * answers that the program was given, so adds need not conflict with each other.
 *
 * A tally takes no memory: its address is its object's handle and its own index.
 */
@global @final @unmanaged export class Tally {
  /** Refuses with `overflow` if the sum does not fit in 64 bits. */
  @inline add(delta: i64): void {
    host.tallyAdd(this.handle, this.index, delta);
  }

  /** Adds `delta` if the sum is within `min` and `max` inclusive, and says whether it was. */
  @inline tryAdd(delta: i64, min: i64 = i64.MIN_VALUE, max: i64 = i64.MAX_VALUE): bool {
    return host.tallyTryAdd(this.handle, this.index, delta, min, max);
  }

  /** The exact value. Reading it conflicts with every add. */
  @inline get value(): i64 {
    return host.tallyValue(this.handle, this.index);
  }

  @operator("==") __equals(other: Tally): bool {
    ERROR("tallies cannot be compared; compare the `value` of each");
    return false;
  }

  @operator("!=") __differsFrom(other: Tally): bool {
    return !this.__equals(other);
  }

  /** A tally outside an object belongs to no handle, and the host refuses any use of it. */
  constructor() {
    return Tally.__of(-2, 0);
  }

  @inline static __of(handle: i32, index: i32): Tally {
    return changetype<Tally>(((handle + 1) << 8) | index);
  }

  @inline private get handle(): i32 {
    return (changetype<i32>(this) >> 8) - 1;
  }

  @inline private get index(): i32 {
    return changetype<i32>(this) & 0xff;
  }
}
