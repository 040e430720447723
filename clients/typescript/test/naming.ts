// Names a scripted answer as a node would.

import type { IncomingHttpHeaders } from "node:http2";

/** Every send in these tests is to `a:b`. A body that has an `id` of its own is left as it is. */
export function named(body: string, request: IncomingHttpHeaders): string {
  const key = request["idempotency-key"];
  if (key === undefined || !body.startsWith("{") || body.includes('"id"')) return body;
  return `{"id":"a:b","key":${JSON.stringify(key)},${body.slice(1)}`;
}
