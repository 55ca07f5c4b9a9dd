import { afterAll, beforeAll, expect, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";
import { prefetch } from "../../server/src/index.ts";
import { querySource, type Scope } from "../src/binding.ts";
import { createClient, type Query } from "../src/index.ts";
import { someIssues, startRig, tokenFor, type Rig } from "./rig.ts";
import { q, schema } from "./tracker.ts";

let rig: Rig;
beforeAll(async () => void (rig = await startRig({ sql: someIssues })));
afterAll(() => rig.stop());

/** A client whose socket holds back all that the node sends while `link.held` is set. */
function heldClient() {
  const link = { held: undefined as (() => void)[] | undefined };
  class Socket extends WebSocket {
    override emit(event: string, ...args: unknown[]) {
      if (event !== "message" || !link.held) return super.emit(event, ...args);
      return link.held.push(() => super.emit(event, ...args)) > 0;
    }
  }
  const common = { url: rig.addresses, schema, user: 1, token: tokenFor(1), WebSocket: Socket };
  const client = createClient({ ...common, connectOnServer: true, log() {} });
  onTestFinished(() => client.close());
  return { client, link };
}

function snapshotOf(query: Query) {
  const options = { url: rig.addresses, schema, user: 1, token: tokenFor(1), WebSocket };
  return prefetch({ ...options, headers: new Headers({ cookie: "a" }), queries: [query], timeoutMs: 60_000 });
}

/** Lists each title that a component is shown. */
function titlesShown(scope: Scope, query: Query) {
  const [source, titles] = [querySource(scope, query), [] as (string | undefined)[]];
  const note = () => titles.push((source.current.data as { title: string } | undefined)?.title);
  source.subscribe(note);
  note();
  return { source, titles };
}

test("a complete answer from before the snapshot does not replace it", async () => {
  const query = q.issue.where("id", "=", 900).one();
  const { client, link } = heldClient();
  await client.preload(query).complete;
  await client.fetch(query);
  link.held = [];
  await rig.sql("UPDATE issue SET title = 'new' WHERE id = 900");
  await rig.caughtUp();
  const { source, titles } = titlesShown({ client, snapshot: await snapshotOf(query) }, query);
  for (const deliver of link.held.splice(0)) deliver();
  link.held = undefined;
  await rig.sql("UPDATE issue SET title = 'newer' WHERE id = 900");
  await expect.poll(() => source.current.data).toMatchObject({ title: "newer" });
  expect(titles, "the page went back to an older row").not.toContain("issue 0");
});
