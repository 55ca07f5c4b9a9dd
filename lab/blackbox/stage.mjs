// What the scenes in scenes/ share. A scene adds its own tables to the bank, whose direct writers go on beside it. Its devices write down
// all that they show, and afterwards Postgres itself replays the history and answers each query, in the scene's SQL, at each commit.
import { mkdirSync, mkdtempSync, readdirSync, rmSync, writeFileSync } from "node:fs";
import { loadavg, tmpdir } from "node:os";
import { resolve } from "node:path";
import { monitorEventLoopDelay } from "node:perf_hooks";
import { parseArgs } from "node:util";
import { PASSING, isShutOut, levada, need, random, sign, sleep } from "./app.mjs";
import { Cluster } from "./cluster.mjs";
import { faults, keepDisks } from "./faults.mjs";
import { historyOf, keepWal, walHistory } from "./history.mjs";
import { get } from "./model.mjs";
import { everyone, stopAll, until } from "./process.mjs";
import { say } from "./scene.mjs";
import { PlainSocket, spoiler } from "./wire.mjs";
const { createClient, queries } = await levada("client");

process.on("uncaughtException", (error) => (console.error("the scene could not run:", error), process.exit(2)));
const defaults = { seed: "1", seconds: "30", port: "22000", out: "", plant: "", locale: "", trigger: "", faults: "" };
export const { values: flags } = parseArgs({
  options: Object.fromEntries(
    Object.entries(defaults).map(([name, value]) => [name, { type: "string", default: value }]),
  ),
});
const RECOVERY_MS = 60000;
export const mine = (column) => [column, "=", { auth: "sub" }];

// Each application of a write leaves rows in `trace`, where no key keeps a second one out.
const SQL = `
  create table trace (id bigserial primary key, owner int not null, device int not null, tag int not null, part int not null check (part >= 0));
  create function oracle.copy() returns trigger language plpgsql as $$ begin
    insert into oracle.change (tbl, old, new) values (tg_argv[0], to_jsonb(old) || jsonb_build_object('_', old::text), to_jsonb(new) || jsonb_build_object('_', new::text));
    return null;
  end $$;
  create procedure oracle.record(t text, under text default null) language plpgsql as $$ begin
    execute format('create trigger copy after insert or update or delete on %I for each row execute function oracle.copy(%L)', t, coalesce(under, t));
  end $$;
  call oracle.record('trace');`;
const TRACE_RULES = {
  read: mine("owner"),
  insert: { after: mine("owner"), columns: ["owner", "device", "tag", "part"] },
};

const spoil = spoiler(flags.plant);
class Socket extends PlainSocket {
  send(frame) {
    super.send(spoil(frame));
  }
}

class Device {
  open = new Map();
  states = [];
  writes = [];
  /** When the newest commit that it shows of the bank's hot rows was made. They change ten times a second. */
  news = 0;

  constructor(stage, user, options) {
    Object.assign(this, { stage, user, id: stage.devices.push(this) });
    const token = () => spoil(sign({ sub: user, level: 0, exp: Math.floor(Date.now() / 1000) + 3600 }));
    this.client = createClient({
      url: stage.c.urls,
      schema: stage.schema,
      user,
      token,
      WebSocket: Socket,
      connectOnServer: true,
      log() {},
      ...options,
    });
    this.follow(
      "vault",
      stage.q.vault,
      ({ data }) => (this.news = Math.max(this.news, ...data.map(({ at }) => Number(at)))),
    );
    this.client.status.subscribe(({ connection, error }) => {
      if (error && error !== this.error && !this.closed) {
        stage.ends[error.code] = (stage.ends[error.code] ?? 0) + 1;
        if (
          /^(bad_patch|bad_message|bad_resume|internal|client_expired|ledger_behind)$/.test(error.code) &&
          !stage.expected.has(error.code)
        )
          this.wrong("no-wrong-patch", `${error.code}: ${error.message}`);
        if (isShutOut(connection, error.code))
          this.wrong("convergence", `it was shut out: ${error.code}: ${error.message}`);
      }
      this.error = error;
      this.look();
    });
  }

