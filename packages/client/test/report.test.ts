/** What the client tells the console, and how it waits out an overloaded node. */
import { afterAll, beforeAll, expect, onTestFinished, test, vi } from "vitest";
import { WebSocket } from "ws";
import { createClient, type ClientOptions, type Transaction } from "../src/index.ts";
import { someIssues, startRig, tokenFor, type Rig } from "./rig.ts";
import { q, schema } from "./tracker.ts";

let rig: Rig;
beforeAll(async () => void (rig = await startRig({ sql: someIssues })));
afterAll(() => rig.stop());

function connect(options: Partial<ClientOptions<typeof schema>> = {}) {
  const log: string[] = [];
  const defaults = { url: rig.addresses, schema, user: 1, token: tokenFor(1), WebSocket, connectOnServer: true };
  const client = createClient({ ...defaults, log: (message) => log.push(message), ...options });
  onTestFinished(() => client.close());
  return { client, log };
}

test("a refusal and a rejection reach the console once each, with their remedies and without the user's values", async () => {
  const warn = vi.spyOn(console, "warn").mockImplementation(() => {});
  onTestFinished(() => warn.mockRestore());
  const { client } = connect({ log: undefined });
  await client.fetch(q.issue.where("title", "=", "private").limit(-1)).catch(() => {});
  await client.insert("comment", { id: 1, issue_id: 100, author_id: 2, body: "private" }).outcome;
  client.setOffline(true);
  client.update("issue", { id: 100, title: "still pending at the end" });
  await client.close();
  expect(warn.mock.calls).toEqual([
    [
      expect.stringMatching(
        /^levada: a query of issue was refused \(bad_query\): .+\nCorrect the query.*\n\{"from":"issue"/,
      ),
    ],
    [expect.stringMatching(/^levada: the write "insert comment" was rejected \(forbidden\): .+\n.*write rule/)],
  ]);
  expect(String(warn.mock.calls)).not.toContain("private");
});

test("a client that cannot connect by itself says why, once", async () => {
  const token = vi.fn(() => Promise.reject(new Error("signed out")));
  const [failing, foreign] = [connect({ token }), connect({ token: tokenFor(2) })];
  await expect.poll(() => token.mock.calls.length).toBeGreaterThan(2);
  expect(failing.log).toEqual([expect.stringMatching(/no_token.*signed out\nCheck your token function/)]);
  expect(foreign.log).toEqual([expect.stringMatching(/wrong_user.*\nGive createClient the token's sub/)]);
});

/** Makes the node really refuse and forget the first openings of a query, and gives the refusals the code `overloaded`. */
function overloaded(times: number) {
  const opened: { id: number; at: number }[] = [];
  const closed: number[] = [];
  class Socket extends WebSocket {
    override send(frame: string) {
      const message = JSON.parse(frame);
      if (message.type === "close") closed.push(...message.ids);
      for (const { id, query } of message.type === "open" ? message.queries : []) {
        if (query.from === "issue" && opened.push({ id, at: performance.now() }) <= times) query.limit = -1;
      }
      super.send(message.type === "open" ? JSON.stringify(message) : frame);
    }
    override emit(event: string, ...args: unknown[]) {
      if (event !== "message" || !args[1]) return super.emit(event, ...args);
      const patch = Buffer.from(args[0] as ArrayBuffer)
        .toString("latin1")
        .replace("\x09bad_query", "\x0aoverloaded");
      return super.emit(event, Uint8Array.from(Buffer.from(patch, "latin1")).buffer, true);
    }
  }
  return { Socket, opened, closed };
}

const project = q.issue.where("project_id", "=", 1).limit(5);

test("an overloaded query stays partial, says why, and is tried again with back-off under new ids", async () => {
  const { Socket, opened, closed } = overloaded(3);
  const { client, log } = connect({ WebSocket: Socket });
  await client.fetch(q.person.limit(1));
  const seen: string[] = [];
  const stop = client
    .watch(project)
    .subscribe(({ status, reason, data }) => seen.push(`${status} ${reason?.code} ${data.length}`));
  expect(await client.fetch(project)).toHaveLength(5);
  expect(seen.filter((state) => !state.startsWith("partial"))).toEqual(["complete undefined 5"]);
  expect(seen).toContainEqual(expect.stringContaining("partial overloaded"));
  expect(log).toEqual([expect.stringMatching(/a query of issue waits \(overloaded\).*\nThe client tries again/)]);
  expect(new Set(opened.map(({ id }) => id)).size).toBe(4);
  // The least delays are 125, 250 and 500 ms.
  expect(opened[3]!.at - opened[2]!.at).toBeGreaterThan(490);
  stop();
  await expect.poll(() => closed).toContain(opened[3]!.id);
  for (const { id } of opened.slice(0, 3)) expect(closed).not.toContain(id);
});

test("a mutator that throws on the device says so once, however often it is replayed", async () => {
  const run = vi.fn((tx: Transaction<typeof schema>) =>
    tx.read(q.issue).then(() => Promise.reject(new Error("No such issue"))),
  );
  /** Keeps the write pending, so that the next patch replays it. */
  class LosesWrites extends WebSocket {
    override send(frame: string) {
      if (!frame.includes('"mutator"')) super.send(frame);
    }
  }
  const { client, log } = connect({ mutators: { close: run }, WebSocket: LosesWrites });
  await client.fetch(q.person.limit(1));
  await (client.mutate as unknown as { close(): { guess: Promise<unknown> } }).close().guess;
  await client.preload(q.issue.limit(1)).complete; // a fetch would wait for the write
  expect(run.mock.calls.length).toBeGreaterThan(1);
  expect(log.filter((line) => line.includes("no_guess"))).toEqual([
    expect.stringMatching(/^levada: the write "close" is not shown yet .*No such issue\n.*preload/),
  ]);
});
