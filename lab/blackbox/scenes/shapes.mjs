// Partitions come and go, and an enum gains labels, while nodes and tailers fail.
import { levada, sleep } from "../app.mjs";
import { until } from "../process.mjs";
import { say } from "../scene.mjs";
import { flags, stage } from "../stage.mjs";
const { count } = await levada("client", "aggregates");

// The history has the rows of every part, and `attached` says which of those are the table's. A part has 1,000 ids.
const PARTS = 5, bounds = (k) => `for values from (${k * 1000}) to (${k * 1000 + 1000})`;
const EVENTS = "(select * from event where id / 1000 in (select id from attached)) e";
const part = (k) => `create table part${k} (like event including all); call oracle.record('part${k}', 'event');
  insert into part${k} select ${k * 1000} + i, i % 7, i from generate_series(0, 19) i;`;

await stage({
  sql: `create table event (id int primary key, kind int not null, score int not null) partition by range (id);
    create index on event (score);
    create table attached (id int primary key); call oracle.record('attached');
    ${Array.from({ length: PARTS }, (_, k) => part(k)).join("")}
    alter table event attach partition part0 ${bounds(0)}; alter table event attach partition part1 ${bounds(1)}; insert into attached values (0), (1);
    create type stage as enum ('open', 'done');
    create table ticket (id int primary key, stage stage not null); create index on ticket (stage); call oracle.record('ticket');
    insert into ticket select i, 'open' from generate_series(1, 50) i;`,
  rules: { event: { read: true, update: { before: true, after: true, columns: ["score"] } }, ticket: { read: true, update: { before: true, after: true, columns: ["stage"] } } },
  recorded: ["event", "attached", "ticket"],

  async play(s) {
    const { q, c } = s, labels = ["open", "done"], attached = new Set([0, 1]), filling = ["migrating"], pairs = (row) => Object.values(row).join(" ");
    let tickets = 50;
    for (let user = 1; user <= 8; user++) {
      const d = s.device(user);
      d.watch("groups", count(q.ticket, { by: ["stage"] }), "select stage || ' ' || count(*) from ticket group by stage order by stage", pairs);
      d.watch("sorted", q.ticket.where("id", "<=", 50).orderBy("stage", user % 2 ? "asc" : "desc").limit(30), `select id || ' ' || stage from ticket where id <= 50 order by stage ${user % 2 ? "asc" : "desc"}, id limit 30`, pairs);
      s.every(1000, async (rng) => {
        const label = rng.pick(labels);
        await d.client.catchUp(); // so its node has heard of the label
        d.watch("equal", q.ticket.where("stage", "=", label).limit(20), `select id from ticket where stage = '${label}' order by id limit 20`, (row) => row.id);
        d.watch("later", count(q.ticket.where("stage", ">", label)), `select count(*) from ticket where stage > '${label}'`, String);
      });
      s.every(1500, (rng) => d.idle && d.rows("label", (rows) => rows.update("ticket", { id: rng.int(1, 50), stage: rng.pick(labels) })));
      if (user > 6) continue; // the last two must not notice the partitions
      d.watch("best", q.event.orderBy("score", "desc").limit(12), `select id || ' ' || kind || ' ' || score from ${EVENTS} order by score desc, id limit 12`, pairs, filling);
      d.watch("kinds", count(q.event, { by: ["kind"] }), `select kind || ' ' || count(*) from ${EVENTS} group by kind order by kind`, pairs, filling);
      if (user <= 2) s.every(1500, (rng) => d.idle && d.rows("score", (rows) => rows.update("event", { id: rng.int(0, 19), score: rng.int(0, 999) }))); // part 0 stays
    }
    s.every(60, (rng) => {
      const k = rng.int(0, PARTS - 1), id = k * 1000 + rng.int(20, 40);
      return s.run(rng.next() < 0.3 ? `delete from part${k} where id = ${id}` : `insert into part${k} values (${id}, ${rng.int(0, 6)}, ${rng.int(0, 999)}) on conflict (id) do update set score = excluded.score`);
    });
    s.every(300, (rng) => s.run(`update event set id = ${rng.pick([...attached]) * 1000 + rng.int(41, 999)} where id = (select min(id) from event where id % 1000 >= ${rng.int(20, 60)})`)); // to another partition
    s.every(150, (rng) => s.run("update ticket set stage = $1 where id = $2", [rng.pick(labels), rng.int(1, tickets)]));
    await s.converge("the start");

    /** Its first half commits by itself. The history's lock is held around that, and a reader then keeps the second half waiting. */
    async function detachConcurrently(k) {
      const [reader, stamp] = await Promise.all([0, 1].map(() => c.pg.connect("app", c.port)));
      await reader.query("begin; select from event");
      await stamp.query(`begin; delete from attached where id = ${k}; set constraints all immediate`);
      const done = c.sql(`alter table event detach partition part${k} concurrently`, "app");
      await until("the first half", async () => (await c.sql("select from pg_inherits where inhdetachpending")).length > 0);
      await stamp.query("commit");
      await sleep(2500);
      await Promise.all([reader.end(), stamp.end(), done]);
      await c.sql(`alter table part${k} drop constraint if exists part${k}_id_check`, "app");
    }
    let migrations = 0, detached = 0;
    s.every(2000, async (rng) => {
      const k = rng.int(1, PARTS - 1), how = !attached.has(k) ? "attach" : detached++ % 2 ? "detach" : "detach concurrently";
      if (flags.plant === "late-detach" && how !== "attach") await s.run(`delete from attached where id = ${k}`), await sleep(1000);
      const tries = (sql) => until(how, () => c.sql(sql, "app").then(() => true)); // it may lose a deadlock
      if (how === "attach") await tries(`alter table event attach partition part${k} ${bounds(k)}; insert into attached values (${k})`);
      else if (how === "detach") await tries(`alter table event detach partition part${k}; delete from attached where id = ${k}`);
      else await detachConcurrently(k);
      attached[how === "attach" ? "add" : "delete"](k);
      say(`${how} part${k}`), migrations++;
      await sleep(1000);
    });
    s.every(6000, async (rng) => { // the first at the end, with more rows than the table had, and later ones anywhere
      const label = `new${labels.length}`, place = labels.length > 2 ? `${rng.pick(["before", "before", "after"])} '${rng.pick(labels)}'` : "", rows = place ? 5 : 500;
      await c.sql(`alter type stage add value '${label}' ${place}`, "app");
      await c.sql(`insert into ticket select ${tickets} + i, '${label}' from generate_series(1, ${rows}) i`, "app");
      labels.push(label), (tickets += rows);
      say(`label ${label} ${place}`), migrations++;
    });
    await s.strike("kill-tailer drain-node pause-tailer old-node-disk kill-node wipe-node");
    s.figures.migrations = migrations;
  },
});
