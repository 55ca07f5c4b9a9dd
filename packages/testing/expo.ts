/** examples/expo, as its README says. It installs 500 MB, so it runs only with `--mode expo`. */
import { execFileSync } from "node:child_process";
import { chmod, cp, mkdtemp, readdir, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { expect, onTestFinished, test } from "vitest";
import { binary, freePort, launchChromium, root, run, start } from "./dev.ts";

test("the Expo example compiles for phones, and keeps an offline write on the web", { timeout: 900_000 }, async () => {
  const cwd = await mkdtemp(join(tmpdir(), "levada-expo-"));
  onTestFinished(() => rm(cwd, { recursive: true }));
  await Promise.all([cp(`${root}examples/expo`, cwd, { recursive: true }), chmod(cwd, 0o755)]);
  const [node, admin, tokens, web] = await Promise.all([0, 1, 2, 3].map(async () => `127.0.0.1:${await freePort()}`));
  const env = {
    ...process.env,
    ...{ CI: "1", EXPO_OFFLINE: "1", EXPO_NO_TELEMETRY: "1", NODE_ENV: "development", npm_config_audit: "false" },
    ...{ LEVADA_LISTEN: node, LEVADA_ADMIN: admin, LEVADA_TOKENS: tokens, LEVADA_POSTGRES_PORT: `${await freePort()}` },
    ...{ EXPO_PUBLIC_LEVADA: node, EXPO_PUBLIC_TOKENS: tokens, LEVADA_TEST_BINARY: binary },
    LEVADA_PG_BIN: execFileSync(`${root}scripts/postgres.sh`, { encoding: "utf8" }).trim(),
  };
  await run(`${root}scripts/install.sh`, [], { cwd, env });
  await run("npx", ["tsc"], { cwd, env });
  await run("npx", ["levada", "declare", "--check"], { cwd, env });
  await run("npx", ["expo", "export", "--platform=android", "--platform=ios", "--max-workers=2"], { cwd, env });
  expect((await readdir(`${cwd}/dist`, { recursive: true })).filter((file) => file.endsWith(".hbc"))).toHaveLength(2);

  const port = web!.split(":")[1]!;
  const args = ["run", "dev", "--", "--localhost", "--port", port];
  const dev = await start("npm", args, /Waiting on/, { cwd, env });
  const browser = await launchChromium();
  onTestFinished(async () => void (await Promise.all([browser.close(), dev.stop()])));
  const page = await browser.newPage();
  await page.goto(`http://localhost:${port}`, { timeout: 200_000 });
  await page.getByText("Try it in flight mode").waitFor();

  await page.context().setOffline(true);
  await page.getByPlaceholder("Add a todo").fill("Buy milk");
  await page.keyboard.press("Enter");
  await page.getByRole("switch", { name: "Buy milk" }).click();
  await page.getByText("2 unsaved").waitFor();
  await page.context().setOffline(false);
  await page.getByText("online, 0 unsaved").waitFor();
  const token = await (await fetch(`http://${tokens}/token?user=1`)).text();
  const answer = await fetch(`http://${node}/query/newest`, { headers: { authorization: `Bearer ${token}` } });
  expect((await answer.json()).rows[0]).toMatchObject({ id: "3", title: "Buy milk", done: true });
});
