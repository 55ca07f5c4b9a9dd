/** Runs the patterns of docs/permissions.md, as they are written there. */
import { execFileSync } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import { afterAll, beforeAll, beforeEach, expect, onTestFinished, test } from "vitest";
import WebSocket from "ws";
import { binary, root } from "../../testing/dev.ts";
import { checkTypes, scratchFolder } from "../../testing/examples.ts";
import { createClient, queries, type Schema } from "../src/index.ts";
import { startRig, tokenFor, type Rig } from "./rig.ts";

const page = readFileSync(`${root}docs/permissions.md`, "utf8");
const blocks = (language: string) =>
  [...page.matchAll(new RegExp("```" + language + "\n(.*?)```", "gs"))].map(([, text]) => text!);

const rows = `
  INSERT INTO account (id) VALUES (1), (2), (3);
  INSERT INTO note VALUES (1, 1), (2, 2);
  INSERT INTO team VALUES (1), (2);
  INSERT INTO membership VALUES (1, 1, 'owner'), (1, 2, 'member'), (2, 3, 'owner');
  INSERT INTO doc (id, team_id) VALUES (1, 1), (2, 2), (3, 2);
  INSERT INTO share VALUES (2, 2);
  INSERT INTO invoice VALUES (1, 'acme'), (2, 'other');
  INSERT INTO post VALUES (1, 1, true), (2, 1, false);
  INSERT INTO employee VALUES (1, 'Ann', 100), (2, 'Bob', 200);`;

let rig: Rig, folder: Awaited<ReturnType<typeof scratchFolder>>, schema: Schema;

beforeAll(async () => {
  const [sql] = blocks("sql");
  const tables = Object.fromEntries([...sql!.matchAll(/TABLE (\w+)/g)].map(([, name]) => [name, {}]));
  rig = await startRig({ sql: sql + rows, config: { tables: { ...tables, person: {} }, rules: {} } });
  folder = await scratchFolder();
  const [frame, ...patterns] = blocks("ts");
  writeFileSync(`${folder.path}/rules.ts`, frame!.replace("// the patterns below go here", patterns.join("")));
  const levada = (...args: string[]) => execFileSync(binary, [...args, "--upstream", rig.upstream], { cwd: rig.files });
  levada("generate", "--out", `${folder.path}/schema.ts`);
  levada("apply", "--from", `${folder.path}/rules.ts`);
  levada("generate", "--out", `${folder.path}/schema.ts`); // which now knows the columns that a rule hides
  ({ schema } = await import(`${folder.path}/schema.ts`));
});

beforeEach(() => rig.caughtUp());

afterAll(async () => {
  await folder?.remove();
  await rig?.stop();
});

function signIn(user: number | null, claims = {}) {
  const identity = user === null ? { user } : { user, token: tokenFor(user, claims) };
  const client = createClient({ url: rig.addresses, schema, ...identity, WebSocket, connectOnServer: true });
  onTestFinished(() => client.close());
  return {
    reads: async (table: string, column = "id") =>
      (await client.fetch(queries(schema)[table]!)).map((row) => (row as Record<string, unknown>)[column]),
    /** Gives "saved", or the code of the rejection. */
    async tries(verb: "insert" | "update" | "delete", table: string, row: object) {
      const outcome = await client[verb](table, row as never).outcome;
      return "code" in outcome ? outcome.code : "saved";
    },
  };
}

test("the patterns have the types of the generated schema", () => checkTypes(folder.path));

test("a user has their own notes, and their own name", async () => {
  const { reads, tries } = signIn(1);
  expect(await reads("note")).toEqual([1]);
  expect(await tries("insert", "note", { id: 3, account_id: 1, body: "mine" })).toBe("saved");
  expect(await tries("insert", "note", { id: 4, account_id: 2 })).toBe("forbidden");
  expect(await tries("update", "account", { id: 1, name: "Ann" })).toBe("saved");
  expect(await tries("update", "account", { id: 2, name: "Ann" })).toBe("forbidden");
  expect(await tries("update", "account", { id: 1, is_admin: true })).toBe("forbidden");
});

test("only an owner manages a team", async () => {
  const [owner, member] = [signIn(1), signIn(2)];
  expect(await member.reads("team")).toEqual([1]);
  expect(await member.reads("membership", "account_id")).toEqual([1, 2]);
  expect(await member.tries("update", "membership", { team_id: 1, account_id: 2, role: "owner" })).toBe("forbidden");
  expect(await owner.tries("insert", "membership", { team_id: 2, account_id: 1, role: "owner" })).toBe("forbidden");
  expect(await owner.tries("insert", "membership", { team_id: 1, account_id: 3, role: "member" })).toBe("saved");
});

test("a document is shared for reading, and stays locked", async () => {
  const { reads, tries } = signIn(2);
  expect(await reads("doc")).toEqual([1, 2]);
  expect(await tries("update", "doc", { id: 2, title: "shared" })).toBe("forbidden");
  expect(await tries("update", "doc", { id: 1, locked: true })).toBe("saved");
  expect(await tries("update", "doc", { id: 1, locked: false })).toBe("forbidden");
});

test("claims name a tenant and a role", async () => {
  const pay = ["update", "invoice", { id: 1, paid: true }] as const;
  expect(await signIn(1).reads("invoice")).toEqual([]);
  expect(await signIn(1, { tenant: "acme" }).reads("invoice")).toEqual([1]);
  expect(await signIn(1, { role: "support" }).reads("invoice")).toEqual([1, 2]);
  expect(await signIn(1, { tenant: "acme" }).tries(...pay)).toBe("forbidden");
  expect(await signIn(1, { tenant: "acme", role: "billing" }).tries(...pay)).toBe("saved");
});

test("a salary is for its employee and for the payroll", async () => {
  expect(schema["employee"]!.columns["salary"]).toMatchObject({ guarded: true });
  expect(await signIn(1).reads("employee", "salary")).toEqual([100, undefined]);
  expect(await signIn(3, { role: "payroll" }).reads("employee", "salary")).toEqual([100, 200]);
});

test("a visitor reads only published posts", async () => {
  expect(await signIn(null).reads("post")).toEqual([1]);
  expect(await signIn(null).reads("account")).toEqual([]);
  expect(await signIn(1).reads("post")).toEqual([1, 2]);
});
