import { queries, withRelations, withRequiredColumns, type Row } from "@levada/client";
import { schema as generated } from "./generated.ts";

/** From a row with a `project_id` to the members of that project. */
const members = { table: "member", on: { project_id: "project_id" } } as const;
const issue = { table: "issue", on: { id: "issue_id" }, one: true } as const;

/** Each new issue is given these, so they are never undefined while it is pending. */
const tables = withRequiredColumns(generated, { issue: ["status", "priority", "assignee_id"] });

/** Tallyboard's tables have no foreign keys, from which `levada generate` would have found these. */
export const schema = withRelations(tables, {
  person: { memberships: { table: "member", on: { person_id: "id" } } },
  project: {
    members: { table: "member", on: { project_id: "id" } },
    milestones: { table: "milestone", on: { project_id: "id" } },
  },
  label: { members },
  milestone: { members },
  member: {
    members,
    project: { table: "project", on: { id: "project_id" }, one: true },
    person: { table: "person", on: { id: "person_id" }, one: true },
    assigned: { table: "issue", on: { project_id: "project_id", assignee_id: "person_id" } },
  },
  issue: {
    members,
    assignee_membership: { table: "member", on: { project_id: "project_id", person_id: "assignee_id" }, one: true },
    project: { table: "project", on: { id: "project_id" }, one: true },
    assignee: { table: "person", on: { id: "assignee_id" }, one: true },
    creator: { table: "person", on: { id: "creator_id" }, one: true },
    labels: { table: "issue_label", on: { issue_id: "id" } },
    comments: { table: "comment", on: { issue_id: "id" } },
    watchers: { table: "watcher", on: { issue_id: "id" } },
  },
  issue_label: { issue, label: { table: "label", on: { id: "label_id" }, one: true } },
  comment: {
    author: { table: "person", on: { id: "author_id" }, one: true },
    issue,
    members,
  },
  watcher: { issue, person: { table: "person", on: { id: "person_id" }, one: true } },
  notification: {
    issue,
    actor: { table: "person", on: { id: "actor_id" }, one: true },
    comment: { table: "comment", on: { id: "comment_id" }, one: true },
  },
  attachment: { issue },
});

/** For mutators, which may read anything. Components open the queries of queries.ts. */
export const q = queries(schema);

export type Schema = typeof schema;
export type Issue = Row<Schema, "issue">;
export type Person = Row<Schema, "person">;
export type Project = Row<Schema, "project">;

export const statuses = ["To do", "In progress", "In review", "Done"];
export const priorities = ["No priority", "Low", "Medium", "High", "Urgent"];

export const isPicture = (type: string) => /^image\/(png|jpeg|gif|webp|avif)$/.test(type);

/** People read and type an issue's id, so it has only eight digits. If two devices ever draw the same, the second is rejected. */
export const newIssueId = () => 50_000_000n + (newId() % 50_000_000n);

/** An id that a device can make while offline: random, and above all that Postgres hands out. */
export function newId(): bigint {
  return (1n << 52n) | (crypto.getRandomValues(new BigUint64Array(1))[0]! >> 12n);
}
