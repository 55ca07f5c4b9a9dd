/** The handler works, and keeps a write whole, on a runtime that has nothing of Node but `AsyncLocalStorage`. */
import * as hooks from "node:async_hooks";
import { createContext, runInContext } from "node:vm";
import { build } from "esbuild";
import { expect, test } from "vitest";
import type * as Server from "../src/index.ts";

const bundle = build({
  entryPoints: [new URL("../dist/index.js", import.meta.url).pathname],
  platform: "browser",
  globalName: "server",
  bundle: true,
  external: ["node:async_hooks"],
  write: false,
});

test.each<[string, object]>([
  ["no process", {}],
  ["a process without events", { process: { env: {} } }],
])("a runtime with %s", async (_, globals) => {
  const require = () => ({ AsyncLocalStorage: hooks.AsyncLocalStorage });
  const web = { setTimeout, clearTimeout, performance, Response, TextEncoder, TextDecoder };
  const context = createContext({ ...web, require, ...globals });
  const { createMutatorHandler, sql, transaction } = runInContext(
    `${(await bundle).outputFiles[0]!.text}; server`,
    context,
  ) as typeof Server;
  const log: string[] = [];

  async function outcomeOf(it: (tx: { location: "server" }) => Promise<unknown>) {
    const query = async (sent: { text: string }) => {
      log.push(...((sent.text ?? sent).match(/^(INSERT \w+|SAVEPOINT|ROLLBACK TO)/g) ?? []));
      if (sent.text === "FAIL")
        throw Object.assign(runInContext("new Error()", context), { code: "22012", severity: "ERROR" });
      const row = { state: JSON.stringify(["", "UTF8", "app", "none", "3", "true", null]) };
      return { rows: String(sent).includes("AS state") ? [row] : [] };
    };
    const handler = createMutatorHandler({
      schema: {},
      mutators: { it: async (tx) => void (await it(tx)) },
      pool: { connect: async () => ({ query, release() {}, on() {}, off() {}, removeListener() {} }) } as never,
      secret: "s",
      isolation: "repeatable read",
      onError() {},
    });
    const body = JSON.stringify({ mutator: "it", client: "c", id: 1, ticket: "t", claims: {} });
    const init = { method: "POST", headers: { authorization: "Bearer s" }, body };
    return (await (await handler(new Request("http://backend/", init))).json()).outcome;
  }

  const beside = outcomeOf((tx) => {
    let open!: () => void;
    const opened = new Promise<void>((resolve) => (open = resolve));
    const failing = transaction(tx, async () => {
      open();
      await new Promise((resolve) => setTimeout(resolve));
      await sql(tx, "INSERT inside");
      throw new Error("skip it");
    });
    return Promise.all([failing.catch(() => {}), opened.then(() => sql(tx, "INSERT beside"))]);
  });
  expect([await beside, ...log]).toEqual(["done", "SAVEPOINT", "INSERT inside", "ROLLBACK TO", "INSERT beside"]);
  expect(await outcomeOf(async (tx) => void sql(tx, "FAIL"))).toBe("rejected");
});
