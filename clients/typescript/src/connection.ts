// One HTTP/2 connection, which carries every request to a node until either end gives up.

import { type ClientHttp2Session, connect, constants } from "node:http2";
import { createConnection, type Socket } from "node:net";
import { urlToHttpOptions } from "node:url";

import { Aborted, Unknown } from "./errors.js";
import { isRead, type Request, type Response } from "./http.js";
import { append, demandRoomFor } from "./pieces.js";

/** With HTTP/2's own 64 KiB, a page of the feed would take many round trips. */
const WINDOW_BYTES = 16 << 20;
/**
 * Node.js counts the unsent part of a body against a session's memory for good, and beyond its
 * limit of 10 MB it drops every answer. So the limit is put out of reach.
 */
const SESSION_MEGABYTES = 2 ** 31 - 1;
/** A node that works says something on a stream well within this. */
export const STREAM_SILENCE_MS = 20_000;
/** An answer that so many characters have overtaken is not waiting for the link. */
const AHEAD_MAX = 64 << 20;
/** A body is given the time that it takes on so slow a link. Pings notice a dead node sooner. */
const UPLOAD_BYTES_PER_SECOND = 16 << 10;

export class Connection {
  readonly #url: string;
  /** Left to itself, Node.js drops the brackets of an IPv6 address. */
  readonly #authority: string;
  readonly #session: ClientHttp2Session;
  /** Below TLS and HTTP/2, which hand over only what is whole and meant for a request. */
  readonly #socket: Socket;
  #bytesRead = 0;
  #silenceMs: number;
  /** Is told the `Hopwire-Share` of each answer as it begins, or 100 if it has none. */
  readonly #onShare: (percent: number) => void;
  /** Resolves once the connection is made, or has failed. */
  readonly #dialled: Promise<void>;
  #reason = "it was closed";
  #openRequests = 0;
  #watch: NodeJS.Timeout | undefined;
  /**
   * Counted in turns of the watch, so that a stall of this process is not blamed on the node. The
   * count goes on from one request to the next, since each may be given up before the limit.
   */
  #silentTurns = 0;
  /** The characters of reads' answers that have come, and how many such answers are under way. */
  #downloaded = 0;
  #downloads = 0;

