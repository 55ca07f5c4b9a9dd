/** The handler works, and keeps a write whole, where Node's hooks are missing or do nothing. */
import { createContext, runInContext } from "node:vm";
import { build } from "esbuild";
import { expect, test } from "vitest";
import type * as Server from "../src/index.ts";

const bundle = build({
  entryPoints: [new URL("../dist/index.js", import.meta.url).pathname],
  platform: "browser",
  globalName: "server",
  bundle: true,
  write: false,
});

const idle = { enable: () => idle, disable: () => idle };
const withHooks = (createHook: () => unknown) => ({ process: { getBuiltinModule: () => ({ createHook }) } });

test.each<[string, object]>([
  ["no process", {}],
  ["no modules of Node's", { process: { env: {} } }],
  ["hooks that do nothing", withHooks(() => idle)],
  ["hooks that throw", withHooks(() => JSON.parse("not implemented"))],
])("a runtime with %s", async (_, globals) => {
  const context = createContext({ setTimeout, clearTimeout, Response, TextEncoder, TextDecoder, ...globals });
  const { createMutatorHandler, sql } = runInContext(
    `${(await bundle).outputFiles[0]!.text}; server`,
    context,
  ) as typeof Server;

  async function outcomeOf(it: (send: (text: string) => Promise<unknown>) => Promise<unknown>) {
    const query = async (sent: { text: string }) => {
      if (sent.text === "FAIL")
        throw Object.assign(runInContext("new Error()", context), { code: "22012", severity: "ERROR" });
      const row = { encoding: "UTF8", oldest: "3", login: "app", role: "none" };
      return { rows: String(sent).includes("AS login") ? [row] : [] };
    };
    const handler = createMutatorHandler({
      schema: {},
      mutators: { it: async (tx) => void (await it((text) => sql(tx, text))) },
      pool: { connect: async () => ({ query, release() {}, on() {}, off() {}, removeListener() {} }) } as never,
      secret: "s",
      isolation: "repeatable read",
      onError() {},
    });
    const body = JSON.stringify({ mutator: "it", client: "c", id: 1, ticket: "t", claims: {} });
    const init = { method: "POST", headers: { authorization: "Bearer s" }, body };
    return (await (await handler(new Request("http://backend/", init))).json()).outcome;
  }

  const undoingItsOwn = outcomeOf(async (send) => {
    for (const text of ["INSERT", "SAVEPOINT a", "INSERT", "ROLLBACK TO a"]) {
      await send(text);
      await new Promise((resolve) => setTimeout(resolve));
    }
  });
  expect(await undoingItsOwn).toBe("done");
  const undoingAnothers = outcomeOf((send) =>
    Promise.all([send("SAVEPOINT a").then(() => send("ROLLBACK TO a")), send("INSERT")]),
  );
  expect(await undoingAnothers).toBe("rejected");
  expect(await outcomeOf(async (send) => void send("FAIL"))).toBe("rejected");
});