  wrong(promise, text) {
    this.stage.wrong(promise, `device ${this.id} at ${new Date().toISOString().slice(11, 23)}: ${text}`);
  }

  /** Opens a query, and judges each refusal of it, also while a write is pending. `mayWait` names those that have a documented cause. */
  follow(name, query, listener, mayWait = PASSING) {
    const live = this.client.watch(query);
    const judge = ({ reason }) =>
      reason &&
      !this.closed &&
      !mayWait.includes(reason.code) &&
      this.wrong("no-needless-refusal", `${name} is refused: ${reason.code}: ${reason.message}`);
    const stop = live.subscribe(() => (judge(live.current), listener(live.current)));
    judge(live.current);
    return { live, stop };
  }

  /** Also has its answers compared. `sql` gives one text for each row, as `show` does. */
  watch(name, query, sql, show, mayWait = []) {
    this.open.get(name)?.stop();
    this.open.set(name, { sql, show, ...this.follow(name, query, () => this.look(), mayWait) });
    this.look();
  }

  /** Called by every listener. What it shows while a write is pending is left to the bank. */
  look() {
    if (this.closed || this.client.status.current.pendingWrites > 0) return;
    const answers = {};
    let changed = false;
    for (const slot of this.open.values()) {
      const { current } = slot.live,
        { data, status } = current;
      if (current !== slot.shown)
        ((changed = true),
          (slot.shown = current),
          (slot.text = (Array.isArray(data) ? data : [data]).map(slot.show).join(";")));
      if (status === "complete") answers[slot.sql] = slot.text;
    }
    const { version } = this.client.inspect().position;
    if (changed || version !== this.states.at(-1)?.version) this.states.push({ t: Date.now(), version, answers });
  }

  /** `make` is given the write's row of `trace`. It should leave `parts` there, and `right` says whether its outcome has a cause. */
  write(kind, make, { parts = [0], right = ({ status }) => status === "saved", ...more } = {}) {
    const w = {
      device: this.id,
      user: this.user,
      tag: this.writes.length + 1,
      kind,
      t: Date.now(),
      parts,
      right,
      ...more,
    };
    this.writes.push(w);
    const write = make({ owner: this.user, device: this.id, tag: w.tag, part: 0 });
    write.queued.then((queued) => (w.queued = queued));
    w.settled = write.outcome.then(({ status, code, message, value }) =>
      Object.assign(w, {
        status,
        value,
        code,
        message,
        end: Date.now(),
        version: this.closed ? Infinity : this.client.inspect().position.version,
      }),
    );
    return w;
  }
  /** A write of row operations. */
  rows(kind, operate, more) {
    return this.write(
      kind,
      (trace) => this.client.write((rows) => (rows.insert("trace", trace), operate?.(rows, trace))),
      more,
    );
  }
  get idle() {
    return this.client.status.current.pendingWrites === 0;
  }
  close() {
    return ((this.closed = true), this.client.close());
  }
}

class Stage {
  devices = [];
  broken = new Map();
  ends = {};
  figures = {};
  struck = 0;
  busy = true;
  loops = [];
  /** The errors that a scene has given cause for. */
  expected = new Set();

  wrong(promise, text) {
    get(this.broken, promise, () => []).push(text);
  }
  device(user, options) {
    return new Device(this, user, options);
  }
  /** A direct write, which a fault may fail. */
  run(sql, values) {
    return this.pool
      .query(sql, values)
      .catch((error) => void (/^(42|22)/.test(error.code) && this.wrong("harness", `${error.message}: ${sql}`)));
  }
  /** Repeats an action until the load ends. Each has its own random numbers, so the seed fixes its choices. */
  every(meanMs, action) {
    const rng = random(`${flags.seed} loop ${this.loops.length}`);
    this.loops.push(
      (async () => {
        while ((await sleep(Math.min(rng.wait(meanMs), 3 * meanMs)), this.busy)) await action(rng);
      })(),
    );
  }

