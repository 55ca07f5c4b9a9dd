/** Clients write, roam and lose nodes while Postgres changes; the lab's checker then judges all that they did and showed. */
import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { expect, onTestFinished, test } from "vitest";
import { avg, count, max } from "../src/aggregates.ts";
import { seeded } from "./engine.ts";
import { NodeGuest } from "./lab/guest.ts";
import { someIssues, startRig, tokenFor } from "./rig.ts";
import { q, schema } from "./tracker.ts";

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
  ].map((query) => query.ast);
};

const totals = [
  avg(q.issue, "status", { by: ["project_id", "assignee_id"] }),
  max(q.comment, "body"),
  q.issue.limit(5).related("comments", (comments) => count(comments), "commentCount"),
].map((query) => query.ast);

test("the checker accepts this client's histories", async ({ annotate }) => {
  const rig = await startRig({ sql: someIssues, nodes: 2 });
  const folder = await mkdtemp(`${tmpdir()}/levada-histories-`);
  onTestFinished(() => rig.stop().then(() => rm(folder, { recursive: true })));
  await rig.ask({ do: "capture" });
  const draw = seeded(5);
  const users = [1, 2, 3].map((user) => new NodeGuest({ url: rig.addresses, schema, user, token: tokenFor(user) }));
  onTestFinished(async () => void (await Promise.all(users.map(({ client }) => client.close()))));
  for (const user of users) {
    user.open("board", board(1));
    user.open("totals", totals);
    user.open("person", [q.person.where("id", "=", 1).ast]);
  }
  const outcomes: Promise<void>[] = [];
  for (let round = 1; round <= 90; round++) {
    const at = draw(3);
    const user = users[at]!;
    const issue = () => 100 * (1 + draw(3)) + draw(30);
    const forged = round % 7 === 0;
    const update = { update: "issue", row: { id: issue(), status: draw(3), updated_at: new Date().toISOString() } };
    const insert = {
      insert: "comment",
      row: { id: round, issue_id: issue(), author_id: forged ? 9 : at + 1, body: "hi" },
    };
    outcomes.push(user.write([update], false).reported, user.write([insert], forged).reported);
    await rig.sql(`UPDATE issue SET updated_at = now(), assignee_id = ${1 + draw(9)} WHERE id = ${issue()};
      DELETE FROM issue WHERE id = ${issue()} AND ${round % 5 === 0}`);
    if (round % 6 === 0) user.open("board", board(1 + draw(3)));
    if (round % 10 === 3 || round % 10 === 8) users[0]!.client.setOffline(round % 10 === 3);
    if (round % 10 === 9) await Promise.all(outcomes);
    if (round === 25 || round === 65) await rig.ask({ do: "kill", node: Number(round === 65) });
    if (round === 45) await rig.ask({ do: "restart", node: 0 });
  }
  await Promise.all(outcomes);
  await rig.sql("UPDATE person SET name = 'done' WHERE id = 1");
  for (const [i, user] of users.entries()) {
    await expect.poll(() => user.client.fetch(q.person.where("id", "=", 1))).toMatchObject([{ name: "done" }]);
    await expect.poll(() => user.client.inspect().queries.filter(({ status }) => status !== "complete")).toEqual([]);
    await user.histories[0].save(`${folder}/client-${i}`);
    expect(user.histories[0].notes.problems).toEqual([]);
  }
  const result = await rig.ask<Record<string, number>>({ do: "check", dir: folder });
  await annotate(JSON.stringify(result));
  expect(result["violations"]).toBeUndefined();
  expect(result["gap"]).toBeUndefined();
  expect(result).toMatchObject({ clients: 3, final_states: 3, checked_writes: 180, violation_count: 0 });
  expect(result["rejected_writes"]).toBeGreaterThanOrEqual(12);
  expect(result["checked_shows"]).toBeGreaterThan(50);
  expect(result["checked_shown_aggregates"]).toBeGreaterThan(0);
});
