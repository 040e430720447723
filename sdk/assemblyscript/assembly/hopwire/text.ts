const NOT_ASCII: u64 = 0x80808080;

/** From UTF-8. Guesses that the text is ASCII, which can be widened four letters at a time. */
export function decodeText(bytes: usize, length: usize): string {
  const text = __new(length << 1, idof<string>());
  const end = bytes + length;
  let from = bytes;
  let to = text;
  let seen: u64 = 0;
  for (const wholeWords = end - (length & 3); from < wholeWords; from += 4, to += 8) {
    const four = <u64>load<u32>(from);
    const pairs = (four | (four << 16)) & 0x0000ffff0000ffff;
    store<u64>(to, (pairs | (pairs << 8)) & 0x00ff00ff00ff00ff);
    seen |= four;
  }
  for (; from < end; from++, to += 2) {
    const one = <u64>load<u8>(from);
    store<u16>(to, one);
    seen |= one;
  }
  return seen & NOT_ASCII ? String.UTF8.decodeUnsafe(bytes, length) : changetype<string>(text);
}
