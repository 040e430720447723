// Makes JavaScript's values of a program's JSON, by the types that its schema gives.

/** An enum or an id is an object with none of these members. */
export type Type = string | { optional?: Type; array?: Type; map?: Type; record?: Member[] };

export interface Member {
  name: string;
  type: Type;
}

/** What is not of its type stays as it is, and `onMisfit` is called. */
export function revive(
  type: Type | null | undefined,
  value: unknown,
  onMisfit: () => void,
): unknown {
  if (value === null) return null;
  const revived =
    typeof type === "string" ? scalar(type, value) : type && compound(type, value, onMisfit);
  if (revived === undefined || revived === null) onMisfit();
  return revived ?? value;
}

function scalar(type: string, value: unknown): unknown {
  if (typeof value === "bigint") {
    if (type === "i32") return BigInt.asIntN(32, value) === value ? Number(value) : undefined;
    return type === "i64" || type === "tally" ? value : undefined;
  }
  if (typeof value === "string") {
    if (type === "i128") return /^-?\d+$/.test(value) ? BigInt(value) : undefined;
    if (type === "time") return /^\d{4}-.+Z$/.test(value) ? new Date(value) : undefined;
    return ["string", "decimal", "personal"].includes(type) ? value : undefined;
  }
  return type === (Array.isArray(value) ? "readers" : "bool") ? value : undefined;
}

function compound(type: Exclude<Type, string>, value: unknown, onMisfit: () => void): unknown {
  const { optional, array, map, record } = type;
  if (optional) return revive(optional, value, onMisfit);
  if (Array.isArray(value)) return array && value.map((it) => revive(array, it, onMisfit));
  if (typeof value !== "object")
    return array || map || record ? undefined : scalar("string", value);
  const typeOf = (name: string): Type | undefined =>
    map ?? record?.find((it) => it.name === name)?.type;
  const entries = Object.entries(value as object).map(
    ([name, it]) => [name, revive(typeOf(name), it, onMisfit)] as const,
  );
  if (!map) return record && Object.fromEntries(entries);
  // An object lists keys such as "9" first, and a program has them all in the order of their bytes.
  return new Map(entries.sort(([a], [b]) => Buffer.compare(Buffer.from(a), Buffer.from(b))));
}
