// The objects that this transaction has in hand. Programs change them as they would any other;
// at the end each that may have changed is encoded again, and the host keeps those that differ.

import { Blob } from "./blob";
import * as host from "./host";
import { Wire } from "./wire";

const ADDRESSED = 0;

/** It lies just before its object, so that each is found from the other. */
@final @unmanaged class Held {
  handle: i32;
  /** The table index of the function that encodes it. */
  encoder: u32;
  /** Stored fields that only a later version of the program knows. They are kept as they are. */
  unknownFields: Blob | null;
  /** If an earlier version stored fewer fields: its encoding when read, defaults included. */
  asRead: Blob | null;
  /** Eight bytes before the object, where the compiler looks for it to choose a method or to answer `instanceof`. */
  classId: u32;
  /** The size of the copy of it that follows it in memory, or 0 if there is none to go by. */
  copyBytes: usize;

  @inline get object(): usize {
    return changetype<usize>(this) + heldBytes();
  }
}

@inline function heldBytes(): usize {
  return (offsetof<Held>() + 7) & ~7;
}

/** A `Held`, or null, for each handle below `tableLength`. */
let table: usize = 0;
let tableLength = 0;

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
    const held = changetype<Held>(object - heldBytes());
    if (object < heldBytes() || byHandle(held.handle) != held) {
      throw new Error("an object made with `new` has no id; make it with Ref.create");
    }
    return held.handle;
  }

  /** Saving first lets the host tell changes made before from those made after. */
  export function destroy(handle: i32): void {
    const held = byHandle(handle);
    if (held) save(held);
    host.destroy(handle);
  }

  export function saveAll(): void {
    for (let handle = tableLength - 1; handle >= 0; handle--) {
      const held = byHandle(handle);
      if (held) save(held);
    }
  }
}

function byHandle(handle: i32): Held | null {
  return <u32>handle < <u32>tableLength ? load<Held | null>(slot(handle)) : null;
}

@inline function slot(handle: i32): usize {
  return table + <usize>handle * sizeof<usize>();
}

function enter(held: Held): void {
  if (held.handle >= tableLength) {
    const length = max(2 * held.handle, 8);
    const larger = heap.alloc(length * sizeof<usize>());
    memory.fill(larger, 0, length * sizeof<usize>());
    memory.copy(larger, table, tableLength * sizeof<usize>());
    table = larger;
    tableLength = length;
  }
  store<Held>(slot(held.handle), held);
}

// The transform gives each @object class its `__decode`, `__encode` and `__hasArray`.
function decode<T>(handle: i32, created: bool): T {
  const bytes: usize = (offsetof<T>() + 7) & ~7;
  // Only an array can change behind its field. Without one, equal bytes are equal fields.
  const copyBytes: usize = created || changetype<T>(0).__hasArray() ? 0 : bytes;
  const address = heap.alloc(heldBytes() + bytes + copyBytes) + heldBytes();
  const object = changetype<T>(address);
  const isComplete = object.__decode(handle);
  const encoder = (object: usize): void => changetype<T>(object).__encode();
  memory.copy(address + bytes, address, copyBytes);
  changetype<Held>(address - heldBytes()).classId = idof<T>();
  hold(handle, address, copyBytes, encoder.index, !isComplete && !created);
  return object;
}

function hold(handle: i32, object: usize, copyBytes: usize, encoder: u32, isOld: bool): void {
  const held = changetype<Held>(object - heldBytes());
  held.handle = handle;
  held.encoder = encoder;
  held.unknownFields = Wire.hasMore() ? Wire.rest() : null;
  held.asRead = null;
  held.copyBytes = copyBytes;
  enter(held);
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
  // Nor are they as read, so a change back must be put too.
  held.asRead = null;
  host.put(held.handle, Wire.start(), Wire.written());
}
