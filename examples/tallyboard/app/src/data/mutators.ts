/** The writes that rules cannot express. Each runs in the browser at once, and then on the backend for real. */
import { claim, defineMutators, type Transaction } from "@levada/client";
import { newId, q, schema, type Schema } from "./schema.ts";

type Tx = Transaction<Schema>;

export const mutators = defineMutators(schema, {
  async comment(tx, { id, issueId, body, at }: { id: bigint; issueId: bigint; body: string; at: string }) {
    if (!body.trim()) throw new Error("A comment cannot be empty.");
    const issue = await ownIssue(tx, issueId);
    const me = BigInt(tx.claims.sub);
    const created_at = now(tx, at);
    await tx.insert("comment", {
      id,
      issue_id: issue.id,
      project_id: issue.project_id,
      author_id: me,
      body,
      created_at,
    });
    await tx.update("issue", { id: issue.id, updated_at: created_at });
    await tx.upsert("watcher", { issue_id: issue.id, person_id: me });
    await notify(tx, issue.id, [issue.assignee_id, ...issue.watchers.map((watcher) => watcher.person_id)]);
  },

  async assign(tx, { issueId, personId, at }: { issueId: bigint; personId: bigint | null; at: string }) {
    const issue = await ownIssue(tx, issueId);
    if (tx.location === "server" && personId !== null && !(await roleOf(tx, personId, issue.project_id))) {
      throw new Error("That person is not in this project.");
    }
    await tx.update("issue", { id: issue.id, assignee_id: personId, updated_at: now(tx, at) });
    await notify(tx, issue.id, [personId]);
  },

  async deleteIssue(tx, { issueId }: { issueId: bigint }) {
    const issue = await ownIssue(tx, issueId);
    for (const row of await tx.read(q.comment.where("issue_id", "=", issue.id))) await tx.delete("comment", row);
    for (const row of await tx.read(q.issue_label.where("issue_id", "=", issue.id)))
      await tx.delete("issue_label", row);
    for (const row of issue.watchers) await tx.delete("watcher", row);
    await tx.delete("issue", { id: issue.id });
  },

  /** The device holds only the latest notifications. Any that come after `upTo` have not been seen, and stay unread. */
  async readAll(tx, { upTo }: { upTo: string }) {
    const unread = q.notification.where("person_id", "=", claim("sub")).where("read", "=", false);
    for (const { id } of await tx.read(unread.where("created_at", "<=", upTo)))
      await tx.update("notification", { id, read: true });
  },

  async setHeadline(tx, { projectId, headline }: { projectId: bigint; headline: string }) {
    // The browser could tell as well, but then the demo would have no rejection to show.
    if (tx.location === "server" && (await roleOf(tx, BigInt(tx.claims.sub), projectId)) !== "admin") {
      throw new Error("Only an admin of the project can change its headline.");
    }
    await tx.update("project", { id: projectId, headline });
  },
});

/** No rule guards a mutator, so each begins by checking that the user belongs. */
async function ownIssue(tx: Tx, id: bigint) {
  const issue = await tx.read(
    q.issue
      .where("id", "=", id)
      .whereExists("project", (project) =>
        project.whereExists("members", (m) => m.where("person_id", "=", claim("sub"))),
      )
      .related("watchers")
      .one(),
  );
  if (!issue) throw new Error("The issue was deleted, or you have left its project.");
  return issue;
}

async function roleOf(tx: Tx, person: bigint, project: bigint) {
  return (await tx.read(q.member.where("project_id", "=", project).where("person_id", "=", person).one()))?.role;
}

/** Other people's inboxes are never on this device, so there is nothing to guess. */
async function notify(tx: Tx, issue_id: bigint, people: (bigint | null)[]) {
  if (tx.location === "client") return;
  for (const person_id of new Set(people)) {
    if (person_id === null || person_id === BigInt(tx.claims.sub)) continue;
    await tx.insert("notification", { id: newId(), person_id, issue_id });
  }
}

/** A device's clock will do for the guess, but is not to be trusted. */
const now = (tx: Tx, guess: string) => (tx.location === "server" ? new Date() : guess);
