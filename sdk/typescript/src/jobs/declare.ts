// `job`, which declares the messages that start a run of one job and take its steps.

import { engine } from "../engine.js";
import type { JobOptions, JobRun, Kind } from "../kinds.js";
import { nameOf, now, refuse, reserveCode } from "../transaction.js";
import { type Id, type ValueShape, record, t } from "../types.js";
import { argumentsOfVisits } from "./arguments.js";
import { type Job, Runs, STALE, placeArguments } from "./runs.js";

/** With the longest ending, `-schedule`, it is still a message's name. */
const NAME = /^[A-Za-z0-9_-]{1,48}$/;

/** How the program reaches the objects that its jobs visit. */
interface Objects {
  find(id: string): object | null;
  at(cut: Date, id: string): object | null;
  prefetch(ids: readonly string[], cut?: Date): void;
}

type Handler = (self: object, args: object, run: JobRun<unknown>) => unknown;

/** @internal The methods `job` and `keepJobs` of one kind. It declares nothing until one is called. */
export function jobsOf(
  kind: string,
  objects: () => Objects,
  schema: (kinds: Record<string, Kind>) => unknown,
): object {
  let runs: Runs | undefined;
  const declared = (): Runs => (runs ??= new Runs(kind, schema));
  return {
    keepJobs: (): void => void declared(),
    job: (name: string, options: JobOptions<ValueShape>, handler: Handler): void => {
      if (!NAME.test(name))
        throw new TypeError(`a job's name is 1 to 48 letters, digits, '_' or '-', not "${name}"`);
      if (options.zone !== undefined && !options.cron)
        throw new TypeError(`the job ${name} has a zone, but no cron`);
      declareJob(declared(), kind, name, options, visitor(objects(), handler));
    },
  };
}

type Visit = (ids: readonly Id[], args: object, run: string, cut: Date) => number;

/** The result runs `handler` on each object, and answers how many of them still existed. */
function visitor({ find, at, prefetch }: Objects, handler: Handler): Visit {
  return (ids, args, name, cut) => {
    let [visited, current, hasPast] = [0, "", false];
    const atCut = (): unknown => {
      // The first to ask brings the past of the whole step, in one question to each controller.
      if (!hasPast) prefetch(ids, cut);
      hasPast = true;
      return at(cut, current);
    };
    const time = cut.getTime();
    const run = Object.freeze({
      name,
      atCut,
      get cut(): Date {
        return new Date(time);
      },
    });
    const argumentsOfVisit = argumentsOfVisits(args);
    reserveCode(STALE);
    for (current of ids) {
      const self = find(current);
      if (!self) continue;
      visited++;
      if (handler(self, argumentsOfVisit(), run) !== undefined)
        engine.refuse("trapped", "a job's handler must return nothing, and cannot be async");
    }
    return visited;
  };
}

function declareJob(
  runs: Runs,
  kind: string,
  name: string,
  { args: shape = {}, cron = "", zone = "UTC", issues = [] }: JobOptions<ValueShape>,
  visit: Visit,
): void {
  const [args, { toJson }] = [t.record(shape), record(shape)];
  const checkIsOwn = (job: Job): void => {
    if (nameOf(job.id) !== name) refuse("wrong_job", `send this to the job ${name}`);
  };

  // The worker reads the schedule from these defaults, in the program's schema.
  const shown = { cron: t.string.default(cron), zone: t.string.default(zone) };
  const schedule = cron && `${cron} ${zone}`;
  runs.jobs.message(`${name}-schedule`, { args: shown }, (job) => {
    checkIsOwn(job);
    if (job.schedule === schedule) return;
    // The worker takes a whole second for the instant of a run.
    const time = now().getTime();
    [job.schedule, job.scheduledThrough] = [schedule, new Date(time % 1000 ? time : time + 1)];
  });

  const start = {
    args,
    where: t.string.default("{}"),
    rate: t.i32.default(0),
    mark: t.string,
    scheduled: t.optional(t.time),
    schedule: t.string.default(""),
  };
  runs.jobs.message(`${name}-start`, { args: start, returns: t.string }, (job, given) => {
    checkIsOwn(job);
    if (given.scheduled && (given.schedule !== schedule || job.schedule !== schedule))
      refuse(STALE, "the schedule has changed");
    return runs.start(job, JSON.stringify(toJson(given.args as never)), given);
  });

  const step = { ...placeArguments(), ids: t.array(t.id(kind)), args };
  runs.jobs.message(`${name}-step`, { args: step, issues }, (job, given) => {
    checkIsOwn(job);
    const { ids } = given;
    for (const id of ids) engine.prefetch(id, "");
    const [run, cursor] = runs.enter(job, given);
    if (runs.pauseIfCodeChanged(run)) {
      // The worker takes this step for done, so the mark that it expects must not be the cursor's.
      cursor.mark = given.mark;
      return;
    }
    runs.pass(run, cursor, ids);
    const visited = visit(ids, given.args, `${kind}.${given.run}`, run.cut);
    cursor.visited += BigInt(visited);
    cursor.gone += BigInt(ids.length - visited);
  });
}
