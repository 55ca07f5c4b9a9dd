// The operator restores dumps that lack something, by docs/restoring.md: a table, the schema levada, or the app's last release.
// Some devices sleep through each restore, with a queued update of a row that it loses.
import { readFileSync, writeFileSync } from "node:fs";
import { sleep } from "../app.mjs";
import { errorsOf, judgeAudit, pgProgram, pgTool, setHistoryAside, takeDump, tellHistory } from "../dumping.mjs";
import { judgeHolds, retriesUnlessSaved, storageOf } from "../holds.mjs";
import { flags, stage } from "../stage.mjs";

const RELEASE = "create table card (id bigserial primary key, device int not null, tag int not null, meant text); call oracle.record('card');";
const CARD_RULES = { read: true, insert: { after: true, columns: ["device", "tag"] }, update: { before: true, after: true, columns: ["meant"] } };
/** For each restore, what holds.mjs needs. */
const restores = [];

await stage({
  sql: RELEASE,
  rules: { card: CARD_RULES },
  recorded: [],

  async play(s) {
    const { c, q } = s, dump = `${c.dir}/app.dump`, script = `${c.dir}/restore.sql`, config = `${c.dir}/restored.json`, sleepers = [];
    let released = true, dumped;
    // No id is skipped here, so the retry of an edit would mean the row that now has its id.
    s.retries = (w, kept) => w.kind !== "edit" && retriesUnlessSaved(s, restores, w, kept);
    for (let user = 1; user <= 12; user++) {
      const d = s.device(user, storageOf(user)), makesCards = user <= 8;
      d.watch("trace", q.trace.orderBy("id", "desc").limit(10), `select id || ' ' || tag from trace where owner = ${user} order by id desc limit 10`, (row) => `${row.id} ${row.tag}`, ["migrating"]);
      if (user <= 4) sleepers.push(d);
      s.every(makesCards ? 300 : 60, () => {
        if (d.asleep || d.client.status.current.pendingWrites > 20) return;
        if (!makesCards || !released) return void d.rows("plain", undefined, { right: hasCause });
        let temp;
        const w = d.rows("card", (rows, { device, tag }) => (temp = rows.insert("card", { device, tag })), { right: hasCause });
        w.settled.then(() => w.status === "saved" && (d.lastCard = Object.assign(w, { id: d.client.realId(temp) })));
      });
    }
    await s.converge("the start");

    /** Half of the sleepers update another device's card, since a client may know by itself that its own is lost. */
    const fallAsleep = (d) => {
      const card = (d.id % 2 ? d : s.devices[d.id + 3]).lastCard, right = ({ code }) => code === "held";
      d.client.setOffline((d.asleep = true));
      return d.rows("edit", (rows) => rows.update("card", { id: card.id, meant: `${card.device} ${card.tag}` }), { right, of: [card.device, card.tag] });
    };
    const configure = (withCards) => { for (const [part, entry] of [["tables", {}], ["rules", CARD_RULES]]) c.more[part].card = withCards ? entry : undefined; };
    const release = async () => {
      await c.sql(RELEASE, "app");
      configure(true);
      await c.apply({});
      const visitor = s.device(13), { live } = visitor.follow("card", q.card.limit(1), () => {}, ["bad_query", "migrating"]);
      await s.within(30000, "convergence", "the release", () => live.current.status === "complete");
      await visitor.close();
      released = true;
    };
    const backUp = async (...args) => (dumped = await takeDump(c, dump, ...args));

    /** Runs what `pg_restore --clean` would, but leaves the history's triggers until their tables go. With `pauseS`, it stalls between the keys and the tables, as behind a reader. */
    const restore = async ({ apart, only, audited, pauseS = 0, beforeResume, afterResume }) => {
      await pgProgram("pg_restore", "--clean", "--if-exists", "-f", script, dump);
      writeFileSync(script, readFileSync(script, "utf8").replace(/^DROP TRIGGER IF EXISTS copy .*/gm, "").replace(/^(ALTER TABLE .* DROP DEFAULT|DROP TABLE)/m, `select pg_sleep(${pauseS});\n$&`));
      await sleep(3000);
      s.writers.signal("SIGSTOP");
      const record = { generation: !only || apart, audited, dump: dumped, began: Date.now() };
      s.expected = new Set([record.generation ? "client_expired" : "ledger_behind"]);
      if ((restores.push(record) + Number(flags.seed)) % 2 === 0) await c.command("pause"); // every other operator forgets it
      s.tablesGone = [...readFileSync(script, "utf8").matchAll(/^DROP TABLE IF EXISTS public\.(\w+)/gm)].map(([, name]) => name);
      const { stderr } = await pgTool(c, "psql", "--no-psqlrc", "--quiet", "--file", script);
      if (only && apart) await setHistoryAside(c);
      await beforeResume?.();
      await tellHistory(c, ["trace"]);
      for (const edit of sleepers.map(fallAsleep)) edit.lost = !released || (await c.sql(`select from card where (device, tag) = (${edit.of})`)).length === 0;
      c.writeConfig(config, c.applied);
      record.resumed = Date.now();
      const { stdout } = await c.command("resume", "--config", config, "--skip-ids", "0", ...(record.generation ? [] : ["--whole"]));
      s.writers.signal("SIGCONT");
      const resumed = Date.now();
      await s.within(30000, "convergence", "levada resume", () => s.devices.every((d) => d.asleep || d.closed || (d.news > resumed && d.writes.some((w) => w.t > resumed && w.status))));
      s.tablesGone = [];
      await afterResume?.();
      await sleep(5000); // for new cards to take the ids of lost ones, if they can
      for (const d of sleepers) d.client.setOffline((d.asleep = false));
      const woken = Date.now();
      await s.within(30000, "convergence", "the sleepers' queues", () => sleepers.every((d) => d.lastCard.t > woken));
      record.ended = Date.now();
      return `${record.ended - record.began} ms; ${/is held, since.*/.exec(stdout) ?? "one generation"}; ${errorsOf(stderr).slice(0, 300)}`;
    };

    /** The dump is from before the release that made `card`. The operator takes that release back, and then makes it again. */
    const beforeRelease = async (only, audited) => {
      const withdraw = async () => { const from = Date.now(); released = false; await s.within(30000, "convergence", "the last cards", () => s.devices.every((d) => d.writes.every((w) => w.status || w.t > from))); };
      await withdraw();
      configure(false);
      await c.apply({});
      await c.sql("drop table card");
      await backUp("--exclude-schema=oracle", "--exclude-table=newer");
      await release();
      const from = Date.now();
      await s.within(30000, "convergence", "the first cards", () => s.devices.every((d) => !(d.lastCard?.t < from)));
      await withdraw();
      await c.sql(`drop table if exists newer; ${only || audited ? "" : "create table newer ()"}`);
      return restore({ only, audited, beforeResume: async () => (configure(false), await c.sql("drop table card"), audited || setHistoryAside(c)), afterResume: release });
    };
    const kinds = {
      "without-table": async (only) => (await backUp("--exclude-schema=oracle", "--exclude-table=public.trace*"), restore({ apart: true, only })),
      "without-levada": async (only) => (await backUp("--schema=public"), restore({ apart: true, only, pauseS: 1.5 })),
      "before-release": beforeRelease,
    };
    // Each dump also lacks an unsynced table, which expires every client whatever else Levada notices. With "only-" it does not.
    for (const [name, run] of Object.entries(kinds)) kinds[`only-${name}`] = () => run(true);
    kinds["audited-before-release"] = () => beforeRelease(false, true);
    await s.strike("without-table without-levada before-release", kinds);
  },

  async judge(s, _, db) {
    await judgeAudit(s, db, restores);
    judgeHolds(s, restores);
    const { rows } = await db.query("select new card from oracle.change where tbl = 'card' and old is not null");
    for (const { card } of rows) if (card.meant !== `${card.device} ${card.tag}`) s.wrong("real-ids", `an update of the card of device and write ${card.meant} reached ${card._}`);
    s.figures.edits_of_lost_cards = s.devices.flatMap((d) => d.writes).filter((w) => w.lost).length;
    if (!s.figures.edits_of_lost_cards) s.wrong("harness", "no queued update named a lost row");
  },
});

/** holds.mjs judges why a write was held. */
function hasCause({ status, code }) {
  return status === "saved" || code === "held";
}
