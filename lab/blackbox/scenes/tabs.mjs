// Devices with several tabs, which open and close, go offline with long queues, and run out of storage.
import { levada, need, sleep } from "../app.mjs";
import "../browser.mjs";
import { until } from "../process.mjs";
import { flags, stage } from "../stage.mjs";
const { count } = await levada("client", "aggregates"), { sqliteStorage } = await levada("client", "sqlite");

/** The names of the devices that are full. Their databases can still be read, and deleted from. */
const full = new Set(), { put } = IDBObjectStore.prototype, { _start: step } = IDBTransaction.prototype;
IDBObjectStore.prototype.put = function (...args) {
  const isFull = [...full].some((name) => this.transaction.db.name.includes(name));
  if (flags.plant !== "silent-quota") this.transaction.tooLarge ||= isFull; else if (isFull && this.name === "writes") return;
  return put.apply(this, args);
};
// As in Chromium, a transaction learns of the quota when it commits.
IDBTransaction.prototype._start = function () {
  return this.tooLarge && this._state !== "finished" && this._requests.length === 0 ? this._abort("QuotaExceededError") : step.call(this);
};

const databases = new Map();
/** Returns a function that puts a device's SQLite back as it is now. */
function keep(name) {
  const db = databases.get(name), tables = db.prepare("select name from sqlite_master where type = 'table'").all().map((table) => table.name);
  tables.forEach((table, i) => db.exec(`create temp table kept${i} as select * from "${table}"`));
  return () => tables.forEach((table, i) => db.exec(`delete from "${table}"; insert into "${table}" select * from kept${i}`));
}

function sqlite(name) {
  const db = new (need("@photostructure/sqlite").DatabaseSync)(":memory:");
  databases.set(name, db);
  return sqliteStorage((sql, params) => {
    if (full.has(name) && sql.startsWith("REPLACE")) throw new Error("database or disk is full");
    return db.prepare(sql).all(...params);
  });
}

/** Whether the device may still have had a queue when a write was made. A queue is sent in order, which also dates those whose outcomes no tab learned. */
function behindQueue(s, w) {
  const queue = s.devices.filter(({ user }) => user === w.user).flatMap((d) => d.writes).filter(({ queued, t }) => queued && t <= w.end);
  const sent = queue.filter(({ status, end }) => status !== "unknown" && end < w.t);
  return queue.some((q) => !sent.includes(q) && (q.status !== "unknown" || !sent.some(({ t }) => t > q.t)));
}

