/** A release while a device with the app of before is offline. The nodes refuse undeclared queries, as in production. */
import { readFile, writeFile } from "node:fs/promises";
import { createServer } from "node:http";
import { expect, onTestFinished, test, vi } from "vitest";
import { binary, freePort, run, secret, untilWritesAreVisible } from "../../../../packages/testing/dev.ts";
import { createBackend } from "../server/backend.ts";
import { ada, ben, cutWhile, startWorld, Tab } from "./world.ts";

// The backend in this process is the next release's. Its types have the column's new name, and its code the old field.
vi.mock("../src/data/generated.ts", async (original) => {
  const { schema } = await original<typeof import("../src/data/generated.ts")>();
  const { columns } = schema.issue;
  const issue = { ...schema.issue, columns: { ...columns, status: { ...columns.status, sqlName: "stage" } } };
  return { schema: { ...schema, issue } };
});

test("an older build that is offline through a rename and an edited query comes back, and loses nothing", async () => {
  const port = await freePort();
  const mutators = `http://127.0.0.1:${port}/mutate`;
  const world = await startWorld({ nodes: 2, scale: 0.001, declaredOnly: true, mutators });
  onTestFinished(world.stop);
  const [{ id }] = await world.sql(
    "INSERT INTO issue (id, project_id, creator_id, title) VALUES (nextval('new_id'), 2, $1, 'Boiler') RETURNING id",
    ben,
  );
  const device = await world.browser.newContext({ baseURL: world.address, reducedMotion: "reduce" });
  let reachable = true;
  await cutWhile(device, () => !reachable);
  const board = await Tab.open(device, ada, "/project/2/board");
  await board.page.getByText("Boiler").waitFor();
  const tab = await Tab.open(device, ada, `/issue/${id}`);
  await tab.page.getByText("No comments yet").waitFor();
  await tab.button("Go offline").click();
  await expect.poll(tab.panel).toMatch(/^Offline/);
  reachable = false;
  await tab.pick(/^Status/, "Done");
  await tab.comment("Replaced the valve");
  await expect.poll(tab.storedWrites).toBe(2);

  await world.sql("ALTER TABLE issue RENAME status TO stage");
  const file = `${world.dev.files}/next.json`;
  const next = JSON.parse((await readFile(`${world.dev.files}/levada.json`, "utf8")).replaceAll('"status"', '"stage"'));
  next.queries.activity.related.project = { from: "project", on: { id: "project_id" } };
  await writeFile(file, JSON.stringify(next));
  const apply = (...flags: string[]) =>
    run(binary, ["apply", "--upstream", world.dev.upstream, "--config", file, ...flags], { cwd: world.dev.files });
  await expect(apply()).rejects.toThrow(/nothing was applied.* activity, .*projectIssues/);
  await apply("--keep-until", "2099-01-01");
  const backend = createBackend(world.dev.upstream, secret);
  const server = createServer((request, response) => backend.handle(request, response, console.error));
  server.listen(port, "127.0.0.1");
  onTestFinished(() => void [server.close().closeAllConnections(), backend.close()]);

  await tab.page.reload();
  await tab.button("Status: Done").waitFor();
  reachable = true;
  await tab.button("Go online").click();
  await tab.settled();
  await world.sql(untilWritesAreVisible);
  const saved = "SELECT stage, body FROM issue JOIN comment ON issue_id = issue.id WHERE issue.id = $1";
  expect(await world.sql(saved, id)).toEqual([{ stage: 3, body: "Replaced the valve" }]);
  expect([await tab.kept(), await tab.comments()]).toEqual([[], ["Replaced the valve"]]);

  await world.sql("UPDATE issue SET stage = 1 WHERE id = $1", id);
  await expect.poll(() => board.issues(board.page.getByRole("region", { name: "In progress" }))).toContain(id);
  await tab.pick(/^Status/, "Done");
  await expect.poll(() => world.sql(saved, id)).toMatchObject([{ stage: 3 }]);
  await tab.page.goto("/project/2/activity");
  await tab.page.getByText("Replaced the valve").waitFor();
  const notice = tab.page.getByText("Tallyboard has been updated");
  expect(await notice.count()).toBe(0);

  await apply("--withdraw-all");
  await notice.waitFor();
});
