/** Reads a write that another tab or an earlier page has stored. */
import type { WriteBody } from "../write/guess.ts";
import { give } from "../write/ids.ts";
import { sqlWrite } from "../query/names.ts";
import { fromText } from "../replica/bytes.ts";
import type { Schema } from "../query/schema.ts";
import type { PendingWrite } from "../view/screen.ts";
import { MAX_BODY_BYTES } from "../sync/queries.ts";

/** A stored write that a node would close the socket for must not be sent, or it would be for ever. */
export function readWrite(fromSql: Schema, number: number, json: string | undefined): PendingWrite {
  const seenAt = new Date();
  try {
    const body: WriteBody = JSON.parse(json!);
    const wellFormed = json![0] === "{" && (typeof body.mutator === "string" || body.ops!.every((op) => op.row));
    if (wellFormed && fromText(json!).length <= MAX_BODY_BYTES) {
      for (const { row, serial } of body.ops ?? []) if (serial) give(Number(row[serial]));
      return { number, json, body: sqlWrite(fromSql, body), seenAt };
    }
  } catch {
    // Damaged, like the others that get here.
  }
  return { number, json: undefined, body: {}, seenAt };
}
