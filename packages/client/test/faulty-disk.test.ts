/**
 * Seeded runs of writes, reloads, crashes and storage faults, on one client and on three tabs. A trigger records each
 * write that Postgres applies, and the record is held against all that the pages were told and shown.
 * The seed decides the steps, and the node decides when its answers come. LEVADA_SEEDS=1-500 runs more of them.
 */
import { setTimeout as sleep } from "node:timers/promises";
import { afterAll, beforeAll, describe, test, vi } from "vitest";
import { WebSocket } from "ws";
import { createClient, defineSchema, queries, type Outcome } from "../src/index.ts";
import { faults, faultyDisk } from "./disk.ts";
import { webLocks } from "./locks.ts";
import { startRig, tokenFor, type Rig } from "./rig.ts";

const STEPS = 80;
const [firstSeed, lastSeed] = (process.env["LEVADA_SEEDS"] ?? "1-15").split("-").map(Number) as [number, number];
const seeds = Array.from({ length: lastSeed - firstSeed + 1 }, (_, i) => firstSeed + i);

const int = { kind: "int", name: "int4" } as const;
const text = { kind: "text", name: "text" } as const;
const id = { ...int, serial: true, default: true } as const;
const schema = defineSchema({
  note: { key: ["id"], columns: { id, owner: int, label: int, parent: { ...int, nullable: true }, body: text } },
});
const sql = `
  CREATE TABLE note (id serial PRIMARY KEY, owner int NOT NULL, label int NOT NULL, parent int REFERENCES note,
    body text NOT NULL CHECK (body <> 'bad'));
  CREATE TABLE audit (at serial, owner int, label int, parent int);
  CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN
    INSERT INTO audit (owner, label, parent) VALUES (NEW.owner, NEW.label, NEW.parent); RETURN NEW; END';
  CREATE TRIGGER audit AFTER INSERT ON note FOR EACH ROW EXECUTE FUNCTION audit();`;

let rig: Rig;
beforeAll(async () => {
  vi.stubGlobal("navigator", { locks: webLocks() });
  rig = await startRig({ sql, more: ["note"] });
});
afterAll(() => rig.stop());

interface Made {
  readonly label: number;
  readonly page: object;
  readonly id: number;
  readonly bad: boolean;
  readonly parent: Made | undefined;
  /** How many writes had been made when this one was reported as queued. */
  queuedAt?: number;
  /** Those that had been reported as queued when its page loaded. */
  readonly found: readonly Made[];
  /** By any page. */
  readonly told: Set<Outcome["status"]>;
}

/** A device, its pages, and the record of what they did. */
function newDevice(user: number, shared: boolean, below: (n: number) => number) {
  const disk = faultyDisk(shared, () => below(2) === 0);
  const [made, trace, broken] = [[] as Made[], [] as string[], new Set<string>()];
  let pages = 0;

  function load() {
    const name = `page ${++pages}`;
    let crashed = false;
    class Socket extends WebSocket {
      override send(message: string) {
        if (!crashed) super.send(message);
      }
    }
    const options = { url: rig.addresses, user, token: tokenFor(user), connectOnServer: true, log() {} };
    const client = createClient({ ...options, schema, storage: disk.driver(() => crashed), WebSocket: Socket });
    const rejected = new Set(made.filter(({ told }) => told.has("rejected")).map(({ label }) => label));
    const saved = new Set<number>();
    const found = made.filter(({ queuedAt }) => queuedAt);
    function tell(label: number, outcome: Outcome) {
      if (crashed) return;
      trace.push(`${name} hears that ${label} is ${outcome.status} ${"code" in outcome ? outcome.code : ""}`);
      made[label]!.told.add(outcome.status);
      if (outcome.status !== "unknown") (outcome.status === "saved" ? saved : rejected).add(label);
      look();
    }
    const notes = client.watch(queries(schema).note.where("owner", "=", user));
    let version = 0;
    function look() {
      const shown = notes.current.data.map(({ label }) => label);
      for (const label of shown) if (rejected.has(label)) broken.add(`${name} shows ${label}, which was rejected`);
      for (const label of saved) if (!shown.includes(label)) broken.add(`${name} lacks ${label}, which it saved`);
      if (client.inspect().position.version < version) broken.add(`${name} goes back`);
      version = client.inspect().position.version;
    }
    notes.subscribe(look);
    client.onFailedWrite(
      (write) => write.ops?.[0] && tell((write.ops[0] as { row: { label: number } }).row.label, write),
    );

    function write() {
      const parent = below(2) ? made.filter((each) => each.page === client).at(-1 - below(3)) : undefined;
      const [label, bad] = [made.length, below(8) === 0];
      const body = bad ? "bad" : "x".repeat(below(4) ? 10 : 5000);
      const { id, queued, outcome } = client.insert("note", { owner: user, label, parent: parent?.id ?? null, body });
      made.push({ label, page: client, id, bad, parent, found, told: new Set() });
      trace.push(`${name} writes ${label}${bad ? ", bad" : ""}${parent ? `, child of ${parent.label}` : ""}`);
      void queued.then((is) => {
        if (is && !crashed) made[label]!.queuedAt = made.length;
        trace.push(`${label} queued: ${is}`);
      });
      void outcome.then((how) => tell(label, how));
    }
    function end(crash: boolean) {
      crashed = crash;
      trace.push(`${name} ${crash ? "crashes" : "closes"}`);
      return client.close();
    }
    trace.push(`${name} loads`);
    return { name, client, write, end };
  }
  return { disk, made, trace, broken, load };
}

