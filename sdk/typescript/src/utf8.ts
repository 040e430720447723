// `TextEncoder` and `TextDecoder`, which packages for hashes and signatures expect.

import { lack } from "./lacking.js";

/** A whole character, or else the longest start of one, or else one byte. Each byte is one character here. */
const SEQUENCE =
  // oxlint-disable-next-line no-control-regex
  /([\0-\x7f]+|[\xc2-\xdf][\x80-\xbf]|(?:\xe0[\xa0-\xbf]|\xed[\x80-\x9f]|[\xe1-\xec\xee\xef][\x80-\xbf])[\x80-\xbf]?|(?:\xf0[\x90-\xbf]|\xf4[\x80-\x8f]|[\xf1-\xf3][\x80-\xbf])[\x80-\xbf]{0,2}|.)/gs;

function decodeWhole(bytes: string): string | undefined {
  try {
    return decodeURIComponent(escape(bytes));
  } catch {
    return undefined;
  }
}

export class Utf8Encoder {
  readonly encoding = "utf-8";

  encode(text = ""): Uint8Array<ArrayBuffer> {
    const bytes = unescape(encodeURIComponent(String(text).toWellFormed()));
    return Uint8Array.from(bytes, (byte) => byte.charCodeAt(0));
  }

  /** Writes as many whole characters as fit. */
  encodeInto(text: string, into: Uint8Array): { read: number; written: number } {
    const bytes = this.encode(text);
    let written = Math.min(bytes.length, into.length);
    while ((bytes[written] & 0xc0) === 0x80) written--;
    const fitting = bytes.subarray(0, written);
    into.set(fitting);
    return { read: new Utf8Decoder("utf-8", { ignoreBOM: true }).decode(fitting).length, written };
  }
}

export class Utf8Decoder {
  readonly encoding = "utf-8";
  readonly fatal: boolean;
  readonly ignoreBOM: boolean;

  constructor(label: "utf-8" | "utf8" = "utf-8", { fatal = false, ignoreBOM = false } = {}) {
    if (!/^utf-?8$/i.test(label)) lack(new RangeError("a program can decode only UTF-8"));
    this.fatal = fatal;
    this.ignoreBOM = ignoreBOM;
  }

  decode(
    input: ArrayBuffer | ArrayBufferView = new ArrayBuffer(0),
    options?: { stream?: false },
  ): string {
    if (options?.stream) lack(new TypeError("a program can decode only a whole text"));
    const view = ArrayBuffer.isView(input)
      ? new Uint8Array(input.buffer, input.byteOffset, input.byteLength)
      : new Uint8Array(input);
    const bytes = Array.from(view, (byte) => String.fromCharCode(byte)).join("");
    const sound = decodeWhole(bytes);
    if (sound === undefined && this.fatal) throw new TypeError("the bytes are not valid UTF-8");
    const text = sound ?? bytes.replace(SEQUENCE, (sequence) => decodeWhole(sequence) ?? "\ufffd");
    return !this.ignoreBOM && text.startsWith("\ufeff") ? text.slice(1) : text;
  }
}
