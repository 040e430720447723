// Every call to the cluster, and the token that goes with it.

const TOKEN_KEY = "hopwire-token";
const TIMEOUT_MS = 8000;

export class Problem extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

/** An address may end in `#token=…`, which a browser sends to no server. It leaves the address bar. */
export function takeTokenFromAddress() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (!token) return;
  signIn(token);
  history.replaceState(null, "", location.pathname);
}

export const signIn = (token) => sessionStorage.setItem(TOKEN_KEY, token);
export const signOut = () => sessionStorage.removeItem(TOKEN_KEY);
export const isSignedIn = () => sessionStorage.getItem(TOKEN_KEY) !== null;

export async function call(method, path, query = {}) {
  const search = new URLSearchParams(Object.entries(query).filter(([, value]) => value != null));
  let response, body;
  try {
    response = await fetch(search.size ? `${path}?${search}` : path, {
      method,
      headers: { authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}` },
      signal: AbortSignal.timeout(TIMEOUT_MS),
    });
    const text = await response.text();
    body = path === "metrics" && response.ok ? text : JSON.parse(text, keepIntegersExact);
  } catch {
    throw new Problem(0, "The node does not answer");
  }
  const [, object] = /^v1\/objects\/([^/]*)/.exec(path) ?? [];
  const isAboutAnother = object && (response.ok || "id" in body) && body.id !== decodeURIComponent(object);
  if (isAboutAnother) throw new Problem(0, "The answer is about another object");
  if (!response.ok) throw new Problem(response.status, body.message);
  return body;
}

export const get = (path, query) => call("GET", path, query);

/** An amount has 64 bits, and a JavaScript number 53. */
function keepIntegersExact(_key, value, context) {
  const isRounded = Number.isInteger(value) && !Number.isSafeInteger(value);
  return isRounded && /^-?\d+$/.test(context?.source) ? BigInt(context.source) : value;
}

/** Runs `step` about once a second while the tab is in view, until it returns false. */
export async function everySecond(step) {
  for (;;) {
    const pause = new Promise((resolve) => setTimeout(resolve, 1000));
    if (!document.hidden && (await step()) === false) return;
    await pause;
  }
}
