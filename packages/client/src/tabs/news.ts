/** Puts what a tab has read from storage on its screen. */
import type { WriteBody } from "../write/guess.ts";
import { give, noteForeignBlock } from "../write/ids.ts";
import { reversed, sqlWrite } from "../query/names.ts";
import { fromText } from "../replica/bytes.ts";
import type { Schema } from "../query/schema.ts";
import type { PendingWrite, Screen } from "../view/screen.ts";
import { OUTCOMES_KEPT, unrecorded, type News } from "../storage/storage.ts";
import { notKept, type Failure } from "../storage/kept.ts";
import { MAX_WRITE_MESSAGE_BYTES } from "../sync/limits.ts";
import type { Drained } from "./drained.ts";

type Parse = (number: number, json: string | undefined) => PendingWrite;

/** A stored write that no message could hold, or that has no shape of a write, is damaged. */
function readWrite(fromSql: Schema, number: number, json: string | undefined): PendingWrite {
  const seenAt = new Date();
  try {
    const body: WriteBody = JSON.parse(json!);
    const wellFormed = json![0] === "{" && (typeof body.mutator === "string" || body.ops!.every((op) => op.row));
    if (wellFormed && fromText(json!).length <= MAX_WRITE_MESSAGE_BYTES) {
      for (const { row, serial } of body.ops ?? []) if (serial) give(Number(row[serial]));
      return { number, json, body: sqlWrite(fromSql, body), seenAt };
    }
  } catch {
    // Damaged, like the others that get here.
  }
  return { number, json: undefined, body: {}, seenAt };
}

/** To be called in `idle`, before `show`. Returns false if what is stored is damaged. */
export function readNews(screen: Screen, schema: Schema, news: News, durable: boolean, drained: Drained): boolean {
  const { state } = news;
  let fromSql: Schema | undefined;
  const parse: Parse = (number, json) => readWrite((fromSql ??= reversed(schema)), number, json);
  takeWrites(screen, parse, news, durable);
  if (news.files) screen.files.take(news.files);
  screen.files.revisionWithQueue = news.files?.revision ?? screen.files.revisionWithQueue;
  screen.kept.take(news.list, state, ({ number, json }) => parse(number, json).body);
  for (const [number, [json, logged]] of news.untold ?? []) {
    if (screen.pending.some((write) => write.number === number)) continue;
    screen.miss(number, parse(number, json).body, news.outcomes.get(number) as Failure, logged);
  }
  const hasRows = screen.advance(state, news.changes);
  screen.settle((write) => {
    if (write.number! <= state.settled)
      write.outcome ??=
        news.outcomes.get(write.number!) ??
        (write.number! > state.settled - OUTCOMES_KEPT ? { status: "saved" } : unrecorded);
    const heard = write.outcome?.status === "unknown" && drained.get(write.body.name);
    // The guess of a saved write stays until the rows that replace it have come.
    if (heard) {
      if (state.position.version >= heard[1] || heard[0].status !== "saved") write.outcome = heard[0];
      else if ((write.step ??= state.position.step) === state.position.step) return undefined;
    }
    return screen.sound || write.outcome?.status !== "saved" ? write.outcome : undefined;
  });
  return hasRows && !news.damaged;
}

/** This tab's writes are stored in the order in which it made them, so only the first that has no number can be next. */
function takeWrites(screen: Screen, parse: Parse, { writes, last, late }: News, durable: boolean): void {
  if (late?.[0]) screen.settle(({ json }) => (late.includes(json!) ? notKept : undefined));
  const own = screen.unstored().reverse();
  const theirs: PendingWrite[] = [];
  for (const [number, json] of writes) {
    if (json === undefined || json !== own.at(-1)?.json) {
      theirs.push(parse(number, json));
      continue;
    }
    const write = own.pop()!;
    write.number = number;
    write.promises?.queued(durable && screen.files.copied(write.body));
  }
  if (theirs.length === 0) return;
  for (const { body } of theirs) noteForeignBlock(body.block);
  const place = (write: PendingWrite) => write.number ?? last + 1;
  screen.pending = [...screen.pending, ...theirs].sort((a, b) => place(a) - place(b));
  screen.replica.rebase();
}