  /** Strikes with faults of faults.mjs, or of `own`, one after the other, until the time is over. `--faults` names others. */
  async strike(names, own = {}) {
    const rng = random(`${flags.seed} faults`),
      menu = { ...faults(this.c, rng), ...own },
      list = (flags.faults || names).split(" ").join().split(",");
    const end = Date.now() + flags.seconds * 1000;
    keepDisks(this.c);
    while (Date.now() < end) {
      await sleep(rng.int(1500, 3000));
      const name = list[this.struck % list.length];
      if (name !== "none") (say(`${name}: ${await menu[name]()}`), this.struck++);
    }
  }

  async converge(what) {
    const amiss = () =>
      this.devices.filter(
        (d) =>
          !d.closed &&
          (d.news < Date.now() - 1000 ||
            !d.idle ||
            [...d.open.values()].some(({ live }) => live.current.status !== "complete")),
      );
    await until(what, async () => amiss().length === 0, RECOVERY_MS).catch(() => {
      for (const d of amiss())
        d.wrong(
          "convergence",
          `60 s after ${what}, ${Date.now() - d.news} ms behind, with ${JSON.stringify(d.client.status.current)} and ${[...d.open].map(([name, { live }]) => `${name} ${live.current.status}`)}`,
        );
    });
    return amiss().length === 0;
  }
}

/** The two neighbouring commits that a version can name; see `commitsAt` in check.mjs. */
function commitsAt(commits, version) {
  let low = 0,
    high = commits.length;
  while (low < high) {
    const mid = (low + high) >> 1;
    if (commits[mid].lsn < version) low = mid + 1;
    else high = mid;
  }
  return commits[0].exact ? [low - 1] : [low - 2, low - 1].filter((n) => n >= 0);
}

/** Replays the history in copies of the tables, and gives each commit the `answers` that some state needs. */
async function replay(db, tables, commits, wanted) {
  await db.query(
    `create schema replay; ${tables.map((t) => `create unlogged table replay.${t} (like ${t} including indexes);`).join("")} set search_path = replay, public; set jit = off`,
  );
  const known = new Map(),
    quote = (row, table) => `(${db.escapeLiteral(row._)}::${table})`;
  for (const [n, commit] of commits.entries()) {
    const { changes } = commit;
    if (changes.length)
      await db.query(
        changes
          .map(
            ([t, old, next]) =>
              (old ? `delete from ${t} where id = ${quote(old, t)}.id;` : "") +
              (next ? `insert into ${t} select (r).* from (select ${quote(next, t)} r) s;` : ""),
          )
          .join(""),
      );
    for (const table of new Set(changes.map(([t]) => t)))
      for (const sql of known.keys()) if (sql.includes(table)) known.delete(sql);
    const needed = [...(wanted.get(n) ?? [])],
      missing = needed.filter((sql) => !known.has(sql));
    if (missing.length)
      (
        await db.query({
          text: `select ${missing.map((sql) => `array_to_string(array(${sql}), ';', 'null')`)}`,
          rowMode: "array",
        })
      ).rows[0].forEach((text, i) => known.set(missing[i], text));
    commit.answers = new Map(needed.map((sql) => [sql, known.get(sql)]));
  }
  await db.query("reset search_path");
}

async function judgeStates(s, db, tables, commits) {
  const wanted = new Map(),
    last = commits.length - 1;
  for (const d of s.devices)
    for (const state of d.states) {
      state.candidates = state.last ? [last] : commitsAt(commits, state.version);
      for (const n of state.candidates) for (const sql in state.answers) get(wanted, n, () => new Set()).add(sql);
    }
  await replay(db, tables, commits, wanted);
  Object.assign(s.figures, { states: 0, answers: 0 });
  for (const d of s.devices)
    d.states.forEach((state, i) => {
      const { t, version, answers, candidates } = state,
        where = `device ${d.id} at ${new Date(t).toISOString().slice(11, 23)}, version ${version}`;
      if (version < d.states[i - 1]?.version) s.wrong("only-forward", `${where}: it was at ${d.states[i - 1].version}`);
      if (Object.keys(answers).length === 0) return;
      (s.figures.states++, (s.figures.answers += Object.keys(answers).length));
      const differing = candidates.map((n) =>
        Object.keys(answers).filter((sql) => answers[sql] !== commits[n].answers.get(sql)),
      );
      if (differing.some((list) => list.length === 0)) return;
      const sql = differing.at(-1)[0],
        [shown, right] = [answers[sql], commits[candidates.at(-1)].answers.get(sql)].map((text) => text.split(";"));
      const from = Math.max(
          shown.findIndex((row, k) => row !== right[k]),
          0,
        ),
        excerpt = (rows) => `${rows.length} rows, from number ${from}: ${rows.slice(from, from + 4).join(" ; ")}`;
      s.wrong(
        state.last ? "convergence" : "one-version",
        `${where}: ${sql}\n    shown:    ${excerpt(shown)}\n    Postgres: ${excerpt(right)}`,
      );
    });
}

