import { afterAll, beforeAll, expect, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";
import { prefetch } from "../../server/src/index.ts";
import { queryKey, querySource } from "../src/binding.ts";
import { createClient } from "../src/index.ts";
import { someIssues, startRig, tokenFor, type Rig } from "./rig.ts";
import { q, schema } from "./tracker.ts";

let rig: Rig;
beforeAll(async () => void (rig = await startRig({ sql: someIssues })));
afterAll(() => rig.stop());

test("a prefetched list that hydrates after the client has connected keeps its rows", async () => {
  const query = q.issue.where("project_id", "=", 1);
  const options = { url: rig.addresses, schema, user: 1, token: tokenFor(1), WebSocket };
  const snapshot = await prefetch({ ...options, headers: new Headers({ cookie: "a" }), queries: [query] });
  await rig.sql("UPDATE issue SET title = 'later' WHERE id = 200");
  await rig.caughtUp();
  const client = createClient({ ...options, connectOnServer: true, log() {} });
  onTestFinished(() => client.close());
  await client.fetch(q.issue.where("id", "=", 200));
  const source = querySource({ client, snapshot }, query);
  source.hydrate?.();
  expect(source.current.data, "the prefetched list was emptied").toHaveLength(30);
  expect(source.current.status).toBe("partial");
  expect(querySource({ client, snapshot }, query).current.data, "a later component has the client's rows").toEqual([]);
  expect(source.current.data, "a later component emptied the list").toHaveLength(30);
  source.subscribe(() => {});
  await expect.poll(() => source.current.status).toBe("complete");
});

test("a prefetched local query is not rendered as complete", () => {
  const ast = { from: "todo", local: true } as const;
  const snapshot = { user: "1", answers: { [queryKey(ast)]: { data: [] } } };
  expect(querySource({ client: { user: "1" }, snapshot } as never, { ast } as never).rendered.status).toBe("local");
});
