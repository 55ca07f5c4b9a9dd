/** Declared queries, from TypeScript through `levada apply` to a node that refuses all others. */
import { execFileSync } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import { fileURLToPath } from "node:url";
import { afterAll, beforeAll, beforeEach, expect, expectTypeOf, onTestFinished, test } from "vitest";
import { computed, reactive } from "vue";
import WebSocket from "ws";
import { binary } from "../../testing/dev.ts";
import { createClient, defineQueries, type Client, type Params, type Row } from "../src/index.ts";
import { queries } from "./declared.ts";
import { someIssues, startRig, tokenFor, type Rig } from "./rig.ts";
import { q, schema } from "./tracker.ts";

let rig: Rig, client: Client<typeof schema>;

const module = fileURLToPath(new URL("declared.ts", import.meta.url));
const levada = (...args: string[]) => execFileSync(binary, args, { cwd: rig.files, stdio: "pipe" }).toString();

beforeAll(async () => {
  rig = await startRig({ sql: `${someIssues} UPDATE issue SET assignee_id = NULL WHERE id % 4 = 0`, queries: {} });
  levada("apply", "--upstream", rig.upstream, "--from", module);
  client = createClient({ url: rig.addresses, schema, user: 1, token: tokenFor(1), WebSocket, connectOnServer: true });
});

beforeEach(() => rig.caughtUp());

afterAll(async () => {
  await client?.close();
  await rig?.stop();
});

const idsOf = (rows: readonly { id: bigint }[]) => rows.map(({ id }) => String(id));

test.each([
  [{}, "true ORDER BY updated_at DESC"],
  [{ sort: "assignee" }, "true ORDER BY assignee_id"],
  [{ sort: "assigneeDown", statuses: [0, 1] }, "status IN (0, 1) ORDER BY assignee_id DESC"],
  [{ sort: "unassignedFirst" }, "true ORDER BY assignee_id NULLS FIRST"],
  [{ sort: "unassignedLast" }, "true ORDER BY assignee_id DESC NULLS LAST"],
  [{ sort: "name" }, "true ORDER BY (SELECT name FROM person WHERE id = assignee_id) DESC"],
  [{ search: "%1%" }, "(title ILIKE '%1%' OR title = '%1%') ORDER BY updated_at DESC"],
] as const)("one declaration serves every page of %j", async (values, sql) => {
  const pages = client.pages(queries.issues({ project: 2n, ...values }));
  const stop = pages.subscribe(() => pages.loadMore());
  await expect.poll(() => pages.current).toMatchObject({ status: "complete", hasMore: false });
  expect(idsOf(pages.current.data)).toEqual(await rig.sql(`SELECT id FROM issue WHERE project_id = 2 AND ${sql}, id`));
  stop();
});

test("a many-to-many relation hides its junction, and shows a pending write to that", async () => {
  await rig.sql("INSERT INTO comment VALUES (1, 100, 3, ''), (2, 100, 3, '')");
  const live = client.watch(queries.commenters({ issue: 100n }));
  onTestFinished(live.subscribe(() => {}));
  expectTypeOf(live.current.data?.commenters).toEqualTypeOf<readonly Row<typeof schema, "person">[] | undefined>();
  const names = () => live.current.data?.commenters.map(({ name }) => name);
  await expect.poll(names).toEqual(["person 3"]);
  await client.fetch(queries.me);
  void client.insert("comment", { id: 3, issue_id: 100, author_id: 1, body: "" });
  expect(names()).toEqual(["person 3", "person 1"]);
  await rig.sql("INSERT INTO comment VALUES (4, 100, 5, '')");
  await expect.poll(names).toEqual(["person 5", "person 3"]);
});

test("an undeclared query fails alone", async () => {
  const [whole, longList, me] = await Promise.allSettled([
    client.fetch(q.issue),
    client.fetch(queries.issues({ project: 2n, statuses: [0, 1, 2, 3] })),
    client.fetch(queries.me),
  ]);
  expect([whole, longList]).toMatchObject([{ reason: { code: "undeclared" } }, { reason: { code: "undeclared" } }]);
  expect(me).toEqual({ status: "fulfilled", value: { id: 1n, name: "person 1" } });
});

