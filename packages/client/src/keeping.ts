/** The app's face on the list of held and rejected writes. */
import { LevadaError, type KeptWrite, type Outcome, type Problem, type Write } from "./api.ts";
import { reversed, sqlWrite } from "./query/names.ts";
import { notKept } from "./storage/kept.ts";
import { named } from "./storage/nameless.ts";
import type { Group } from "./tabs/group.ts";
import { placeOf, type Listed } from "./view/kept.ts";
import type { PendingWrite } from "./view/screen.ts";
import { nameOf } from "./write/beneath.ts";
import { unconditional } from "./write/conditions.ts";
import { keysIn } from "./write/files.ts";
import { contentsOf, type WriteBody } from "./write/guess.ts";

const MAX_PENDING_WRITES = 10_000;
const DAMAGED = "its contents were damaged on the device, so it can only be discarded";

/** A held write is never dropped, so it keeps its place in the queue's count. */
export function queueFull({ screen }: Group): Problem | undefined {
  if (screen.pending.length + screen.kept.held < MAX_PENDING_WRITES) return undefined;
  const message = `${MAX_PENDING_WRITES} writes are pending or held; wait for some to be settled, or discard some`;
  return { code: "too_many_writes", message };
}

const refused = (outcome: Outcome): Write => ({ queued: Promise.resolve(false), outcome: Promise.resolve(outcome) });

/**
 * A retry is a new write on today's rows. A held write's keeps its origin, so that Postgres runs it at most once however
 * many copies of the device retry it.
 */
function retried<Body extends WriteBody>(body: Body, { held, origin, maybeSaved }: Listed, fresh: WriteBody): Body {
  const again = held ? { origin, unsure: maybeSaved || undefined } : undefined;
  return { ...body, assumed: undefined, refused: undefined, rendered: undefined, ...fresh, again };
}

export function retry(group: Group, kept: Listed, anyway?: boolean): Write {
  const { screen } = group;
  if (group.ended) return refused({ status: "rejected", ...group.ended });
  if (!screen.kept.has(kept.number)) return refused(notKept);
  if (!kept.body.ops && !kept.body.mutator) return refused({ status: "rejected", code: "storage", message: DAMAGED });
  const full = !kept.held && queueFull(group);
  if (full) return refused({ status: "rejected", ...full });
  const name = group.nextName();
  const fresh = { place: placeOf(kept), name, traced: !!name || undefined, basis: screen.basis };
  const unhide = screen.kept.hide(kept);
  const promises = {} as NonNullable<PendingWrite["promises"]>;
  const write: Write = {
    queued: new Promise((resolve) => (promises.queued = (durable) => (unhide(), resolve(durable)))),
    outcome: new Promise((resolve) => {
      promises.outcome = (outcome) => resolve(outcome.status === "saved" ? { status: "saved" } : outcome);
    }),
  };
  const otherName = anyway === true && screen.nameWrite();
  const again = (body: WriteBody) => retried(otherName ? unconditional(body, otherName) : body, kept, fresh);
  const stored = again(named(JSON.parse(kept.json)));
  const [json, body] = [JSON.stringify(stored), sqlWrite(reversed(group.config.schema), stored)];
  // Under another name it would leave a copy of what it saves waiting for its first try.
  if (body.as !== nameOf(kept.body)) screen.marks.forget(nameOf(kept.body)!);
  screen.add({ json, body, seenAt: new Date(), promises, takes: kept.number });
  group.wake();
  return write;
}

async function discard(group: Group, kept: Listed): Promise<void> {
  const { screen } = group;
  if (group.ended) throw new LevadaError(group.ended);
  if (!screen.kept.has(kept.number)) return;
  const unhide = screen.kept.hide(kept);
  screen.show();
  try {
    await group.discard(kept.number);
    screen.kept.drop(kept.number);
  } catch (error) {
    throw new LevadaError({ code: "storage", message: `the device's storage failed, and keeps the write: ${error}` });
  } finally {
    unhide();
    screen.show();
  }
}

/** Returns what gives the list. That, and each write on it, keeps its identity until it changes. */
export function keptWritesOf(group: Group): () => readonly KeptWrite[] {
  const faces = new WeakMap<Listed, KeptWrite>();
  let [shown, list]: [readonly Listed[], readonly KeptWrite[]] = [[], []];

  function faceOf(kept: Listed): KeptWrite {
    const { failure, body, number, held, maybeSaved } = kept;
    const face = faces.get(kept) ?? {
      ...failure,
      ...contentsOf(body),
      id: body.name ?? String(number),
      files: body.files ?? keysIn(kept.json).filter((key) => group.screen.files.all().has(key)),
      held,
      maybeSaved,
      // A later generation may have made it uncertain since the app read it.
      retry: (options) =>
        retry(group, group.screen.kept.all().find((one) => one.number === number) ?? kept, options?.anyway),
      discard: () => discard(group, kept),
    };
    faces.set(kept, face);
    return face;
  }

  return () => {
    const now = group.screen.kept.shown();
    if (now !== shown && now.length + shown.length > 0) [shown, list] = [now, now.map(faceOf)];
    return list;
  };
}
