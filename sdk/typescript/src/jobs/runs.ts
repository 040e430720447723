// What a kind's jobs store, and the messages that all of them share. docs/jobs.md describes it.
//
// These kinds are stored in users' clusters, so they can only gain fields.

import type { Database, Stored } from "../database.js";
import { type Kind, kind } from "../kinds.js";
import { caller, nameOf, now, refuse } from "../transaction.js";
import { type Id, type Infer, t } from "../types.js";

/** The build puts in a hash of all the program's code. A handler cannot learn its module's hash. */
declare const CODE_HASH: string;

/** @internal The worker reads the run again when it meets this code. */
export const STALE = "job_stale";

/** Each step waits for its commit, so a run moves this many cursors side by side. */
const CURSORS = 16;
const OPEN_RUNS_MAX = 32;
const RECENT_RUNS = 10;
const FAILURES_AT_ONCE = 500;
const MESSAGE_CHARACTERS_MAX = 300;

/** The names are only for the compiler. The real ones begin with the kind that the jobs visit. */
function kindsOfRuns() {
  return {
    job: kind({
      /** The schedule that `scheduledThrough` belongs to. */
      schedule: t.string.default(""),
      /** No run will be started for this instant, or for an earlier one. */
      scheduledThrough: t.optional(t.time),
      started: t.i32.default(0),
      /** The names of the runs that have not ended. Only the first may take a step. */
      open: t.array(t.string).default([]),
      recent: t.array(t.string).default([]),
    }),
    run: kind({
      cut: t.time,
      /** These two are JSON, so that a deployment can change a job's arguments. */
      args: t.string,
      where: t.string,
      /** Objects a second, or 0 for no limit. */
      rate: t.i32,
      by: t.string,
      state: t.enum("running", "paused", "cancelled", "done").default("running"),
      reason: t.string.default(""),
      /** The hash of the version that it began or was resumed under. A worker fills it in. */
      version: t.string.default(""),
      /** Whether it is visiting its failures again. */
      retrying: t.bool.default(false),
      startedAt: t.time,
      endedAt: t.optional(t.time),
      /**
       * The `CODE_HASH` that it began or was resumed under, and then `version`. So it ceases to match
       * when a module that does not know this field takes the run up.
       */
      code: t.string.default(""),
    }),
    cursor: kind({
      /** Changes with every step, to a value that is never used again, even after a restore. */
      mark: t.string,
      /** The last id that it has dealt with. */
      after: t.string.default(""),
      visited: t.i64.default(0n),
      gone: t.i64.default(0n),
      failed: t.i64.default(0n),
      failures: t.sorted(failureType(), ["object"]),
    }),
  };
}

function failureType() {
  return t.record({ object: t.string, code: t.string, message: t.string });
}

type Kinds = ReturnType<typeof kindsOfRuns>;
type Db = Database<Kinds>;
export type Job = Stored<Db, "job">;
export type Run = Stored<Db, "run">;
export type Cursor = Stored<Db, "cursor">;

/** The arguments by which a message names a cursor, proves that it knows its place, and moves it. */
export function placeArguments() {
  return { run: t.string, cursor: t.i32, mark: t.string, next: t.string };
}

interface Place {
  run: string;
  cursor: number;
  mark: string;
  next: string;
}

interface Start {
  where: string;
  rate: number;
  mark: string;
  scheduled: Date | null;
}

function stale(why: string): never {
  refuse(STALE, why);
}

/** @internal The runs of all the jobs of one kind. */
export class Runs {
  readonly jobs: Db["kinds"]["job"];
  readonly #db: Db;
  readonly #prefix: string;

