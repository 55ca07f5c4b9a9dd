/** Only the app's own verdict rejects a mutator: not the size of its results, of its user's claims, or of others' writes. */
import { safeMutators } from "@levada/client";
import { expect, test } from "vitest";
import { tokenFor } from "../../client/test/rig.ts";
import { schema as tracker } from "../../client/test/tracker.ts";
import { sql } from "../src/index.ts";
import { startWorldWithBackend } from "./world-backend.ts";

const fields = ["a", "b", "c", "d", "e"];
const teams = Array.from({ length: 80 }, (_, i) => `${i}`.padStart(36, "team-"));
const ddl = `CREATE TABLE card (id int PRIMARY KEY, team text, ${fields.map((name) => `${name} int CHECK (${name} > 0)`)});
  INSERT INTO card VALUES (1, '${teams[0]}'); CREATE TABLE step (n serial, author int, place int)`;
const inTeam = ["team", "in", { auth: "teams" }];
const rules = { card: { read: inTeam, update: { before: inTeam, columns: fields } } };

interface Edit {
  readonly place: number;
  /** Each is the bits of some fields. */
  readonly sets: number[];
  readonly resultLength: number;
  readonly fault?: "mutator" | "constraint" | undefined;
}

const mutators = safeMutators(tracker, {
  async edit(tx: any, { place, sets, resultLength, fault }: Edit) {
    if (tx.location === "client") return undefined;
    for (const set of sets) {
      const changes = fields.filter((_, i) => (set >> i) & 1).map((name) => [name, fault === "constraint" ? 0 : 1]);
      await tx.update("card", { id: 1, ...Object.fromEntries(changes) });
    }
    await sql(tx.trusted, "INSERT INTO step (author, place) VALUES ($1, $2)", [tx.claims.sub, place]);
    if (fault === "mutator") throw new Error("no");
    return "x".repeat(resultLength);
  },
});

async function start() {
  const world = await startWorldWithBackend(ddl, ["card"], mutators as never, { rules });
  world.limits.bodyBytes = 100 << 10;
  const connect = (user: number, inTeams: number) =>
    world.connect({ user, token: tokenFor(user, { teams: teams.slice(0, inTeams) }) });
  return { ...world, connect };
}

test("a mutator is saved although its own kinds of operation, each with the claims, are too large for the backend", async () => {
  const { connect } = await start();
  const sets = Array.from({ length: 20 }, (_, i) => i + 1);
  const { outcome } = connect(1, teams.length).mutate.edit({ place: 0, sets, resultLength: 1 });
  expect(await outcome).toEqual({ status: "saved", value: "x" });
});

test.for([1, 2, 3])("random queues get their mutators' verdicts, in order: seed %i", async (seed) => {
  const below = (n: number) => (seed = (seed * 48271) % 2147483647) % n;
  const { connect, rig } = await start();
  async function drain(user: number, edits: Edit[]) {
    const client = connect(user, user === 1 ? teams.length : 1);
    const outcomes = await Promise.all(edits.map((edit) => client.mutate.edit(edit).outcome));
    expect(outcomes.map(({ code, value }) => code ?? value.length)).toEqual(
      edits.map(({ fault, resultLength }) => fault ?? resultLength),
    );
    const saved = edits.filter(({ fault }) => !fault).map(({ place }) => String(place));
    expect(await rig.saved(`SELECT place FROM step WHERE author = ${user} ORDER BY n`)).toEqual(saved);
  }
  const editAt = (_: unknown, place: number): Edit => ({
    place,
    sets: Array.from({ length: 1 + below(2) }, () => 1 + below(31)),
    resultLength: [0, 300, 8000, 70_000][below(4)]!,
    fault: (["mutator", "constraint"] as const)[below(12)],
  });
  await Promise.all([1, 2, 3].map((user) => drain(user, Array.from({ length: 40 }, editAt))));
});

test("the node is told the size of a long row that a short update leaves, whether or not its rule has a last look", async () => {
  const sql =
    "CREATE TABLE page (id int PRIMARY KEY, n int, body text); INSERT INTO page VALUES (1, 0, repeat('x', 1 << 20))";
  const touch = safeMutators(tracker, { touch: (tx: any) => tx.update("page", { id: 1, n: 1 }) });
  for (const before of [true, { exists: { from: "person", on: {} } }]) {
    const rules = { page: { read: true, update: { before, columns: ["n"] } } };
    const { connect, bodies } = await startWorldWithBackend(sql, ["page"], touch as never, { rules });
    await connect().mutate.touch().outcome;
    await expect.poll(() => bodies.at(-1)!.written).toBeGreaterThanOrEqual(1 << 20);
  }
});
