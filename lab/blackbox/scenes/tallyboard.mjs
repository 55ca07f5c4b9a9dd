// Tallyboard's tables, rules, queries and writes, through a node's death, a crash of Postgres and the restore of a dump. Set CHECK_PG=17.
import { sleep } from "../app.mjs";
import { errorsOf, pgTool, setHistoryAside, takeDump } from "../dumping.mjs";
import { judgeHolds, retriesUnlessSaved, storageOf } from "../holds.mjs";
import { commitsAt } from "../replay.mjs";
import { RECOVERY_MS, flags, stage } from "../stage.mjs";
import { bind, source, sqlOf, textOf, workload } from "../tallyboard.mjs";

const DEVICES = 12, DIRECT_PER_S = 15, TABLES = Object.keys(workload.rules), RECORDED = ["trace", ...TABLES];
const ALL_ROWS = RECORDED.map((table) => `select '${table}' tbl, to_jsonb(t) || jsonb_build_object('_', t::text) r from ${table} t`).join(" union all ");
const ALL = { columns: "all" }, restores = [];
/** Names a row that a write needs. */
const needOf = (table, row) => ({ issue: `issue ${row.id}`, project_member: `member ${row.project_id} ${row.person_id}` })[table];
let firstRows;

/** For each of the clients' writes: its verb, its table and its row. */
const WRITES = {
  prioritise: ({ issue }, rng) => ["update", "issue", { id: issue, priority: rng.int(0, 4), updated_at: new Date().toISOString() }],
  comment: ({ issue, project, sub }, rng) => ["insert", "comment", { id: rng.int(2e9, 2e15), issue_id: issue, project_id: project, author_id: sub, body: `said ${rng.int(0, 999)}` }],
  watch: ({ issue, sub }) => ["upsert", "watcher", { issue_id: issue, person_id: sub }],
  impersonate: (params, rng) => WRITES.comment({ ...params, sub: 0 }, rng),
};

