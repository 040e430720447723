// Makes a program keep its file and line in a global, from which the host says where it trapped.
//
// The global is set just before each instruction that could trap, call something that does, or
// never end. That is done on the compiled code, where an instruction's operands have already been
// worked out, so in `a / f(b)` the division is not blamed on a line of `f`.

import binaryen from "binaryen";
import { instructionOffsets, leb128, mapFunctions, withCustomSection } from "./binary.js";
import { isProgramFile } from "./sources.js";

export const PLACE = "__place";
const LINE_BITS = 20;

const I32_CONST = 0x41;
const GLOBAL_SET = 0x24;
const RISKY = new Set([
  ...[0x00, 0x03, 0x10, 0x11], // unreachable, loop, call, call_indirect
  ...[0x6d, 0x6e, 0x6f, 0x70, 0x7f, 0x80, 0x81, 0x82], // div and rem, of i32 and i64
]);
const BASE64 = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";

/** The last transform for `asc`. After compiling, `binary` holds the module, not yet optimised. */
export class PlaceTransform {
  afterCompile(module) {
    const global = module.getNumGlobals();
    module.addGlobal(PLACE, binaryen.i32, true, module.i32.const(0));
    module.addGlobalExport(PLACE, PLACE);
    // These are global, and an earlier build may have left them otherwise.
    binaryen.setGenerateStackIR(false);
    binaryen.setOptimizeStackIR(false);
    const { binary, sourceMap } = module.emitBinary("program.wasm.map");
    this.binary = withPlaces(binary, JSON.parse(sourceMap), global);
    throw new Error("stop here: the compiler would go on to optimise the module without them");
  }
}

function withPlaces(binary, { sources, mappings }, global) {
  const files = sources.filter((name) => isProgramFile(name) && !name.startsWith("~generated/"));
  const origins = originsOf(mappings);
  const placed = mapFunctions(binary, (start, end) => {
    const offsets = instructionOffsets(binary, start, end);
    const body = [...binary.subarray(start, offsets[0])];
    // An instruction with no line of the program's, such as inlined library code, takes the last.
    let place = 0;
    offsets.forEach((offset, index) => {
      const origin = origins.get(offset);
      const file = origin ? files.indexOf(sources[origin.source]) : -1;
      if (file >= 0) place = (file << LINE_BITS) | origin.line;
      if (place !== 0 && RISKY.has(binary[offset])) {
        body.push(I32_CONST, ...leb128(place, true), GLOBAL_SET, ...leb128(global));
      }
      body.push(...binary.subarray(offset, offsets[index + 1] ?? end));
    });
    return Buffer.from(body);
  });
  return withCustomSection(placed, "hopwire.files", files.join("\n"));
}

/** From the offset of an instruction to its source and line. */
function originsOf(mappings) {
  const origins = new Map();
  let [offset, source, line] = [0, 0, 1];
  for (const steps of mappings.split(",").map(decodeSteps)) {
    offset += steps[0];
    if (steps.length > 1) origins.set(offset, { source: (source += steps[1]), line: (line += steps[2]) });
  }
  return origins;
}

/** A source map's numbers have five bits to a letter, and the sign in the lowest. */
function decodeSteps(segment) {
  const steps = [];
  let [bits, shift] = [0, 0];
  for (const digit of Array.from(segment, (letter) => BASE64.indexOf(letter))) {
    bits |= (digit & 31) << shift;
    shift += 5;
    if (digit >= 32) continue;
    steps.push(bits & 1 ? -(bits >> 1) : bits >> 1);
    [bits, shift] = [0, 0];
  }
  return steps;
}