  constructor(visited: string, schema: (kinds: Record<string, Kind>) => unknown) {
    if (visited.length > 25)
      throw new RangeError(`${visited} cannot have jobs: its name has over 25 characters`);
    this.#prefix = `${visited}_`;
    const kinds = Object.entries(kindsOfRuns()).map(([name, it]) => [this.#prefix + name, it]);
    this.#db = schema(Object.fromEntries(kinds)) as Db;
    this.jobs = this.#db.kinds[`${this.#prefix}job` as "job"];
    this.#declareOrders();
    this.#declareWorkersMessages();
    this.#declareQueries();
  }

  /** Answers the new run's name. */
  start(job: Job, args: string, { where, rate, mark, scheduled }: Start): string {
    if (rate < 0) refuse("bad_rate", "the rate cannot be negative");
    if (scheduled) {
      if (!job.scheduledThrough || scheduled <= job.scheduledThrough || scheduled > now())
        stale("no run is due at that time");
      job.scheduledThrough = scheduled;
    }
    const suffix = scheduled ? scheduled.toISOString().replace(/:|\.000/g, "") : ++job.started;
    const name = `${nameOf(job.id)}.${suffix}`;
    this.#enqueue(job, name);
    job.recent = [...job.recent, name].slice(-RECENT_RUNS);
    const cursors = this.#cursorIds(name);
    this.#db.prefetch([this.#runId(name), ...cursors]);
    // A time means the cut just before it, and this millisecond may hold what was acknowledged.
    const cut = scheduled ?? new Date(now().getTime() + 1);
    const by = caller().name;
    const code = CODE_HASH;
    this.#db.create(this.#runId(name), { cut, args, where, rate, by, startedAt: now(), code });
    for (const id of cursors) this.#db.create(id, { mark });
    return name;
  }

  /** Refused unless the run may go on, and its cursor is where the sender believes. */
  enter(job: Job, { run: name, cursor: number, mark, next }: Place): [Run, Cursor] {
    const id = this.#cursorIds(name)[number] ?? stale("there is no such cursor");
    this.#db.prefetch([this.#runId(name), id]);
    const [run, cursor] = [this.#current(job, name), this.#db.get(id)];
    if (cursor.mark !== mark || next === mark) stale("the cursor has moved");
    cursor.mark = next;
    return [run, cursor];
  }

  /**
   * Pauses a run that began under other code, and says whether it did. The worker would do the same,
   * but its steps can arrive before it has heard of the deployment.
   */
  pauseIfCodeChanged(run: Run): boolean {
    if (run.code === CODE_HASH + run.version) return false;
    [run.state, run.reason] = ["paused", "its program was deployed or rolled back"];
    return true;
  }

  /** Moves the cursor over these ids. Each must lie above the one before, so none can come twice. */
  pass(run: Run, cursor: Cursor, ids: readonly string[]): void {
    let { after } = cursor;
    for (const object of ids) {
      if (object <= after) stale(`the cursor is past ${object}`);
      after = object;
      if (!run.retrying) continue;
      if (!cursor.failures.delete({ object })) stale(`${object} has not failed`);
      cursor.failed--;
    }
    cursor.after = after;
  }

  #declareOrders(): void {
    const args = { run: t.string };
    this.jobs.create("open", {}, () => ({}));
    this.jobs.message(
      "pause",
      { args: { ...args, reason: t.string.default("") } },
      (job, given) => {
        const run = this.#inState(job, given.run, ["running"]);
        [run.state, run.reason] = ["paused", given.reason];
      },
    );
    this.jobs.message("resume", { args: { ...args, rate: t.optional(t.i32) } }, (job, given) => {
      const run = this.#inState(job, given.run, ["paused"]);
      [run.state, run.reason, run.version, run.code] = ["running", "", "", CODE_HASH];
      run.rate = given.rate ?? run.rate;
      if (run.rate < 0) refuse("bad_rate", "the rate cannot be negative");
    });
    this.jobs.message("cancel", { args }, (job, { run: name }) => {
      this.#end(job, this.#inState(job, name, ["running", "paused"]), "cancelled");
    });
    this.jobs.message("retry", { args: { ...args, mark: t.string } }, (job, given) => {
      const run = this.#inState(job, given.run, ["done"]);
      const cursors = this.#db.getAll(this.#cursorIds(given.run));
      if (cursors.every((cursor) => cursor.failed === 0n))
        refuse("no_failures", "no object has failed in this run");
      for (const cursor of cursors) [cursor.mark, cursor.after] = [given.mark, ""];
      [run.state, run.retrying, run.version, run.endedAt] = ["running", true, "", null];
      run.code = CODE_HASH;
      this.#enqueue(job, given.run);
    });
  }

  #declareWorkersMessages(): void {
    this.jobs.message("begin", { args: { run: t.string, version: t.string } }, (job, given) => {
      const run = this.#current(job, given.run);
      if (run.version !== "") stale("it has begun");
      const cursors = this.#db.getAll(this.#cursorIds(given.run));
      const isPartDone = run.retrying || cursors.some((cursor) => cursor.after !== "");
      if (isPartDone && this.pauseIfCodeChanged(run)) return;
      [run.version, run.code] = [given.version, CODE_HASH + given.version];
    });
    const failure = { ...placeArguments(), failure: failureType() };
    this.jobs.message("fail", { args: failure }, (job, given) => {
      const [run, cursor] = this.enter(job, given);
      this.pass(run, cursor, [given.failure.object]);
      const message = [...given.failure.message].slice(0, MESSAGE_CHARACTERS_MAX).join("");
      cursor.failures.add({ ...given.failure, message });
      cursor.failed++;
    });
    const ends = { run: t.string, marks: t.array(t.string) };
    this.jobs.message("finish", { args: ends }, (job, { run: name, marks }) => {
      const [run, cursors] = [this.#current(job, name), this.#db.getAll(this.#cursorIds(name))];
      if (cursors.some((cursor, number) => cursor.mark !== marks[number]))
        stale("a cursor has moved");
      this.#end(job, run, "done");
    });
  }

  #declareQueries(): void {
    const Place = t.record({ mark: t.string, after: t.string });
    const counts = { visited: t.i64, gone: t.i64, failed: t.i64 };
    const fields = kindsOfRuns().run.fields;
    const View = t.record({ ...fields, ...counts, cursors: t.array(Place) });
    this.jobs.query("run", { args: { run: t.string }, returns: View }, (job, { run: name }) => {
      const { id: _, ...run } = this.#runOf(job, name);
      const cursors = this.#db.getAll(this.#cursorIds(name));
      const sum = (count: keyof typeof counts): bigint =>
        cursors.reduce((total, cursor) => total + cursor[count], 0n);
      const places = cursors.map(({ mark, after }): Infer<typeof Place> => ({ mark, after }));
      const totals = { visited: sum("visited"), gone: sum("gone"), failed: sum("failed") };
      return { ...run, ...totals, cursors: places };
    });
    const args = { run: t.string, cursor: t.i32, after: t.string.default("") };
    this.jobs.query("failures", { args, returns: t.array(failureType()) }, (job, given) => {
      this.#runOf(job, given.run);
      const id = this.#cursorIds(given.run)[given.cursor] ?? stale("there is no such cursor");
      const failures: Infer<ReturnType<typeof failureType>>[] = [];
      for (const failure of this.#db.get(id).failures.from({ object: given.after }))
        if (failure.object !== given.after && failures.push(failure) === FAILURES_AT_ONCE) break;
      return failures;
    });
  }

  #enqueue(job: Job, name: string): void {
    if (job.open.push(name) > OPEN_RUNS_MAX)
      refuse("too_many_runs", `${OPEN_RUNS_MAX} runs of this job are waiting; cancel some`);
  }

  #end(job: Job, run: Run, state: "cancelled" | "done"): void {
    [run.state, run.endedAt] = [state, now()];
    job.open = job.open.filter((name) => name !== nameOf(run.id));
  }

  #runOf(job: { id: Id }, name: string): Run {
    const run = name.startsWith(`${nameOf(job.id)}.`) && this.#db.find(this.#runId(name));
    return run || refuse("not_found", "this job has no such run");
  }

  #inState(job: Job, name: string, states: Run["state"][]): Run {
    const run = this.#runOf(job, name);
    return states.includes(run.state) ? run : refuse("wrong_state", `the run is ${run.state}`);
  }

  #current(job: Job, name: string): Run {
    const run = job.open[0] === name && this.#db.get(this.#runId(name));
    return run && run.state === "running" ? run : stale("the run is not the one that is running");
  }

  #runId(name: string): Id<"run"> {
    return `${this.#prefix}run:${name}` as Id<"run">;
  }

  #cursorIds(name: string): Id<"cursor">[] {
    const ids: string[] = [];
    for (let number = 0; number < CURSORS; number++)
      ids.push(`${this.#prefix}cursor:${name}.${number}`);
    return ids as Id<"cursor">[];
  }
}
