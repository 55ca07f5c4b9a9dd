/** Loads over links that are slow, or that are cut again and again. The tests count sockets and bytes. */
import { afterAll, beforeAll, expect, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";
import { createClient } from "../src/index.ts";
import { someIssues, startRig, tokenFor, type Rig } from "./rig.ts";
import { noise, startSlowLink } from "./slow-link.ts";
import { q, schema } from "./tracker.ts";

const ROWS = 6000;
const comments = q.comment.where("issue_id", "=", 100);

let rig: Rig;
beforeAll(async () => {
  const sql = `${someIssues} INSERT INTO comment SELECT n, 100, 1, ${noise("n")} FROM generate_series(1, ${ROWS}) n`;
  rig = await startRig({ sql, nodes: 2 });
});
afterAll(() => rig.stop());

function connect(url: string) {
  const client = createClient({ url, schema, user: 1, token: tokenFor(1), WebSocket, connectOnServer: true });
  onTestFinished(() => client.close());
  return client;
}

test("a first load that takes far longer than a node may be silent comes over one socket", async () => {
  const link = await startSlowLink(rig.addresses, { bytesPerSecond: 80_000 });
  expect(await connect(link.address).fetch(comments)).toHaveLength(ROWS);
  expect(link.sockets).toBe(1);
});