test("a local query needs no declaration, and follows the rows that others bring", async () => {
  const local = client.watch(q.issue.where("project_id", "=", 3).orderBy("id").local());
  const stop = local.subscribe(() => {});
  expect(local.current).toEqual({ status: "local", data: [] });
  await client.fetch(queries.issues({ project: 3n }));
  expect(local.current.status).toBe("local");
  expect(idsOf(local.current.data)).toEqual(["326", "327", "328", "329"]);
  stop();
});

test("a signed-out client reads public tables, and cannot write", async () => {
  const { upstream, addresses } = rig;
  const config = JSON.parse(readFileSync(`${rig.files}/levada.json`, "utf8"));
  config.rules.issue.public = true;
  writeFileSync(`${rig.files}/levada.json`, JSON.stringify(config));
  levada("apply", "--upstream", upstream);
  await rig.caughtUp();

  const visitor = createClient({ url: addresses, schema, user: null, WebSocket, connectOnServer: true });
  onTestFinished(() => visitor.close());
  const issues = await visitor.fetch(queries.issues({ project: 2n }));
  expect(idsOf(issues)).toEqual(["229", "228", "227", "226"]);
  expect(issues.filter(({ assignee }) => assignee)).toEqual([]);
  expect(await visitor.fetch(queries.me)).toBeUndefined();
  expect(await visitor.update("issue", { id: 229, title: "" }).outcome).toMatchObject({ code: "forbidden" });
});

test("levada declare keeps the rest of the file, and says when it is out of date", () => {
  const file = `${rig.files}/other.json`;
  writeFileSync(file, '{"grace_s":  1,\n "queries": {"old": {}}, "rules": {}}');
  expect(() => levada("declare", module, "--config", file, "--check")).toThrow("without --check");
  levada("declare", module, "--config", file);
  levada("declare", module, "--config", file, "--check");
  const text = readFileSync(file, "utf8");
  expect(text).toMatch(/^\{"grace_s": {2}1,\n "queries": .*, "rules": \{\}\}$/s);
  expect(Object.keys(JSON.parse(text).queries)).toEqual(["commenters", "issues", "me"]);
  writeFileSync(file, JSON.stringify(JSON.parse(text), null, 4)); // as a formatter would
  levada("declare", module, "--config", file, "--check");
  expect(() => levada("declare", module, module, "--config", file)).toThrow("also in an earlier module");
});

test("a missing value is not taken for NULL", () => {
  expect(() => queries.issues({} as never)).toThrow("needs a value for project");
});

/** Checked by the compiler, and never run. */
export function types() {
  expectTypeOf(client.watch(queries.me).current.data).toEqualTypeOf<
    { readonly id: bigint; readonly name: string } | undefined
  >();
  // @ts-expect-error -- the project is missing
  queries.issues({ search: "" });
  // @ts-expect-error -- there is no such order
  queries.issues({ project: 1n, sort: "title" });
  defineQueries(schema, (q) => ({
    // @ts-expect-error -- a param that may be left out needs whereGiven
    optional: (p: Params<{ id?: bigint }>) => q.issue.where("id", "=", p.id),
    // @ts-expect-error -- the param is not of the column's type
    mistyped: (p: Params<{ id: string }>) => q.issue.where("id", "=", p.id),
    // @ts-expect-error -- an order is missing
    unsorted: (p: Params<{ sort: "a" | "b" }>) => q.issue.orderByChoice(p.sort, { a: [] }),
  }));
}

test("a query follows a filter that a reactive object did not have at first", () => {
  const { issues } = defineQueries(schema, (q) => ({
    issues: (p: Params<{ title?: string }>) => q.issue.whereGiven("title", "=", p.title),
  }));
  const filters = reactive<{ title?: string }>({});
  const query = computed(() => issues(filters));
  expect(query.value.ast).toEqual(issues().ast);
  filters.title = "Fix the roof";
  expect(query.value.ast).toEqual(issues({ title: "Fix the roof" }).ast);
});
