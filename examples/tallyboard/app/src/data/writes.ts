/** Plain row operations need no backend: the node checks them against the table's write rule. */
import { client, me } from "./client.ts";
import { newId, type Issue } from "./schema.ts";

export function editIssue(id: bigint, change: Partial<Pick<Issue, "title" | "status" | "priority">>) {
  return client.update("issue", { id, ...change, updated_at: new Date() });
}

export function assign(issueId: bigint, personId: bigint | null) {
  return client.mutate.assign({ issueId, personId, at: new Date().toISOString() });
}

export function createIssue(draft: Pick<Issue, "project_id" | "title" | "status" | "priority" | "assignee_id">) {
  const id = newId();
  client.write((rows) => {
    rows.insert("issue", { id, creator_id: me, ...draft });
    rows.insert("watcher", { issue_id: id, person_id: me });
  });
  return id;
}

/** No rule lets a client write a project, so this shows for a moment and is then taken back. */
export function tryForbiddenWrite() {
  return client.update("project", { id: 1, headline: "Everyone gets Friday off" });
}
