// The mutators of writes.mjs, shared.mjs and field.mjs. On a device they do nothing. Started as a process, this is their backend.
import { createServer } from "node:http";
import { SECRET, levada, need, sleep } from "../app.mjs";
const { createMutatorHandler, sql, toNodeHandler, transaction } = await levada("server"),
  { poolOf } = await levada("server", "orm"),
  { queries, safeMutators } = await levada("client");
const { role, url, port, plant } = process.send ? JSON.parse(process.argv[2]) : {};

const insert = ({ owner, device, tag }, part) =>
  `insert into trace (owner, device, tag, part) values (${+owner}, ${+device}, ${+tag}, ${part})`;
const refuse = () => {
  throw new Error("not today");
};
const saved = (w) => w.status === "saved",
  rejected = (w) => w.status === "rejected" && w.code === "mutator",
  either = (w) => saved(w) || rejected(w);
/** Sends each text by `sql`, or as an ORM would. A number stands for the insert of that part. */
const by =
  (send) =>
  async (tx, trace, ...texts) => {
    for (const text of texts) await send(tx, typeof text === "number" ? insert(trace, text) : text);
  };
const plain = by((tx, text) => sql(tx, text)),
  orm = by((tx, text) => poolOf(tx).query(text));
let q, pool;

/** Each has the parts that it leaves if it is saved, its right outcome by docs/writes.md and docs/orms.md, and its code. */
export const KINDS = {
  commits: [[1, 2, 3], saved, (tx, t) => plain(tx, t, 1, "BEGIN", 2, "COMMIT", 3)],
  commitsAndThrows: [[], rejected, (tx, t) => plain(tx, t, 1, "BEGIN", 2, "COMMIT", 3).then(refuse)],
  commitsWithComment: [[], rejected, (tx, t) => orm(tx, t, "begin", 1, "COMMIT /*traceparent='00-1'*/").then(refuse)],
  commitsInOneText: [[], rejected, (tx, t) => orm(tx, t, `BEGIN; ${insert(t, 1)}; END`, 2).then(refuse)],
  commitsAndChains: [[1, 2], either, (tx, t) => plain(tx, t, 1, "commit and chain", 2)],
  rollsBack: [
    [],
    rejected,
    (tx, t) =>
      plain(tx, t, 1, "ROLLBACK")
        .catch(() => {})
        .then(() => plain(tx, t, 2)),
  ],
  aborts: [
    [],
    rejected,
    (tx, t) =>
      orm(tx, t, "begin", 1, "/* oops */ ABORT")
        .catch(() => {})
        .then(() => orm(tx, t, 2)),
  ],
  savepoint: [
    [1, 3],
    saved,
    async (tx, t) => {
      const own = await poolOf(tx).connect();
      await by((_, text) => own.query(text))(tx, t, "begin", 1, "savepoint sp1", 2, "rollback to savepoint sp1", 3, "commit");
    },
  ],
  releases: [
    [1, 2, 3],
    saved,
    (tx, t) => Promise.all([plain(tx, t, 1), transaction(tx, () => plain(tx, t, 2))]).then(() => plain(tx, t, 3)),
  ],
  swallowsAConstraint: [[], rejected, (tx, t) => plain(tx, t, 1, -1).catch(() => {})],
  /** It reads and then updates one row that all contend for. */
  counts: [
    [1],
    saved,
    async (tx, t) => {
      const [{ n }] = await tx.read(q.counter.where("id", "=", 1));
      await tx.update("counter", { id: 1, n: n + 1 });
      await plain(tx, t, 1);
    },
  ],
  /** Its table is the one that gets locked. */
  shelves: [[1], saved, (tx, t) => plain(tx, t, 1, `update shelf set n = n + 1 where id = ${+t.device}`)],
};
/** It uses only the operations of `tx`, and so comes to share transactions. */
const traces = async (tx, { fails, ...t }) => {
  await tx.insert("trace", { ...t, part: 1 });
  await tx.insert("trace", { ...t, part: fails === "constraint" ? -1 : 2 });
  return fails === "throws" ? refuse() : `${t.device} ${t.tag}`;
};
export const guesses = Object.fromEntries(["traces", "signs", ...Object.keys(KINDS)].map((kind) => [kind, () => {}]));

if (role === "backend") {
  const int = { kind: "int", name: "int4" },
    schema = {
      crew: { key: ["id"], columns: { id: int, crew: int, person: int } },
      card: { key: ["id"], columns: { id: { kind: "int", name: "int8", serial: true }, crew: int, person: int } },
      counter: { key: ["id"], columns: { id: int, n: int } },
      trace: {
        key: ["id"],
        columns: { id: { kind: "int", name: "int8", serial: true }, owner: int, device: int, tag: int, part: int },
      },
    };
  q = queries(schema);
  pool = new (need("pg").Pool)({ connectionString: url, max: 16 })
    .on("error", () => {})
    .on("connect", (client) => client.on("error", () => {}));
  const mutators = Object.fromEntries(Object.entries(KINDS).map(([kind, [, , code]]) => [kind, code]));
  mutators.traces = traces;
  async function signs(tx, { trace, crew }) {
    await tx.insert("trace", trace, "trace");
    await tx.insert("card", { crew, person: trace.owner }, "card");
    return [...new Set((await tx.read(q.crew)).map(({ person }) => person))];
  }
  Object.assign(mutators, safeMutators(schema, { signs }));
  if (plant === "half-commit") mutators.commits = async (tx, t) => (await pool.query(insert(t, 1)), plain(tx, t, 2, 3));
  if (plant === "stale-read")
    mutators.counts = async (tx, t) =>
      plain(tx, t, 1, `update counter set n = ${(await pool.query("select n - n % 2 + 1 n from counter")).rows[0].n}`);
  const handle = toNodeHandler(
    createMutatorHandler({
      schema,
      mutators,
      pool,
      secret: SECRET,
      isolation: "read committed",
      isolationFor: { shelves: "repeatable read" },
      onError: (error) => console.error(new Date().toISOString(), String(error)),
    }),
  );
  let failing;
  createServer(async (request, response) => {
    await sleep(Math.random() < 0.1 ? 400 : Math.random() * 60); // so that requests overtake each other, and some are under way when an outage begins
    if (!failing) return handle(request, response);
    if (plant === "give-up")
      return response
        .writeHead(200, { "content-type": "application/json" })
        .end('{"outcome": "rejected", "message": "down"}');
    response.writeHead(failing).end();
  }).listen(port, "127.0.0.1");
  process.on("message", ({ status }) => ((failing = status), process.send({}))).on("disconnect", () => process.exit());
}
