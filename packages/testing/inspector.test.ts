/** The inspector of docs/debugging.md, in Chromium against a real node. */
import { dirname } from "node:path";
import type { Client, Query } from "@levada/client";
import { build } from "esbuild";
import type { Browser, Page } from "playwright-core";
import { afterAll, beforeAll, expect, onTestFinished, test } from "vitest";
import { tokenFor, type Rig } from "../client/test/rig.ts";
import { binary, launchChromium, run } from "./dev.ts";
import { checkTypes, projectOf, scratchFolder, startTodos, writeFiles } from "./examples.ts";

declare const harness: { client: Client; todos: Query };

let rig: Rig, browser: Browser, folder: string;
beforeAll(async () => {
  [rig, browser] = await Promise.all([startTodos(), launchChromium()]);
  const { path, remove } = await scratchFolder();
  const files = await projectOf("frameworks.md", "debugging.md");
  files["src/levada.ts"] = files["src/levada.ts"]!.replace("127.0.0.1:7700", rig.addresses[0]!);
  await writeFiles((folder = path), files);
  return remove;
});
afterAll(() => Promise.all([browser.close(), rig.stop()]));

async function bundle(mode: "development" | "production") {
  const contents = `import { inspect } from "./src/inspect.ts";
    import { createAppClient } from "./src/levada.ts";
    import { queries } from "./src/queries.ts";
    globalThis.harness = { client: createAppClient("1"), todos: queries.todos({ done: false }) };
    inspect(harness.client);
    harness.client.watch(harness.todos).subscribe(() => {});`;
  const { outputFiles } = await build({
    stdin: { contents, resolveDir: folder },
    define: { "process.env.NODE_ENV": JSON.stringify(mode) },
    bundle: true,
    minify: true,
    write: false,
  });
  return outputFiles[0]!.text;
}

async function openPanel() {
  const page = await browser.newPage();
  onTestFinished(() => page.close());
  // The page borrows the node's origin, so that the browser lets it connect to loopback.
  await page.goto(`http://${rig.addresses[0]}/ready`);
  await page.route("**/api/token", (route) => route.fulfill({ body: tokenFor(1) }));
  await page.setContent("<body></body>");
  await page.addScriptTag({ content: await bundle("development") });
  await page.getByText("Levada: online").click();
  return page;
}

const section = (page: Page, name: string) => page.getByRole("region", { name });
const lines = (page: Page, name: string) => expect.poll(() => section(page, name).locator("summary").allTextContents());

/** Unfolds the last line of a section, and gives what it then shows. */
async function unfold(page: Page, name: string) {
  const line = section(page, name).locator("details").last();
  await line.locator("summary").click();
  return line.locator("pre:not(:empty)").innerText();
}

test("it shows the queries and rows, follows Postgres, and gives a command that works", async () => {
  const page = await openPanel();
  await lines(page, "Queries").toEqual([
    expect.stringMatching(/^todo {"p0":false} complete: 1 row, answered in \d+ ms, [\d.]+ ms of work here, 0 changes$/),
  ]);
  await rig.sql(`INSERT INTO todo (person_id, title) VALUES (1, '<img src=x>')`);
  await lines(page, "Queries").toEqual([expect.stringMatching(/2 rows.*1 change$/)]);
  await lines(page, "Rows on this device").toEqual(["todo: 2 rows"]);
  expect(await unfold(page, "Rows on this device")).toContain('"person_id":"1","title":"<img src=x>"');
  expect(await page.locator("img").count()).toBe(0);

  const details = await unfold(page, "Queries");
  expect(details).toContain("Read the guide");
  const command = `${/^levada explain .*$/m.exec(details)![0]} --admin ${rig.admin}`;
  const env = { PATH: `${dirname(binary)}:${process.env.PATH}` };
  expect(await run("sh", ["-c", command], { cwd: folder, env })).toContain("todo");
});

test("a write is pending while offline, and a failure and a refusal come with their remedies", async () => {
  const page = await openPanel();
  await page.getByRole("button", { name: "Go offline" }).click();
  await page.evaluate(() => {
    harness.client.insert("todo", { id: crypto.randomUUID(), person_id: 2, title: "not mine" } as never);
    harness.client.watch({ ast: { ...harness.todos.ast, limit: -1 } }).subscribe(() => {});
  });
  await page.getByText("Levada: offline, 1 pending").waitFor();
  await lines(page, "Pending writes").toEqual(["insert todo"]);
  expect(await unfold(page, "Pending writes")).toContain("not mine");

  await page.getByRole("button", { name: "Go online" }).click();
  await page.getByText("Levada: online, 1 refused, 1 failed").waitFor();
  await lines(page, "Pending writes").toEqual([]);
  await lines(page, "Failed writes").toEqual(["insert todo: rejected (forbidden)"]);
  await lines(page, "Kept writes").toEqual(["insert todo: rejected (forbidden)"]);
  expect(await unfold(page, "Failed writes")).toContain("change the table's write rule");
  expect(await unfold(page, "Queries")).toMatch(/^bad_query: .*\nCorrect the query/);
});

test("a production build has none of it, and no remedies", async () => {
  expect(await bundle("development")).toContain("levada-inspector");
  expect(await bundle("production")).not.toMatch(/levada-inspector|Go offline|max-height|write rule/);
});

test("the example passes the compiler", () => checkTypes(folder));
