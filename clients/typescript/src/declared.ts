// What the typed client needs to know of a program. The SDK's own types have these shapes, and so
// have those that `hopwire generate` writes.

/** `Key` is what an index holds of it. */
export interface Field<Out = unknown, Key = Out> {
  readonly "~": { out: Out; key?: Key };
}

export interface Kind {
  readonly fields: Record<string, Field>;
  /** By name, each with the fields that it is `on`. */
  readonly indexes: object;
  readonly watched: boolean;
}

export interface Database<Kinds extends Record<string, Kind> = Record<string, Kind>> {
  readonly "~kinds": Kinds;
}

export interface Message<K = string, Name = string, Args = unknown, Result = unknown> {
  readonly "~": { kind: K; name: Name; args: Args; result: Result; posted: boolean };
}

export interface Query<K = string, Name = string, Args = unknown, Result = unknown> {
  readonly "~": { kind: K; name: Name; args: Args; result: Result; query: true };
}

/** A module that exports its kinds as `db`, and its messages and queries under any names. */
export interface Program {
  readonly db: Database;
}
