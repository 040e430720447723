// Just enough of WebAssembly's binary format to take a module apart and put it together again.

const HEADER_BYTES = 8;
const CUSTOM_SECTION = 0;
const CODE_SECTION = 10;

const [BR_TABLE, CALL_INDIRECT, F32_CONST, F64_CONST, PREFIX] = [0x0e, 0x11, 0x43, 0x44, 0xfc];
/** How many numbers follow `memory.copy` and `memory.fill`. */
const PREFIXED = { 10: 2, 11: 1 };

/** Signed LEB128 if `isSigned`, of a number that is not negative. */
export function leb128(number, isSigned = false) {
  if (number < (isSigned ? 0x40 : 0x80)) return [number];
  return [(number & 0x7f) | 0x80, ...leb128(number >>> 7, isSigned)];
}

/** A number, and the offset after it. */
function readLeb128(binary, offset) {
  if (binary[offset] < 0x80) return [binary[offset], offset + 1];
  const [rest, end] = readLeb128(binary, offset + 1);
  return [rest * 0x80 + (binary[offset] & 0x7f), end];
}

function sized(bytes) {
  return Buffer.concat([Buffer.from(leb128(bytes.length)), bytes]);
}

/** `change(id, start, end)` gives a section's new contents, or null to drop it. */
function mapSections(binary, change) {
  const parts = [binary.subarray(0, HEADER_BYTES)];
  for (let offset = HEADER_BYTES; offset < binary.length; ) {
    const [length, start] = readLeb128(binary, offset + 1);
    const contents = change(binary[offset], start, start + length);
    if (contents) parts.push(Buffer.of(binary[offset]), sized(contents));
    offset = start + length;
  }
  return Buffer.concat(parts);
}

/** `change(start, end)` gives the new body of the function between those offsets. */
export function mapFunctions(binary, change) {
  return mapSections(binary, (id, sectionStart, sectionEnd) => {
    if (id !== CODE_SECTION) return binary.subarray(sectionStart, sectionEnd);
    let [, offset] = readLeb128(binary, sectionStart);
    const parts = [binary.subarray(sectionStart, offset)];
    while (offset < sectionEnd) {
      const [length, start] = readLeb128(binary, offset);
      offset = start + length;
      parts.push(sized(change(start, offset)));
    }
    return Buffer.concat(parts);
  });
}

/** Where each instruction starts, in a body that uses only the features that programs may. */
export function instructionOffsets(binary, start, end) {
  const [runsOfLocals, locals] = readLeb128(binary, start);
  const offsets = [];
  let offset = skipNumbers(binary, locals, 2 * runsOfLocals);
  for (; offset < end; offset = skipOperands(binary, binary[offset], offset + 1)) offsets.push(offset);
  return offsets;
}

function skipOperands(binary, opcode, offset) {
  const within = (first, last) => first <= opcode && opcode <= last;
  if (opcode === F32_CONST || opcode === F64_CONST) return offset + (opcode === F32_CONST ? 4 : 8);
  if (opcode === BR_TABLE) return skipNumbers(binary, offset, readLeb128(binary, offset)[0] + 2);
  if (opcode === PREFIX) return skipNumbers(binary, offset, 1 + (PREFIXED[binary[offset]] ?? 0));
  // Loads and stores have an alignment and an offset.
  if (opcode === CALL_INDIRECT || within(0x28, 0x3e)) return skipNumbers(binary, offset, 2);
  // Blocks; branches; calls; locals and globals; the memory's size, and integer constants.
  const hasOne = within(0x02, 0x04) || within(0x0c, 0x0d) || opcode === 0x10 || within(0x20, 0x24);
  return skipNumbers(binary, offset, hasOne || within(0x3f, 0x42) ? 1 : 0);
}

function skipNumbers(binary, offset, count) {
  for (; count > 0; count--) [, offset] = readLeb128(binary, offset);
  return offset;
}

export function withCustomSection(binary, name, text) {
  const contents = Buffer.concat([sized(Buffer.from(name)), Buffer.from(text)]);
  return Buffer.concat([binary, Buffer.of(CUSTOM_SECTION), sized(contents)]);
}

export function withoutCustomSections(binary) {
  return mapSections(binary, (id, start, end) => id !== CUSTOM_SECTION && binary.subarray(start, end));
}
