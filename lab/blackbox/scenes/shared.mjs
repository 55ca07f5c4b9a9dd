// Many users write tables that have no triggers, so that their writes share transactions. The WAL says what each did, and in which state.
import { sleep } from "../app.mjs";
import { flags, mine, stage } from "../stage.mjs";
import { KINDS, guesses } from "./backend.mjs";

const USERS = 48,
  HOT = 6;
// All are in crew 0, and half in each of 1 and 2. The direct writers move users in and out of crew 3.
const SHIFTING = 3,
  crewOf = (user) => 1 + (user % 2),
  place = (crew, user) => crew * 100 + user;
const inCrew = { exists: { from: "crew", on: { crew: "crew" }, where: mine("person") } };
const open = (columns, rule = true) => ({
  read: true,
  insert: { after: rule, columns },
  update: { before: rule, after: rule, columns: columns.slice(1) },
  delete: rule,
});
const saved = ({ status }) => status === "saved",
  refused = (code) => (w) => w.code === code,
  either = (code) => (w) => saved(w) || w.code === code;

await stage({
  fromWal: true,
  sql: `create table crew (id int primary key, crew int not null, person int not null);
    create table desk (id int primary key, person int not null, tag int not null);
    create table dial (id int primary key, person int not null);
    create table card (id bigserial primary key, crew int not null, person int not null, parent bigint references card, seen text);
    create table seat (id int primary key, person int not null);
    create table link (id int primary key, next int references link deferrable initially deferred);
    create function mark() returns trigger language plpgsql as $$ begin
      new.seen := nullif(nullif(current_setting('scene.writer', true), ''), new.person::text);
      perform set_config('scene.writer', new.person::text, true);
      return new;
    end $$;`,
  rules: {
    crew: { read: true },
    desk: open(["id", "tag"], mine("person")),
    dial: open(["id", "person"]),
    seat: open(["id", "person"], mine("person")),
    link: open(["id", "next"]),
    card: {
      read: true,
      insert: {
        after: flags.plant === "open-crew" ? mine("person") : { and: [mine("person"), inCrew] },
        columns: ["crew", "person", "parent"],
      },
    },
  },
  backend: "scenes/backend.mjs",

  async play(s) {
    const { q, c } = s;
    await s.run(`insert into crew select crew * 100 + u, crew, u from generate_series(1, ${USERS}) u, unnest(array[0, 1 + u % 2]) crew;
      insert into desk select u, u, 0 from generate_series(1, ${USERS}) u; insert into dial select i, 0 from generate_series(1, ${HOT}) i`);
    // Most start on one node, since a group forms only among a node's own clients.
    for (let user = 1; user <= USERS; user++) s.device(user, { url: user % 6 ? c.urls : c.urls.toReversed() });
    for (const d of s.devices)
      d.watch("desk", q.desk.where("id", "=", d.user), `select tag from desk where id = ${d.user}`, (row) => row.tag);
    for (const d of s.devices.slice(0, 4))
      d.watch("dials", q.dial, "select person from dial order by id", (row) => row.person);
    const writers = [...s.devices],
      callers = [1, 2, 3, 4].map((i) => s.device(USERS + i, { mutators: guesses })),
      plain = Array.from({ length: 96 }, (_, i) => s.device(USERS + 5 + i, { mutators: guesses, url: c.urls }));
    await s.converge("the start");

    /** Each operation is a verb, a table and a row. `earlier` is the write whose card is the parent of this one's. */
    const write = (d, kind, right, ops, earlier) => {
      const made = [];
      const w = d.rows(
        kind,
        (rows) =>
          ops.forEach(([verb, table, row]) =>
            made.push(rows[verb](table, row.parent === "own" ? { ...row, parent: made[0] } : row)),
          ),
        { right, ops, earlier },
      );
      return Object.assign(w, { made });
    };
    const card = (d, crew, more) => ["insert", "card", { crew, person: d.user, ...more }];
    const desk = (id, d) => ["update", "desk", { id, tag: d.writes.length + 1 }];
    let round = 0;
    const honest = [
      (d) => write(d, "desk", saved, [desk(d.user, d)]),
      (d) => write(d, "desk", saved, [desk(d.user, d)]),
      (d) => write(d, "card", saved, [card(d, crewOf(d.user))]),
      (d) => write(d, "family", saved, [card(d, 0), card(d, 0, { parent: "own" })]),
      (d) => {
        const parent = write(d, "card", saved, [card(d, 0)]);
        write(d, "child", saved, [card(d, 0, { parent: parent.made[0] })], parent);
      },
      (d) => {
        for (let i = 0; i < 4; i++) write(d, "drag", saved, [desk(d.user, d)]);
      },
      (d) => {
        const row = { id: -d.user, person: d.user };
        (write(d, "sit", saved, [["upsert", "seat", row]]),
          write(d, "rise", saved, [["delete", "seat", { id: row.id }]]));
      },
    ];
    // A client whose write has failed stays out of groups for a while, so these are rare.
    const risky = [
      (d, rng) =>
        write(
          d,
          "dials",
          saved,
          rng
            .shuffle([1, 2, 3, 4, 5, HOT])
            .slice(0, 2)
            .map((id) => ["update", "dial", { id, person: d.user }]),
        ),
      (d) => write(d, "other's desk", refused("forbidden"), [desk((d.user % USERS) + 1, d)]),
      (d) => write(d, "other's crew", refused("forbidden"), [desk(d.user, d), card(d, crewOf(d.user + 1))]),
      (d) => write(d, "other's name", refused("forbidden"), [card(d, 0, { person: (d.user % USERS) + 1 })]),
      (d) => write(d, "orphan", refused("constraint"), [card(d, 0, { parent: -1 })]),
      (d) => write(d, "shifting", either("forbidden"), [card(d, SHIFTING)]),
      (d) => write(d, "race", either("constraint"), [["insert", "seat", { id: 1 + (round >> 4), person: d.user }]]),
      (d) => {
        const id = 1000 * round + 10 * d.user,
          link = (own, next) => ["insert", "link", { id: id + own, next: next && id + next }];
        (write(d, "mended too late", refused("constraint"), [link(0, 1)]),
          write(d, "deferred", saved, [link(2, 1), link(1, null)]));
      },
    ];
    s.every(150, (rng) => {
      // all write at once
      round++;
      for (const d of writers) {
        const make = rng.pick(rng.next() < (d.user % 4 ? 0.004 : 0.15) ? risky : honest);
        if (d.client.status.current.pendingWrites < 12) make(d, rng);
      }
    });
    for (const d of callers)
      s.every(200, (rng) => {
        // waiting mutators share a request
        for (let n = d.idle ? 6 : 0; n > 0; n--) {
          const kind = rng.pick([
            "commits",
            "commits",
            "commits",
            "savepoint",
            "savepoint",
            "commitsAndThrows",
            "swallowsAConstraint",
          ]);
          d.write(kind, (trace) => d.client.mutate[kind](trace), { parts: KINDS[kind][0], right: KINDS[kind][1] });
        }
      });
    s.every(100, (rng) => {
      for (const d of plain)
        for (let n = d.idle ? rng.int(1, 4) : 0; n > 0; n--) {
          const fails = rng.next() < 0.004 ? rng.pick(["throws", "constraint"]) : undefined;
          const hasOwnValue = (w) => saved(w) && w.value === `${d.id} ${w.tag}`;
          d.write(
            "traces",
            (trace) => d.client.mutate.traces({ ...trace, fails }),
            fails ? { parts: [], right: refused("mutator") } : { parts: [1, 2], right: hasOwnValue },
          );
        }
    });
    s.every(50, (rng) => {
      const user = 4 * rng.int(1, USERS / 4),
        id = place(SHIFTING, user);
      return s.run(
        rng.next() < 0.5
          ? `delete from crew where id = ${id}`
          : `insert into crew values (${id}, ${SHIFTING}, ${user}) on conflict do nothing`,
      );
    });

    await s.strike(
      "lose-answers kill-all-nodes trigger end-sessions hold-rows crash-postgres kill-backend kill-node resets",
      {
        /** Postgres or the backend commits, and the node never hears of it. */
        async "lose-answers"() {
          for (let i = 0; i < 8; i++)
            (await c.link("node.>(pg|backend)", { mode: { down: true } }),
              await sleep(250),
              await c.link("node.>(pg|backend)", { mode: {}, reset: 1 }),
              await sleep(400));
          return "8 times";
        },
        "hold-rows": () =>
          s.run("begin; select from desk where id % 8 = 1 for update; select pg_sleep(3); commit").then(() => "3 s"),
        async trigger() {
          (await s.run("create or replace trigger mark before insert on card for each row execute function mark()"),
            await sleep(2000));
          return s.run("drop trigger if exists mark on card").then(() => "on card for 2 s");
        },
      },
    );
  },

  /** A row write's row of `trace` is its first, so the changes up to the next such row are its own. */
  judge(s, commits) {
    const crews = new Set(),
      seats = new Map(),
      shared = { by_users: 0, by_one: 0, most_users: 0, mutators_by_users: 0 };
    for (const { changes } of commits) {
      const writes = [];
      for (const [table, old, row] of changes) {
        if (table === "trace" && row.part === 0)
          writes.push(Object.assign(s.devices[row.device - 1].writes[row.tag - 1], { did: [] }));
        else writes.at(-1)?.did.push([table, row ?? { id: old.id }]);
        if (table === "crew") row ? crews.add(row.id) : crews.delete(old.id);
        if (table === "seat" && row) seats.set(row.id, row.person);
        if (table === "card" && !crews.has(place(row.crew, row.person)))
          s.wrong("write-rules-hold", `card ${row._} was saved while its author was not in that crew`);
        if (table === "card" && row.seen)
          s.wrong("nothing-carries-over", `the trigger of card ${row._} found another user's setting`);
      }
      const calls = changes.flatMap(([table, , row]) => (table === "trace" && row.part === 1 ? row.owner : []));
      if (new Set(calls).size > 1) shared.mutators_by_users += calls.length;
      const users = new Set(writes.map(({ user }) => user)).size;
      if (writes.length > 1) shared[users > 1 ? "by_users" : "by_one"] += writes.length;
      shared.most_users = Math.max(shared.most_users, users);
    }
    for (const w of s.devices.flatMap((d) => d.writes)) {
      if (w.kind === "race" && w.status === "rejected" && !seats.has(w.ops[0][2].id))
        s.wrong("right-outcome", `${w.what}; nobody has that seat`);
      if (!w.did) continue;
      const parent = (w.earlier ?? w).did?.[0]?.[1].id,
        meant = w.ops.map(([, table, row]) => [table, row.parent ? { ...row, parent } : row]);
      const did = w.did.map(([table, row], i) => [
        table,
        Object.fromEntries(Object.keys(meant[i]?.[1] ?? row).map((name) => [name, row[name]])),
      ]);
      if (JSON.stringify(did) !== JSON.stringify(meant))
        s.wrong("whole-or-nothing", `${w.what}; it did ${JSON.stringify(did)}, and not ${JSON.stringify(meant)}`);
    }
    s.figures.writes_in_shared_commits = shared;
    if (shared.by_users < 100 || shared.by_one < 100 || shared.mutators_by_users < 100)
      s.wrong("harness", "too few writes shared a transaction");
  },
});
