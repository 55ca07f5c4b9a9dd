// Upserts that race, rows with JSON that are read and saved back, and mutators that use transactions of their own, meet a lock, or lose their backend.
import { sleep } from "../app.mjs";
import { flags, mine, stage } from "../stage.mjs";
import { KINDS, guesses } from "./backend.mjs";

// Values that JavaScript cannot hold as they are.
const METAS = ['{"post": 1234567890123456789, "theme": 0}', '{"share": 0.12345678901234567891, "price": 19.90, "theme": 0}', '{"far": 1e400, "list": [9007199254740993, null, 1.0], "theme": 0}', '{"$number": "12345678901234567890", "deep": {"n": -18446744073709551617}, "theme": 0}'];
const EXTRAS = ["'null'", "null", "'9007199254740993'", `'"null"'`, "'1.50'"], RAWS = [`'{ "b": 1,  "a": 1.10, "a": 2 }'`, "'null'", "'[12345678901234567890123 ]'"];
const LISTS = ["'[0:1]={1,2}'", "'{{1,2},{3,4}}'", "'{9007199254740993,NULL}'"], FLOATS = ["'-0'", "'NaN'", "'Infinity'", "0.1"];
const DOCS = 60, doc = (id) => `(${id}, 'new', '${METAS[id % 4]}', ${EXTRAS[id % 5]}, ${RAWS[id % 3]}, ${LISTS[(id >> 2) % 3]}, ${FLOATS[(id >> 1) % 4]}, 19.900)`;
const COLUMNS = ["title", "meta", "extra", "raw", "list", "ratio", "price"];
const rounded = (row) => ({ ...row, meta: JSON.parse(JSON.stringify(row.meta), (_, value) => (value?.$number && !value.deep ? Math.min(Number(value.$number), 1e300) : value)) });

