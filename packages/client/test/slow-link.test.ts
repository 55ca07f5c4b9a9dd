/** Loads over links that are slow, or that are cut again and again. The tests count sockets and bytes. */
import { afterAll, beforeAll, expect, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";
import { createClient, withPriority } from "../src/index.ts";
import { someIssues, startRig, tokenFor, type Rig } from "./rig.ts";
import { noise, startSlowLink } from "./slow-link.ts";
import { q, schema } from "./tracker.ts";

const ROWS = 6000;
const comments = q.comment.where("issue_id", "=", 100);

let rig: Rig;
beforeAll(async () => {
  const sql = `${someIssues} INSERT INTO comment SELECT n, 100, 1, ${noise("n")} FROM generate_series(1, ${ROWS}) n`;
  rig = await startRig({ sql, nodes: 2 });
});
afterAll(() => rig.stop());

function connect(url: string) {
  const client = createClient({ url, schema, user: 1, token: tokenFor(1), WebSocket, connectOnServer: true });
  onTestFinished(() => client.close());
  return client;
}

test("a first load that takes far longer than a node may be silent comes over one socket", async () => {
  const link = await startSlowLink(rig.addresses, { bytesPerSecond: 80_000 });
  expect(await connect(link.address).fetch(comments)).toHaveLength(ROWS);
  expect(link.sockets).toBe(1);
});

/** A link's life is about a quarter of this load. */
const life = 170_000;

async function bytesOf(link: { bytes: number }, work: () => Promise<unknown>): Promise<number> {
  const before = link.bytes;
  await work();
  return link.bytes - before;
}

const bodies = () => rig.sql("SELECT body FROM comment WHERE issue_id = 100 ORDER BY id");

test("a first load goes on where it was cut, on another node, and no row shows before all do", async () => {
  const [whole, cut] = [await startSlowLink(rig.addresses), await startSlowLink(rig.addresses, { life })];
  await connect(whole.address).fetch(comments);
  const client = connect(cut.address);
  const shown = new Set<number>();
  client.watch(comments).subscribe(({ data }) => shown.add(data.length));
  expect((await client.fetch(comments)).map(({ body }) => body)).toEqual(await bodies());
  expect([...shown].filter(Boolean)).toEqual([ROWS]);
  expect(cut.sockets).toBeGreaterThan(3);
  expect(cut.bytes).toBeLessThan(1.2 * whole.bytes);
});

test("a change of all rows goes on where it was cut, and shows in one step", async () => {
  const link = await startSlowLink(rig.addresses);
  const client = connect(link.address);
  const live = client.watch(comments);
  const authors = new Set<number>();
  live.subscribe(({ data }) => authors.add(new Set(data.map((row) => row.author_id)).size));
  const load = await bytesOf(link, () => client.fetch(comments));
  link.life = life;
  const change = await bytesOf(link, async () => {
    await rig.sql(`UPDATE comment SET author_id = author_id + 1, body = ${noise("body")} WHERE issue_id = 100`);
    await client.catchUp();
  });
  expect(live.current.data.map(({ body }) => body)).toEqual(await bodies());
  expect([...authors].filter(Boolean)).toEqual([1]);
  expect(link.sockets).toBeGreaterThan(3);
  expect(change).toBeLessThan(1.2 * load);
});

test("rows that change or go while they wait are not shown as they were", async () => {
  const link = await startSlowLink(rig.addresses, { life });
  await rig.sql(`INSERT INTO comment SELECT id + ${ROWS}, 101, 1, body FROM comment`);
  await rig.caughtUp();
  const client = connect(link.address);
  const live = client.watch(q.comment.where("issue_id", "=", 101));
  live.subscribe(() => {});
  await new Promise<void>((cut) => (link.onCut = () => ((link.onCut = undefined), client.setOffline(true), cut())));
  await rig.sql(`DELETE FROM comment WHERE issue_id = 101 AND id % 7 = 0;
    UPDATE comment SET body = 'new' WHERE issue_id = 101 AND id % 5 = 0`);
  await rig.caughtUp();
  client.setOffline(false);
  await client.fetch(q.comment.where("issue_id", "=", 101));
  await client.catchUp();
  const want = await rig.sql("SELECT body FROM comment WHERE issue_id = 101 ORDER BY id");
  expect(live.current.data.map(({ body }) => body)).toEqual(want);
});

/** At this rate the load would take over half a minute. */
const crawl = 20_000;

test.each(["a first load", "a later one", "one that was cut", "one that was opened offline"])(
  "writes, commits and small queries pass %s, whose progress shows",
  async (which) => {
    const link = await startSlowLink(rig.addresses, { bytesPerSecond: crawl });
    const client = connect(link.address);
    const issue = client.watch(q.issue.where("id", "=", 200).one());
    issue.subscribe(() => {});
    if (which === "a later one") await client.catchUp();
    if (which.endsWith("offline")) {
      client.watch(comments.limit(5)).subscribe(() => {});
      await client.fetch(comments.limit(5));
      client.setOffline(true);
    }
    const large = client.watch(comments);
    large.subscribe(() => {});
    const progress: { received: number; total: number }[] = [];
    client.status.subscribe((status) => void (status.progress && progress.push(status.progress)));
    await Promise.resolve(); // for the query to be announced
    client.setOffline(false);
    await expect.poll(() => progress.length).toBeGreaterThan(0);
    if (which === "one that was cut") {
      await new Promise<void>((cut) => ((link.life = 0), (link.onCut = cut)));
      link.life = Infinity;
    }

    expect((await client.update("issue", { id: 200, title: which }).outcome).status).toBe("saved");
    expect(await client.fetch(q.person.limit(3))).toHaveLength(3);
    await rig.sql(`UPDATE comment SET body = '${which}' WHERE issue_id = 100 AND id % 100 = 0`);
    await client.catchUp();
    expect(issue.current).toMatchObject({ status: "complete", data: { title: which } });
    expect([large.current.status, large.current.data.length]).toEqual(["partial", which.endsWith("offline") ? 5 : 0]);

    link.bytesPerSecond = Infinity;
    expect((await client.fetch(comments)).map(({ body }) => body)).toEqual(await bodies());
    const received = progress.map(({ received }) => received);
    expect(received).toEqual(received.toSorted((a, b) => a - b));
    expect(progress[0]!.total).toBeGreaterThan(ROWS * 190);
    expect(progress.at(-1)!.received).toBe(progress.at(-1)!.total);
    expect(client.status.current.progress).toBeUndefined();
  },
);

test.each([
  [0, "fewer"],
  [1, "more"],
])(
  "with the priority %d for the larger of two large queries, the one with %s rows comes first",
  async (priority, first) => {
    const link = await startSlowLink(rig.addresses, { bytesPerSecond: 100_000 });
    const client = connect(link.address);
    const more = client.watch(withPriority(comments.where("id", "<=", 3200), priority));
    const fewer = client.watch(comments.where("id", ">", 3200));
    const complete = await new Promise((done) => {
      const check = () => Object.entries({ more, fewer }).filter(([, live]) => live.current.status === "complete");
      for (const live of [more, fewer]) live.subscribe(() => check()[0] && done(check().map(([name]) => name)));
    });
    expect(complete).toEqual([first]);
  },
);

test("writes are saved while a large resume is on its way, also across a cut, and are settled by it", async () => {
  const link = await startSlowLink(rig.addresses);
  const client = connect(link.address);
  client.watch(comments).subscribe(() => {});
  await client.fetch(comments);
  client.setOffline(true);
  await rig.sql(`UPDATE comment SET body = ${noise("body")} WHERE issue_id = 100`);
  await rig.caughtUp();
  link.bytesPerSecond = crawl / 10;
  const retitle = async (title: string) => {
    const { outcome } = client.update("issue", { id: 200, title });
    client.setOffline(false);
    await expect.poll(() => rig.sql("SELECT title FROM issue WHERE id = 200")).toEqual([title]);
    await rig.caughtUp();
    client.setOffline(title === "before the cut");
    return { outcome };
  };
  const writes = [await retitle("before the cut"), await retitle("after it")];
  expect(client.status.current).toMatchObject({ connection: "connecting", pendingWrites: 2 });
  link.bytesPerSecond = Infinity;
  for (const { outcome } of writes) expect(await outcome).toEqual({ status: "saved" });
  expect((await client.fetch(comments)).map(({ body }) => body)).toEqual(await bodies());
});

test("a cut costs little even if rows are short", async () => {
  await rig.sql(
    `INSERT INTO comment SELECT 100000 + n, 200, 1, left(md5(n::text), 12) FROM generate_series(1, 40000) n`,
  );
  await rig.caughtUp();
  const short = q.comment.where("issue_id", "=", 200);
  const whole = await startSlowLink(rig.addresses);
  const rows = await connect(whole.address).fetch(short);
  const cut = await startSlowLink(rig.addresses, { life: 0.4 * whole.bytes });
  expect(await connect(cut.address).fetch(short)).toEqual(rows);
  expect(cut.sockets).toBeGreaterThan(2);
  expect(cut.bytes + cut.bytesUp).toBeLessThan(1.2 * whole.bytes);
});

test("a load that is closed stops, and its rows are forgotten", async () => {
  const link = await startSlowLink(rig.addresses, { bytesPerSecond: crawl });
  const client = connect(link.address);
  const { release } = client.preload(comments);
  await expect.poll(() => client.status.current.progress).toBeDefined();
  release();
  await expect.poll(() => client.status.current.progress).toBeUndefined();
  expect([client.inspect().rows, link.bytes < 400_000]).toEqual([0, true]);
});

test("a priority is a small whole number", () => {
  for (const priority of [0.5, NaN, 101]) expect(() => withPriority(comments, priority)).toThrow(RangeError);
});

test("a row that is longer than a socket's life arrives too, and so does a new version of it", async () => {
  const body = (seed: number) => `(SELECT string_agg(md5(n || ' ${seed}'), '') FROM generate_series(1, 40000) n)`;
  await rig.sql(`INSERT INTO comment VALUES (-1, 102, 1, ${body(1)}), (-2, 102, 1, ${body(2)})`);
  await rig.caughtUp();
  const link = await startSlowLink(rig.addresses, { life });
  const client = connect(link.address);
  const long = q.comment.where("issue_id", "=", 102);
  const agrees = async () =>
    `${(await client.fetch(long)).map(({ body }) => body)}` ===
    `${await rig.sql("SELECT body FROM comment WHERE issue_id = 102 ORDER BY id")}`;
  client.watch(long).subscribe(() => {});
  expect(await agrees()).toBe(true);
  await rig.sql(`UPDATE comment SET body = ${body(3)} WHERE id = -1`);
  await client.catchUp();
  expect(await agrees()).toBe(true);
  expect(link.sockets).toBeGreaterThan(10);
});

test.each(["close", "logout"] as const)("no load shows as under way after %s()", async (end) => {
  const link = await startSlowLink(rig.addresses, { bytesPerSecond: crawl });
  const client = connect(link.address);
  client.watch(comments).subscribe(() => {});
  await expect.poll(() => client.status.current.progress).toBeDefined();
  await client[end]();
  expect(client.status.current.progress).toBeUndefined();
});
