/** Does what docs/guide.md says, in an empty folder, and tries the app that results. */
import { existsSync } from "node:fs";
import { mkdir, mkdtemp, readFile, rm, symlink, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { delimiter, join } from "node:path";
import pg from "pg";
import { expect, onTestFinished, test } from "vitest";
import { binary, freePort, launchChromium, root, run, start, startDev } from "./dev.ts";

/** The guide names few versions. With this, a release of any package that it installs cannot change the outcome. */
const PACKAGES_AS_OF = "2027-01-01";

interface Block {
  readonly language: string;
  /** A file's name, or `keep-running`. */
  readonly target: string | undefined;
  readonly text: string;
}

/** Returns the code of each step, with free ports for the guide's own. */
async function readGuide(): Promise<{ steps: Block[][]; address: string }> {
  let guide = await readFile(`${root}docs/guide.md`, "utf8");
  const ports = new Map([
    ["5173", 0],
    ["7790", 0],
  ]);
  for (const port of ports.keys()) ports.set(port, await freePort());
  guide = guide.replace(/\b\d{4}\b/g, (number) => String(ports.get(number) ?? number));
  guide = guide.split("~/levada/scripts/install.sh").join(await installCommand());
  const steps = guide.split(/^## /m).map((step) =>
    [...step.matchAll(/^```(\w+) ?(\S+)?\n(.*?)^```$/gms)].map(([, language, target, text]) => ({
      language: language!,
      target,
      text: text!,
    })),
  );
  return { steps, address: /<(http:.+?)>/.exec(guide)![1]! };
}

/** A person at a terminal. */
class Reader {
  readonly running: Awaited<ReturnType<typeof start>>[] = [];
  readonly #db: pg.Client;
  readonly #env: NodeJS.ProcessEnv;
  #cwd: string;

  constructor(folder: string, db: pg.Client, env: NodeJS.ProcessEnv) {
    const own = Object.entries(process.env).filter(
      ([name]) => !/^(npm_(?!config_registry)|NODE_ENV|VITEST)/.test(name),
    );
    this.#env = { ...Object.fromEntries(own), ...env, npm_config_prefer_offline: "true" };
    this.#env.npm_config_audit = this.#env.npm_config_update_notifier = "false";
    this.#cwd = folder;
    this.#db = db;
  }

  read = (file: string) => readFile(join(this.#cwd, file), "utf8");
  type = (line: string) => shell(line, { cwd: this.#cwd, env: this.#env });

  async follow(blocks: Block[]) {
    for (const { language, target, text } of blocks) {
      const options = { cwd: this.#cwd, env: this.#env };
      if (language === "sql") await this.#db.query(text);
      else if (language === "diff") await patch(join(this.#cwd, target!), text);
      else if (language !== "sh") await writeFile(join(this.#cwd, target!), text);
      else if (target) this.running.push(await start("sh", ["-c", text], /listening|localhost|Ctrl-C/, options));
      else this.#cwd = (await this.type(`${text}\npwd`)).trim().split("\n").at(-1)!;
    }
  }
}

const shell = (script: string, options: Parameters<typeof run>[2]) => run("sh", ["-ec", script], options);

async function patch(file: string, diff: string) {
  const without = (sign: string) =>
    diff
      .split("\n")
      .filter((line) => line[0] !== sign)
      .map((line) => line.slice(1))
      .join("\n");
  const text = await readFile(file, "utf8");
  expect(text).toContain(without("+"));
  await writeFile(file, text.replace(without("+"), without("-")));
}

/** Only the guide's install command gets Go. With LEVADA_RELEASE, that release's packages come from a registry instead. */
async function installCommand(): Promise<string> {
  const release = process.env.LEVADA_RELEASE;
  if (!release) return `PATH='${process.env.PATH}' LEVADA_TEST_BINARY='${binary}' '${root}scripts/install.sh'`;
  const port = await freePort();
  const registry = await start(`${root}scripts/registry.sh`, [release, String(port)], /Ready/);
  onTestFinished(registry.stop);
  // An earlier run may have had this port.
  const install = "env -u npm_config_before npm install --prefer-offline=false --prefer-online";
  return `${install} levada --registry=http://127.0.0.1:${port}
    ${install} @levada/client @levada/react @levada/server --@levada:registry=http://127.0.0.1:${port}`;
}

/** A PATH with Node and the system's tools, but with neither Go nor anything from this checkout. */
async function pathWithoutGo(folder: string): Promise<string> {
  const tools = join(folder, "tools");
  await mkdir(tools);
  const path = process.env.PATH!.split(delimiter).filter((dir) => !dir.startsWith(root));
  for (const tool of ["node", "npm", "npx", "sh"]) {
    await symlink(path.map((dir) => join(dir, tool)).find(existsSync)!, join(tools, tool));
  }
  return [tools, ...path.filter((dir) => !existsSync(join(dir, "go")))].join(delimiter);
}

async function prepare() {
  const folder = await mkdtemp(join(tmpdir(), "levada-guide-"));
  onTestFinished(() => rm(folder, { recursive: true }));
  const env: NodeJS.ProcessEnv = { PATH: await pathWithoutGo(folder), npm_config_before: PACKAGES_AS_OF };
  for (const name of ["LEVADA_LISTEN", "LEVADA_ADMIN", "LEVADA_TOKENS"]) env[name] = `127.0.0.1:${await freePort()}`;

  const dev = await startDev();
  onTestFinished(dev.stop);
  const url = dev.upstream.replace("/app", "/postgres");
  const db = new pg.Client(url);
  await db.connect();
  onTestFinished(() => db.end());

  const reader = new Reader(folder, db, { ...env, DATABASE_URL: url });
  onTestFinished(async () => void (await Promise.all(reader.running.map((command) => command.stop()))));
  const browser = await launchChromium();
  onTestFinished(() => browser.close());
  return { db, reader, page: await browser.newPage() };
}

test("the tutorial leads to a live list, a migration and a mutator", { timeout: 480_000 }, async () => {
  const { steps, address } = await readGuide();
  const { db, reader, page } = await prepare();
  const saved = async () =>
    (await db.query("SELECT title, person_id, done FROM todo ORDER BY title")).rows.map(Object.values);
  const shown = () => page.locator("label").allTextContents();

  const list = steps.slice(2, 6).flat();
  await reader.follow(list.slice(0, -1));
  await expect(reader.type("go version")).rejects.toThrow("not found");
  await page.goto(address);
  await expect.poll(shown).toEqual(["Read the tutorial (Ada)"]);
  await reader.follow(list.slice(-1));
  await expect.poll(shown).toEqual(["Changed in psql (Ada)"]);

  const alerts: string[] = [];
  page.on("dialog", (dialog) => (alerts.push(dialog.message()), dialog.dismiss()));
  await page.getByRole("checkbox").click();
  for (const title of ["Typed here", "x".repeat(61)]) {
    await page.getByRole("textbox").fill(title);
    await page.keyboard.press("Enter");
    // React empties the form in a later task, and with it whatever has been typed by then.
    await expect.poll(() => page.getByRole("textbox").inputValue()).toBe("");
  }
  await expect.poll(() => alerts).toEqual([expect.stringContaining("todo_title_check")]);
  await expect.poll(shown).toEqual(["Typed here (Ada)", "Changed in psql (Ada)"]);

  // Vite can miss an edit that comes while a page is loading the one before, as no person's does.
  await page.goto("about:blank");
  const dev = reader.running[0]!;
  await reader.follow(steps[6]!);
  await expect.poll(() => reader.read("src/schema.ts")).toContain("priority");
  await reader.follow(steps[7]!.slice(0, 2));
  await expect.poll(dev.output).toContain("Restarted the node");
  await reader.follow(steps[7]!.slice(2));
  await page.goto(address);
  await expect.poll(() => page.getByTitle("Priority 3").count()).toBe(2);
  await expect.poll(shown).toEqual(["Typed here (Ada)", "Changed in psql (Ada)"]);

  // With the backend down, the write shows and waits.
  await reader.running.pop()!.stop();
  await page.getByText("Hand the rest to Ben").click();
  await expect.poll(shown).toEqual(["Changed in psql (Ada)"]);
  await expect.poll(dev.output).toContain("mutator backend");
  expect(await saved()).toContainEqual(["Typed here", 1, false]);

  await reader.follow(steps[7]!.filter(({ target }) => target === "keep-running"));
  await expect.poll(saved).toEqual([
    ["Changed in psql", 1, true],
    ["Plan a surprise for Ada", 2, false],
    ["Typed here", 2, false],
  ]);
  expect(alerts).toHaveLength(1);

  // One Ctrl-C reaches the binary several times through npx, and must still leave no slot.
  await dev.stop();
  const slots = await db.query("SELECT slot_name FROM pg_replication_slots WHERE database = current_database()");
  expect(slots.rows).toEqual([]);

  // With no node and no token, the page still shows its rows, and keeps a write until Levada is back.
  await page.getByRole("checkbox").click();
  await page.getByRole("textbox").fill("Written offline");
  await page.keyboard.press("Enter");
  await expect.poll(shown).toEqual(["Written offline (Ada)", "Changed in psql (Ada)"]);
  // A second client reads the device's queue, as another tab would.
  await page.evaluate(`import("/src/levada.ts").then(async ({ createAppClient }) => {
    const other = createAppClient("1");
    await new Promise((stored) => other.status.subscribe(({ pendingWrites }) => pendingWrites >= 2 && stored()));
  })`);
  await page.reload();
  await expect.poll(shown).toEqual(["Written offline (Ada)", "Changed in psql (Ada)"]);
  await reader.follow(steps[3]!.filter(({ target }) => target === "keep-running"));
  await expect.poll(saved).toContainEqual(["Written offline", 1, false]);
  expect(await saved()).toContainEqual(["Changed in psql", 1, false]);
});
