/** Declares each example of docs/queries.md, opens it on a real node, and compares the result with the page's. */
import { readFile } from "node:fs/promises";
import { createClient, type Client, type Query } from "@levada/client";
import { afterAll, beforeAll, expect, test } from "vitest";
import { WebSocket } from "ws";
import { startRig, tokenFor, type Rig } from "../client/test/rig.ts";
import { binary, root, run } from "./dev.ts";
import { checkTypes, readExamples, scratchFolder, writeFiles } from "./examples.ts";

const page = await readFile(`${root}docs/queries.md`, "utf8");
const blocks = (fence: string) =>
  Array.from(page.matchAll(new RegExp(`^\`\`\`${fence}\n(.*?)^\`\`\`$`, "gms")), ([, text]) => text!);

/**
 * An example is a declaration, then perhaps "// given" and its params, then "// →" and its result. A blank line parts two.
 * A result's lists are whole, but its rows may leave out fields.
 */
const examples = blocks("ts example")
  .flatMap((block) => block.trim().split("\n\n"))
  .map((text) => {
    const [, declaration, given, result] = /^(.+?)\n(?:\/\/ given (.+?)\n)?\/\/ → (.+)$/s.exec(text)!;
    return { declaration, given, result: result!.replaceAll(/^\/\//gm, "") };
  });

const module = `
  import { claim, col, defineQueries, type Params } from "@levada/client";
  import { avg, count, max, min, sum } from "@levada/client/aggregates";
  import { coalesce, divide, jsonNumber, minus, month, round } from "@levada/client/expressions";
  import { schema } from "./related.ts";
  export { schema };
  export const queries = defineQueries(schema, (q) => ({
    ${examples.map(({ declaration }, i) => `example${i}: ${declaration},`).join("\n")}
  }));
  export const cases = [
    ${examples.map(({ given, result }, i) => `[queries.example${i}${given ? `(${given})` : ""}, ${result}],`).join("\n")}
  ];`;

let rig: Rig, client: Client, cases: [Query, object | undefined][], folder: string;
const cleanUps: (() => Promise<void>)[] = [];
afterAll(async () => {
  for (const cleanUp of cleanUps.reverse()) await cleanUp();
});

beforeAll(async () => {
  const sql = blocks("sql").join("");
  const names = Array.from(sql.matchAll(/CREATE TABLE (\w+)/g), ([, name]) => name);
  const each = (value: object) => Object.fromEntries(names.map((name) => [name, value]));
  const config = { tables: each({}), text_order: "levada", rules: each({ read: true }), queries: {} };
  rig = await startRig({ sql, config });
  const scratch = await scratchFolder();
  cleanUps.push(rig.stop, scratch.remove);

  const files = { ...(await readExamples("queries.md")), "src/queries.ts": module };
  await writeFiles((folder = scratch.path), {
    ...files,
    "levada.json": JSON.stringify({ auth: { secret: "unused" }, ...config }),
  });
  await run(binary, ["generate", "--upstream", rig.upstream, "--out", "src/schema.ts"], { cwd: folder });
  await run(binary, ["apply", "--upstream", rig.upstream, "--from", "src/queries.ts"], { cwd: folder });

  const app = await import(`${folder}/src/queries.ts`);
  cases = app.cases;
  client = createClient({
    url: rig.addresses,
    schema: app.schema,
    user: 7,
    token: tokenFor(7),
    WebSocket,
    connectOnServer: true,
  });
  cleanUps.push(() => client.close());
});

test("the examples pass the compiler", () => checkTypes(folder));

test.for(examples.map(({ declaration }, i) => [declaration, i] as const))("%s", async ([, i]) => {
  const [query, result] = cases[i]!;
  await rig.caughtUp();
  expect({ result: await client.fetch(query) }).toMatchObject({ result });
});
