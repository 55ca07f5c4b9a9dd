// The operator restores dumps in place, by docs/restoring.md, while Levada runs and devices write. It needs pg_dump: set CHECK_PG=17.
import { random, sleep } from "../app.mjs";
import { errorsOf, judgeAudit, pgTool, setHistoryAside, takeDump, tellHistory } from "../dumping.mjs";
import { faults } from "../faults.mjs";
import { judgeHolds, retriesUnlessSaved, storageOf } from "../holds.mjs";
import { flags, mine, stage } from "../stage.mjs";

const TABLES = ["trace", "reply"];
/** For each restore: what holds.mjs needs, and from when writes had to wait. */
const restores = [];

await stage({
  sql: "create table reply (id bigserial primary key, owner int not null, device int not null, tag int not null, parent bigint not null); call oracle.record('reply');",
  rules: { reply: { read: mine("owner"), insert: { after: mine("owner"), columns: ["owner", "device", "tag", "parent"] } } },

  async play(s) {
    const { c, q } = s, other = faults(c, random(`${flags.seed} meanwhile`));
    s.retries = (w, kept) => retriesUnlessSaved(s, restores, w, kept);
    for (let user = 1; user <= 12; user++) {
      const d = s.device(user, storageOf(user));
      for (const table of TABLES) d.watch(table, q[table].orderBy("id", "desc").limit(20), `select id || ' ' || tag from ${table} where owner = ${user} order by id desc limit 20`, (row) => `${row.id} ${row.tag}`, ["migrating"]);
      s.every(300, (rng) => { // half of the writes reply to an earlier one, by its temporary id
        const parent = rng.next() < 0.5 ? rng.pick(d.writes.slice(-40)) : undefined;
        let temp;
        const w = d.write(parent ? "reply" : "plain", ({ part, ...names }) => d.client.write((rows) => {
          temp = rows.insert("trace", { ...names, part });
          if (parent) rows.insert("reply", { ...names, parent: parent.temp() });
        }), { of: parent?.tag, byTemp: parent && true, temp: () => temp, right: (w) => hasCause(w, parent) });
        w.settled.then(() => w.status === "saved" && (w.id = Number(d.client.realId(temp))));
      });
    }
    await s.converge("the start");

    const restore = async (whole, meanwhile, { lacksTable, audited } = {}) => {
      const file = `${c.dir}/app.dump`, load = (...args) => pgTool(c, "pg_restore", ...args, file).then(() => "", (error) => error.stderr);
      const dump = await takeDump(c, file, ...(whole ? ["--exclude-schema=oracle"] : TABLES.map((table) => `--table=${table}`)));
      await sleep(2500);
      s.writers.signal("SIGSTOP");
      if (lacksTable) await c.sql("create table newer ()");
      const generation = !whole || lacksTable || audited;
      s.expected = new Set([generation ? "client_expired" : "ledger_behind"]);
      // Every other operator forgets the pause. Writes must then wait from when their tables are gone.
      const paused = (restores.length + Number(flags.seed)) % 2 === 0 && (await c.command("pause"), Date.now());
      // pg_restore would drop the history's triggers before their tables, and so leave some writes out of the history.
      await c.sql(`drop table ${TABLES}`);
      const gone = paused || Date.now(), struck = other[meanwhile]?.();
      let errors = "";
      if (whole) errors += await load("--clean", "--if-exists");
      else for (const section of ["pre-data", "data", "post-data"]) (errors += await load(`--section=${section}`)), await sleep(500);
      if (whole && !audited) await setHistoryAside(c);
      await tellHistory(c, TABLES);
      const [{ kept }] = await c.sql("select max(id) kept from trace");
      const word = ["--skip-ids=next_id=0", ...(generation ? [] : ["--whole"])];
      if (flags.plant === "early-resume") await c.command("resume", ...word), await sleep(4000);
      await Promise.all([struck, sleep(2000)]);
      restores.push({ generation, audited, dump, gone, resumed: Date.now() });
      await c.command("resume", ...word);
      s.writers.signal("SIGCONT");
      await s.converge("levada resume");
      if (lacksTable) await c.sql("drop table newer");
      if (flags.plant === "old-sequence") await c.sql(`select setval('trace_id_seq', ${kept})`), await sleep(1000);
      return `${Date.now() - restores.at(-1).resumed} ms from the resume until all were current; ${errorsOf(errors)}`;
    };
    await s.strike("database tables database-without-nodes tables-without-tailer", {
      database: () => restore(true),
      tables: () => restore(false),
      "database-without-nodes": () => restore(true, "kill-all-nodes", { lacksTable: true }),
      "tables-without-tailer": () => restore(false, "kill-tailer"),
      "everything-without-nodes": () => restore(true, "kill-all-nodes"),
      "audited-without-nodes": () => restore(true, "kill-all-nodes", { audited: true }),
    });
  },

  async judge(s, commits, db) {
    await judgeAudit(s, db, restores);
    judgeHolds(s, restores);
    const writes = s.devices.flatMap((d) => d.writes), given = new Map();
    s.figures.writes_that_waited = 0;
    for (const w of writes) {
      const during = restores.find(({ gone, resumed }) => gone < w.t && w.t < resumed);
      if (during) s.figures.writes_that_waited++;
      if (during && w.tries[0].heard?.t < during.resumed) s.wrong("writes-wait", w.what);
      if (w.id && given.has(w.id)) s.wrong("fresh-ids", `${w.what}; its id ${w.id} also went to ${given.get(w.id).what}`);
      given.set(w.id, w);
    }
    for (const [table, , row] of commits.flatMap(({ changes }) => changes)) {
      if (table !== "reply" || !row) continue;
      const own = s.devices[row.device - 1].writes, w = own[row.tag - 1], { id } = own[w.of - 1];
      if (id && w.status === "saved" && commits[w.commits[0]].changes.some((change) => change[2] === row) && row.parent !== id) s.wrong("real-ids", `${w.what}; it replies to ${id}, and Postgres has ${row.parent}`);
    }
    if (!s.figures.writes_that_waited || !writes.some((w) => w.lostAt)) s.wrong("harness", "no write waited, or none was lost");
  },
});

/** holds.mjs judges why a write was held. */
function hasCause(w, parent) {
  return w.code === "missing_id" ? parent && parent.status !== "saved" : w.status === "saved" || w.code === "held";
}
