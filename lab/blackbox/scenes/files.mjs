// Phones attach photos, edit and delete their rows, go offline and reload, while uploads fail and nodes die. The file server is a table,
// so the history tells whether an upload came before its row.
import { createHash, randomBytes } from "node:crypto";
import { levada, need, sleep } from "../app.mjs";
import { RECOVERY_MS, flags, mine, stage } from "../stage.mjs";
const [{ sqliteStorage }, { startAttachments }] = [await levada("client", "sqlite"), await levada("client", "attachments")];

const digest = (bytes) => createHash("sha1").update(bytes).digest("hex");
const own = { read: mine("owner"), insert: { after: mine("owner"), columns: "all" }, update: { before: mine("owner"), after: mine("owner"), columns: "all" }, delete: mine("owner") };
/** By key, each photo whose write was queued: its digest, and what its user did next. */
const photos = new Map();
/** By key, each photo's place in the order in which they were attached. */
const places = new Map();

/** One run of a user's app. */
function start(s, user, db, rng) {
  const d = s.device(user, { storage: sqliteStorage((sql, params) => db.prepare(sql).all(...params)) });
  const note = () => d.rows("plain", undefined, { right: ({ status, code }) => status === "saved" || code === "closed" });
  async function upload({ key, bytes }) {
    const [sum, luck] = [digest(await bytes()), rng.next()];
    // This try ends only once a later write waits behind its own.
    if (luck < 0.3) note(), await sleep(100), s.figures.behind++;
    if (luck > 0.9) throw new Error("the request was lost");
    if (flags.plant !== "no-upload") await s.pool.query("insert into stored (key, digest) values ($1, $2)", [key, sum]);
    if (luck > 0.8) throw new Error("the answer was lost");
  }
  d.watch("photos", s.q.photo.orderBy("id", "desc").limit(5), `select file || caption from photo where owner = ${user} order by id desc limit 5`, (row) => row.file + row.caption);
  return { d, note, files: startAttachments(d.client, { upload }) };
}

await stage({
  sql: `create table photo (id serial primary key, owner int not null, file text not null, caption text not null);
    create table stored (id serial primary key, key text not null, digest text not null);
    call oracle.record('photo'); call oracle.record('stored');`,
  rules: { photo: own },
  recorded: ["photo", "stored"],

  async play(s) {
    s.figures.behind = 0;
    const apps = [];
    for (let user = 1; user <= 8; user++) {
      const db = new (need("@photostructure/sqlite").DatabaseSync)(":memory:");
      s.every(400, async (rng) => {
        const { d, note, files } = (apps[user] ??= start(s, user, db, rng));
        const [bytes, next] = [randomBytes(rng.pick([1, 1000, 500_000])), rng.pick(["", "", "edit", "delete"])];
        const file = files.add(bytes), { id, queued } = d.client.insert("photo", { owner: user, file, caption: "" });
        places.set(file, places.size);
        await sleep(rng.int(0, 60));
        const later = next === "edit" ? d.client.update("photo", { id, caption: next }) : next && d.client.delete("photo", { id });
        note();
        const luck = rng.next();
        d.client.setOffline(luck < 0.2);
        if (luck > 0.85) await d.close(), (apps[user] = start(s, user, db, rng));
        if ((await queued) && (!later || (await later.queued))) photos.set(file, { sum: digest(bytes), next });
        else d.wrong("storage", `the write of ${file} was not queued`);
      });
    }
    await s.strike("kill-node cut-clients drain-node resets");
    s.busy = false;
    await Promise.all(s.loops);
    apps.forEach(({ d }) => d.client.setOffline(false));
    await s.within(RECOVERY_MS, "convergence", "the last uploads", () => apps.every(({ files }) => files.current.length === 0));
  },

  judge(s, commits) {
    const [uploaded, inserts, last] = [new Set(), new Map(), new Map()];
    /** By user, the place of the last photo that was inserted. */
    const reached = new Map();
    for (const [table, old, row] of commits.flatMap(({ changes }) => changes)) {
      if (table === "stored") uploaded.add(`${row.key} ${row.digest}`);
      if (table !== "photo") continue;
      const { file } = row ?? old;
      last.set(file, row ? row.caption : "delete");
      if (old) continue;
      inserts.set(file, (inserts.get(file) ?? 0) + 1);
      if (places.get(file) < reached.get(row.owner)) s.wrong("in-order", `${file} was saved after a later photo`);
      reached.set(row.owner, places.get(file));
      if (!uploaded.has(`${file} ${photos.get(file)?.sum}`)) s.wrong("after-upload", `${file} was saved before its bytes`);
    }
    for (const [file, { next }] of photos) {
      if (inserts.get(file) > 1) s.wrong("at-most-once", `${file} was inserted ${inserts.get(file)} times`);
      if (last.get(file) !== next) s.wrong("after-upload", `${file} should end as "${next}", and has "${last.get(file)}"`);
    }
    s.figures.photos = photos.size;
    if (!s.figures.behind) s.wrong("harness", "no write was made during an upload");
  },
});
