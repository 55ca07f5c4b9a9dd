/** Tells the app's developer of whatever went wrong, together with what to do about it. */
import type { ClientOptions, Live, Problem, Status } from "./api.ts";
import type { Schema } from "./query/schema.ts";

declare const process: { env: { NODE_ENV?: string } };

/** By code. A problem that is not listed says what to do in its own message. docs/errors.md has the long form. */
const remedies: Readonly<Record<string, string>> = {
  bad_query: "Correct the query. After a migration, run levada generate again.",
  undeclared: "Declare it with defineQueries, and run levada apply.",
  migrating: "It completes by itself when the migration is done; see levada status.",
  over_budget: "Run levada explain on the query, and follow its advice.",
  overloaded: "The client tries again by itself. If this lasts, see levada status, or add nodes.",
  internal: "This is a bug in Levada. Please report it, with the node's log.",
  too_large: "Split it into smaller ones.",
  forbidden: "If this user should be able to, change the table's write rule, or its room rule.",
  not_found: "The row is gone, or the table's rules hide it from this user.",
  changed:
    "It waits in client.keptWrites. Show the user the row as it is now, and offer to retry anyway or to discard.",
  constraint: "Check the value in the app before you write it.",
  bad_write: "Correct the write. After a migration, run levada generate again.",
  late_operation: "None of its operations was saved.",
  missing_id:
    "See whether the write that was to make that row failed. If the row is there, use the id that a query shows.",
  mutator: "Your mutator threw. If it was not meant to, see your backend's log.",
  no_guess:
    "It is still sent. On the device, tx.read finds only the rows of open queries: preload those that it needs.",
  gave_up: "The node's log has the cause. Mend that, and make the write again.",
  client_expired: "Check whether the write took effect, and make it again if not.",
  held: "It waits in client.keptWrites. Offer the user to retry or discard it.",
  restored: "Check whether the write took effect, and make it again if not.",
  storage: "Rows are synced again by themselves. Check any write whose outcome is unknown.",
  closed: "Make a new client.",
  logged_out: "Make a new client.",
  unauthorized: "Check your token function, and compare its tokens with auth in levada.json.",
  no_token: "Check your token function.",
  wrong_user: "Give createClient the token's sub as user, and make a new client when the user changes.",
  replaced: "Two clients use copies of one storage. Give each its own.",
  old_protocol: "Upgrade the client or the nodes, whichever is older.",
  old_schema: "Run levada generate again, and ship the new app.",
};

/** Bundlers replace the variable, and so leave the remedies out of a production build. */
export function remedyFor({ code }: Problem): string | undefined {
  try {
    return process.env.NODE_ENV === "production" ? undefined : remedies[code];
  } catch {
    return undefined; // the page loads this module with no bundler
  }
}

/** `what` begins a sentence, as in "a query of todo was refused". `subject` helps to find it, and holds no user's values. */
export type Report = (what: string, problem: Problem, subject?: string) => void;

export function reporter(log: ClientOptions<Schema>["log"] = (message) => console.warn(message)): Report {
  return (what, problem, subject) => {
    const lines = [
      `levada: ${what} (${problem.code}): ${problem.message}`,
      remedyFor(problem),
      subject?.slice(0, 1000),
    ];
    // The app's function must not run, or throw, in the middle of the client's work.
    queueMicrotask(() => log(lines.filter(Boolean).join("\n"), problem));
  };
}

const intended = ["closed", "logged_out", "on_server"];

/** Reports each problem once, when it begins. A lost connection is not one: the client mends that by itself. */
export function reportStatus(status: Live<Status>, report: Report): void {
  const reported = new Map<string, string | undefined>();
  function note(what: string, problem: Problem | undefined): void {
    if (problem && problem.code !== reported.get(what)) report(what, problem);
    reported.set(what, problem?.code);
  }
  status.subscribe(({ connection, error, storageError, outdated }) => {
    const stuck =
      error &&
      (connection === "stopped" ? !intended.includes(error.code) : /^(unauthorized|no_token)$/.test(error.code));
    note("the client cannot connect", stuck ? error : undefined);
    note("storage failed", storageError);
    note("the app is out of date", outdated?.code === error?.code ? undefined : outdated);
  });
}
