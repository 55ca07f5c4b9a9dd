// Fifty users move in one room, twenty times a second, on three nodes. Then one loses access, and things fail.
import { levada, sleep } from "../app.mjs";
import { RECOVERY_MS, stage } from "../stage.mjs";
import { Frames } from "../patches.mjs";
import { PlainSocket } from "../wire.mjs";
const { enterRoom } = await levada("client", "presence");

const USERS = 50;
const MOVE_MS = 50;
const CURRENT_MS = 100;
const GONE_MS = 10_000;
const REVOKED_MS = 1000;

const quantile = (ms, q) => Math.round(10 * Float64Array.from(ms).sort()[Math.floor(q * (ms.length - 1))]) / 10;
const summary = (ms) => ({ n: ms.length, p50: quantile(ms, 0.5), p99: quantile(ms, 0.99), max: quantile(ms, 1) });

let lags = { moves: [], commits: [] };
/** For each user, when it made each of its moves. */
const movedAt = {};

function join(s, user, url) {
  const member = { user: `${user}`, heardAt: 0 };
  class WebSocket extends PlainSocket {
    frames = new Frames();
    emit(event, data, binary) {
      if (event === "message" && this.frames.add(data, binary).message?.includes('"members"'))
        member.heardAt = performance.now();
      return super.emit(event, data, binary);
    }
  }
  const d = s.device(user, { url, WebSocket });
  d.watch("canvas", s.q.canvas, "select stamp from canvas", ({ stamp }) => {
    if (stamp) lags.commits.push(performance.now() - stamp);
    return stamp;
  });
  const room = enterRoom(d.client, { table: "canvas", key: { id: 1 }, state: { move: 0, by: member.user } });
  const seen = {};
  // A move that was skipped counts until a later one is shown.
  room.subscribe(({ others }) => {
    const now = performance.now();
    for (const { user, state } of others) {
      if (state.by !== user) d.wrong("only-admitted", `the state of user ${state.by} is shown as that of ${user}`);
      for (seen[user] ??= state.move; seen[user] < state.move;) lags.moves.push(now - movedAt[user][seen[user]++]);
    }
  });
  movedAt[user] = [];
  const move = () => room.set({ move: movedAt[user].push(performance.now()), by: member.user, x: 1234, y: 567 });
  return Object.assign(member, { room, move });
}

/** Returns how long it takes until each of these members shows just the others, each once, and sees them move. */
function agree(s, ms, promise, what, members) {
  const began = performance.now();
  const isCurrent = ({ user, state }) => movedAt[user][state.move - 1] > began;
  const everybody = `${members.map(({ user }) => user).sort()}`;
  const agrees = ({ user, room: { current } }) =>
    `${[user, ...current.others.map(({ user }) => user)].sort()}` === everybody && current.others.every(isCurrent);
  return s.within(ms, promise, `agreeing on the room after ${what}`, () => members.every(agrees));
}

async function measure(s, seconds) {
  lags = { moves: [], commits: [] };
  for (const end = Date.now() + 1000 * seconds; Date.now() < end; await sleep(20))
    await s.run(`update canvas set stamp = ${performance.now()}`);
  return { move_ms: summary(lags.moves), commit_ms: summary(lags.commits) };
}

await stage({
  sql: `create table canvas (id int primary key, stamp float8 not null); call oracle.record('canvas'); insert into canvas values (1, 0);
    create table painter (id int primary key); insert into painter select generate_series(1, 100);`,
  rules: {
    canvas: { read: true, room: { exists: { from: "painter", where: ["id", "=", { auth: "sub" }] } } },
    painter: {},
  },
  recorded: ["canvas"],

  async play(s) {
    const { c } = s;
    // The first three know only one node each.
    const all = Array.from({ length: USERS }, (_, i) => join(s, 1 + i, c.urls[i] ?? c.urls));
    const without = (i) => all.toSpliced(i, 1);
    const recover = (what) => agree(s, RECOVERY_MS, "convergence", what, all);
    const outlast = (what, members) => (s.struck++, agree(s, GONE_MS, "gone-in-time", what, members));
    await s.within(RECOVERY_MS, "convergence", "entering", () =>
      all.every(({ room }) => room.current.others.length === USERS - 1),
    );
    const still = await measure(s, 8);
    all.forEach((member, i) => setTimeout(() => (member.timer = setInterval(member.move, MOVE_MS)), i));
    await recover("the first moves");
    const moving = await measure(s, 15);
    if (!(moving.move_ms.p99 <= CURRENT_MS)) s.wrong("moves-in-time", `p99 is ${moving.move_ms.p99} ms`);

    const ms = {};
    await c.sql("delete from painter where id = 10");
    ms.revoked = await agree(s, REVOKED_MS, "only-admitted", "a user lost access", without(9));
    await sleep(2 * REVOKED_MS);
    if (performance.now() - all[9].heardAt < 2 * REVOKED_MS)
      s.wrong("only-admitted", "user 10 heard of the room after losing access");
    await c.sql("insert into painter values (10)");
    ms.granted = await outlast("the user had access again", all);

    await c.nodes[0].stop();
    ms.node_killed = await outlast("a node was killed", without(0));
    c.nodes[0].start();
    await recover("it was back");
    c.nodes[1].signal("SIGSTOP");
    ms.node_paused = await outlast("a node was paused", without(1));
    c.nodes[1].signal("SIGCONT");
    await recover("it went on");
    for (const log of c.logs) {
      log.signal("SIGSTOP");
      ms[`${log.name}_paused`] = await outlast(`${log.name} was paused`, all);
      log.signal("SIGCONT");
      await sleep(3000);
    }
    for (const { timer } of all) clearInterval(timer);
    Object.assign(s.figures, moving, { still_commit_ms: still.commit_ms, ms });
  },
});
