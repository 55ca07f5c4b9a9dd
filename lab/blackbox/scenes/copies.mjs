// Phones are backed up, and later restored, or a tablet is set up from the backup and both stay in use. So copies of one storage share a client id.
import { cpSync } from "node:fs";
import { levada, need, sleep } from "../app.mjs";
import { RECOVERY_MS, stage } from "../stage.mjs";
import { PlainSocket } from "../wire.mjs";
const { sqliteStorage } = await levada("client", "sqlite");

let files = 0;

/** One run of a user's app, on a copy of the SQLite file `from`, or on an empty one. */
class App {
  /** What its network loses: "", "sent" or "received". */
  loses = "";

  constructor(s, user, from, offline = false) {
    Object.assign(this, { s, file: `${s.c.dir}/device${files++}.sqlite` });
    if (from) cpSync(from, this.file);
    this.db = new (need("@photostructure/sqlite").DatabaseSync)(this.file);
    this.db.exec("pragma synchronous = off; pragma journal_mode = memory");
    const loses = (what) => this.loses === what;
    class WebSocket extends PlainSocket {
      send(frame) { if (!(this.mute ||= loses("sent"))) super.send(frame); }
      emit(type, ...args) { return (type === "message" && (this.deaf ||= loses("received"))) || super.emit(type, ...args); }
    }
    this.d = s.device(user, { WebSocket, storage: sqliteStorage((sql, params) => this.db.prepare(sql).all(...params)) });
    this.d.client.setOffline(offline);
    this.d.watch("latest", s.q.trace.orderBy("id", "desc").limit(5), `select device || ' ' || tag from trace where owner = ${user} order by id desc limit 5`, (row) => `${row.device} ${row.tag}`);
  }

  /** Makes some writes, and waits until the device has stored them. */
  async write(count) {
    const { d } = this, made = Array.from({ length: count }, () => {
      let temp;
      const w = d.write("plain", (trace) => d.client.write((rows) => void (temp = rows.insert("trace", trace))));
      w.settled.then(() => w.status === "saved" && (w.id = Number(d.client.realId(temp))));
      return w;
    });
    await this.s.within(RECOVERY_MS, "storage", `storing the writes of device ${d.id}`, () => made.every((w) => w.queued !== undefined));
  }
  /** Connects, and waits for the outcome of every write. */
  async settle() {
    const { d } = this, from = Date.now();
    this.loses = "";
    d.client.setOffline(false);
    await this.s.within(RECOVERY_MS, "convergence", `the queue of device ${d.id}`, () => d.idle && d.news > from);
  }
  backUp() {
    const backup = `${this.file}.${files++}`;
    cpSync(this.file, backup);
    return backup;
  }
  async close() {
    await this.d.close();
    this.db.close();
  }
}

await stage({
  sql: "",
  rules: {},

  async play(s) {
    const acts = (s.figures.copies = {});
    for (let user = 1; user <= 10; user++) {
      let phone = new App(s, user);
      s.every(500, async (rng) => {
        await phone.write(rng.int(1, 3)), await phone.settle();
        // Half of the backups have a queue, which the phone then saves.
        if (rng.next() < 0.5) phone.d.client.setOffline(true), await phone.write(rng.int(1, 3));
        const backup = phone.backUp(), act = rng.pick(["restore", "lose-writes", "lose-answers", "take-turns"]);
        await phone.write(act === "restore" ? rng.int(1, 5) : rng.int(0, 1)), await phone.settle();
        acts[act] = (acts[act] ?? 0) + 1;

        if (act === "restore") await phone.close();
        else {
          if (act === "take-turns") phone.d.client.setOffline(true); else phone.loses = act === "lose-writes" ? "sent" : "received";
          await phone.write(rng.int(1, 3)), await sleep(rng.int(0, 200));
          phone.d.client.setOffline(true);
        }
        const copy = new App(s, user, backup, rng.next() < 0.7);
        await copy.write(rng.int(1, 3)), await copy.settle();
        if (act === "restore") return void (phone = copy);
        copy.d.client.setOffline(true);
        await copy.write(rng.int(0, 2)), await phone.settle();
        phone.d.client.setOffline(true);
        await copy.settle();
        const [kept, retired] = rng.shuffle([phone, copy]);
        await retired.close(), await (phone = kept).settle();
      });
    }
    await s.strike("kill-node cut-clients drain-node resets");
  },

  judge(s, commits) {
    for (const [, , row] of commits.flatMap(({ changes }) => changes)) {
      const w = s.devices[row.device - 1].writes[row.tag - 1];
      if (w.status === "saved" && w.id !== row.id) s.wrong("real-ids", `${w.what}; the client has ${w.id}, and Postgres made ${row.id}`);
    }
    if (Object.keys(s.figures.copies).length < 4) s.wrong("harness", "some kind of copy was never made");
  },
});