/** Gives each write the `commits` that last applied it, and the restore that it was then `lostAt`, if any. Only a restore takes rows out of `trace`. */
function judgeWrites(s, commits) {
  const traces = new Map(),
    outcomes = (s.figures.writes = {});
  let traced = 0;
  commits.forEach(({ changes, exact }, n) => {
    for (const [table, old, row] of changes) {
      if (table !== "trace") continue;
      const { device, tag, part } = row ?? old,
        trace = get(traces, `${device} ${tag}`, () => []);
      if (row)
        trace.push({ n, part, turn: exact ? traced++ : n }); // where triggers stamp the commits, each write has its own
      else for (const each of trace) each.lostAt ??= n;
    }
  });
  for (const d of s.devices) {
    let before = -1;
    for (const w of d.writes) {
      const ever = traces.get(`${d.id} ${w.tag}`) ?? [];
      w.lostAt = ever.at(-1)?.lostAt;
      const trace = ever.filter(({ lostAt }) => lostAt === w.lostAt),
        parts = trace.map(({ part }) => part),
        [n] = (w.commits = [...new Set(trace.map((each) => each.n))]);
      w.what = `device ${d.id}: write ${w.tag} (${w.kind}, made at ${new Date(w.t).toISOString().slice(11, 23)}) is ${w.status ?? "not settled"} ${w.code ?? ""} ${w.message ?? ""}, and left the parts [${parts}] in commits [${w.commits}]`;
      const key = `${w.kind} ${w.status}`;
      outcomes[key] = (outcomes[key] ?? 0) + 1;
      if (!w.status) s.wrong("convergence", w.what);
      else if (!w.right(w)) s.wrong("right-outcome", w.what);
      if (new Set(ever.map(({ part, lostAt }) => `${part} ${lostAt}`)).size < ever.length)
        s.wrong("at-most-once", w.what);
      else if (n !== undefined && (w.commits.length > 1 || `${parts}` !== `${w.parts}`))
        s.wrong("whole-or-nothing", w.what);
      if (w.status === "rejected" && n !== undefined && !w.lostAt) s.wrong("rejected-has-no-effect", w.what);
      if (w.status === "saved" && !(n <= commitsAt(commits, w.version).at(-1)))
        s.wrong("saved-means-committed", w.what);
      if (w.status !== "saved") continue;
      if (trace[0]?.turn <= before) s.wrong("in-order", w.what);
      before = trace[0]?.turn ?? before;
    }
  }
}

/**
 * Runs a scene, and exits as a run of the bank does. `play` makes the devices, the load and the faults. `judge` may then look further at the record.
 * The scene's `sql` calls `oracle.record` for each table of `recorded`, whose key must be `id`. With `fromWal` it does not, and no table of the scene has a trigger.
 */
