/** Plain row operations need no backend: the node checks them against the table's write rule. */
import { client, me, now } from "./client.ts";
import { newIssueId, type Issue } from "./schema.ts";

/** An edit that was made offline must not undo a later title or status. If it would, it is rejected, and the user decides. */
export function editIssue(id: bigint, change: Partial<Pick<Issue, "title" | "status" | "priority">>, seen?: Issue) {
  const ifUnchanged = (["title", "status"] as const).filter((column) => column in change);
  return client.update("issue", { id, ...change, updated_at: now() }, { ifUnchanged, seen });
}

export function assign(issueId: bigint, personId: bigint | null) {
  return client.mutate.assign({ issueId, personId, at: now().toISOString() });
}

export function createIssue(draft: Pick<Issue, "project_id" | "title" | "status" | "priority" | "assignee_id">) {
  const id = newIssueId();
  client.write((rows) => {
    rows.insert("issue", { id, creator_id: me, ...draft, assignee_id: null });
    rows.insert("watcher", { issue_id: id, person_id: me });
  });
  if (draft.assignee_id !== null) assign(id, draft.assignee_id); // which also tells that person
  return id;
}

/** No rule lets a client write a project, so this shows for a moment and is then taken back. */
export function tryForbiddenWrite() {
  return client.update("project", { id: 1, headline: "Everyone gets Friday off" });
}
