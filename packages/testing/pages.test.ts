/** Runs the examples of the README, and of the pages on sign-in, offline and other sync engines. */
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { once } from "node:events";
import { createClient } from "@levada/client";
import { build } from "esbuild";
import { exportJWK, generateKeyPair, SignJWT } from "jose";
import { beforeAll, expect, onTestFinished, test, vi } from "vitest";
import { WebSocket } from "ws";
import { secret, tokenFor } from "../client/test/rig.ts";
import { binary, freePort, launchChromium, root, run } from "./dev.ts";
import { checkTypes, projectOf, readExamples, scratchFolder, startTodos, todoApp, writeFiles } from "./examples.ts";

/** What the README leaves out around its example. */
const readmeModule = (example: string) => `
  import { claim, defineQueries, defineRules, type Conditions } from "@levada/client";
  import { useClient, useQuery } from "@levada/react";
  import type { AppClient } from "./levada.ts";
  import { schema } from "./schema.ts";
  declare module "@levada/react" { interface Register { client: AppClient } }
  ${example}`;

let folder: string;
beforeAll(async () => {
  const { path, remove } = await scratchFolder();
  const [, example] = /^```tsx\n(.*?)^```$/ms.exec(await readFile(`${root}README.md`, "utf8"))!;
  await writeFiles((folder = path), {
    ...(await projectOf("frameworks.md", "sign-in.md", "offline.md", "migrating.md")),
    "src/readme.tsx": readmeModule(example!),
    "levada.json": await readFile(`${todoApp}levada.json`, "utf8"),
  });
  return remove;
});

const load = (module: string) => import(`${folder}/src/${module}`);

async function start(options: Parameters<typeof startTodos>[0] = {}) {
  const rig = await startTodos(options);
  onTestFinished(rig.stop);
  return rig;
}

async function connect(url: string[], token: string | (() => Promise<string>)) {
  const { schema } = await load("schema.ts");
  const client = createClient({ url, schema, user: "1", token, WebSocket, connectOnServer: true, log() {} });
  onTestFinished(() => client.close());
  return client;
}

const titles = (rows: unknown) => (rows as { title: string }[]).map(({ title }) => title);

test("the examples pass the compiler", () => checkTypes(folder));

test("the README's example reads and writes, under its own rules and queries", async () => {
  const rig = await start({ declared: true });
  await run(binary, ["apply", "--upstream", rig.upstream, "--from", "src/readme.tsx", "--withdraw-all"], {
    cwd: folder,
  });
  await rig.caughtUp();
  const options = JSON.stringify({ url: rig.addresses, user: 1, token: tokenFor(1) });
  const contents = `import { createClient } from "@levada/client";
    import { LevadaProvider } from "@levada/react";
    import { createRoot } from "react-dom/client";
    import { Todos } from "./src/readme.tsx";
    import { schema } from "./src/schema.ts";
    const client = createClient({ schema, ...${options} });
    createRoot(document.querySelector("main")).render(<LevadaProvider client={client}><Todos /></LevadaProvider>);`;
  const stdin = { contents, loader: "tsx", resolveDir: folder } as const;
  const { outputFiles } = await build({ stdin, jsx: "automatic", bundle: true, write: false });

  const browser = await launchChromium();
  onTestFinished(() => browser.close());
  const page = await browser.newPage();
  await page.goto(`http://${rig.addresses[0]}/ready`); // so that the browser lets the page connect to loopback
  await page.setContent("<main></main>");
  await page.addScriptTag({ content: outputFiles[0]!.text });
  const shown = () => page.getByRole("button").allTextContents();
  await expect.poll(shown).toEqual(["Read the guide"]);
  await page.getByRole("button").click();
  await expect.poll(shown).toEqual([]);
  await expect.poll(() => rig.sql("SELECT title FROM todo WHERE done")).toEqual(["Read the guide"]);
});

test("a node accepts the token of the backend's route", async () => {
  vi.stubEnv("LEVADA_JWT_SECRET", secret);
  onTestFinished(() => void vi.unstubAllEnvs());
  const [rig, { tokenResponse }, { queries }] = await Promise.all([
    start(),
    load("token-route.ts"),
    load("from-zero.ts"),
  ]);
  const client = await connect(rig.addresses, async () => (await tokenResponse({ id: "1", role: "member" })).text());
  expect(titles(await client.fetch(queries.open))).toEqual(["Read the guide"]);
  expect((await tokenResponse(undefined)).status).toBe(401);
});

