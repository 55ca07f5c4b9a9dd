/** A node that really is overloaded: it has one core, a short deadline, and more costly queries than it can open in time. */
import { expect, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";
import { createClient } from "../src/index.ts";
import { startRig, tokenFor } from "./rig.ts";
import { q, schema } from "./tracker.ts";

const [USERS, QUERIES_OF_EACH] = [10, 15];

test("queries that a node refuses for load all complete in the end, with Postgres's answers", async () => {
  const rig = await startRig({
    sql: "INSERT INTO issue (id, project_id, title) SELECT n, 1, md5(n::text) FROM generate_series(1, 100000) n",
    env: { GOMAXPROCS: "1" },
    config: { budget: { wait_s: 0.5 } },
  });
  onTestFinished(rig.stop);
  const codes: string[] = [];
  const log = (_: string, { code }: { code: string }) => codes.push(code);
  // No index helps such a pattern, so each query reads the whole table.
  const patterns = Array.from({ length: USERS * QUERIES_OF_EACH }, (_, n) => `%${[...String(1000 + n)].join("_")}`);
  const clients = Array.from({ length: USERS }, (_, user) => {
    const client = createClient({
      url: rig.addresses,
      schema,
      user,
      token: tokenFor(user),
      WebSocket,
      connectOnServer: true,
      log,
    });
    onTestFinished(() => client.close());
    return client;
  });
  const answers = await Promise.all(
    patterns.map((pattern, n) => clients[n % USERS]!.fetch(q.issue.where("title", "like", pattern))),
  );
  expect(new Set(codes)).toEqual(new Set(["overloaded"]));
  const inPostgres =
    await rig.sql(`SELECT array_to_string(ARRAY(SELECT id FROM issue WHERE title LIKE pattern ORDER BY id), ',')
    FROM unnest('{${patterns}}'::text[]) WITH ORDINALITY AS p (pattern, n) ORDER BY n`);
  expect(answers.map((rows) => rows.map(({ id }) => id).join())).toEqual(inPostgres);
});
