// Sending a message to another object, to be delivered as a transaction of its own.
//
// `send(ref).notify(1)` is compiled as `__send(ref).__post_notify(1)`: see lib/letters.js.

import { Blob } from "./blob";
import * as host from "./host";
import { Ref } from "./ref";
import { refuse } from "./refuse";
import { Wire } from "./wire";

const AT_ONCE: i64 = -1;

/** A letter that was sent. In memory it is a Blob of the letter's id, as a `Ref` is. */
@global @final @unmanaged export class Timer {
  /** The null timer: a field's default, and false in a condition. */
  constructor() {
    return changetype<Timer>(Blob.empty());
  }

  /** Whoever chooses the id chooses what is cancelled, so take it from no stranger. */
  static withId(id: string): Timer {
    if (id.length == 0) return new Timer();
    const bytes = String.UTF8.encode(id);
    return changetype<Timer>(Blob.copyOf(changetype<usize>(bytes), bytes.byteLength));
  }

  /** The id of the letter, which its sender can read like any object. "" for the null timer. */
  get id(): string {
    const id = changetype<Blob>(this);
    return String.UTF8.decodeUnsafe(id.bytes, id.length);
  }

  /** True if it was still waiting, and so will now never be delivered. */
  cancel(): bool {
    const id = changetype<Blob>(this);
    return id.length != 0 && host.cancel(host.open(id.bytes, id.length, 0, 0));
  }

  @operator("==") equals(other: Timer | null): bool {
    return changetype<Blob>(this).isSameAs(changetype<Blob>(other));
  }

  @operator("!=") differsFrom(other: Timer | null): bool {
    return !this.equals(other);
  }

  /** For sets and maps: see lib/compiler.js. */
  @inline __hash(): u32 {
    return changetype<Blob>(this).hash();
  }
}

@final @unmanaged class Envelope {
  target: Blob = Blob.empty();
  due: i64;
}

@global export function __send<T>(to: Ref<T>): T {
  return changetype<T>(address(changetype<Blob>(to), AT_ONCE));
}

@global export function __sendAt<T>(to: Ref<T>, time: i64): T {
  return changetype<T>(address(changetype<Blob>(to), max(time, 0)));
}

function address(target: Blob, due: i64): Envelope {
  if (target.length == 0) refuse("not_found", "the reference is null");
  return { target, due };
}

/** Sends the arguments that have just been written. */
@global export function __post(addressed: usize, message: string): Timer {
  const envelope = changetype<Envelope>(addressed);
  const name = String.UTF8.encode(message);
  const handle = host.send(
    envelope.target.bytes,
    envelope.target.length,
    changetype<usize>(name),
    name.byteLength,
    Wire.start(),
    Wire.written(),
    envelope.due,
  );
  const id = Blob.allocate(host.id(handle, 0, 0));
  host.id(handle, id.bytes, id.length);
  return changetype<Timer>(id);
}
