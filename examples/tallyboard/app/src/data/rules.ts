/** Who may read and write each table. What has no rule is denied. No page imports this file: nodes enforce it. */
import { claim, defineRules, type ConditionAst, type Conditions } from "@levada/client";
import { schema, type Schema } from "./schema.ts";

const me = claim("sub");

type WithMembers = "project" | "member" | "label" | "milestone" | "issue" | "comment";

/** The user is a member of the row's project. Each of these tables has the same relation `members`. */
const inProject = <T extends WithMembers>(c: Conditions<Schema, T>): ConditionAst =>
  (c as Conditions<Schema, "issue">).exists("members", (members) => members.where("person_id", "=", me));

const ofMyIssue = <T extends "issue_label" | "watcher" | "attachment">(c: Conditions<Schema, T>): ConditionAst =>
  (c as Conditions<Schema, "watcher">).exists("issue", (issue) => issue.where(inProject));

export const rules = defineRules(schema, {
  person: { read: true, update: { before: (c) => c.test("id", "=", me), columns: ["name", "avatar"] } },
  project: { read: (c) => c.or(c.test("public", "=", true), inProject(c)) },
  member: { read: inProject },
  label: { read: inProject },
  milestone: { read: inProject },
  issue: {
    read: inProject,
    room: true,
    insert: {
      after: (c) =>
        c.and(
          c.test("creator_id", "=", me),
          inProject(c),
          c.or(c.test("assignee_id", "is", null), c.exists("assignee_membership")),
        ),
      columns: ["project_id", "creator_id", "assignee_id", "title", "status", "priority"],
    },
    update: { before: inProject, columns: ["title", "status", "priority", "updated_at"] },
  },
  issue_label: { read: ofMyIssue, write: ofMyIssue, insert: { columns: [] }, update: false },
  comment: { read: inProject, delete: (c) => c.and(c.test("author_id", "=", me), inProject(c)) },
  watcher: {
    read: ofMyIssue,
    write: (c) => c.and(c.test("person_id", "=", me), ofMyIssue(c)),
    insert: { columns: [] },
    update: false,
  },
  attachment: {
    read: ofMyIssue,
    write: (c) => c.and(c.test("author_id", "=", me), ofMyIssue(c)),
    insert: { columns: ["issue_id", "author_id", "created_at", "file", "name", "type"] },
    update: false,
  },
  notification: {
    read: (c) => c.test("person_id", "=", me),
    update: { before: (c) => c.test("person_id", "=", me), columns: ["read"] },
  },
});