await stage({
  sql: `${["schema", "seed", "indexes"].map((name) => source(`${name}.sql`, { seed: flags.seed })).join("")}
    ${TABLES.map((table) => `call oracle.record_from_now('${table}');`).join("")} create table oracle.before (tbl text, r jsonb); analyze`,
  rules: Object.fromEntries(Object.entries(workload.rules).map(([table, rule]) => [table, rule.write ? { ...rule, insert: ALL, update: ALL } : rule])),

  async play(s) {
    const { c } = s, direct = new Set();
    let appRuns = true;
    s.retries = (w, kept) => retriesUnlessSaved(s, restores, w, kept);
    firstRows = await c.sql(ALL_ROWS);
    const clients = await c.sql(source("clients.sql", { first: 0, last: DEVICES - 1 }), "app");
    for (const { claims: { sub }, panes } of clients.map((row) => Object.values(row)[0])) {
      const d = s.device(sub, storageOf(s.devices.length));
      const open = (pane, params) => {
        for (const name of workload.panes[pane].queries) {
          const ast = bind(workload.queries[name], { ...params, sub });
          d.watch(name, { ast }, sqlOf(s.schema, ast, sub), textOf(s.schema, ast), ["migrating"]);
        }
        return params;
      };
      let [, , at] = Object.keys(workload.panes).map((pane) => open(pane, panes[pane][0]));
      s.every(15000, (rng) => open("project", rng.pick(panes.project)));
      s.every(4000, (rng) => (at = open("issue", rng.pick(panes.issue))));
      s.every(800, (rng) => {
        const kind = rng.weighted({ prioritise: 10, comment: 8, watch: 2, impersonate: 1 }), [verb, table, row] = WRITES[kind]({ ...at, sub }, rng);
        const needs = [`member ${at.project} ${sub}`, ...(table === "comment" ? [] : [`issue ${at.issue}`])];
        d.rows(kind, (rows) => rows[verb](table, row), { table, row, needs, from: d.client.inspect().position.version, right: () => true });
      });
    }
    await s.within(RECOVERY_MS, "convergence", "the start", () => s.devices.every((d) => d.writes.some((w) => w.status)));
    const weights = Object.fromEntries(workload.direct_writes.map(({ script, per_s = 100 }) => [script, Math.max(per_s, 100)]));
    s.every(1000 / DIRECT_PER_S, (rng) => {
      if (!appRuns) return;
      const running = s.run(source(rng.weighted(weights), { n: rng.int(1, 1e9), place: rng.int(0, 29) })).finally(() => direct.delete(running));
      direct.add(running);
    });

    const restore = async () => {
      const file = `${c.dir}/app.dump`, dump = await takeDump(c, file, "--exclude-schema=oracle");
      await sleep(2500);
      s.expected = new Set(["ledger_behind"]);
      await c.command("pause");
      const paused = Date.now();
      appRuns = false;
      s.writers.signal("SIGSTOP");
      await Promise.all(direct);
      await c.sql(`truncate oracle.before; insert into oracle.before ${ALL_ROWS}`);
      const errors = await pgTool(c, "pg_restore", "--clean", "--if-exists", file).then(() => "", (error) => error.stderr);
      await setHistoryAside(c);
      // A restore fires no row trigger, so one commit tells the history all that it has changed.
      await c.sql(`insert into oracle.change (tbl, old) table oracle.before except (${ALL_ROWS});
        insert into oracle.change (tbl, new) (${ALL_ROWS}) except table oracle.before`);
      restores.push({ dump, paused, resumed: Date.now() });
      const { stdout } = await c.command("resume", "--whole", "--skip-ids=new_id=1000000", "--skip-ids=next_id=0"), resumed = Date.now();
      s.writers.signal("SIGCONT");
      appRuns = true;
      await s.within(RECOVERY_MS, "convergence", "levada resume", () => s.devices.every((d) => d.news > resumed && d.writes.some((w) => w.t > resumed && w.status === "saved")));
      return `${Date.now() - resumed} ms until all had saved a write; ${/is held, since.*/.exec(stdout) ?? "one generation"}; ${errorsOf(errors)}`;
    };
    await s.strike("kill-node crash-postgres restore", { restore });
  },

  async judge(s, commits) {
    judgeHolds(s, restores);
    const writes = s.devices.flatMap((d) => d.writes), present = new Set(firstRows.map(({ tbl, r }) => needOf(tbl, r)));
    const spans = writes.filter((w) => w.status && w.code !== "held").map((w) => w.status === "saved"
      ? { w, first: w.commits[0] - 1, last: w.commits[0] - 1 }
      : { w, first: commitsAt(commits, w.from)[0] ?? 0, last: commitsAt(commits, w.version).at(-1) });
    commits.forEach(({ changes }, n) => {
      for (const [table, old, row] of changes) (old && present.delete(needOf(table, old)), row && present.add(needOf(table, row)));
      for (const { w, first, last } of spans)
        if (first <= n && n <= last) w[w.kind !== "impersonate" && w.needs.every((need) => present.has(need)) ? "allowed" : "denied"] = true;
    });
    for (const { w } of spans) {
      const saved = w.status === "saved", isEffect = ([table, , row]) => table === w.table && Object.entries(w.row).every(([column, value]) => (column === "updated_at" ? Date.parse(row?.[column]) === Date.parse(value) : row?.[column] === value));
      if (saved ? !w.allowed : !w.denied || !["forbidden", "not_found"].includes(w.code)) s.wrong("right-outcome", w.what);
      // An upsert of a watcher that is there changes nothing.
      if (saved && w.kind !== "watch" && !commits[w.commits[0]]?.changes.some(isEffect)) s.wrong("whole-or-nothing", `${w.what}; that commit lacks ${JSON.stringify(w.row)}`);
    }
    const pauseOf = (w) => restores.find(({ paused, resumed }) => paused < w.t && w.t < resumed), waited = writes.filter(pauseOf);
    for (const w of waited) if (w.tries[0].heard?.t < pauseOf(w).resumed) s.wrong("writes-wait", w.what);
    Object.assign(s.figures, { restores: restores.length, writes_that_waited: waited.length, saves_lost_by_restores: writes.filter((w) => w.lostAt).length });
  },
});
