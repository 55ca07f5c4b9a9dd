/**
 * The writes that rules cannot express. Each runs in the browser at once, and then on the backend for real.
 * `tx` is under the user's rules. `tx.trusted` is not, so it comes only after a read that shows the user belongs.
 */
import { safeMutators, withArgs, type UserTransaction } from "@levada/client";
import { bigint, check, nullable, object, pipe, string } from "valibot";
import { newId, q, schema, type Schema } from "./schema.ts";

type Tx = UserTransaction<Schema>;

const [id, time] = [bigint(), string()];
const body = pipe(
  string(),
  check((text) => text.trim() !== "", "A comment cannot be empty."),
);

export const mutators = safeMutators(schema, {
  comment: withArgs(object({ id, issueId: id, body, at: time }), async (tx, { id, issueId, body, at }) => {
    const issue = await issueOf(tx, issueId);
    const me = BigInt(tx.claims.sub);
    const created_at = now(tx, at);
    await tx.trusted.insert("comment", {
      id,
      issue_id: issue.id,
      project_id: issue.project_id,
      author_id: me,
      body,
      created_at,
    });
    await tx.update("issue", { id: issue.id, updated_at: created_at });
    const watchers = issue.watchers.map((watcher) => watcher.person_id);
    if (!watchers.includes(me)) await tx.upsert("watcher", { issue_id: issue.id, person_id: me });
    await notify(tx, issue.id, [issue.assignee_id, ...watchers], id);
  }),

  assign: withArgs(object({ issueId: id, personId: nullable(id), at: time }), async (tx, { issueId, personId, at }) => {
    const issue = await issueOf(tx, issueId);
    if (tx.location === "server" && personId !== null && !(await roleOf(tx, personId, issue.project_id))) {
      throw new Error("That person is not in this project.");
    }
    await tx.trusted.update("issue", { id: issue.id, assignee_id: personId, updated_at: now(tx, at) });
    await notify(tx, issue.id, [personId]);
  }),

  deleteIssue: withArgs(object({ issueId: id }), async (tx, { issueId }) => {
    const issue = await issueOf(tx, issueId);
    for (const row of await tx.read(q.comment.where("issue_id", "=", issue.id)))
      await tx.trusted.delete("comment", row);
    for (const row of await tx.read(q.issue_label.where("issue_id", "=", issue.id)))
      await tx.trusted.delete("issue_label", row);
    for (const row of await tx.read(q.attachment.where("issue_id", "=", issue.id)))
      await tx.trusted.delete("attachment", row);
    for (const row of issue.watchers) await tx.trusted.delete("watcher", row);
    await tx.trusted.delete("issue", { id: issue.id });
  }),

  /** The device holds only the latest notifications. Any that come after `upTo` have not been seen, and stay unread. */
  readAll: withArgs(object({ upTo: time }), async (tx, { upTo }) => {
    for (const { id } of await tx.read(q.notification.where("read", "=", false).where("created_at", "<=", upTo)))
      await tx.update("notification", { id, read: true });
  }),

  setHeadline: withArgs(object({ projectId: id, headline: string() }), async (tx, { projectId, headline }) => {
    // The browser could tell as well, but then the demo would have no rejection to show.
    if (tx.location === "server" && (await roleOf(tx, BigInt(tx.claims.sub), projectId)) !== "admin") {
      throw new Error("Only an admin of the project can change its headline.");
    }
    await tx.trusted.update("project", { id: projectId, headline });
  }),
});

/** The read rule finds only an issue of the user's projects. */
async function issueOf(tx: Tx, id: bigint) {
  const issue = await tx.read(q.issue.where("id", "=", id).related("watchers").one());
  if (!issue) throw new Error("The issue was deleted, or you have left its project.");
  return issue;
}

async function roleOf(tx: Tx, person: bigint, project: bigint) {
  return (await tx.read(q.member.where("project_id", "=", project).where("person_id", "=", person).one()))?.role;
}

/** Other people's inboxes are never on this device, so there is nothing to guess. */
async function notify(tx: Tx, issue_id: bigint, people: (bigint | null)[], comment_id?: bigint) {
  if (tx.location === "client") return;
  const actor_id = BigInt(tx.claims.sub);
  for (const person_id of new Set(people)) {
    if (person_id === null || person_id === actor_id) continue;
    await tx.trusted.insert("notification", { id: newId(), person_id, issue_id, actor_id, comment_id });
  }
}

/** A device's clock will do for the guess, but is not to be trusted. */
const now = (tx: Tx, guess: string) => (tx.location === "server" ? new Date() : guess);
