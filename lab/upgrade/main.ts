// Follows docs/upgrading.md from an old build to this one, while devices write. See README.md.
import { readFileSync, rmSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { isDeepStrictEqual } from "node:util";
import type { App, Look, Made, Told } from "./app.ts";
import { checkRecorded, dump, restoreAfresh, restoreInPlace, uninstall } from "./backup.ts";
import { Build, LOGS, NODES } from "./build.ts";
import { checkRetried, checkViews, checkWrites, problems, wantSame } from "./check.ts";
import { closeBrowser, startApp, type Kind } from "./devices.ts";
import { pools, sql, startPostgres, urlOf } from "./postgres.ts";
import { at, dir, say, stop, stopAll, until } from "./processes.ts";

/** The first version of the installation from which nodes can be upgraded one at a time. */
const FIRST_ROLLING = 26;

/** And the first from which the nodes keep their copies. */
const FIRST_KEPT = 31;

const OLD = new Build("old", process.argv[2]!);
const NEW = new Build("new", process.cwd());
const writes: Made[] = [];
const told: Told[] = [];

const each = <T, R>(list: T[], work: (item: T) => Promise<R>) => Promise.all(list.map(work));
const setup = (build = NEW) => build.run("setup", { upstream: urlOf("postgres") });

let lastTick = 0;
/** A tick rises also across a restore, so only a device that has followed that can show it. */
async function tick(): Promise<number> {
  const [row] = await sql<{ n: number }>("update tick set n = greatest(n, $1) + 1 returning n", lastTick);
  lastTick = Math.max(lastTick, row!.n);
  return row!.n;
}

/** Repeats some work until the returned function is called. */
function repeat(gapMs: number, work: () => Promise<unknown>): () => Promise<void> {
  let going = true;
  const done = (async () => {
    while (going) await Promise.all([work(), sleep(gapMs)]);
  })();
  return () => {
    going = false;
    return done;
  };
}

/** One start of the app, on one user's storage. */
interface Device {
  name: string;
  kind: Kind;
  user: number;
  app: App;
}

/** A device whose app is closed, and what that last showed. */
type Closed = Device & { shown: Look };

async function open(build: Build, { kind, user }: Pick<Device, "kind" | "user">, offline = false): Promise<Device> {
  return {
    name: `the ${build.name} ${kind} app of user ${user}`,
    kind,
    user,
    app: await startApp(build, kind, user, offline),
  };
}

async function write(device: Device, doomed = false): Promise<void> {
  writes.push(...(await device.app.batch(doomed)));
}

async function catchUp(device: Device): Promise<void> {
  const latest = await tick();
  await until(device.name, async () => {
    const missing = await device.app.behind(latest);
    if (missing) throw new Error(missing);
  });
}

/** An app that the nodes no longer serve must be told so. */
function toldToUpgrade(device: Device): Promise<void> {
  return until(`${device.name} to be told to upgrade`, async () => {
    const missing = await device.app.behind(1e9);
    if (!missing.includes("old_protocol")) throw new Error(missing);
  });
}

async function close(device: Device): Promise<Closed> {
  const shown = await device.app.look();
  told.push(await device.app.close());
  return { ...device, shown };
}

let users = 0;
/** Starts the old app on a new device of each kind. */
function newDevices(): Promise<Device[]> {
  return each<Kind, Device>(OLD.early ? ["go"] : ["go", "sqlite", "indexeddb"], async (kind) => {
    const device = await open(OLD, { kind, user: ++users });
    await catchUp(device);
    await write(device, true);
    await catchUp(device);
    return device;
  });
}

async function closeWithQueue(device: Device): Promise<Closed> {
  await device.app.offline(true);
  for (let i = 0; i < 10; i++) await write(device, i === 4);
  return close(device);
}

/** Leaves files that wait for their uploads, with other writes before, between and behind them. */
async function closeWithFiles(device: Device): Promise<Closed> {
  await device.app.offline(true);
  for (const last of [false, false, true]) {
    await write(device);
    if (!last) writes.push(...(await device.app.attach()));
  }
  return close(device);
}

/** Leaves a write in the device's queue that Postgres has committed, so that only the ledger can prevent a second time. */
async function closeUnheard(device: Device): Promise<Closed> {
  const exists = async (query: string) => (await sql(query)).length || Promise.reject(new Error(`no row: ${query}`));
  const blocker = await pools.app.connect();
  await blocker.query("begin; lock applied");
  const first = writes.length;
  await write(device);
  await until("the write to arrive", () =>
    exists("select from pg_locks where relation = 'applied'::regclass and not granted"),
  );
  await device.app.offline(true);
  const closed = await close(device);
  await blocker.query("commit");
  blocker.release();
  await until("the write to commit", () => exists(`select from applied where tag = '${writes[first]!.tag}'`));
  return closed;
}

/** While it is still offline, the app must show all that it did before. */
async function reopen(build: Build, closed: Closed): Promise<Device> {
  const device = await open(build, closed, true);
  // Mutators make their guesses again after the storage has loaded.
  for (let tries = 0; tries < 100 && !isDeepStrictEqual(await device.app.look(), closed.shown); tries++)
    await sleep(100);
  wantSame(`${device.name} does not show what was stored`, await device.app.look(), closed.shown);
  await device.app.offline(false);
  return device;
}

/** Gives a running device the new app, with writes on their way. A new tab opens beside the old one, and takes its queue. */
async function renew(device: Device): Promise<Device> {
  if (device.kind === "indexeddb") await device.app.offline(true);
  for (const doomed of [false, device.kind !== "go"]) await write(device, doomed);
  if (device.kind !== "indexeddb") return open(NEW, await close(device));
  const next = await open(NEW, device);
  await write(next);
  await catchUp(next);
  // The old tab has lost its database, so it cannot know how its writes ended. What it does say must be true.
  const { failedWrites, ...rest } = await device.app.close();
  told.push({ ...rest, failedWrites: failedWrites.filter((text) => !text.includes('"unknown"')) });
  return next;
}

/** Comes back with the old app, which either works or is told to upgrade. It then goes on queueing, for the new app to save. */
async function comeBackLate(closed: Closed): Promise<Device> {
  if (before.version < FIRST_ROLLING) return reopen(NEW, closed);
  const device = await reopen(OLD, closed);
  if (OLD.holds) return device;
  await toldToUpgrade(device);
  await write(device);
  return reopen(NEW, await close(device));
}

/** Its queue has slept through the upgrade and a restore. The old app must save none of it, and the new one has it all held. */
async function comeBackAfterRestore([closed, queue]: readonly [Closed, Made[]]): Promise<void> {
  if (before.version >= FIRST_ROLLING) {
    const old = await reopen(OLD, closed);
    if (OLD.holds) await catchUp(old);
    else await toldToUpgrade(old);
    await old.app.close();
  }
  const device = await open(NEW, closed);
  await catchUp(device);
  await checkRetried(queue, await device.app.retryHeld());
  await catchUp(device);
  await checkViews(device.name, device.user, await device.app.look());
  await device.app.close();
}

async function startOldCluster(): Promise<void> {
  if (OLD.hasSetup) await setup(OLD);
  await OLD.configure();
  await each(LOGS, (i) => OLD.startLog(i));
  await each(NODES, (i) => OLD.startNode(i));
  if (process.env.UPGRADE_TRIGGERS && !OLD.hasSetup) {
    await pools.postgres.query(/as a superuser: ([^"]*)/.exec(readFileSync(`${dir}/node0.log`, "utf8"))![1]!);
  }
  if (OLD.early) return;
  await pools.levada.query(`grant usage on schema levada to app;
    grant execute on function levada.claim(text), levada.report(text, text) to app`);
  OLD.startBackend();
}

/** After each node, these devices must have got on, through the old backend. */
async function upgradeRolling(served: Device[]): Promise<void> {
  for (const i of LOGS) {
    await stop(`log${i}`);
    await NEW.startLog(i);
  }
  for (const i of NODES) {
    await stop(`node${i}`);
    await NEW.startNode(i);
    await each(served, catchUp);
  }
  await stop("backend");
}

const stopNodes = () => each(NODES, (i) => stop(`node${i}`, "SIGINT"));

async function resumeAndWrite(start?: () => Promise<unknown>): Promise<void> {
  await NEW.run("resume", NEW.database);
  await setup();
  await start?.();
  if (start) await NEW.run("resume", NEW.database); // the nodes know of ids that were skipped since this dump
  const device = await open(NEW, { kind: "go", user: ++users });
  await catchUp(device);
  const [{ tag }] = (await device.app.batch(false)) as [Made];
  await catchUp(device);
  await checkViews(device.name, device.user, await device.app.look());
  await device.app.close();
  wantSame("a write after the restore is missing", (await sql("select from applied where tag = $1", tag)).length, 1);
  say("the old build's dump is in use");
}

async function upgradeStopped(): Promise<void> {
  await Promise.all([stop("backend", "SIGINT"), stopNodes()]);
  await each(LOGS, (i) => stop(`log${i}`));
  await each(LOGS, (i) => NEW.startLog(i));
  await NEW.run("apply", NEW.database);
  await setup();
  await each(NODES, (i) => NEW.startNode(i));
}

async function readInstallation() {
  const { rows } = await pools.levada.query<{ version: number; identity: string; epoch: string }>(
    "select version, (database, secret)::text as identity, (select id from levada.epoch) as epoch from levada.meta",
  );
  return rows[0]!;
}

say(`the logs are in ${dir}`);
const restartPostgres = await startPostgres(!!process.env.UPGRADE_ICU);
await startOldCluster();
const before = await readInstallation();
if (before.version >= FIRST_KEPT) await restartPostgres(); // so the copies are older than this run of it

// The clients of an early build speak a protocol that nodes no longer do, so none stays awake.
const awake = OLD.early ? [] : await newDevices();
const sleepers = await each(await newDevices(), closeWithQueue);
const laggards = await each(await newDevices(), closeWithQueue); // these come back with the old app
for (const device of await newDevices()) sleepers.push(await closeUnheard(device));
for (const device of OLD.attaches ? await newDevices() : [])
  sleepers.push(await (device.kind === "go" ? close(device) : closeWithFiles(device)));
const stragglers: (readonly [Closed, Made[]])[] = []; // these come back only after a restore
for (const device of await newDevices()) {
  const first = writes.length;
  if (device.kind === "go") await close(device);
  else stragglers.push([await closeWithQueue(device), writes.splice(first)]);
}
const served = OLD.holds ? awake : [];

await checkRecorded();
await dump();

const logged = NODES.map((i) => readFileSync(`${dir}/node${i}.log`, "utf8").length);
const load = [repeat(50, tick), repeat(1000, () => each(awake, write))];
await NEW.configure();
await NEW.run("doctor", NEW.nodeFlags(0));
await (before.version >= FIRST_ROLLING ? upgradeRolling(served) : upgradeStopped());
NEW.startBackend();
await each(served, catchUp);
await setup();
say("levada setup has run");
await (OLD.holds ? each(awake, catchUp) : each(awake, toldToUpgrade));
await until("levada status", () => NEW.run("status", { admin: at("admin") }));
await each(load, (end) => end());

const devices = [
  ...(await each(awake, renew)),
  ...(await each(sleepers, (closed) => reopen(NEW, closed))),
  ...(await each(laggards, comeBackLate)),
];
await each(devices, async (device) => {
  await write(device);
  await catchUp(device);
  await checkViews(device.name, device.user, (await close(device)).shown);
});
await checkWrites(writes, told);
const after = await readInstallation();
wantSame("the installation has another identity", after.identity, before.identity);
if (before.version >= FIRST_KEPT) {
  wantSame("the upgrade has ended the epoch", after.epoch, before.epoch);
  for (const i of NODES) {
    const log = readFileSync(`${dir}/node${i}.log`, "utf8").slice(logged[i]);
    wantSame(
      `node ${i} has not kept its copy`,
      /needs a new copy.*|repaired the copy/.exec(log)?.[0],
      "repaired the copy",
    );
  }
}

// The old build's dump is restored in place beside the running cluster, and later into an empty database.
await NEW.run("pause", NEW.database);
await restoreInPlace();
await resumeAndWrite();
for (const straggler of stragglers) await comeBackAfterRestore(straggler);
await stopNodes();
await uninstall(NEW);
for (const resumed of [false, true]) {
  await restoreAfresh();
  if (resumed) await resumeAndWrite(() => each(NODES, (i) => NEW.startNode(i))).then(stopNodes);
  await uninstall(NEW);
}

await closeBrowser();
await stopAll();
const gaps = told.flatMap(({ updates }) => updates.slice(1).map((time, i) => time - updates[i]!));
say(
  `version ${before.version} to ${after.version}: ${users} devices, ${writes.length} writes, ${problems.length} problems`,
);
if (awake.length) say(`the longest wait for a new version was ${Math.max(...gaps)} ms`);
for (const problem of problems.slice(0, 20)) say(problem);
if (!problems.length) rmSync(dir, { recursive: true });
process.exit(problems.length ? 1 : 0);
