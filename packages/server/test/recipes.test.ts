/** The recipes of docs/recipes.md, in a project that levada init has made. */
import type { Schema } from "@levada/client";
import { startSandbox, type Sandbox } from "@levada/server/testing";
import { beforeAll, beforeEach, expect, test } from "vitest";
import { binary } from "../../testing/dev.ts";
import { checkTypes, initProject, writeFiles } from "../../testing/examples.ts";

let folder: string, sandbox: Sandbox<Schema>;
let queries: Record<"unpaid" | "revenue" | "topCustomers", (params: object) => never>;

beforeAll(async () => {
  const project = await initProject("recipes.md");
  await writeFiles((folder = project.path), project.files);
  const { schema } = await import(`${folder}/src/schema.ts`);
  ({ queries } = await import(`${folder}/src/queries.ts`));
  sandbox = await startSandbox({ schema, root: folder, binary });
  return () => sandbox.stop().finally(project.remove);
});

beforeEach(async () => {
  await sandbox.sql(`
    TRUNCATE org CASCADE;
    INSERT INTO org VALUES (1, 'Ours'), (2, 'Theirs');
    INSERT INTO member VALUES (1, 7), (2, 8);
    INSERT INTO customer VALUES (1, 1, 'Mill'), (2, 1, 'Bakery'), (3, 1, 'New'), (4, 2, 'Rival');
    INSERT INTO invoice VALUES (1, 1, 1, 10, 10, '2026-01-15Z'), (2, 1, 2, 30, 5, '2026-01-31 23:30Z'), (3, 2, 4, 99, 0, '2026-01-15Z')`);
});

test("the recipes pass the compiler", () => checkTypes(folder));

test("a member reaches only their own tenant, until they are removed", async () => {
  const member = sandbox.as({ sub: 7 });
  const invoice = { id: 9, total: 1, issued_at: "2026-01-01T00:00:00Z" };
  expect(await member.read("invoice")).toMatchObject([{ id: 1 }, { id: 2 }]);
  expect(await member.insert("invoice", { ...invoice, org_id: 2, customer_id: 4 } as never)).toBe("forbidden");
  expect(await member.insert("invoice", { ...invoice, org_id: 1, customer_id: 4 } as never)).toBe("constraint");
  expect(await member.update("invoice", { id: 1, org_id: 2, customer_id: 4 } as never)).not.toBe("saved");
  expect(await member.insert("invoice", { ...invoice, org_id: 1, customer_id: 1 } as never)).toBe("saved");
  await sandbox.sql("DELETE FROM member WHERE user_id = 7");
  expect(await member.read("invoice")).toEqual([]);
});

test("the dashboard has the tenant's totals, and none of another's", async () => {
  const member = sandbox.as({ sub: 7 });
  expect(await member.read(queries.unpaid({ org: 1 }))).toBe(1);
  expect(await member.read(queries.unpaid({ org: 2 }))).toBe(0);
  expect(await member.read(queries.revenue({ org: 1, zone: "Europe/Paris" }))).toEqual([
    { month: "2026-01-01", sum: "10" },
    { month: "2026-02-01", sum: "30" },
  ]);
  expect(await member.read(queries.topCustomers({ org: 1 }))).toMatchObject([
    { name: "Bakery", billed: "30" },
    { name: "Mill", billed: "10" },
    { name: "New", billed: null },
  ]);
});
