import { expect, expectTypeOf, test } from "vitest";
import { toWire } from "../src/query/names.ts";
import {
  claim,
  decodeArgs,
  defineRules,
  defineSchema,
  encodeArgs,
  queries,
  type Answer,
  type Client,
} from "../src/index.ts";
import { mutators, q, schema } from "./tracker.ts";

test("values travel as params, so that the text is the same for all", () => {
  const board = (project: bigint, statuses: number[]) =>
    toWire(schema, q.issue.where("project_id", "=", project).where("status", "in", statuses).related("assignee").ast);
  expect(board(1n, [0]).text).toBe(board(2n, [1, 2]).text);
  expect(board(2n ** 60n, [1, 2]).params).toBe('{"p0":"1152921504606846976","p1":[1,2]}');
  expect(board(1n, []).text).not.toContain('"one"');
});

test("rules are the configuration's JSON", () => {
  const rules = defineRules(schema, {
    person: { read: true },
    comment: { write: (c) => c.exists("author", (person) => person.where("id", "=", claim("sub"))) },
  });
  expect(JSON.parse(JSON.stringify(rules))).toEqual({
    person: { read: true },
    comment: { write: { exists: { from: "person", on: { id: "author_id" }, where: ["id", "=", { auth: "sub" }] } } },
  });
});

test("arguments keep their bigints", () => {
  const args = { id: 2n ** 62n, list: [1, "2", 3n] };
  expect(decodeArgs(JSON.parse(JSON.stringify(encodeArgs(args))))).toEqual(args);
});

test("undefined is not taken for NULL", () => {
  expect(() => q.issue.where("id", "=", undefined as never)).toThrow(/undefined/);
});

/** Checked by the compiler, and never run. */
export function typesOfNestedTests() {
  const id = { kind: "int", name: "int4" } as const;
  const columns = {
    id,
    sizes: { kind: "array", name: "_int4", elem: id },
    meta: { kind: "json", name: "jsonb" },
  } as const;
  const { post } = queries(defineSchema({ post: { key: ["id"], columns } }));
  post.where("sizes", "contains", [1]).where("meta", "overlaps", ["a", 1]).where(["meta", "by", "id"], ">", 3);
  // @ts-expect-error: the elements are numbers
  post.where("sizes", "overlaps", ["1"]);
  // @ts-expect-error: a number has no elements
  post.where("id", "contains", [1]);
  // @ts-expect-error: only a jsonb column has paths
  post.where(["sizes", "0"], "=", 1);
  // @ts-expect-error: a part is compared with a scalar
  post.where(["meta", "by"], "=", { id: 1 });
}

/** Checked by the compiler, and never run. */
export function types(client: Client<typeof schema, typeof mutators>) {
  const page = q.issue
    .related("assignee")
    .related("comments", (c) => c.related("author").limit(5))
    .one();
  type Page = NonNullable<Answer<typeof page>>;
  type Person = { readonly id: bigint; readonly name: string };
  expectTypeOf<undefined>().toExtend<Answer<typeof page>>();
  expectTypeOf<Page["assignee_id"]>().toEqualTypeOf<bigint | null | undefined>();
  expectTypeOf<Page["status"]>().toEqualTypeOf<number>();
  expectTypeOf<Page["assignee"]>().toEqualTypeOf<Person | undefined>();
  expectTypeOf<Page["comments"][number]["author"]>().toEqualTypeOf<Person | undefined>();
  expectTypeOf(client.watch(q.person).current.data).toEqualTypeOf<readonly Person[]>();
  expectTypeOf(client.pages(q.person.limit(9)).current.data).toEqualTypeOf<readonly Person[]>();

  client.insert("issue", { id: 1, project_id: 2n, title: "", status: 0, updated_at: new Date() });
  client.mutate.advance({ id: 1n });
  // @ts-expect-error the title has no default
  client.insert("issue", { id: 1, project_id: 2n, status: 0 });
  // @ts-expect-error an update names the key
  client.update("issue", { title: "" });
  // @ts-expect-error the argument is a bigint
  client.mutate.advance({ id: "1" });
  // @ts-expect-error no such column
  q.issue.where("name", "=", "");
  // @ts-expect-error nothing equals NULL
  q.issue.where("assignee_id", "=", null);
  // @ts-expect-error like needs text
  q.issue.where("status", "like", "1%");
  q.issue.where(["title"], "search", "").where((c) => c.not(c.test("title", "search", "")));
  // @ts-expect-error a search needs text columns
  q.issue.where(["title", "status"], "search", "");
  // @ts-expect-error a search needs a text
  q.issue.where("title", "search", 1);
  // @ts-expect-error no such relation
  q.person.related("comments");
}

// JSON would leave such a rule out, and a family without a rule hides nothing.
test("a rule that returns nothing is refused", () => {
  const read = (() => {}) as never;
  expect(() => defineRules(schema, { issue: { read: true, families: [{ columns: ["title"], read }] } })).toThrow(
    "a rule of issue returns no condition",
  );
});
