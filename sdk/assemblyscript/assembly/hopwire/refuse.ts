import * as host from "./host";

/** Ends the transaction, and undoes all that it did. It does not return. */
@global export function refuse(code: string, message: string = ""): void {
  const codeBytes = String.UTF8.encode(code);
  const messageBytes = String.UTF8.encode(message);
  host.refuse(
    changetype<usize>(codeBytes),
    codeBytes.byteLength,
    changetype<usize>(messageBytes),
    messageBytes.byteLength,
  );
  unreachable();
}

/**
 * Takes the place of `abort`, which `assert`, `throw` and the standard library all call. The host
 * adds the program's own line, which says more than a line of the library would.
 */
export function trap(
  message: string | null = null,
  file: string | null = null,
  line: u32 = 0,
  column: u32 = 0,
): void {
  refuse("trapped", message ? message : "assertion failed");
}
