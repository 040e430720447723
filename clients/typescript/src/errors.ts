// The four ways in which a call can fail. A send that throws none of them is saved.

export class HopwireError extends Error {
  /** Stable, for programs. */
  readonly code: string;
  /** The idempotency key, if the call was a send. */
  key?: string;
  /** The HTTP status, if a node answered. */
  status?: number;
  /** The object at fault, where one is known. */
  object?: string;
  /** The controller at fault, where one is known. Null stands for the directory. */
  controller?: number | null;
  /** With `overloaded`: `disk_space`, `split`, or a quota such as `fuel_quota`. */
  limit?: string;

  constructor(code: string, message: string) {
    super(message ? `${message} (${code})` : code);
    this.code = code;
  }
}

/** The program said no, or trapped. It changed nothing, and a resend gets this answer. */
export class Refused extends HopwireError {
  override readonly name = "Refused";
  /** The place in the serial order at which the refusal is right. */
  historyId = "";
}

/** Bad input. Nothing was applied, and sending it again will not help. */
export class Rejected extends HopwireError {
  override readonly name = "Rejected";
}

/** Patience ran out, and none of this call's sends applied anything. */
export class Aborted extends HopwireError {
  override readonly name = "Aborted";
}

/** It may or may not be applied. Send it again with the same `key` to find out. */
export class Unknown extends HopwireError {
  override readonly name = "Unknown";
}
