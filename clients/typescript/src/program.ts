// The types of calls and answers, as they follow from a program's.

import type { Change as AnyChange, Search as AnySearch } from "./answers.js";
import type * as Declared from "./declared.js";
import type { Program } from "./declared.js";

export type KindName<P extends Program> = keyof P["db"]["~kinds"] & string;
export type Id<K extends string> = `${K}:${string}`;
export type KindOf<I> = I extends `${infer K}:${string}` ? K : never;
export type Kind<P extends Program, K> = P["db"]["~kinds"][K & KindName<P>];

/** Outside a program, a collection is only the id of its first page, and a tally is only its value. */
type Plain<Out> = Out extends { first(): unknown }
  ? { root: string | null }
  : Out extends { add(delta: bigint): void }
    ? bigint
    : Out;

/** The fields of an object of the kind `K`. */
export type State<P extends Program, K> = K extends unknown
  ? { -readonly [N in keyof Kind<P, K>["fields"]]: Plain<Kind<P, K>["fields"][N]["~"]["out"]> }
  : never;

export type Message<P, K = string, Name = string> = Extract<
  P[keyof P],
  Declared.Message<K, Name>
>["~"];
export type Query<P, K, Name = string> = Extract<P[keyof P], Declared.Query<K, Name>>["~"];

/** The arguments may be left out if none is needed. */
export type ArgsAnd<Args, Options> =
  Record<string, never> extends Args
    ? [args?: Args, options?: Options]
    : [args: Args, options?: Options];

type SendOf<M> = M extends { kind: infer K extends string; name: infer Name; args: infer Args }
  ? { object: Id<K>; message: Name; arguments: Args; key?: string | undefined }
  : never;

/** One of the sends that `sendMany` takes. */
export type Send<P> = SendOf<Message<P>>;

type Key<F extends Declared.Field> = Exclude<F["~"]["key"], undefined>;

/** `is` fixes the first fields of an index, and `from` and `to` bound the next. */
type Ranges<
  F extends Declared.Kind["fields"],
  On,
  Fixed extends unknown[] = [],
> = On extends readonly [infer Name extends keyof F, ...infer Rest]
  ? | { is: readonly [...Fixed]; from?: Key<F[Name]>; to?: Key<F[Name]> }
    | Ranges<F, Rest, [...Fixed, Key<F[Name]>]>
  : { is: readonly [...Fixed]; from?: never; to?: never };

export type IndexName<P extends Program, K> = keyof Kind<P, K>["indexes"] & string;

export type Search<P extends Program, K, Index extends IndexName<P, K>> = Omit<
  AnySearch,
  "is" | "from" | "to"
> &
  (Kind<P, K>["indexes"][Index] extends { on: infer On }
    ? Ranges<Kind<P, K>["fields"], On>
    : never);

export type Watched<P extends Program> = {
  [K in KindName<P>]: Kind<P, K>["watched"] extends true ? K : never;
}[KindName<P>];

export type Change<P extends Program, K extends string> = K extends unknown
  ? AnyChange<State<P, K>> & { kind: K; object: Id<K> }
  : never;
