/** Whatever a proxy does to sockets or to requests, messages get through both ways if either works. SEED draws other proxies. */
import { randomBytes } from "node:crypto";
import { expect, test } from "vitest";
import { seeded } from "./engine.ts";
import { startMiddlebox, type BodyHarm, type SocketHarm } from "./middlebox.ts";
import { noise } from "./slow-link.ts";
import { startWorld } from "./world.ts";

const SQL = `CREATE TABLE note (id int PRIMARY KEY, owner int, body text);
  INSERT INTO note SELECT -n, 0, ${noise("n")} FROM generate_series(1, 300) n`;

type World = Awaited<ReturnType<typeof startWorld>>;

/** Loads, writes a queue with a long write in it, and is shown a later commit. */
async function useThrough({ rig, q, connect }: World, url: string, owner: number, long: number, short = 100) {
  const client = connect({ url, fetch });
  expect(await client.fetch(q.note.where("owner", "=", 0))).toHaveLength(300);
  const bodies = [randomBytes(long / 2).toString("hex"), ...Array<string>(short).fill("é".repeat(50))];
  const writes = bodies.map((body, n) => client.insert("note", { id: owner * 1000 + n, owner, body }).outcome);
  expect(new Set((await Promise.all(writes)).map(({ status }) => status))).toEqual(new Set(["saved"]));
  expect(await rig.saved(`SELECT body FROM note WHERE id = ${owner * 1000}`)).toEqual([bodies[0]]);
  await rig.sql(`INSERT INTO note VALUES (${owner * 1000 + 999}, ${-owner}, 'later')`);
  await expect.poll(async () => await client.fetch(q.note.where("owner", "=", -owner))).toHaveLength(1);
}

test("a client syncs behind proxies that fail in each direction and at each step", async () => {
  const world = await startWorld(SQL, ["note"]);
  const draw = seeded(Number(process.env.SEED ?? 1));
  const pick = (choices: number[]) => choices[draw(choices.length)]!;
  const ways = ["up", "down"] as const;
  const bodyHarms = ways.flatMap((way) =>
    (["refuse", "hold", "cut"] as const).map((harm): BodyHarm => ({
      way,
      harm,
      over: pick([2048, 8192, 20_000]),
    })),
  );
  bodyHarms.push({ way: "down", harm: "buffered", over: 0 });
  const socketHarms = ways.flatMap((way) =>
    (["hold", "blocks", "cut"] as const).flatMap((harm) =>
      [0, pick([30, 200, 1000]), pick([3000, 9000])].map((after): SocketHarm => ({ way, harm, after })),
    ),
  );
  const proxies = [
    ...socketHarms.map((sockets) => ({ sockets, bodies: undefined })),
    ...bodyHarms.map((bodies) => ({ sockets: "refused" as const, bodies })),
  ];
  const stuck = new Set(proxies);
  const runs = proxies.map(async (proxy, i) => {
    const box = await startMiddlebox(world.rig.addresses[0]!, proxy.sockets, proxy.bodies);
    await useThrough(world, box.address, i + 1, 100_000);
    stuck.delete(proxy);
  });
  await Promise.all([...runs, expect.poll(() => [...stuck], { timeout: 100_000 }).toEqual([])]);
});

test("a client that has only sockets leaves one that loses its messages", async () => {
  const { rig, connect } = await startWorld(SQL, ["note"]);
  const box = await startMiddlebox(rig.addresses[0]!, { way: "up", harm: "hold", after: 0 });
  const client = connect({ url: box.address });
  await expect.poll(() => client.status.current.connection).toBe("online");
  box.harm = undefined;
  expect(await client.insert("note", { id: 1 }).outcome).toMatchObject({ status: "saved" });
});

test("a client stays on its socket while a slow link or a slow node moves its bytes", async () => {
  const world = await startWorld(`${SQL}; CREATE TABLE held (id int PRIMARY KEY, body text)`, ["note", "held"]);
  const [queue, up, down, plain] = await Promise.all([
    startMiddlebox(world.rig.addresses[0]!, { way: "up", harm: "slow", after: 20_000 }),
    startMiddlebox(world.rig.addresses[0]!, { way: "up", harm: "slow", after: 4000 }),
    startMiddlebox(world.rig.addresses[0]!, { way: "down", harm: "slow", after: 4000 }),
    startMiddlebox(world.rig.addresses[0]!, undefined),
  ]);
  async function writeAQueue(): Promise<void> {
    const client = world.connect({ url: queue.address, fetch });
    const writes = Array.from({ length: 50 }, (_, n) =>
      client.insert("note", { id: 9000 + n, body: "x".repeat(8000) }),
    );
    await writes.at(-1).outcome;
  }
  async function writeBehindALock(): Promise<void> {
    const client = world.connect({ url: plain.address, fetch });
    await client.fetch(world.q.held);
    const locked = world.rig.sql("BEGIN; LOCK held; SELECT pg_sleep(20); COMMIT");
    const writes = Array.from({ length: 250 }, (_, id) => client.insert("held", { id, body: "x".repeat(40_000) }));
    await Promise.all([locked, writes.at(-1).outcome]);
  }
  await Promise.all([
    useThrough(world, up.address, 1, 80_000, 0),
    useThrough(world, down.address, 2, 80_000, 0),
    writeBehindALock(),
    writeAQueue(),
  ]);
  expect([queue, up, down, plain].map(({ sockets, tunnels }) => ({ sockets, tunnels }))).toEqual(
    Array(4).fill({ sockets: 1, tunnels: 0 }),
  );
});
