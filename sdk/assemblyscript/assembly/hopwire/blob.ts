/** A length and that many bytes, in one allocation. */
@final @unmanaged export class Blob {
  length: i32;

  @inline static empty(): Blob {
    return changetype<Blob>(memory.data(4, 4));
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
}