export async function stage({
  sql,
  rules,
  tables = {},
  recorded = Object.keys(rules),
  fromWal,
  relations = {},
  backend,
  cluster,
  play,
  judge,
}) {
  const seed = Number(flags.seed),
    dir = flags.out ? (mkdirSync(flags.out), resolve(flags.out)) : mkdtempSync(`${tmpdir()}/promises-`),
    s = new Stage();
  const triggered = flags.trigger ? flags.trigger === "yes" : seed % 2 === 1,
    apart = seed % 4 < 2,
    problems = [];
  say(
    `seed ${seed}: ${triggered ? "with" : "without"} the event trigger, tailers ${apart ? "apart" : "in the nodes"}, from ${new Date().toISOString()}, in ${dir}`,
  );
  const all = { trace: TRACE_RULES, ...rules },
    more = {
      sql: SQL + (fromWal ? "drop trigger copy on trace;" : "") + sql,
      backend,
      rules: all,
      tables: Object.fromEntries(Object.keys(all).map((name) => [name, tables[name] ?? {}])),
    };
  const c = (s.c = new Cluster({
    dir,
    port: Number(flags.port),
    seed,
    problems,
    triggered,
    apart,
    anyQuery: true,
    logMib: "256",
    standby: "",
    locale: flags.locale,
    plant: flags.plant,
    more,
    ...cluster,
  }));
  await c.start();
  if (fromWal) await keepWal(c, ["trace", ...recorded]);
  s.schema = c.generate();
  for (const table in relations) s.schema[table].relations = relations[table];
  s.q = queries(s.schema);
  s.pool = new (need("pg").Pool)({ connectionString: c.url("app"), max: 8 })
    .on("error", () => {})
    .on("connect", (client) => client.on("error", () => {}));
  const writers = (s.writers = c.helper("writers", "load.mjs", { role: "writers", url: c.url("app"), seed, rate: 30 })),
    loop = monitorEventLoopDelay({ resolution: 2 });
  loop.enable();

  await play(s);
  s.busy = false;
  await Promise.all([Promise.race([Promise.all(s.loops), sleep(RECOVERY_MS)]), writers.ask("quiet")]);
  const recovered = await s.converge("the load's end"),
    alive = s.devices.filter((d) => !d.closed);
  Object.assign(s.figures, {
    harness_loop_p99_ms: Math.round(loop.percentile(99) / 1e6),
    machine_load: Math.round(loadavg()[0]),
  });
  await writers.ask("stop");
  if (recovered)
    await Promise.all(
      alive.map(async (d) => {
        if (await Promise.race([d.client.catchUp().then(() => sleep(0)), sleep(RECOVERY_MS).then(() => true)]))
          return d.wrong("convergence", "its last catchUp took over 60 s");
        d.look();
        if (d.states.length) d.states.push({ ...d.states.at(-1), last: true });
      }),
    );
  for (const d of alive) d.closed = true;
  for (const proc of everyone)
    for (const crash of proc.crashes) s.wrong("no-crash", `${proc.name} ended by itself: ${JSON.stringify(crash)}`);
  for (const [promise, text] of problems) s.wrong(promise, text);
  await Promise.all([...c.all, c.backend].map((proc) => proc.stop()));

  const db = await c.pg.connect("postgres", c.pg.primary.port),
    commits = await (fromWal ? walHistory(db) : historyOf(db, ["trace", ...recorded]));
  await judgeStates(s, db, ["trace", ...recorded], commits);
  judgeWrites(s, commits);
  await judge?.(s, commits, db);
  if (!s.figures.states) s.wrong("harness", "too little was checked");
  await stopAll();

  for (const [promise, texts] of s.broken)
    console.log(
      `\nBROKEN ${promise}, ${texts.length} times\n  ${texts
        .slice(0, 3)
        .map((text) => text.slice(0, 900))
        .join("\n  ")}`,
    );
  const broken = Object.fromEntries([...s.broken].map(([promise, texts]) => [promise, texts.length]));
  const figures = {
    verdict: s.broken.size ? "BROKEN" : "held",
    broken,
    seed,
    faults: s.struck,
    devices: s.devices.length,
    commits: commits.length,
    ...s.figures,
    socket_ends: s.ends,
  };
  writeFileSync(`${dir}/result.json`, JSON.stringify({ figures }));
  if (s.broken.size)
    writeFileSync(
      `${dir}/record.json`,
      JSON.stringify({ broken: [...s.broken], commits, writes: s.devices.flatMap((d) => d.writes) }, (_, value) =>
        typeof value === "bigint" ? `${value}` : value,
      ),
    );
  console.log(`\n${JSON.stringify(figures)}`);
  for (const name of readdirSync(dir))
    if (!/\.(json|log)$/.test(name)) rmSync(`${dir}/${name}`, { recursive: true, force: true });
  if (!s.broken.size && !flags.out) rmSync(dir, { recursive: true });
  process.exit(s.broken.size ? 1 : 0);
}
