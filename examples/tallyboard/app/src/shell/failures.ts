/** Puts a write that has failed into the user's words, with any text that they typed. */
import type { FailedWrite } from "@levada/client";
import { priorities, statuses } from "../data/schema.ts";

type Fields = Record<string, string | undefined>;

const byMutator: Record<string, (args: Fields) => string> = {
  comment: ({ body }) => `Comment “${body}”`,
  setHeadline: ({ headline }) => `Headline “${headline}”`,
  assign: () => "A change of assignee",
  deleteIssue: () => "Deleting an issue",
  readAll: () => "Marking all as read",
};

function ofIssue({ title, status, priority }: Fields): string {
  if (title !== undefined) return `Title “${title}”`;
  return status === undefined ? `Priority “${priorities[Number(priority)]}”` : `Status “${statuses[Number(status)]}”`;
}

const byOperation: Record<string, (row: Fields) => string> = {
  "insert issue": ({ title }) => `New issue “${title}”`,
  "update issue": ofIssue,
  "update project": ({ headline }) => `Headline “${headline}”`,
  "insert attachment": ({ name }) => `File “${name}”`,
  "delete attachment": () => "Removing a file",
  "delete comment": () => "Deleting a comment",
  "upsert issue_label": () => "Adding a label",
  "delete issue_label": () => "Removing a label",
  "upsert watcher": () => "Watching an issue",
};

export function whatFailed({ mutator, args, ops }: FailedWrite): string {
  const op = Object(ops?.[0]);
  const verb = ["insert", "update", "upsert", "delete"].find((name) => name in op);
  return byMutator[mutator!]?.(args as Fields) ?? byOperation[`${verb} ${op[verb!]}`]?.(op.row) ?? "A change";
}

/** The issue that a write was about, unless it was to make that. */
export function issueOf({ args, ops }: FailedWrite): bigint | undefined {
  const { update, row } = Object(ops?.[0]);
  const id = Object(args).issueId ?? (update === "issue" ? row.id : row?.issue_id);
  return id === undefined ? undefined : BigInt(id);
}

const reasons: Fields = {
  not_found: "What it belongs to was deleted, or you have left its project.",
  forbidden: "You are not allowed to do that.",
  changed: "Somebody else has changed that meanwhile.",
  no_room: "This device has no room for it.",
};

/** The rule of a label, a watcher or a file fails once its issue is gone. */
export function whyFailed({ code, message, ops }: FailedWrite): string {
  const orphan = code === "forbidden" && Object(ops?.[0]).row?.issue_id;
  return reasons[orphan ? "not_found" : code] ?? message;
}
