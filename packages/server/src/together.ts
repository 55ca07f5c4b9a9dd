/**
 * Runs several plain mutators (conduct.ts) one after another in one transaction. This only ever saves them all. After any failure
 * the node sends each by itself, and only that run rejects a write, reports an error or tries again.
 */
import type { Schema } from "@levada/client";
import type { Call } from "./call.ts";
import { Conduct, type Reputations, type Written } from "./conduct.ts";
import { Guard } from "./guard.ts";
import { isolationOf } from "./isolation.ts";
import { Rewrites } from "./rewrites.ts";
import { claim, inSession, reportStatement, runMutator, timeoutOf, type HandlerOptions } from "./run.ts";
import type { Session } from "./session.ts";
import { Trial } from "./trial.ts";

/** All the writes wait for each other, and keep their locks meanwhile. */
const lockTimeoutMs = 20;
const longestMs = 2000;
const longestRunMs = 250;

export interface SharedAnswer {
  readonly outcome: "done";
  /** All the writes have been committed. */
  together?: boolean;
  /** The place, from 1, of a write that has failed or was slow, and whose client should stay apart. */
  culprit?: number;
}

export async function runTogether<S extends Schema>(
  given: HandlerOptions<S>,
  reputations: Reputations,
  ticket: string,
  calls: readonly Call[],
): Promise<SharedAnswer> {
  const answer: SharedAnswer = { outcome: "done" };
  const options = { ...given, timeoutMs: Math.min(timeoutOf(given), longestMs) };
  const written = new Map<string, Written & { by: Set<string> }>();
  const results: object[] = [];
  const guards: Guard[] = [];
  let jwt: string | undefined;

  /** A run that strays cannot be stopped. So this throws, and its connection is closed under it. */
  async function runOne(call: Call, session: Session): Promise<boolean> {
    if (call.jwt !== jwt)
      await session.query("SELECT set_config('request.jwt.claims', $1, true)", [(jwt = call.jwt) ?? ""]);
    const guard = new Guard(call.guard, session, guards.length);
    guards.push(guard);
    let conduct!: Conduct;
    const ran = await new Promise<{ result: string | undefined } | undefined>((resolve, reject) => {
      conduct = new Conduct(() => {
        reputations.note(call.mutator, false);
        reject(new Error("the mutator is not plain"));
      }, Date.now() + longestRunMs);
      runMutator(given, call, session, new Trial(), { conduct, guard }).then(
        (result) => resolve({ result }),
        () => resolve(undefined),
      );
    });
    if (!ran || conduct.abandoned || (session.trouble ?? session.lastError)) return false;
    for (const use of conduct.written) {
      const key = use.deletes + use.table;
      if (!written.has(key)) written.set(key, { ...use, by: new Set() });
      written.get(key)!.by.add(call.mutator);
    }
    const [{ client, id, origin, first_ids }, { result }] = [call, ran];
    if (result) results.push({ client, id, origin, first_ids, result, ids: JSON.parse(result).ids });
    return true;
  }

  async function runAll(session: Session): Promise<boolean> {
    const held = [...new Set(calls.flatMap(({ guard }) => guard?.locks ?? []))].join("; ");
    const claimed = await claim(options, ticket, session, { lockTimeoutMs, held }).catch(() => undefined);
    if (!claimed) return false;
    for (const [before, call] of calls.entries()) {
      const began = Date.now();
      const passed = await runOne(call, session);
      if (!passed || Date.now() - began > longestRunMs) answer.culprit = before + 1;
      if (!passed) return false;
    }
    const report = reportStatement(ticket, JSON.stringify({ written: [...written.values()], results }));
    const rewrites = new Rewrites(session, options.isolation !== "read committed");
    try {
      await rewrites.commit(claimed, report, guards.flatMap(({ lastLook }) => lastLook).join("; "), "inert");
      return true;
    } catch (error) {
      const { code, detail } = error as { code?: string; detail?: string };
      for (const { table, by } of written.values())
        if (code === "LV001" && detail === table) for (const mutator of by) reputations.note(mutator, false);
      return false;
    }
  }

  const staysApart = ({ mutator }: Call) =>
    reputations.hasStrayed(mutator) || isolationOf(options, mutator) !== options.isolation;
  if (calls.some(staysApart)) return answer;
  await inSession(options, async (session) => {
    if (await runAll(session)) answer.together = true;
    else await session.query("ROLLBACK");
  }).catch(() => {});
  return answer;
}
