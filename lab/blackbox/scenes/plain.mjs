// Callers that have only docs/http.md. They write with keys, repeat those on any node, read their writes elsewhere, and follow events.
import { sign, sleep } from "../app.mjs";
import { RECOVERY_MS, flags, stage } from "../stage.mjs";
import { KINDS } from "./backend.mjs";

const latest = { from: "trace", order: [["id", "desc"]], limit: 8 };
const QUERIES = {
  latest: [{ ...latest, where: { optional: ["part", "=", { param: "part" }] } }, (user) => `select id || ' ' || tag from trace where owner = ${user} order by id desc limit 8`, (row) => `${row.id} ${row.tag}`],
  parts: [{ from: "trace", aggregate: ["count"], group: ["part"] }, (user) => `select part || ' ' || count(*) from trace where owner = ${user} group by part order by part`, (row) => `${row.part} ${row.count}`],
  counter: [{ from: "counter" }, () => "select n from counter", (row) => row.n],
};
const versionOf = (position) => Number(position.split(":").at(-1));

/** It has what the judges read of a device. */
class Caller {
  closed = true;
  states = [];
  writes = [];
  position = "";

  constructor(s, user) { Object.assign(this, { s, user, id: s.devices.push(this) }); }

  request(rng, path, init = {}) {
    const authorization = `Bearer ${sign({ sub: this.user, level: 0, exp: Math.floor(Date.now() / 1000) + 3600 })}`;
    return fetch(rng.pick(this.s.c.urls) + path, { signal: AbortSignal.timeout(rng.pick([30, 4000, 4000])), ...init, headers: { authorization, ...init.headers } });
  }

  /** Repeats a request for as long as the manual says so. */
  async ask(rng, path, init = () => ({})) {
    for (const end = Date.now() + RECOVERY_MS; Date.now() < end; await sleep(50)) {
      const answer = await this.request(rng, path, init()).then(async (r) => ({ status: r.status, ...(await r.json()) })).catch(() => {});
      if (answer && ![429, 503, 504].includes(answer.status)) return answer;
    }
  }

  saw(name, { rows, position }) {
    const [, sql, show] = QUERIES[name];
    this.states.push({ t: Date.now(), version: versionOf(position), answers: { [sql(this.user)]: rows.map(show).join(";") } });
    this.position = position;
  }

  async write(rng) {
    const kind = rng.pick(["rows", "rows", "forbidden", "counts", "commits", "commitsAndThrows"]), tag = this.writes.length + 1;
    const trace = { owner: kind === "forbidden" ? 0 : this.user, device: this.id, tag, part: 0 };
    const [parts, right] = KINDS[kind] ?? [[0], (w) => (kind === "rows" ? w.status === "saved" : w.code === "forbidden")];
    const w = { device: this.id, user: this.user, tag, kind, t: Date.now(), parts, right, tries: [{ turn: tag }] };
    const [path, body] = KINDS[kind] ? [`/mutate/${kind}`, trace] : ["/write", { ops: [{ insert: "trace", row: trace }] }];
    const init = () => ({ method: "POST", body: JSON.stringify(body), headers: { "idempotency-key": `${this.id} ${tag} ${flags.plant === "fresh-key" ? Math.random() : ""}` } });
    this.writes.push(w);
    const answers = await Promise.all(Array.from({ length: rng.int(1, 3) }, () => this.ask(rng, path, init)));
    if (answers.includes(undefined)) return;
    const [{ error, position }] = answers, outcomes = new Set(answers.map((answer) => JSON.stringify({ ...answer, position: 0 })));
    if (outcomes.size > 1) this.s.wrong("same-outcome", `write ${tag} of caller ${this.id} got ${[...outcomes].join(" and ")}`);
    Object.assign(w, { status: error ? "rejected" : "saved", ...error, version: position && versionOf(position) });
    if (position) this.states.push({ t: Date.now(), version: w.version, answers: {} }), (this.position = position);
  }

  async read(rng) {
    const name = rng.pick(Object.keys(QUERIES)), answer = await this.ask(rng, `/query/${name}?_position=${this.position}`);
    if (answer?.rows) this.saw(name, answer);
    else this.s.wrong(answer ? "no-needless-refusal" : "convergence", `caller ${this.id} asked for ${name}, and got ${JSON.stringify(answer)}`);
  }

  async follow(rng, name) {
    const response = await this.request(rng, `/query/${name}?_live`, { headers: { "last-event-id": this.position } });
    let text = "";
    for await (const chunk of response.body.pipeThrough(new TextDecoderStream())) {
      const events = (text + chunk).split("\n\n");
      text = events.pop();
      for (const event of events) if (event.startsWith("id: ")) this.saw(name, JSON.parse(event.split("\ndata: ")[1]));
    }
  }
}

await stage({
  sql: "create table counter (id int primary key, n int not null); call oracle.record('counter'); insert into counter values (1, 0);",
  rules: { counter: { read: true } },
  backend: "scenes/backend.mjs",
  cluster: { settings: { queries: Object.fromEntries(Object.entries(QUERIES).map(([name, [query]]) => [name, query])) } },

  async play(s) {
    s.device(1).watch("counter", s.q.counter, "select n from counter", (row) => row.n);
    await s.converge("the start");
    for (const user of [1, 1, 2, 3, 4, 5, 6, 7]) {
      const [caller, follower] = [new Caller(s, user), new Caller(s, user)], name = Object.keys(QUERIES)[user % 3];
      s.every(40, async (rng) => (await caller.write(rng), await caller.read(rng)));
      s.every(50, (rng) => follower.follow(rng, name).catch(() => {}));
    }
    await s.strike("kill-node drain-node kill-backend pause-node end-sessions silence-node-log resets crash-postgres");
  },

  async judge(s, _, db) {
    const counted = s.devices.flatMap((d) => d.writes).filter((w) => w.kind === "counts" && w.commits.length > 0).length;
    const [{ n }] = (await db.query("select n from counter")).rows;
    if (n !== counted) s.wrong("no-lost-update", `${counted} writes have counted to ${n}`);
    if (!counted || s.devices.some((d) => d.states.length < 2)) s.wrong("harness", "too little was checked");
  },
});