  constructor(
    url: string,
    ca: string | undefined,
    silenceMs: number,
    onShare: (percent: number) => void,
  ) {
    this.#url = url;
    this.#onShare = onShare;
    this.#authority = new URL(url).host;
    this.#silenceMs = silenceMs;
    const settings = { initialWindowSize: WINDOW_BYTES };
    const { hostname, port, protocol } = urlToHttpOptions(new URL(url));
    const isSecure = protocol === "https:";
    const socket = createConnection(Number(port ?? (isSecure ? 443 : 80)), hostname!).setNoDelay();
    this.#socket = socket;
    const transport = isSecure ? { socket } : { createConnection: () => socket };
    const options = { settings, maxSessionMemory: SESSION_MEGABYTES, ...transport };
    // The cluster's authority may be an intermediate one.
    const trust = ca === undefined ? {} : { ca, allowPartialTrustChain: true };
    this.#session = connect(url, { ...options, ...trust });
    this.#session.once(
      "connect",
      () => this.isClosed || this.#session.setLocalWindowSize(WINDOW_BYTES),
    );
    this.#session.on("error", (error: Error) => (this.#reason = error.message));
    this.#dialled = new Promise((resolve) => {
      for (const event of ["connect", "error", "close"]) this.#session.once(event, () => resolve());
    });
  }

  get isClosed(): boolean {
    return this.#session.closed || this.#session.destroyed;
  }

  /** Throws `Aborted` if the request never left, and `Unknown` if no answer came. */
  async exchange(request: Request, waitMs: number): Promise<Response> {
    if (this.#openRequests++ === 0) this.#startWatching();
    try {
      await this.#dialled;
      if (this.isClosed) {
        throw new Aborted("unreachable", `cannot connect to ${this.#url}: ${this.#reason}`);
      }
      return await this.#transmit(request, waitMs);
    } finally {
      if (--this.#openRequests === 0) this.#stopWatching();
    }
  }

  setSilence(silenceMs: number): void {
    this.#silenceMs = silenceMs;
    if (this.#openRequests === 0) return;
    this.#stopWatching();
    this.#startWatching();
  }

  close(reason = "the client was closed"): void {
    this.#reason = reason;
    // An error is announced at once. A close waits for the socket, which a paused node holds up.
    this.#session.destroy(new Error(reason));
  }

  #transmit(request: Request, waitMs: number): Promise<Response> {
    const { method, path, headers, body, onLine } = request;
    return new Promise((resolve, reject) => {
      const target = { ":method": method, ":authority": this.#authority, ":path": path };
      const stream = this.#session.request({ ...target, ...headers });
      const response: Response = { status: 0, retryAfterMs: 0, body: [] };
      const fail = (reason: string | Unknown) => {
        clearTimeout(timer);
        // What has arrived behind a line that could not be read would leave a gap.
        stream.removeAllListeners("data");
        if (reason instanceof Unknown) return reject(reason);
        reject(new Unknown("no_answer", `no answer from ${this.#url}: ${reason}`));
      };
      // A read's answer may be of any size, and may queue behind others. So only silence ends it.
      const isDownload = isRead(request);
      let [atProgress, atCheck] = [this.#downloaded, this.#downloaded];
      const giveUpAfter = (ms: number): NodeJS.Timeout =>
        setTimeout(() => {
          const isBusy = this.#downloads > 0 && this.#downloaded > atCheck;
          atCheck = this.#downloaded;
          if (isDownload && isBusy && atCheck - atProgress < AHEAD_MAX) return void timer.refresh();
          fail(`waited ${ms} ms`);
          stream.close(constants.NGHTTP2_CANCEL);
        }, ms);
      const uploadSeconds = Math.floor(Buffer.byteLength(body ?? "") / UPLOAD_BYTES_PER_SECOND);
      let timer = giveUpAfter(waitMs + 1000 * uploadSeconds);
      stream.on("response", (answer) => {
        if (isDownload) {
          this.#downloads += 1;
          stream.once("close", () => (this.#downloads -= 1));
        }
        this.#onShare(Number(/^\d{1,2}$/.exec(String(answer["hopwire-share"]))?.[0] ?? 100));
        response.status = Number(answer[":status"]);
        response.retryAfterMs = Math.max(Number(answer["retry-after"]) * 1000 || 0, 0);
        response.time = /^\d{1,18}$/.exec(String(answer["hopwire-time"]))?.[0];
      });
      stream.setEncoding("utf8").on("data", (text: string) => {
        if (isDownload) {
          atProgress = atCheck = this.#downloaded += text.length;
          timer.refresh();
        }
        const ends = onLine && response.status === 200 ? text.split("\n") : [text];
        const rest = ends.pop()!;
        try {
          for (const end of ends) {
            append(response.body, end);
            onLine!(response.body.splice(0), response.time);
          }
          append(response.body, rest);
          demandRoomFor(response.body);
        } catch (error) {
          fail(error instanceof Unknown ? error : "its answers are not a Hopwire node's");
          stream.close(constants.NGHTTP2_CANCEL);
        }
        if (ends.length === 0 || !request.stream) return;
        clearTimeout(timer);
        stream.pause();
        void request.stream.drained().then(() => {
          if (!stream.destroyed) timer = giveUpAfter(STREAM_SILENCE_MS);
          stream.resume();
        });
      });
      stream.on("end", () => response.status !== 0 && resolve(response));
      stream.on("error", (error: Error) => fail(error.message));
      stream.on("close", () => fail(this.#reason));
      stream.end(body);
    });
  }

  /** A paused process closes nothing, and a slow transaction looks the same. A ping tells. */
  #startWatching(): void {
    this.#session.ref();
    this.#watch = setInterval(() => {
      this.#silentTurns = this.#socket.bytesRead > this.#bytesRead ? 1 : this.#silentTurns + 1;
      this.#bytesRead = this.#socket.bytesRead;
      if (this.#silentTurns > 4) this.close(`it was silent for ${this.#silenceMs} ms`);
      if (this.isClosed || this.#session.connecting) return;
      this.#session.ping(() => {});
    }, this.#silenceMs / 5);
  }

  /** An idle client does not keep its process alive. */
  #stopWatching(): void {
    clearInterval(this.#watch);
    this.#session.unref();
  }
}
