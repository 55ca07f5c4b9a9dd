// Fifty users move in one room, twenty times a second, on three nodes. Then some lose access, and things fail.
import { levada, sign, sleep } from "../app.mjs";
import { until } from "../process.mjs";
import { say, scene } from "../scene.mjs";
import { PlainSocket } from "../wire.mjs";
const { createClient, queries } = await levada("client");
const { enterRoom } = await levada("client", "presence");

const USERS = 50;
const MOVE_MS = 50;
const CURRENT_MS = 100;
const GONE_MS = 10_000;
const REVOKED_MS = 1000;

const more = {
  sql: `create table canvas (id int primary key, stamp float8 not null); insert into canvas values (1, 0);
    create table painter (id int primary key); insert into painter select generate_series(1, 100);`,
  tables: { canvas: {}, painter: {} },
  rules: { canvas: { read: true, room: { exists: { from: "painter", where: ["id", "=", { auth: "sub" }] } } } },
};

const quantile = (ms, q) => Math.round(10 * Float64Array.from(ms).sort()[Math.floor(q * (ms.length - 1))]) / 10;
const summary = (ms) => ({ n: ms.length, p50: quantile(ms, 0.5), p99: quantile(ms, 0.99), max: quantile(ms, 1) });

let lags = { moves: [], commits: [] };
/** For each user, when it made each of its moves. */
const movedAt = {};

function join(schema, user, url) {
  const token = sign({ sub: user, level: 0, exp: Math.floor(Date.now() / 1000) + 3600 });
  const device = { user: `${user}`, heardAt: 0 };
  class Socket extends PlainSocket {
    emit(event, data, binary) {
      if (event === "message" && !binary && data.includes('"members"')) device.heardAt = performance.now();
      return super.emit(event, data, binary);
    }
  }
  const client = createClient({ url, schema, user, token, WebSocket: Socket, connectOnServer: true, log() {} });
  client
    .watch(queries(schema).canvas.one())
    .subscribe(({ data }) => data?.stamp && lags.commits.push(performance.now() - data.stamp));
  const room = enterRoom(client, { table: "canvas", key: { id: 1 }, state: { move: 0 } });
  const seen = {};
  // A move that was skipped counts until a later one is shown.
  room.subscribe(({ others }) => {
    const now = performance.now();
    for (const { user, state } of others)
      for (seen[user] ??= state.move; seen[user] < state.move;) lags.moves.push(now - movedAt[user][seen[user]++]);
  });
  movedAt[user] = [];
  const move = () => room.set({ move: movedAt[user].push(performance.now()), x: 1234, y: 567 });
  return Object.assign(device, { room, move });
}

/** Returns how long it takes until each of these devices shows just the others, each once, and sees them move. */
async function agree(what, devices) {
  const began = performance.now();
  const isCurrent = ({ user, state }) => movedAt[user][state.move - 1] > began;
  const everybody = `${devices.map(({ user }) => user).sort()}`;
  const agrees = ({ user, room: { current } }) =>
    `${[user, ...current.others.map(({ user }) => user)].sort()}` === everybody && current.others.every(isCurrent);
  await until(what, async () => devices.every(agrees));
  const ms = Math.round(performance.now() - began);
  say(`${what}: ${ms} ms`);
  return ms;
}

async function measure(c, seconds) {
  lags = { moves: [], commits: [] };
  const db = await c.pg.connect("postgres", c.pg.primary.port);
  for (const end = Date.now() + 1000 * seconds; Date.now() < end; await sleep(20))
    await db.query(`update canvas set stamp = ${performance.now()}`);
  await db.end();
  return { move_ms: summary(lags.moves), commit_ms: summary(lags.commits) };
}

await scene({ more }, async (c) => {
  const schema = c.generate();
  // The first three know only one node each.
  const devices = Array.from({ length: USERS }, (_, i) => join(schema, 1 + i, c.urls[i] ?? c.urls));
  const without = (i) => devices.toSpliced(i, 1);
  await until("all to enter", async () => devices.every(({ room }) => room.current.others.length === USERS - 1));
  const still = await measure(c, 8);
  devices.forEach(({ move }, i) => setTimeout(() => setInterval(move, MOVE_MS), i));
  await agree("all move", devices);
  const moving = await measure(c, 15);

  const ms = {};
  await c.sql("delete from painter where id = 10");
  ms.revoked = await agree("a user loses access", without(9));
  await sleep(2 * REVOKED_MS);
  const leaked = performance.now() - devices[9].heardAt < 2 * REVOKED_MS;
  await c.sql("insert into painter values (10)");
  ms.granted = await agree("the user has access again", devices);

  await c.nodes[0].stop();
  ms.node_killed = await agree("a node is killed", without(0));
  c.nodes[0].start();
  await agree("it is back", devices);
  c.nodes[1].signal("SIGSTOP");
  ms.node_paused = await agree("a node is paused", without(1));
  c.nodes[1].signal("SIGCONT");
  await agree("it goes on", devices);
  for (const log of c.logs) {
    log.signal("SIGSTOP");
    ms[`${log.name}_paused`] = await agree("a log server is paused", devices);
    log.signal("SIGCONT");
    await sleep(3000);
  }
  const inTime =
    moving.move_ms.p99 <= CURRENT_MS && ms.revoked <= REVOKED_MS && Math.max(...Object.values(ms)) <= GONE_MS;
  const crashes = c.all.flatMap((proc) => proc.crashes).length;
  return [
    inTime && !leaked && !crashes,
    JSON.stringify({ ...moving, still_commit_ms: still.commit_ms, leaked, crashes, ms }),
  ];
});
