/** An open query is served once the cause of its refusal has passed, with nothing done by the app. */
import { expect, onTestFinished, test, vi } from "vitest";
import { WebSocket } from "ws";
import { createClient, type Query } from "../src/index.ts";
import type { Patch, Verdict } from "../src/sync/patch.ts";
import { newSyncedQueries } from "../src/sync/queries.ts";
import { startRig, tokenFor, type Rig } from "./rig.ts";
import { q, schema } from "./tracker.ts";

const sql = "INSERT INTO issue (id, project_id, title) SELECT n, 1, 'issue' FROM generate_series(1, 30) n";

async function expectCure(rig: Rig, query: Query, code: string, cure: () => Promise<unknown>) {
  const logged: string[] = [];
  const log = (_: string, problem: { code: string }) => logged.push(problem.code);
  const options = { url: rig.addresses, schema, user: 1, token: tokenFor(1), WebSocket, connectOnServer: true, log };
  const client = createClient(options);
  onTestFinished(() => client.close());
  const live = client.watch(query);
  const statuses: string[] = [];
  onTestFinished(live.subscribe(({ status }) => statuses.push(status)));
  await expect.poll(() => live.current).toMatchObject({ status: "refused", reason: { code } });
  await cure();
  await expect.poll(() => live.current.status, { timeout: 40_000 }).toBe("complete");
  expect(live.current.data).toHaveLength(Number(await rig.sql("SELECT count(*) FROM issue")));
  expect(statuses.slice(statuses.indexOf("refused"))).not.toContain("partial");
  expect(logged.filter((other) => other === code)).toHaveLength(1);
}

test("a query that was over its budget is served once its result has shrunk", async () => {
  const rig = await startRig({ sql, config: { budget: { query_rows: 20 } } });
  onTestFinished(rig.stop);
  await expectCure(rig, q.issue, "over_budget", () => rig.sql("DELETE FROM issue WHERE id > 5"));
}, 90_000);

test("a query that was released before its migration is served after it", async () => {
  const rig = await startRig({ sql: `${sql}; ALTER TABLE issue RENAME title TO name` });
  onTestFinished(rig.stop);
  const migrate = () => rig.sql("ALTER TABLE issue RENAME name TO title");
  await expectCure(rig, q.issue.where("title", "=", "issue"), "bad_query", migrate);
}, 90_000);

test("a refusal stays shown when a socket's first patch has no answer to the retry", () => {
  vi.useFakeTimers();
  onTestFinished(() => void vi.useRealTimers());
  const queries = newSyncedQueries([], () => {});
  const refusal = { code: "undeclared", message: "" };
  const firstPatch = (...states: [number, Verdict][]) => ({ ...({} as Patch), first: true, queries: new Map(states) });
  queries.set([["list", { text: "{}", params: "{}" }]]);
  queries.forHello();
  queries.receive(firstPatch([1, refusal]));
  queries.forHello();
  vi.runAllTimers();
  queries.receive(firstPatch());
  expect(queries.verdicts()).toEqual({ list: refusal });
  expect(queries.flush()).toHaveLength(1);
});