await stage({
  sql: `create table seat (id int primary key, person int not null, remark text);
    create table slot (id int primary key, value int not null);
    create table doc (id int primary key, title text not null, meta jsonb not null, extra jsonb, raw json, list int8[], ratio float8, price numeric);
    create table counter (id int primary key, n int not null);
    create table shelf (id int primary key, n int not null);
    call oracle.record('seat'); call oracle.record('slot'); call oracle.record('doc'); call oracle.record('counter'); call oracle.record('shelf');
    insert into doc values ${Array.from({ length: DOCS }, (_, id) => doc(id))};
    insert into counter values (1, 0);
    insert into shelf select i, 0 from generate_series(1, 30) i;
    ${flags.plant === "lost-upsert" ? "create function other() returns trigger language plpgsql as $$ begin new.value := old.value; return new; end $$; create trigger other before update on slot for each row execute function other();" : ""}`,
  rules: {
    seat: { read: true, insert: { after: mine("person"), columns: ["id", "person", "remark"] }, update: { before: mine("person"), after: mine("person"), columns: ["remark"] } },
    slot: { read: true, insert: { after: true, columns: ["id", "value"] }, update: { before: true, after: true, columns: ["value"] } },
    doc: { read: true, update: { before: true, after: true, columns: COLUMNS } },
    counter: { read: true }, shelf: { read: true },
  },
  backend: "scenes/backend.mjs",

  async play(s) {
    const { q, c } = s, group = (users) => users.map((user) => s.device(user, { mutators: guesses, url: [...c.urls.slice(user % 3), ...c.urls.slice(0, user % 3)] }));
    const racers = group([1, 2, 3, 4]), editors = group([5, 6, 7]), callers = group([8, 9, 10, 11, 12, 13]), shelvers = group([14, 15]);
    for (const d of s.devices) {
      d.watch("seats", q.seat.orderBy("id", "desc").limit(5), "select id || ' ' || person from seat order by id desc limit 5", (row) => `${row.id} ${row.person}`);
      d.watch("slots", q.slot.orderBy("id", "desc").limit(5), "select id || ' ' || value from slot order by id desc limit 5", (row) => `${row.id} ${row.value}`);
      d.watch("counter", q.counter, "select n from counter", (row) => row.n);
    }
    for (const d of editors) d.watch("docs", q.doc, "select title || ' ' || (meta->>'theme') from doc order by id", (row) => `${row.title} ${row.meta.theme}`);
    await s.converge("the start");

    let round = 0;
    s.every(200, (rng) => { // all go for the same new key at once
      const id = ++round, kind = rng.pick(["seat", "seat", "slot"]), remark = rng.next() < 0.3 ? { remark: "mine" } : {};
      for (const d of racers.filter(({ idle }) => idle)) {
        if (kind === "seat") d.rows(kind, (rows) => rows.upsert(kind, { id, person: d.user, ...remark }), { id, right: (w) => w.status === "saved" || w.code === "forbidden" });
        else d.rows(kind, (rows) => rows.upsert(kind, { id, value: d.user }), { id });
      }
    });
    for (const d of editors) s.every(250, (rng) => {
      const read = rng.pick(d.open.get("docs").live.current.data), title = `t${rng.int(0, 999)}`, theme = rng.int(1, 999), how = rng.int(0, 2);
      if (!read || d.client.status.current.pendingWrites > 3) return;
      const row = flags.plant === "rounded-json" ? rounded(read) : read, meta = { ...row.meta, theme };
      d.rows("doc", (rows) => rows.update("doc", [{ ...row, title }, { id: row.id, meta }, { ...structuredClone(row), meta }][how]));
    });
    const call = (d, kind) => d.idle && d.write(kind, (trace) => d.client.mutate[kind](trace), { parts: KINDS[kind][0], right: KINDS[kind][1] });
    const kinds = [...Object.keys(KINDS).filter((kind) => kind !== "shelves"), "counts", "counts"];
    for (const d of callers) s.every(100, (rng) => call(d, rng.pick(kinds)));
    for (const d of shelvers) s.every(300, () => call(d, "shelves"));

    const fail = async (status, ms) => (await c.backend.ask({ status }), await sleep(ms), await c.backend.ask({}), `${status} for ${ms} ms`);
    await s.strike("kill-node kill-backend end-sessions brief-outage resets crash-postgres", {
      "brief-outage": () => fail(502, 2000),
      outage: () => fail(500, 45000), // a write could be given up after 30 s
      lock: () => s.run("begin; lock shelf in share mode; select pg_sleep(70); commit").then(() => "70 s"), // or after three attempts of 20 s
    });
  },

  async judge(s, commits, db) {
    const writes = s.devices.flatMap((d) => d.writes), holders = new Map(commits.flatMap(({ changes }) => changes.filter(([table]) => table === "seat").map(([, , row]) => [row.id, row.person])));
    for (const w of writes.filter(({ id }) => id)) {
      const row = commits[w.commits[0]]?.changes.find(([table]) => table === w.kind)?.[2];
      if (w.status === "saved" && (row?.id !== w.id || (row.person ?? row.value) !== w.user)) s.wrong("upsert-takes-effect", `${w.what}; that has ${row?._ ?? "no such row"}`);
      if (w.status === "rejected" && (holders.get(w.id) ?? w.user) === w.user) s.wrong("right-outcome", `${w.what}; nobody else has seat ${w.id}`);
    }
    const counted = writes.filter((w) => w.kind === "counts" && w.commits.length > 0).length, [{ n }] = (await db.query("select n from counter")).rows;
    if (n !== counted) s.wrong("no-lost-update", `${counted} writes have counted to ${n}`);

    const untouched = (side) => `(select row(d.meta - 'theme', d.extra, d.raw, d.list, d.ratio, d.price)::text from (select ((${side}->>'_')::doc).*) d)`;
    const { rows } = await db.query(`select ${untouched("old")} was, ${untouched("new")} now from oracle.change where tbl = 'doc' and old is not null order by ord`);
    for (const { was, now } of rows) if (was !== now) s.wrong("untouched-stays", `${was.slice(0, 400)} became ${now.slice(0, 400)}`);
    if (!rows.length || !counted || !writes.some((w) => w.kind === "seat" && w.status === "rejected")) s.wrong("harness", "too little was checked");
  },
});
