export interface Options {
  /**
   * Any node accepts any request: the nearest that works is used, and among equals the first.
   * `HOPWIRE_URL`, separated by commas, by default.
   */
  urls?: string | readonly string[] | undefined;
  /**
   * Ask the cluster for its nodes every 5 s, use a near one of this client's own choosing, and fall
   * back on `urls`. By default a client that is still in use after 5 s does so, if the cluster lists
   * one of its URLs. `true` does so at once and even from behind a proxy.
   */
  followNodes?: boolean | undefined;
  /**
   * Have the cluster remember each send's key for good, and not only for its retention. Off by
   * default, since each such key takes storage for ever. Use it for keys that may be sent again
   * days later. See journal/bugs/file-sent-again-pays-twice.md.
   */
  keepKeys?: boolean | undefined;
  /** `HOPWIRE_TOKEN` by default. */
  token?: string | undefined;
  /** The path of the cluster's `ca.pem`. `HOPWIRE_CA` by default, or else Node's authorities. */
  ca?: string | undefined;
  /** How long a node may work on one send before it answers `unknown`. 5,000 by default. */
  timeoutMs?: number | undefined;
  /** How long a call goes on trying again. 30,000 by default; 0 means one try. */
  patienceMs?: number | undefined;
  /** How long a node may answer nothing, not even a ping, before it is left. 1,000 by default. */
  silenceMs?: number | undefined;
}
