/** Follows docs/releases.md with the guide's app. */
import { readFile } from "node:fs/promises";
import { dirname } from "node:path";
import { createClient } from "@levada/client";
import { expect, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";
import { tokenFor } from "../client/test/rig.ts";
import { binary, run } from "./dev.ts";
import { checkTypes, projectOf, scratchFolder, startTodos, todoApp, writeFiles } from "./examples.ts";

const declaring = (column: string) => `import { defineQueries } from "@levada/client";
  import { schema } from "./schema.ts";
  export const queries = defineQueries(schema, (q) => ({ todos: q.todo.orderBy("${column}").limit(9) }));`;

test("an app goes on through a release that renames its query's column", async () => {
  const [rig, { path, remove }] = await Promise.all([startTodos({ declared: true }), scratchFolder()]);
  onTestFinished(() => Promise.all([rig.stop(), remove()]).then(() => {}));
  const config = await readFile(`${todoApp}levada.json`, "utf8");
  const files = { ...(await projectOf("releases.md")), "levada.json": config, "src/queries.ts": declaring("title") };
  await writeFiles(path, files);
  await checkTypes(path, { jsx: "react-jsx" });
  const env = { ...process.env, PATH: `${dirname(binary)}:${process.env.PATH}`, DATABASE_URL: rig.upstream };
  const release = () => run("sh", ["release.sh"], { cwd: path, env: { ...env, LAST_DAY: "2099-06-30" } });
  await release();
  await rig.caughtUp();

  const [{ schema }, { queries }] = [await import(`${path}/src/schema.ts`), await import(`${path}/src/queries.ts`)];
  const options = { url: rig.addresses, user: "1", token: tokenFor(1), WebSocket, connectOnServer: true };
  const client: any = createClient({ ...options, schema });
  onTestFinished(() => client.close());
  const [{ id }] = await client.fetch(queries.todos);
  client.setOffline(true);
  const write = client.update("todo", { id, title: "A new title" });

  await rig.sql("ALTER TABLE todo RENAME title TO summary");
  const renamed = (text: string) => text.replaceAll(/\btitle\b/g, "summary");
  await writeFiles(path, Object.fromEntries(Object.entries(files).map(([name, text]) => [name, renamed(text)])));
  expect(await release()).toContain("the former todos until 2099-06-30");
  client.setOffline(false);
  expect(await write.outcome).toEqual({ status: "saved" });
  expect((await client.fetch(queries.todos))[0]).toMatchObject({ id, title: "A new title" });
  expect(client.status.current.outdated).toBeUndefined();
});
