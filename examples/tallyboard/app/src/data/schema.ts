import { queries, withRelations, type Row } from "@levada/client";
import { schema as generated } from "./generated.ts";

/** Tallyboard's tables have no foreign keys, from which `levada generate` would have found these. */
export const schema = withRelations(generated, {
  person: { memberships: { table: "member", on: { person_id: "id" } } },
  project: {
    members: { table: "member", on: { project_id: "id" } },
    milestones: { table: "milestone", on: { project_id: "id" } },
  },
  member: { project: { table: "project", on: { id: "project_id" }, one: true } },
  issue: {
    project: { table: "project", on: { id: "project_id" }, one: true },
    assignee: { table: "person", on: { id: "assignee_id" }, one: true },
    creator: { table: "person", on: { id: "creator_id" }, one: true },
    labels: { table: "issue_label", on: { issue_id: "id" } },
    comments: { table: "comment", on: { issue_id: "id" } },
    watchers: { table: "watcher", on: { issue_id: "id" } },
  },
  issue_label: { label: { table: "label", on: { id: "label_id" }, one: true } },
  comment: {
    author: { table: "person", on: { id: "author_id" }, one: true },
    issue: { table: "issue", on: { id: "issue_id" }, one: true },
  },
  watcher: { person: { table: "person", on: { id: "person_id" }, one: true } },
  notification: { issue: { table: "issue", on: { id: "issue_id" }, one: true } },
});

export const q = queries(schema);

export type Schema = typeof schema;
export type Issue = Row<Schema, "issue">;
export type Person = Row<Schema, "person">;
export type Project = Row<Schema, "project">;

export const statuses = ["To do", "In progress", "In review", "Done"];
export const priorities = ["No priority", "Low", "Medium", "High", "Urgent"];

/** An id that a device can make while offline: random, and above all that Postgres hands out. */
export function newId(): bigint {
  return (1n << 52n) | (crypto.getRandomValues(new BigUint64Array(1))[0]! >> 12n);
}
