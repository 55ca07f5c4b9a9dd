/** Runs the examples in docs/. A block of code whose fence names a file, as in "```ts src/main.ts", is that file. */
import { mkdir, mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { dirname, join } from "node:path";
import { startRig } from "../client/test/rig.ts";
import { binary, root, run } from "./dev.ts";

/** The examples of all pages use the table, the rules and the generated schema of this app. */
export const todoApp = `${root}examples/nextjs/app/`;

export async function startTodos({ declared = false, config = {} } = {}) {
  const { tables, rules, queries } = JSON.parse(await readFile(`${todoApp}levada.json`, "utf8"));
  const sql = await readFile(`${todoApp}schema.sql`, "utf8");
  return startRig({ sql, config: { tables, rules, ...(declared && { queries }), ...config } });
}

/** Returns a page's files, by name. */
export async function readExamples(page: string): Promise<Record<string, string>> {
  const blocks = (await readFile(`${root}docs/${page}`, "utf8")).matchAll(/^```\w+ (\S+)\n(.*?)^```$/gms);
  return Object.fromEntries(Array.from(blocks, ([, file, text]) => [file, text]));
}

export async function writeFiles(folder: string, files: Record<string, string>): Promise<void> {
  for (const [file, text] of Object.entries(files)) {
    await mkdir(dirname(join(folder, file)), { recursive: true });
    await writeFile(join(folder, file), text);
  }
}

/** An empty folder inside the checkout, from which the workspace's packages can be imported. */
export async function scratchFolder(parent = root) {
  await mkdir(`${parent}scratch`, { recursive: true });
  const path = await mkdtemp(`${parent}scratch/`);
  return { path, remove: () => rm(path, { recursive: true, force: true }) };
}

/** The files of some pages, with the generated schema that they import. */
export async function projectOf(...pages: string[]): Promise<Record<string, string>> {
  const schema = await readFile(`${todoApp}src/schema.ts`, "utf8");
  return Object.assign({ "src/schema.ts": schema }, ...(await Promise.all(pages.map(readExamples))));
}

/** Fails unless the folder's TypeScript passes the compiler, with an app's usual settings. */
export async function checkTypes(folder: string, options: object = {}): Promise<void> {
  const compilerOptions = { noEmit: true, module: "esnext", moduleResolution: "bundler", types: ["node"], ...options };
  const config = { extends: `${root}packages/tsconfig.base.json`, compilerOptions };
  await writeFiles(folder, { "tsconfig.json": JSON.stringify(config) });
  await run(`${root}node_modules/.bin/tsc`, ["-p", "."], { cwd: folder });
}

/** Runs `levada init` in a new folder with a page's files, except for those that it writes itself. */
export async function initProject(page: string, ...flags: string[]) {
  const [folder, files] = await Promise.all([scratchFolder(), readExamples(page)]);
  const madeByInit = (file: string) => /^src\/(rules|queries|mutators)\.ts$/.test(file);
  await writeFiles(folder.path, Object.fromEntries(Object.entries(files).filter(([file]) => !madeByInit(file))));
  await mkdir(join(folder.path, "src"), { recursive: true });
  await run(binary, ["init", "--sql", "schema.sql", ...flags], { cwd: folder.path });
  return { ...folder, files };
}