/** `applied` has the labels of the writes that Postgres applied, in order, each with its parent's. */
function* brokenPromises(made: readonly Made[], applied: readonly [number, number | null][], shared: boolean) {
  const place = (write: Made) => applied.findIndex(([label]) => label === write.label);
  for (const write of made) {
    const { label, parent, told } = write;
    const times = applied.filter(([each]) => each === label).length;
    if (times > 1) yield `${label} was applied ${times} times`;
    if (told.has(times ? "rejected" : "saved")) yield `${label} had a false outcome`;
    if (!times && write.queuedAt && !write.bad && (!parent || place(parent) >= 0)) yield `${label} was lost`;
    if (!times) continue;
    if (applied[place(write)]![1] !== (parent?.label ?? null)) yield `${label} has another parent`;
    // A tab that has gone on in memory does not wait for what other tabs queue afterwards.
    const before = made
      .slice(0, label)
      .filter(
        (each) =>
          each.page === write.page ||
          write.found.includes(each) ||
          (each.queuedAt! <= label && (!shared || write.queuedAt)),
      );
    for (const each of before) if (place(each) > place(write)) yield `${label} overtook ${each.label}`;
  }
}

describe.for([1, 3])("%d pages at a time", (tabs) => {
  test.concurrent.for(seeds)("keep every promise, with seed %d", async (seed, { expect, onTestFinished }) => {
    let state = Math.imul(seed, 0x9e3779b1) + tabs;
    const below = (n: number) => Math.floor((((state = Math.imul(state, 1664525) + 1013904223) >>> 0) / 2 ** 32) * n);
    const user = seed * 10 + tabs;
    const { disk, made, trace, broken, load } = newDevice(user, tabs > 1, below);
    await disk.made;
    const pages = Array.from({ length: tabs }, load);
    onTestFinished(async () => void (await Promise.all(pages.map((page) => page.end(true)))));

    for (let step = 0; step < STEPS; step++) {
      const [at, roll] = [below(tabs), below(100)];
      const { name, client, write, end } = pages[at]!;
      if (roll < 55) write();
      else if (roll < 72) {
        const fault = faults[below(faults.length + 3)];
        trace.push(`the disk ${fault ?? "works"}`);
        disk.set(fault);
      } else if (roll < 87) {
        trace.push(`${name} goes ${roll < 78 ? "offline" : "online"}`);
        client.setOffline(roll < 78);
      } else if (roll < 90) {
        trace.push(`${name} takes the lead`);
        client.refreshToken();
      } else {
        await end(roll < 95);
        pages[at] = load();
      }
      await sleep([0, 0, 5, 80][below(4)]);
    }

    disk.set(undefined);
    const stuck = () =>
      pages.flatMap(({ name, client }) => {
        const { current } = client.status;
        if (current.connection === "offline") client.setOffline(false);
        return current.connection === "online" && !current.pendingWrites ? [] : `${name}: ${JSON.stringify(current)}`;
      });
    const message = trace.join("\n");
    await expect.poll(stuck, { message }).toEqual([]);
    await Promise.all(pages.splice(0).map((page) => page.end(false)));
    pages.push(load());
    await pages[0]!.client.catchUp();
    const applied = await rig.saved(`SELECT json_build_array(a.label, p.label)::text
      FROM audit a LEFT JOIN note p ON p.id = a.parent WHERE a.owner = ${user} ORDER BY at`);
    const record = applied.map((row) => JSON.parse(row));
    expect([...broken, ...brokenPromises(made, record, tabs > 1)], trace.join("\n")).toEqual([]);
  });
});
