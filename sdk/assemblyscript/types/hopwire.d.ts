// What a program may use without importing it, for editors. The compiler does not read this file.

/** Declares a kind of object. `CreditLine` has ids like `credit_line:acme`. */
declare function object(constructor: Function): void;

/** Marks the string field that names the member to whom the object belongs. */
declare function owner(target: Object, field: string): void;

/** Marks a tally to which any member may make a bounded add, and so learn its room. */
declare function shared(target: Object, field: string): void;

/**
 * Makes a tally part of a total, such as `"money"`, that only a message which `@issues` it may change.
 * With `by`, each value of that field has a total of its own, and the field cannot change.
 */
declare function conserved(total: string, options?: { by: string }): (target: Object, field: string) => void;

/** Lets a message raise or lower these conserved totals. */
declare function issues(...totals: string[]): (target: Object, name: string, descriptor: any) => void;

/** Who may send a message besides operators: the member that owns the object, or any member. */
declare type Senders = "owner" | "members";

/** A transaction that is sent to an object that exists. */
declare function message(target: Object, name: string, descriptor: any): void;
declare function message(senders: Senders): (target: Object, name: string, descriptor: any) => void;

/** A transaction that makes the object it is sent to. */
declare function create(target: Object, name: string, descriptor: any): void;
declare function create(senders: Senders): (target: Object, name: string, descriptor: any) => void;

/** Ends the transaction, and undoes all that it did. A code is made of `a-z`, `0-9` and `_`. */
declare function refuse(code: string, message?: string): void;

/** Milliseconds since 1970. It is the time of the transaction's history identifier. */
declare function now(): i64;

/** Who sent the message. */
declare function caller(): Caller;

declare class Caller {
  /** The name that the sender's token was issued for. */
  readonly name: string;
  readonly isOperator: bool;
}

/** The id of an object. Following it moves the running program to the object's controller. */
declare class Ref<T> {
  /** The null reference, which is false in a condition. */
  constructor();
  /** `Ref.named<Account>("acme")` is `account:acme`. */
  static named<T>(name: string): Ref<T>;
  /**
   * `Ref.dated<Order>("7@acme")` is `order:~MILLISECONDS-7@acme`, dated by this request. Use it for
   * what will be destroyed: the cluster need not remember such an id for ever. It is not `now()`,
   * and costs nothing. Other requests may share the millisecond, so the name must tell them apart.
   */
  static dated<T>(name: string): Ref<T>;
  /** The reference to an object in hand, such as `this`. */
  static to<T>(object: T): Ref<T>;
  /** As `get` on each, but their controllers are asked all at once, and the program stays put. */
  static getAll<T>(refs: Ref<T>[]): T[];
  /** Shows the host the fields changed so far, as returning does. A refusal still undoes them. */
  static saveAll(): void;
  /** `kind:name`, or "" for the null reference. */
  readonly id: string;
  /** What follows the first `@`, or "". */
  readonly home: string;
  readonly isNull: bool;
  /** The object; the same instance each time. Refuses with `not_found` if there is none. */
  get(): T;
  find(): T | null;
  exists(): bool;
  /** Makes the object, with default fields. Refuses if its id was ever used, or is out of date. */
  create(): T;
  /** Ends the object. Its history stays, and its id is never used again. */
  destroy(): void;
  /** The object as it was at a history identifier, or null. It cannot be changed. */
  at(historyId: string): T | null;
  /**
   * Says that the object is about to be read, as it is or at a history identifier. The first read
   * of any that were named so brings them all. It changes no answer.
   */
  prefetch(historyId?: string): void;
}

/** A signed 64-bit count, such as a balance. Adds to it need not conflict with each other. */
declare class Tally {
  /** Refuses with `overflow` if the sum does not fit in 64 bits. */
  add(delta: i64): void;
  /** Adds `delta` if the sum is within `min` and `max` inclusive, and says whether it was. */
  tryAdd(delta: i64, min?: i64, max?: i64): bool;
  /** The exact value. Reading it conflicts with every add. */
  readonly value: i64;
}

/** `send(payee).notify(5)` is saved with this transaction, and then delivered exactly once. */
declare function send<T>(to: Ref<T>): Post<T>;

/** Like `send`, but it arrives no earlier than `time`, as `now()` tells it. */
declare function sendAt<T>(to: Ref<T>, time: i64): Post<T>;

declare type Post<T> = {
  [Name in keyof T]: T[Name] extends (...given: infer Given) => any ? (...given: Given) => Timer : never;
};

/** A letter that was sent. It may be a field or a result. */
declare class Timer {
  /** The null timer, which is false in a condition. */
  constructor();
  /** Whoever chooses the id chooses what is cancelled, so take it from no stranger. */
  static withId(id: string): Timer;
  /** The id of the letter, which its sender can read like any object. "" for the null timer. */
  readonly id: string;
  /** True if it was still waiting, and so will now never be delivered. */
  cancel(): bool;
}
