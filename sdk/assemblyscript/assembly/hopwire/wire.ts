// Values as the host encodes them. One buffer serves for all reading and writing, because every
// byte of memory that a program changes travels with it.

import { Blob } from "./blob";
import * as host from "./host";
import { decodeText } from "./text";

const NULL: u8 = 0;
const FALSE: u8 = 1;
const TRUE: u8 = 2;
const INTEGER: u8 = 3;
const STRING: u8 = 4;
const ARRAY: u8 = 5;

/** A tag and the longest varint. */
const HEAD_BYTES_MAX = 11;
/** Inlined, so that `room` has its value from the first, and not only once this file has run. */
@inline const FIRST_ROOM = 1024;

let buffer: usize = memory.data(FIRST_ROOM);
let room: i32 = FIRST_ROOM;
let cursor: usize = 0;
/** Where reading stops. */
let end: usize = 0;

export namespace Wire {
  /** Starts reading the message's arguments. */
  export function openArguments(): void {
    let length = host.messageArguments(buffer, room);
    if (length > room) length = host.messageArguments(enlarge(length), room);
    cursor = buffer;
    end = buffer + length;
  }

  /** Starts reading an object's plain fields. False if it does not exist. */
  export function openFields(handle: i32): bool {
    let length = host.fields(handle, buffer, room);
    if (length > room) length = host.fields(handle, enlarge(length), room);
    cursor = buffer;
    end = buffer + length;
    return length >= 0;
  }

  @inline export function hasMore(): bool {
    return cursor < end;
  }

  @inline export function rest(): Blob {
    return Blob.copyOf(cursor, <i32>(end - cursor));
  }

  export function read<T>(): T {
    if (isBoolean<T>()) return <T>(load<u8>(cursor++) == TRUE);
    else if (isInteger<T>()) return <T>unzigzag(readHead(INTEGER));
    else if (isString<T>()) return changetype<T>(readString());
    else if (isArray<T>()) return changetype<T>(readArray<valueof<T>>());
    else return changetype<T>(readId());
  }

  @inline export function beginWriting(): void {
    cursor = buffer;
  }

  @inline export function start(): usize {
    return buffer;
  }

  @inline export function written(): i32 {
    return <i32>(cursor - buffer);
  }

  export function write<T>(value: T): void {
    if (isBoolean<T>()) writeTag(value ? TRUE : FALSE);
    else if (isInteger<T>()) writeHead(INTEGER, (<i64>value << 1) ^ (<i64>value >> 63));
    else if (isString<T>()) writeString(changetype<string>(value));
    else if (isArray<T>()) writeArray<valueof<T>>(changetype<valueof<T>[]>(value));
    else writeId(changetype<Blob>(value));
  }

  export function writeRaw(blob: Blob): void {
    reserve(blob.length);
    memory.copy(cursor, blob.bytes, blob.length);
    cursor += blob.length;
  }

  export function reply<T>(result: T): void {
    beginWriting();
    write<T>(result);
    host.reply(buffer, written());
  }
}

function enlarge(bytes: i32): usize {
  room = bytes;
  return (buffer = heap.alloc(bytes));
}

@inline function reserve(bytes: i32): void {
  if (cursor + bytes > buffer + room) enlargeKeepingWritten(bytes);
}

function enlargeKeepingWritten(bytes: i32): void {
  const old = buffer;
  const kept = Wire.written();
  memory.copy(enlarge(2 * (kept + bytes)), old, kept);
  cursor = buffer + kept;
}

@inline function unzigzag(number: u64): i64 {
  return <i64>(number >> 1) ^ -(<i64>(number & 1));
}

/** The number that follows a tag. */
function readHead(tag: u8): u64 {
  let at = cursor;
  if (load<u8>(at) != tag) abort("a stored field has another type: fields were moved or changed");
  let number: u64 = 0;
  for (let shift: u64 = 0; ; shift += 7) {
    const byte = <u64>load<u8>(++at);
    number |= (byte & 0x7f) << shift;
    if (byte < 0x80) break;
  }
  cursor = at + 1;
  return number;
}

function readString(): string {
  const length = <usize>readHead(STRING);
  if (length == 0) return "";
  const bytes = cursor;
  cursor += length;
  return decodeText(bytes, length);
}

function readId(): Blob {
  if (load<u8>(cursor) == NULL) {
    cursor++;
    return Blob.empty();
  }
  const length = <i32>readHead(STRING);
  cursor += length;
  return Blob.copyOf(cursor - length, length);
}

function readArray<T>(): T[] {
  const length = <i32>readHead(ARRAY);
  const array = changetype<T[]>(__newArray(length, alignof<T>(), idof<T[]>()));
  for (let index = 0; index < length; index++) {
    store<T>(array.dataStart + index * sizeof<T>(), Wire.read<T>());
  }
  return array;
}

function writeTag(tag: u8): void {
  reserve(1);
  store<u8>(cursor++, tag);
}

function writeHead(tag: u8, number: u64): void {
  reserve(HEAD_BYTES_MAX);
  let at = cursor;
  store<u8>(at, tag);
  for (; number >= 0x80; number >>= 7) store<u8>(++at, number | 0x80);
  store<u8>(at, number, 1);
  cursor = at + 2;
}

/** Guesses that the text is ASCII, and starts again if it is not. */
function writeString(text: string): void {
  const length = text.length;
  const before = Wire.written();
  writeHead(STRING, length);
  reserve(length);
  const bytes = cursor;
  for (let index = 0; index < length; index++) {
    const unit = load<u16>(changetype<usize>(text) + (index << 1));
    if (unit >= 0x80) {
      cursor = buffer + before;
      writeUnicode(text);
      return;
    }
    store<u8>(bytes + index, unit);
  }
  cursor += length;
}

function writeUnicode(text: string): void {
  const length = String.UTF8.byteLength(text);
  writeHead(STRING, length);
  reserve(length);
  const units = changetype<usize>(text);
  String.UTF8.encodeUnsafe(units, text.length, cursor, false, String.UTF8.ErrorMode.ERROR);
  cursor += length;
}

function writeId(id: Blob): void {
  if (id.length == 0) return writeTag(NULL);
  writeHead(STRING, id.length);
  Wire.writeRaw(id);
}

function writeArray<T>(array: T[]): void {
  writeHead(ARRAY, array.length);
  for (let index = 0; index < array.length; index++) Wire.write<T>(array[index]);
}
