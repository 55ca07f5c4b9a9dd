// What the scenes that restore dumps do with held writes, and how they judge them. A write has one try, and one more for each retry.
import { levada, need } from "./app.mjs";
const { sqliteStorage } = await levada("client", "sqlite");

/** Every other device keeps its writes in SQLite, so Postgres knows them by their origins. */
export function storageOf(user) {
  const db = user % 2 && new (need("@photostructure/sqlite").DatabaseSync)(":memory:");
  return db ? { storage: sqliteStorage((sql, params) => db.prepare(sql).all(...params)) } : {};
}

/**
 * Decides as a careful person would. A write is retried blindly unless it is `maybeSaved`, so the count of its applications tests that flag.
 * Otherwise the person looks for it, also in an `audited` history that has outlived the restore.
 */
export async function retriesUnlessSaved(s, restores, w, { maybeSaved }) {
  if (w.tries.length > 2) return false; // it needs the id of a lost row
  if (!maybeSaved) return true;
  const isOurs = `(r->>'device', r->>'tag') = ('${w.device}', '${w.tag}')`;
  const audit = restores.some(({ audited }) => audited) ? "union all select new from oracle.change where tbl = 'trace'" : "";
  return s.c.sql(`select from (select to_jsonb(t) r from trace t ${audit}) found where ${isOurs}`).then((rows) => rows.length === 0, () => false);
}

/**
 * Each restore has the times at which its `dump` began and ended, and at which it was `resumed`. It starts a `generation` if
 * docs/restoring.md says that it holds every write. A device's rows are from before it as long as they have an epoch from before the resume.
 */
export function judgeHolds(s, restores) {
  const writes = s.devices.flatMap((d) => d.writes), firstSeen = new Map();
  for (const { epoch, t } of writes.flatMap((w) => w.tries.flatMap(({ seen, heard }) => [seen, heard ?? seen]))) firstSeen.set(epoch, Math.min(t, firstSeen.get(epoch) ?? t));
  const isBefore = (rows, r) => firstSeen.get(rows.epoch) < r.resumed;
  const mayLack = (r, rows) => isBefore(rows, r) && (r.generation || rows.t > r.dump.began);
  const lacks = (r, rows) => isBefore(rows, r) && (r.generation || rows.news > r.dump.ended);
  for (const w of writes) {
    const parent = w.byTemp && s.devices[w.device - 1].writes[w.of - 1];
    for (const [i, { seen, heard, held, maybeSaved }] of w.tries.entries()) {
      if (!heard) continue;
      const brought = parent?.status === "saved" && parent.tries.at(-1).heard;
      const bases = [seen, ...(brought && brought.t <= heard.t ? [brought] : [])], past = restores.filter((r) => !isBefore(heard, r));
      const needsHeld = parent?.tries.some((its) => its.held && its.heard.t <= heard.t) && !(brought?.t < seen.t);
      if (held && !needsHeld && !past.some((r) => bases.some((rows) => mayLack(r, rows)))) s.wrong("held-only-if-lost", `${w.what}; try ${i + 1}`);
      if (!held && past.some((r) => bases.some((rows) => lacks(r, rows)))) s.wrong("held-if-lost", `${w.what}; try ${i + 1}`);
      if (maybeSaved && !past.some((r) => r.generation && isBefore(w.tries[0].seen, r))) s.wrong("held-only-if-lost", `${w.what}; it is said to be maybe saved`);
    }
  }
  s.figures.writes_held = writes.filter((w) => w.tries[0].held).length;
  s.figures.retries_saved = writes.filter((w) => w.tries[1] && w.status === "saved").length;
  if (!s.figures.retries_saved) s.wrong("harness", "no held write was saved by a retry");
}
