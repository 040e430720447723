// The objects that this transaction has in hand. Programs change them as they would any other;
// at the end each that may have changed is encoded again, and the host keeps those that differ.

import { Blob } from "./blob";
import * as host from "./host";
import { Wire } from "./wire";

const ADDRESSED = 0;

@final @unmanaged class Held {
  next: Held | null;
  handle: i32;
  object: usize;
  /** The table index of the function that encodes it. */
  encoder: u32;
  /** Stored fields that only a later version of the program knows. They are kept as they are. */
  unknownFields: Blob | null;
  /** If an earlier version stored fewer fields: its encoding when read, defaults included. */
  asRead: Blob | null;
  /** The size of the copy of it that follows it in memory, or 0 if there is none to go by. */
  copyBytes: usize;
}

let newest: Held | null = null;
let highestHandle = -1;

export namespace Heap {
  /** The object that the message was sent to. The host has made sure that it exists. */
  export function addressed<T>(created: bool): T {
    return changetype<T>(get<T>(ADDRESSED, created));
  }

  export function get<T>(handle: i32, created: bool = false): T | null {
    const held = byHandle(handle);
    if (held) return exists(handle) ? changetype<T>(held.object) : null;
    return Wire.openFields(handle) ? decode<T>(handle, created) : null;
  }

  @inline export function exists(handle: i32): bool {
    return host.fields(handle, 0, 0) >= 0;
  }

  export function isHeld(handle: i32): bool {
    return byHandle(handle) != null;
  }

  export function handleOf(object: usize): i32 {
    let held = newest;
    while (held && held.object != object) held = held.next;
    if (!held) throw new Error("an object made with `new` has no id; make it with Ref.create");
    return held.handle;
  }

  /** Saving first lets the host tell changes made before from those made after. */
  export function destroy(handle: i32): void {
    const held = byHandle(handle);
    if (held) save(held);
    host.destroy(handle);
  }

  export function saveAll(): void {
    let held = newest;
    while (held) {
      save(held);
      held = held.next;
    }
  }
}

function byHandle(handle: i32): Held | null {
  if (handle > highestHandle) return null;
  let held = newest;
  while (held && held.handle != handle) held = held.next;
  return held;
}

// The transform gives each @object class its `__decode`, `__encode` and `__hasArray`.
function decode<T>(handle: i32, created: bool): T {
  const bytes: usize = (offsetof<T>() + 7) & ~7;
  // Only an array can change behind its field. Without one, equal bytes are equal fields.
  const copyBytes: usize = created || changetype<T>(0).__hasArray() ? 0 : bytes;
  const address = heap.alloc(bytes + copyBytes);
  const object = changetype<T>(address);
  const isComplete = object.__decode(handle);
  const encoder = (object: usize): void => changetype<T>(object).__encode();
  memory.copy(address + bytes, address, copyBytes);
  hold(handle, address, copyBytes, encoder.index, !isComplete && !created);
  return object;
}

function hold(handle: i32, object: usize, copyBytes: usize, encoder: u32, isOld: bool): void {
  const held = changetype<Held>(heap.alloc(offsetof<Held>()));
  held.next = newest;
  held.handle = handle;
  held.object = object;
  held.encoder = encoder;
  held.unknownFields = Wire.hasMore() ? Wire.rest() : null;
  held.asRead = null;
  held.copyBytes = copyBytes;
  newest = held;
  highestHandle = max(highestHandle, handle);
  if (isOld) {
    encode(held);
    held.asRead = Blob.copyOf(Wire.start(), Wire.written());
  }
}

@inline function encode(held: Held): void {
  Wire.beginWriting();
  call_indirect<void>(held.encoder, held.object);
  const unknownFields = held.unknownFields;
  if (unknownFields) Wire.writeRaw(unknownFields);
}

@inline function equalsItsCopy(held: Held): bool {
  const bytes = held.copyBytes;
  let at = held.object;
  const end = at + bytes;
  while (at < end && load<u64>(at) == load<u64>(at + bytes)) at += 8;
  return bytes != 0 && at == end;
}

function save(held: Held): void {
  if (equalsItsCopy(held)) return;
  // From here on the host's fields are not those of the copy.
  held.copyBytes = 0;
  encode(held);
  const asRead = held.asRead;
  if (asRead && asRead.equals(Wire.start(), Wire.written())) return;
  host.put(held.handle, Wire.start(), Wire.written());
}
