/** Clients write, roam and lose nodes while Postgres changes; the lab's checker then judges all that they did and showed. */
import { mkdtemp, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { expect, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";
import { mapValues, toWire, type QueryAst } from "../src/ast.ts";
import { createClient, toLiteral, type Query, type Result } from "../src/index.ts";
import { seeded } from "./engine.ts";
import { someIssues, startRig, tokenFor } from "./rig.ts";
import { q, schema } from "./tracker.ts";

function historyRows(ast: QueryAst, answer: unknown): object[] {
  return ([answer ?? []].flat() as Record<string, unknown>[]).map((row) => ({
    values: mapValues(schema[ast.from as "issue"].columns, (_, column) => toLiteral(row[column])),
    related: mapValues(ast.related ?? {}, (child, name) => historyRows(child, row[name])),
  }));
}

/** A client whose life is recorded as lab/history has it, through nothing but its public face. */
function recordedClient(url: string[], user: number) {
  const lines: string[] = [];
  const record = (kind: string, fields: object) =>
    void lines.push(
      JSON.stringify({ kind, us: Math.round((performance.timeOrigin + performance.now()) * 1000), ...fields }),
    );
  let [sockets, writes, watches] = [0, 0, 0];
  class Recorded extends WebSocket {
    readonly #socket = ++sockets;
    override send(frame: string) {
      record("sent", { socket: this.#socket, message: JSON.parse(frame) });
      super.send(frame);
    }
    override emit(event: string, ...args: unknown[]) {
      if (event === "message" && this.onmessage) {
        const frame = Buffer.from(args[0] as ArrayBuffer);
        const body = args[1] ? { patch: frame.toString("base64") } : { message: JSON.parse(String(frame)) };
        record("received", { socket: this.#socket, ...body });
      }
      return super.emit(event, ...args);
    }
  }
  const client = createClient({ url, schema, user, token: tokenFor(user), WebSocket: Recorded });
  return {
    client,
    watch(query: Query) {
      const watch = ++watches;
      const { text, params } = toWire(query.ast);
      record("watched", { watch, query: JSON.parse(text), params: JSON.parse(params) });
      const show = ({ data, status }: Result<unknown>) => {
        const { step } = client.inspect().position;
        record("showed", {
          watch,
          step,
          write: writes,
          complete: status === "complete",
          rows: historyRows(query.ast, data),
        });
      };
      show(client.watch(query).current);
      return client.watch(query).subscribe(show);
    },
    write(verb: "insert" | "update" | "delete", table: "issue" | "comment", row: object, expect_rejected = false) {
      const write = ++writes;
      record("wrote", { write, ops: [{ [verb]: table, row }], expect_rejected });
      return client[verb](table, row as never).outcome.then((o) =>
        record("reported", { write, outcome: o.status, code: "code" in o ? o.code : "" }),
      );
    },
    async end(folder: string) {
      record("ended", { stayed: true });
      await writeFile(`${folder}/client-${user}.jsonl`, lines.join("\n") + "\n");
      await client.close();
    },
  };
}

const board = (project: number) => {
  const issues = q.issue.where("project_id", "=", project).orderBy("updated_at", "desc");
  return [
    issues
      .limit(5)
      .related("assignee")
      .related("comments", (c) => c.orderBy("id", "desc").limit(2).related("author")),
    issues
      .where("status", "<", 2)
      .where((c) => c.not(c.exists("comments")))
      .limit(4),
  ];
};

test("the checker accepts this client's histories", async ({ annotate }) => {
  const rig = await startRig({ sql: someIssues, nodes: 2 });
  const folder = await mkdtemp(`${tmpdir()}/levada-histories-`);
  onTestFinished(() => rig.stop().then(() => rm(folder, { recursive: true })));
  await rig.ask({ do: "capture" });
  const draw = seeded(5);
  const users = [1, 2, 3].map((user) => recordedClient(rig.addresses, user));
  const panes = users.map((user) => board(1).map(user.watch));
  for (const user of users) user.watch(q.person.where("id", "=", 1));
  const outcomes: Promise<void>[] = [];
  for (let round = 1; round <= 90; round++) {
    const at = draw(3);
    const user = users[at]!;
    const issue = () => 100 * (1 + draw(3)) + draw(30);
    const forged = round % 7 === 0;
    outcomes.push(
      user.write("update", "issue", { id: issue(), status: draw(3), updated_at: new Date().toISOString() }),
      user.write(
        "insert",
        "comment",
        { id: round, issue_id: issue(), author_id: forged ? 9 : at + 1, body: "hi" },
        forged,
      ),
    );
    await rig.sql(`UPDATE issue SET updated_at = now(), assignee_id = ${1 + draw(9)} WHERE id = ${issue()};
      DELETE FROM issue WHERE id = ${issue()} AND ${round % 5 === 0}`);
    if (round % 6 === 0) {
      for (const stop of panes[at]!) stop();
      panes[at] = board(1 + draw(3)).map(user.watch);
    }
    if (round % 10 === 3 || round % 10 === 8) users[0]!.client.setOffline(round % 10 === 3);
    if (round % 10 === 9) await Promise.all(outcomes);
    if (round === 25 || round === 65) await rig.ask({ do: "kill", node: Number(round === 65) });
    if (round === 45) await rig.ask({ do: "restart", node: 0 });
  }
  await Promise.all(outcomes);
  await rig.sql("UPDATE person SET name = 'done' WHERE id = 1");
  for (const user of users) {
    await expect.poll(() => user.client.fetch(q.person.where("id", "=", 1))).toMatchObject([{ name: "done" }]);
    await expect.poll(() => user.client.inspect().queries.filter(({ status }) => status !== "complete")).toEqual([]);
    await user.end(folder);
  }
  const result = await rig.ask<Record<string, number>>({ do: "check", dir: folder });
  await annotate(JSON.stringify(result));
  expect(result["violations"]).toBeUndefined();
  expect(result["gap"]).toBeUndefined();
  expect(result).toMatchObject({ clients: 3, final_states: 3, checked_writes: 180, violation_count: 0 });
  expect(result["rejected_writes"]).toBeGreaterThanOrEqual(12);
  expect(result["checked_shows"]).toBeGreaterThan(50);
});
