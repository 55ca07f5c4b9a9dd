/** A small tracker's schema, shared by the tests. */
import { defineMutators, defineSchema, queries, withRelations, withRequiredColumns } from "../src/index.ts";

const int8 = { kind: "int", name: "int8" } as const;
const text = { kind: "text", name: "text" } as const;

const generated = defineSchema({
  person: { key: ["id"], columns: { id: int8, name: text } },
  issue: {
    key: ["id"],
    columns: {
      id: int8,
      project_id: int8,
      assignee_id: { ...int8, nullable: true },
      status: { kind: "int", name: "int2", default: { value: 0 } },
      updated_at: { kind: "timestamp", name: "timestamptz", default: true },
      title: text,
    },
    relations: { assignee: { table: "person", on: { id: "assignee_id" }, one: true } },
  },
  comment: { key: ["id"], columns: { id: int8, issue_id: int8, author_id: int8, body: text } },
});

export const schema = withRelations(withRequiredColumns(generated, { issue: ["status"] }), {
  issue: {
    comments: { table: "comment", on: { issue_id: "id" } },
    commenters: { table: "person", on: { id: "author_id" }, via: { table: "comment", on: { issue_id: "id" } } },
  },
  comment: { author: { table: "person", on: { id: "author_id" }, one: true } },
});

export const q = queries(schema);

export const mutators = defineMutators(schema, {
  async advance(tx, { id }: { id: bigint }) {
    const issue = await tx.read(q.issue.where("id", "=", id).one());
    if (!issue) throw new Error("no such issue");
    await tx.update("issue", { id, status: issue.status + 1 });
  },
  async halfDone(tx, id: bigint) {
    await tx.update("issue", { id, title: "half done" });
    throw new Error("on purpose");
  },
  async stuck(tx, id: bigint) {
    await tx.update("issue", { id, title: "stuck" });
    await new Promise(() => {});
  },
});