await stage({
  sql: "create table tick (id int primary key, n int not null); call oracle.record('tick'); insert into tick select i, 0 from generate_series(1, 20) i;",
  rules: { tick: { read: true } },

  async play(s) {
    const { q } = s, browsers = [];
    s.every(100, (rng) => s.run("update tick set n = n + 1 where id = $1", [rng.int(1, 20)]));

    for (let user = 1; user <= 10; user++) {
      // Users 1 and 2 have room throughout. The last two have SQLite, and so one tab.
      const name = `browser-${user}-`, storage = user > 8 ? sqlite(name) : "device", most = user > 8 ? 1 : 3, b = { name, tabs: [] };
      const open = (b.open = () => {
        const tab = s.device(user, { name, storage }), from = tab.id % 20;
        tab.watch("ticks", q.tick.where("id", ">", from).orderBy("n", "desc").limit(3), `select id || ' ' || n from tick where id > ${from} order by n desc, id limit 3`, (row) => `${row.id} ${row.n}`);
        tab.watch("latest", q.trace.orderBy("id", "desc").limit(3), `select device || ' ' || tag from trace where owner = ${user} order by id desc limit 3`, (row) => `${row.device} ${row.tag}`);
        tab.watch("count", count(q.trace), `select count(*) from trace where owner = ${user}`, String);
        // Tabs hear of a rejection one after the other, so only the writer's tab and those that open later are judged.
        const opened = Date.now();
        tab.follow("invalid", q.trace.where("part", "<", 0), ({ data }) => {
          for (const { device, tag } of data) {
            const { status, code, end } = s.devices[device - 1].writes[tag - 1];
            if (status === "rejected" && (device === tab.id || end < opened)) tab.wrong("rejected-shown", `write ${tag} of device ${device} was rejected as ${code}`);
          }
        });
        b.tabs.push(tab);
      });
      const close = (b.close = (tab) => (b.tabs.splice(b.tabs.indexOf(tab), 1), tab.close()));
      // spec/client.md: a write is `unknown` if its tab closes, or if storage fails and leaves it to another tab.
      // A tab whose storage has failed rejects writes as `storage`, but only until the queue has been sent.
      const write = (tab, rows, valid) => tab.write(valid ? "valid" : "invalid", (trace) => tab.client.write((w) => { for (let part = 0; part < rows; part++) w.insert("trace", { ...trace, part: valid ? part : -1 }); }), {
        parts: Array.from({ length: rows }, (_, part) => part), valid,
        right: (w) => (w.status === "unknown" ? w.code === "closed" || (w.queued && most > 1 && tab.failed)
          : w.code === "storage" ? w.status === "rejected" && !w.queued && tab.failed && behindQueue(s, w) : w.status === (valid ? "saved" : "rejected")),
      });
      const offline = (on) => b.tabs.forEach((tab) => tab.client.setOffline(on));
      const fill = () => { full.add(name); b.tabs.forEach((tab) => (tab.failed = true)); };
      browsers.push(b);
      for (let i = 0; i < Math.min(most, 2); i++) open();

      if (flags.plant === "kept-queue" && most === 1) { // a rejected write comes back into the stored queue
        await s.converge("the start");
        offline(true);
        const w = write(b.tabs[0], 1, false);
        await until("the queue", async () => w.queued);
        const putBack = keep(name);
        offline(false);
        await w.settled, await close(b.tabs[0]);
        putBack(), open();
      }
      s.every(400, (rng) => { const tab = rng.pick(b.tabs); if (tab) write(tab, 1, rng.next() < 0.9); });
      s.every(1500, async (rng) => {
        const act = rng.weighted({ open: 2, close: 2, reload: 2, travel: 1, fill: user > 2 ? 1 : 0, queue: user > 2 ? 1.5 : 0 }), tab = rng.pick(b.tabs);
        if (act === "open" && b.tabs.length < most) open();
        if (act === "close" && b.tabs.length > 1) await close(tab);
        if (act === "reload") await close(tab), open();
        if (act === "travel") offline(true), await sleep(rng.int(200, 3000)), offline(false);
        if (act === "fill") fill(), await sleep(rng.int(200, 3000));
        if (act === "queue") { // it fills up behind a queue, of which the results may be more than a ledger holds; another tab takes over after 8 s
          const long = user % 3 === 0 && !b.hadLong;
          offline(true);
          for (let i = 0; i < 6; i++) write(tab, long ? 700 : 1, true);
          b.hadLong ||= long;
          await sleep(500);
          fill();
          await sleep(rng.pick([1000, 12000]));
          offline(false);
          const back = Date.now(), stuck = () => b.tabs.find(({ writes }) => writes.some((w) => !w.status && w.t < back));
          await until("the queue", async () => !stuck()).catch(() => stuck()?.wrong("convergence", `60 s after it came online with full storage, it has ${JSON.stringify(stuck().client.status.current)}`));
        }
        if (full.delete(name)) s.struck++;
      });
    }
    await s.strike("kill-node cut-clients drain-node resets");

    // A tab that went on in memory has left writes on the device, which the next visit must send.
    s.busy = false;
    await Promise.all(s.loops);
    await s.converge("the last fault");
    full.clear();
    for (const b of browsers) await Promise.all([...b.tabs].map(b.close)), b.open();
  },

  judge(s) {
    const writes = s.devices.flatMap((d) => d.writes);
    for (const w of writes) if (w.valid && w.queued && w.commits.length === 0) s.wrong("queued-is-sent", w.what);
    s.figures.writes_in_memory = writes.filter((w) => !w.queued).length;
  },
});
