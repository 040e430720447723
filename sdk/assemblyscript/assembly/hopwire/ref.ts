import { Blob } from "./blob";
import { Heap } from "./heap";
import * as host from "./host";
import { refuse } from "./refuse";
import { decodeText } from "./text";

const AT_SIGN: u8 = 0x40;

/**
 * The id of an object of kind `T`, which may live anywhere or nowhere. Following it moves the
 * running program to the object's controller.
 *
 * In memory it is a Blob of the id as the host spells it, so it is never converted on the way.
 */
@global @final @unmanaged export class Ref<T> {
  /** The null reference, which is false in a condition. */
  constructor() {
    return changetype<Ref<T>>(Blob.empty());
  }

  /** `Ref.named<Account>("acme")` is `account:acme`. */
  static named<T>(name: string): Ref<T> {
    const kind = changetype<T>(0).__kind();
    const id = Blob.allocate(kind.length + name.length);
    narrow(name, narrow(kind, id.bytes));
    return changetype<Ref<T>>(id);
  }

  /**
   * `Ref.dated<Order>("7@acme")` is `order:~MILLISECONDS-7@acme`, dated by this request. Use it for
   * what will be destroyed: the cluster need not remember such an id for ever. It is not `now()`,
   * and costs nothing. Other requests may share the millisecond, so the name must tell them apart.
   */
  static dated<T>(name: string): Ref<T> {
    return Ref.named<T>("~" + host.requestTime().toString() + "-" + name);
  }

  /** The reference to an object in hand, such as `this`. */
  static to<T>(object: T): Ref<T> {
    const handle = Heap.handleOf(changetype<usize>(object));
    const id = Blob.allocate(host.id(handle, 0, 0));
    host.id(handle, id.bytes, id.length);
    return changetype<Ref<T>>(id);
  }

  /** As `get` on each, but their controllers are asked all at once, and the program stays put. */
  static getAll<T>(refs: Ref<T>[]): T[] {
    for (let i = 0; i < refs.length; i++) refs[i].prefetch();
    const objects = new Array<T>(refs.length);
    for (let i = 0; i < refs.length; i++) objects[i] = refs[i].get();
    return objects;
  }

  /** Shows the host the fields changed so far, as returning does. A refusal still undoes them. */
  static saveAll(): void {
    Heap.saveAll();
  }

  /** `kind:name`, or "" for the null reference. */
  get id(): string {
    return spell(this.blob);
  }

  /** What follows the first `@`, or "". */
  get home(): string {
    const end = this.blob.bytes + this.blob.length;
    let start = this.blob.bytes;
    while (start < end && load<u8>(start++) != AT_SIGN) {}
    return decodeText(start, end - start);
  }

  @inline get isNull(): bool {
    return this.blob.length == 0;
  }

  /** The object; the same instance each time. Refuses with `not_found` if there is none. */
  get(): T {
    const object = this.find();
    if (changetype<usize>(object) == 0) refuseAbsent(this.blob);
    return changetype<T>(object);
  }

  find(): T | null {
    return this.isNull ? null : Heap.get<T>(open(this.blob));
  }

  exists(): bool {
    return !this.isNull && Heap.exists(open(this.blob));
  }

  /** Makes the object, with default fields. Refuses if its id was ever used, or is out of date. */
  create(): T {
    const handle = open(this.blob);
    host.create(handle);
    return changetype<T>(Heap.get<T>(handle, true));
  }

  /** Ends the object. Its history stays, and its id is never used again. */
  destroy(): void {
    if (this.isNull) refuseAbsent(this.blob);
    Heap.destroy(open(this.blob));
  }

  /** The object as it was at a history identifier, or null. It cannot be changed. */
  at(historyId: string): T | null {
    if (historyId.length == 0) refuse("invalid_identifier", "the history identifier is empty");
    if (this.isNull) return null;
    const at = heap.alloc(historyId.length);
    narrow(historyId, at);
    return Heap.get<T>(host.open(this.blob.bytes, this.blob.length, at, historyId.length));
  }

  /**
   * Says that the object is about to be read, as it is or at a history identifier. The first read
   * of any that were named so brings them all. It changes no answer.
   */
  prefetch(historyId: string = ""): void {
    const at = historyId.length ? heap.alloc(historyId.length) : 0;
    narrow(historyId, at);
    host.prefetch(this.blob.bytes, this.blob.length, at, historyId.length);
  }

  @operator("==") equals(other: Ref<T> | null): bool {
    return changetype<Blob>(this).isSameAs(changetype<Blob>(other));
  }

  @operator("!=") differsFrom(other: Ref<T> | null): bool {
    return !this.equals(other);
  }

  /** For sets and maps: see lib/compiler.js. */
  @inline __hash(): u32 {
    return this.blob.hash();
  }

  @inline private get blob(): Blob {
    return changetype<Blob>(this);
  }
}

@inline function open(id: Blob): i32 {
  return host.open(id.bytes, id.length, 0, 0);
}

function spell(id: Blob): string {
  return decodeText(id.bytes, id.length);
}

function refuseAbsent(id: Blob): void {
  if (id.length == 0) refuse("not_found", "the reference is null");
  if (Heap.isHeld(open(id))) refuse("destroyed", spell(id) + " was destroyed by this transaction");
  refuse("not_found", spell(id) + " does not exist");
}

/**
 * Writes one byte for each character, and returns where it stopped. Ids and identifiers are
 * ASCII: anything else becomes a byte that the host refuses.
 */
function narrow(text: string, bytes: usize): usize {
  let unit = changetype<usize>(text);
  for (const end = bytes + text.length; bytes < end; bytes++, unit += 2) {
    store<u8>(bytes, min<u32>(load<u16>(unit), 0x7f));
  }
  return bytes;
}
