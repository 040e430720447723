// Puts this SDK's reading of dates in the place of the engine's, which takes `1985-00-00` for a day in 2000.

import { parseDate } from "./date-text.js";
import { engine } from "./engine.js";
import { isAuthorLoading } from "./lacking.js";

/** @internal It costs less than `Date`, and is for what is known to be a number. */
export const EngineDate = Date;

const { construct } = Reflect;
const { getTime } = EngineDate.prototype;

/** What the engine is given in place of the constructor's only argument. */
function timeOf(value: unknown): unknown {
  if (typeof value === "string") return parseDate(value);
  if (typeof value !== "object" ? typeof value !== "function" : value === null) return value;
  try {
    return getTime.call(value as Date);
  } catch {
    return timeOf(primitiveOf(value as object));
  }
}

/** The language's own conversion, as `+` makes it. Adding `0` or `""` would lose its type. */
function primitiveOf(value: object): unknown {
  const own: unknown = Reflect.get(value, Symbol.toPrimitive);
  const ways = own ? [Symbol.toPrimitive] : ["valueOf", "toString"];
  for (const way of ways) {
    const method: unknown = Reflect.get(value, way);
    const result = typeof method === "function" ? method.call(value, "default") : value;
    if (Object(result) !== result) return result;
  }
  throw new TypeError("cannot convert an object to a primitive value");
}

/** @internal */
export function CheckedDate(...given: unknown[]): unknown {
  if (given.length === 1 && new.target === CheckedDate) {
    const value = given[0];
    return new EngineDate(typeof value === "number" ? value : (timeOf(value) as number));
  }
  // The engine fails the build if the author's top level reads the clock, but here it would see only this SDK.
  if ((given.length === 0 || !new.target) && isAuthorLoading()) engine.now();
  if (!new.target) return EngineDate();
  return construct(EngineDate, given.length === 1 ? [timeOf(given[0])] : given, new.target);
}

Object.defineProperties(CheckedDate, Object.getOwnPropertyDescriptors(EngineDate));
Object.assign(CheckedDate, { parse: (text: unknown): number => parseDate(`${text}`) });
EngineDate.prototype.constructor = globalThis.Date = CheckedDate as unknown as DateConstructor;
