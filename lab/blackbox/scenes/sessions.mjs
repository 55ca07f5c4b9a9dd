// Users are banned and let in again while they read, write, call mutators and share a room, also while nodes cannot hear of it.
import { levada, random, sleep } from "../app.mjs";
import { faults } from "../faults.mjs";
import { until } from "../process.mjs";
import { RECOVERY_MS, flags, mine, stage } from "../stage.mjs";
import { guesses } from "./backend.mjs";
const { enterRoom } = await levada("client", "presence");

const USERS = 12;
/** docs/sign-in.md gives a second from when the node hears of the commit, and promise 7 one for that. */
const ENDED_MS = 3000;

await stage({
  sql: `create table login (id int primary key, banned bool not null); call oracle.record('login');
    create table memo (id int primary key, at bigint not null); call oracle.record('memo');
    insert into login select i, false from generate_series(1, ${USERS}) i;
    insert into memo values (1, 0);`,
  rules: {
    login: { session: { while: { and: [mine("id"), ["banned", "=", false]] } } },
    memo: { read: true, room: true },
  },
  backend: "scenes/backend.mjs",

  async play(s) {
    const { c, q } = s;
    // Each user has a device on each of two nodes.
    for (let i = 0; i < 2 * USERS; i++) {
      const d = s.device(1 + (i >> 1), { url: c.urls[i % 3], mutators: guesses }),
        hasSession = `exists (select from login where id = ${d.user} and not banned)`;
      d.watch("memo", q.memo, `select at from memo where ${hasSession}`, ({ at }) => {
        if (at > d.bannedAt)
          d.wrong("session-ends", `it has a row that was written ${Number(at) - d.bannedAt} ms after its ban`);
        return at;
      });
      d.room = enterRoom(d.client, { table: "memo", key: { id: 1 }, state: {} });
      s.every(400, (rng) => {
        const kind = rng.pick(["trace", "trace", "traces", "releases"]);
        if (kind === "trace") d.rows(kind);
        else d.write(kind, (trace) => d.client.mutate[kind](trace), { parts: kind === "traces" ? [1, 2] : [1, 2, 3] });
      });
    }
    s.every(30, () => s.run(`update memo set at = ${Date.now()}`));
    const inRoom = (users) =>
      s.devices.some((d) => d.room.current.others.some(({ user }) => users.includes(Number(user))));
    const allBack = (what, from = Date.now()) =>
      s.within(RECOVERY_MS, "convergence", what, () =>
        s.devices.every((d) => d.news > from && !d.error && d.room.current.others.length === s.devices.length - 1),
      );
    await allBack("the start");

    const rng = random(`${flags.seed} bans`),
      other = faults(c, rng);
    /** Bans three users, perhaps a moment into another fault. */
    async function ban(meanwhile) {
      const users = rng.shuffle(Array.from({ length: USERS }, (_, i) => 1 + i)).slice(0, 3),
        devices = s.devices.filter(({ user }) => users.includes(user)),
        set = (banned) => until("Postgres", () => c.sql(`update login set banned = ${banned} where id in (${users})`));
      const fault = meanwhile?.();
      await sleep(100);
      for (const d of devices) d.mayLackSession = true;
      await set(true);
      for (const d of devices) d.bannedAt = Date.now();
      await fault;
      const told = () => devices.every((d) => d.error?.code === "unauthorized") && !inRoom(users);
      const ms = await s.within(
        fault ? RECOVERY_MS : ENDED_MS,
        "session-ends",
        `ending the sessions of ${users}`,
        told,
      );
      for (const d of devices)
        if (!fault && d.open.get("memo").live.current.data.length > 0) d.wrong("session-ends", "it has kept its rows");
      await sleep(1500);
      for (const d of devices) d.bannedAt = undefined;
      await set(false);
      const back = await allBack(`the return of ${users}`);
      for (const d of devices) d.mayLackSession = false;
      return `users ${users} were out after ${ms} ms, and back after ${back} ms`;
    }
    await s.strike("ban ban-unheard ban-and-kill-nodes ban-and-crash-postgres", {
      ban,
      /** Only Postgres can then stop their writes. */
      "ban-unheard": () =>
        ban(async () => {
          await c.link(">log", { mode: { up: true, down: true } });
          await sleep(3000);
          await c.link(">log", { mode: {} });
        }),
      "ban-and-kill-nodes": () => ban(other["kill-all-nodes"]),
      "ban-and-crash-postgres": () => ban(other["crash-postgres"]),
    });
  },

  /** A write locks its user's row, so it commits before the ban or not at all. */
  judge(s, commits) {
    const banned = new Set();
    for (const [table, , row] of commits.flatMap(({ changes }) => changes)) {
      if (table === "login") banned[row.banned ? "add" : "delete"](row.id);
      if (table === "trace" && banned.has(row.owner))
        s.wrong("session-ends", `write ${row.tag} of device ${row.device} was saved while its user was banned`);
    }
  },
});
