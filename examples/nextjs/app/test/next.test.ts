/** The example under a real `next build` and `next start`, with some careless pages added that try to leak Ada's rows. */
import { cp, readFile, readdir } from "node:fs/promises";
import { join } from "node:path";
import { afterAll, beforeAll, expect, test } from "vitest";
import { secret, tokenFor, type Rig } from "../../../../packages/client/test/rig.ts";
import { browsers, click, texts } from "../../../../packages/testing/browsers.ts";
import { binary, freePort, root, run, start } from "../../../../packages/testing/dev.ts";
import { readExamples, scratchFolder, startTodos, todoApp, writeFiles } from "../../../../packages/testing/examples.ts";

const carelessPages = {
  "src/app/module-level/page.tsx": `"use client";
    import { createClient } from "@levada/client";
    import { LevadaProvider } from "@levada/react";
    import { url } from "../../levada.ts";
    import { queries } from "../../queries.ts";
    import { schema } from "../../schema.ts";
    import { Todos } from "../Todos.tsx";
    const options = { url, schema, user: "1", token: process.env.ADAS_TOKEN! };
    const clients = [createClient(options), createClient({ ...options, connectOnServer: true })];
    // Waiting for the rows makes certain what is otherwise a race.
    await Promise.allSettled(clients.map((client) => client.fetch(queries.todos)));
    export default function Page() {
      return clients.map((client, i) => <LevadaProvider key={i} client={client}><Todos /></LevadaProvider>);
    }`,
  "src/app/forced-static/page.tsx": `
    import { prefetch } from "@levada/server";
    import { headers } from "next/headers";
    import { url } from "../../levada.ts";
    import { queries } from "../../queries.ts";
    import { schema } from "../../schema.ts";
    import { Provider } from "../Provider.tsx";
    import { Todos } from "../Todos.tsx";
    export const dynamic = "force-static";
    export default async function Page() {
      const token = process.env.ADAS_TOKEN!;
      const snapshot = await prefetch({ url, schema, user: "1", token, headers: await headers(), queries: [queries.todos] });
      return <Provider user="1" snapshot={snapshot}><Todos /></Provider>;
    }`,
};

let rig: Rig, folder: string, address: string;
const cleanUps: (() => unknown)[] = [];

beforeAll(async () => {
  const scratch = await scratchFolder();
  folder = scratch.path;
  rig = await startTodos({ declared: true });
  cleanUps.push(scratch.remove, rig.stop);
  for (const name of ["src", "package.json", "tsconfig.json"])
    await cp(todoApp + name, join(folder, name), { recursive: true });
  await writeFiles(folder, carelessPages);
  const env = {
    ...process.env,
    NODE_ENV: "production" as const,
    NEXT_TELEMETRY_DISABLED: "1",
    NEXT_PUBLIC_LEVADA_URL: rig.addresses[0],
    JWT_SECRET: secret,
    ADAS_TOKEN: tokenFor(1),
  };
  const next = `${root}node_modules/.bin/next`;
  await run(next, ["build"], { cwd: folder, env });
  const port = await freePort();
  const server = await start(next, ["start", "-H", "127.0.0.1", "-p", String(port)], /Ready/, { cwd: folder, env });
  cleanUps.push(server.stop);
  address = `http://127.0.0.1:${port}`;
});
afterAll(async () => {
  for (const cleanUp of cleanUps.reverse()) await cleanUp();
});

const [ada, ben] = ["Read the guide", "Plan a surprise for Ada"];
const titlesIn = (text: string) => [ada, ben].filter((title) => text.includes(title));
const get = async (path: string, user?: number) =>
  (await fetch(address + path, { headers: user ? { cookie: `user=${user}` } : {} })).text();

test("the static build has the careless pages, and nobody's rows", async () => {
  const built = join(folder, ".next/server");
  const pages = (await readdir(built, { recursive: true })).filter((file) => /\.(html|rsc)$/.test(file));
  for (const page of ["module-level", "forced-static"])
    expect(pages).toContainEqual(expect.stringContaining(`${page}.html`));
  for (const page of pages) expect([page, titlesIn(await readFile(join(built, page), "utf8"))]).toEqual([page, []]);
  for (const path of ["/module-level", "/forced-static"]) {
    expect(await get(path, 2)).toContain("<footer>");
    expect(titlesIn(await get(path, 2))).toEqual([]);
  }
});

test("each request's HTML has that user's rows, and no other's", async () => {
  // A page that is rendered before a slow node answers has no rows, which is allowed.
  await expect.poll(() => get("/", 1)).toContain(`/>${ada}</label>`);
  await expect.poll(() => get("/", 2)).toContain(`/>${ben}</label>`);
  const users = Array.from({ length: 30 }, (_, i) => i % 3);
  const pages = await Promise.all(users.map((user) => get("/", user)));
  const foreign = pages.flatMap((page, i) =>
    titlesIn(page).filter((title) => title !== [undefined, ada, ben][users[i]!]),
  );
  expect(foreign).toEqual([]);
});

test.for(browsers)(
  "in $name, the page hydrates with no error, goes live and writes, also over older rows",
  async ({ launch }, { onTestFinished }) => {
    await rig.sql("DELETE FROM todo WHERE person_id = 3; INSERT INTO todo (person_id, title) VALUES (3, 'First')");
    const browser = await launch();
    onTestFinished(() => browser.close());
    const device = await browser.newDevice();
    const page = await device.newTab();
    const complaints: string[] = [];
    page.on("console", (message) => /error|warn/.test(message.type()) && complaints.push(message.text()));
    const shows = (...expected: string[]) => texts(page, "label, footer").toEqual(expected);

    await page.goto(`${address}/sign-in?user=3`);
    await shows("First", "online");
    await rig.sql("INSERT INTO todo (person_id, title) VALUES (3, 'Second')");
    await shows("First", "Second", "online");
    await click(page, "First");
    await expect.poll(() => rig.saved("SELECT title FROM todo WHERE done")).toEqual(["First"]);

    await page.goto("about:blank");
    await rig.sql("DELETE FROM todo WHERE title = 'Second'");
    await page.goto(address);
    await shows("First", "online");
    expect([...device.errors, ...complaints]).toEqual([]);
  },
);

test("the generated files are current, and the document quotes the example", async () => {
  const check = ["generate", "--check", "--upstream", rig.upstream, "--out", "src/schema.ts"];
  await run(binary, check, { cwd: todoApp });
  await run(binary, ["declare", "--check", "src/queries.ts"], { cwd: todoApp });
  const quoted = Object.entries(await readExamples("server-rendering.md"));
  expect(quoted).not.toEqual([]);
  for (const [file, text] of quoted) expect(await readFile(todoApp + file, "utf8")).toContain(text);
});
