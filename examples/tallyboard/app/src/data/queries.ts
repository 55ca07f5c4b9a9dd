/** The queries that several parts of the screen share. Equal queries are synced and computed once. */
import type { Answer } from "@levada/client";
import { me } from "./client.ts";
import { q } from "./schema.ts";

export const header = q.project.where("id", "=", 1).one();

export const myProjects = q.member.where("person_id", "=", me).related("project");

export const inbox = q.notification.where("person_id", "=", me).orderBy("created_at", "desc").whereExists("issue");

export const unread = inbox.where("read", "=", false).limit(100);

/** Issues, with all that a card or a row shows of one. */
export const issues = q.issue
  .related("project")
  .related("assignee")
  .related("labels", (labels) => labels.related("label"));

export type ShownIssue = Answer<typeof issues>[number];

export const labelsOf = (project: bigint) => q.label.where("project_id", "=", project).orderBy("name");

/** The pattern for `ilike` that finds these very characters anywhere. */
export const containing = (text: string) => `%${text.replace(/[\\%_]/g, "\\$&")}%`;
