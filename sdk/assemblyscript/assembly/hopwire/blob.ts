/** A length and that many bytes, in one allocation. */
@final @unmanaged export class Blob {
  length: i32;

  /** Nothing is stored at address zero, so it reads as a length of zero. In a condition it is false. */
  @inline static empty(): Blob {
    return changetype<Blob>(0);
  }

  @inline static allocate(length: i32): Blob {
    const blob = changetype<Blob>(heap.alloc(offsetof<Blob>() + length));
    blob.length = length;
    return blob;
  }

  static copyOf(bytes: usize, length: i32): Blob {
    const blob = Blob.allocate(length);
    memory.copy(blob.bytes, bytes, length);
    return blob;
  }

  @inline get bytes(): usize {
    return changetype<usize>(this) + offsetof<Blob>();
  }

  equals(bytes: usize, length: i32): bool {
    return this.length == length && memory.compare(this.bytes, bytes, length) == 0;
  }

  @inline isSameAs(other: Blob): bool {
    return this.equals(other.bytes, other.length);
  }

  /** FNV-1a, with its high bits folded into the low ones by which a set finds its bucket. */
  hash(): u32 {
    let hash: u32 = 0x811c9dc5;
    for (let index = 0; index < this.length; index++) {
      hash = (hash ^ load<u8>(this.bytes + index)) * 0x01000193;
    }
    return hash ^ (hash >> 16);
  }
}