// The services cannot be reached from a test. So this shows that a node starts with the page's settings, and accepts the
// kind of token that each service documents, from keys on loopback.
test.for([
  ["supabase", "ES256", "https://PROJECT.supabase.co/auth/v1", "authenticated"],
  ["clerk", "RS256", "https://APP.clerk.accounts.dev", undefined],
  ["auth0", "RS256", "https://TENANT.auth0.com/", ["YOUR_API_IDENTIFIER", "https://TENANT.auth0.com/userinfo"]],
  ["firebase", "RS256", "https://securetoken.google.com/PROJECT", "PROJECT"],
  ["better-auth", "EdDSA", "https://YOUR_APP", "https://YOUR_APP"],
] as const)("a node accepts a token like those of %s, and no other issuer's", async ([service, alg, iss, aud]) => {
  const { publicKey, privateKey } = await generateKeyPair(alg);
  const keys = JSON.stringify({ keys: [{ ...(await exportJWK(publicKey)), kid: "1", alg }] });
  const port = await freePort();
  const server = createServer((_, response) => response.end(keys)).listen(port, "127.0.0.1");
  onTestFinished(() => void server.close());
  await once(server, "listening");
  const { auth } = JSON.parse((await readExamples("sign-in.md"))[`auth-${service}.json`]!);
  const rig = await start({ config: { auth: { ...auth, jwks_url: `http://127.0.0.1:${port}` } } });

  const sign = (claims: object) =>
    new SignJWT({ sub: "1", ...claims }).setProtectedHeader({ alg, kid: "1" }).setExpirationTime("1h").sign(privateKey);
  const client = await connect(rig.addresses, await sign({ iss, aud }));
  expect(titles(await client.fetch((await load("from-electric.ts")).queries.todos))).toEqual(["Read the guide"]);
  const stranger = await connect(rig.addresses, await sign({ iss: "https://other.example", aud }));
  await expect.poll(() => stranger.status.current.error?.code).toBe("unauthorized");
});

test("preloaded rows serve other queries offline, and conflicts end as the page says", async () => {
  const rig = await start();
  await rig.sql(`INSERT INTO todo (person_id, title) VALUES (1, 'Deleted'), (1, 'Given away'), (1, 'Renamed')`);
  await rig.caughtUp();
  const [{ keepForOffline }, { describe }, { queries }] = await Promise.all(
    ["offline.ts", "describe.ts", "queries.ts"].map(load),
  );
  const client = await connect(rig.addresses, tokenFor(1));
  expect(await keepForOffline(client)).toBe(true);

  client.setOffline(true);
  await expect.poll(() => describe(client.status.current)).toBe("Offline");
  const { data, status } = client.watch(queries.archive).current;
  expect([titles(data), status]).toEqual([["Deleted", "Given away", "Read the guide"], "partial"]);
  const todos = client.watch(queries.todos({ done: false })).current.data as { id: string }[];
  const changes = [{ done: true }, { done: true }, { done: true }, { title: "Mine" }];
  const writes = todos.map(({ id }, i) => client.update("todo", { id, ...changes[i] }));
  await expect.poll(() => describe(client.status.current)).toBe("Offline, with 4 to save");

  await rig.sql(`DELETE FROM todo WHERE title = 'Deleted'; UPDATE todo SET person_id = 2 WHERE title = 'Given away';
    UPDATE todo SET title = title || ' by them' WHERE person_id = 1`);
  client.setOffline(false);
  expect(await Promise.all(writes.map(({ outcome }) => outcome))).toMatchObject([
    { code: "not_found" },
    { status: "rejected" },
    { status: "saved" },
    { status: "saved" },
  ]);
  expect(await rig.saved("SELECT title || ' ' || done FROM todo WHERE person_id = 1 ORDER BY 1")).toEqual([
    "Mine false",
    "Read the guide by them true",
  ]);
  await expect.poll(() => describe(client.status.current)).toBe("Saved");
});
