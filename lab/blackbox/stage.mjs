// What the scenes in scenes/ share. A scene adds its own tables to the bank, whose direct writers go on beside it. Its devices write down
// all that they show, for replay.mjs to judge.
import { mkdirSync, mkdtempSync, readdirSync, rmSync, writeFileSync } from "node:fs";
import { loadavg, tmpdir } from "node:os";
import { resolve } from "node:path";
import { monitorEventLoopDelay } from "node:perf_hooks";
import { parseArgs } from "node:util";
import { PASSING, contentsOf, isShutOut, levada, need, random, sign, sleep } from "./app.mjs";
import { Cluster } from "./cluster.mjs";
import { faults, keepDisks } from "./faults.mjs";
import { historyOf, keepWal, walHistory } from "./history.mjs";
import { get } from "./model.mjs";
import { everyone, stopAll, until } from "./process.mjs";
import { judgeStates, judgeWrites } from "./replay.mjs";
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
export const RECOVERY_MS = 60000;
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
  create schema replay;
  create procedure oracle.record_from_now(t text) language plpgsql as $$ begin
    execute format('create table replay.%I (like %1$I including indexes); insert into replay.%1$I table %1$I', t);
    call oracle.record(t);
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
  /** A scene that sets this judges each refusal of the token itself. */
  mayLackSession = false;
  /** Ends once all its held writes so far are retried or discarded, which happens in their order. */
  decisions = Promise.resolve();
  undecided = 0;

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
        if (isShutOut(connection, this.mayLackSession ? undefined : error.code))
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
      !this.stage.tablesGone.some((table) => reason.message.includes(`no synced table is called "${table}"`)) &&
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
      tries: [],
      ...more,
    };
    this.writes.push(w);
    const write = make({ owner: this.user, device: this.id, tag: w.tag, part: 0 });
    // Only a scene that restores has use for a write's contents.
    const contents = this.stage.retries && contentsOf(this.client.inspect().writes.at(-1));
    write.queued.then((queued) => (w.queued = queued));
    w.settled = this.try(w, write, contents).then(({ status, code, message, value }) =>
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

  /** Follows a write that has just been queued, and its retries if the scene `retries`. Gives the last outcome. */
  async try(w, write, contents) {
    const rows = () => ({ t: Date.now(), news: this.news, epoch: contents && this.client.inspect().position.epoch });
    const attempt = { turn: this.stage.turns++, seen: rows() };
    w.tries.push(attempt);
    const outcome = await write.outcome;
    Object.assign(attempt, { heard: rows(), held: outcome.code === "held" });
    if (!attempt.held) return outcome;
    if (!contents) return (this.wrong("held-only-if-lost", `write ${w.tag} was held: ${outcome.message}`), outcome);
    const find = () => this.client.keptWrites.find((kept) => kept.held && contentsOf(kept) === contents);
    attempt.maybeSaved = find()?.maybeSaved;
    let retried;
    this.undecided++;
    await (this.decisions = this.decisions.then(async () => {
      if (!find()) return this.wrong("held-is-kept", `write ${w.tag} is not on the list with its contents`);
      if (await this.stage.retries(w, find())) retried = this.try(w, find().retry(), contents);
      else await find().discard();
    }));
    this.undecided--;
    return retried ?? outcome;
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
    return this.client.status.current.pendingWrites === 0 && this.undecided === 0;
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
  /** The tables that a scene has dropped, until their queries are answered again. */
  tablesGone = [];
  /** A scene that restores sets this. It says whether a held write is to be retried. */
  retries;
  turns = 0;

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

  /** Waits for what a promise needs, and returns how long that took. */
  async within(ms, promise, what, test) {
    const from = Date.now();
    await until(what, async () => test(), ms).catch(
      async () => (await test()) || this.wrong(promise, `${what} took over ${ms} ms`),
    );
    return Date.now() - from;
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

/**
 * Runs a scene, and exits as a run of the bank does. `play` makes the devices, the load and the faults. `judge` may then look further at the record.
 * The scene's `sql` calls `oracle.record` for each table of `recorded`, or `oracle.record_from_now` if that has rows.
 * With `fromWal` it does not, and no table of the scene has a trigger.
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
        if (d.user === null) return; // it is signed out, and so has no catchUp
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
