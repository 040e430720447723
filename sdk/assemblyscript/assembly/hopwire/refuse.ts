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

/** Takes the place of `abort`, which `assert`, `throw` and the standard library all call. */
export function trap(
  message: string | null = null,
  file: string | null = null,
  line: u32 = 0,
  column: u32 = 0,
): void {
  const what = message ? message : "assertion failed";
  refuse("trapped", file ? what + " at " + file + ":" + decimal(line) : what);
}

/** The standard library's would add kilobytes of tables to every module. */
function decimal(number: u32): string {
  const digit = String.fromCharCode(48 + (number % 10));
  return number < 10 ? digit : decimal(number / 10) + digit;
}
