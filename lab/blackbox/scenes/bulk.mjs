// Large transactions stay open for a while. They commit, abort or undo a part, while tailers and nodes die.
import { levada, random, sleep } from "../app.mjs";
import { faults } from "../faults.mjs";
import { RECOVERY_MS, flags, stage } from "../stage.mjs";
const { count, sum } = await levada("client", "aggregates");

const LANES = [0, 1];
const recount = (lane) =>
  `update tally set (crates, total) = (select count(*), sum(n) from crate where lane = ${lane}) where id = ${lane}`;
const ENDINGS = {
  commit: (lane) => `${recount(lane)}; commit`,
  undo: (lane) => `rollback to part; ${recount(lane)}; commit`,
  abort: () => "rollback",
};
const STRIKES = [
  ["undo", "kill-all-tailers"],
  ["commit", "kill-tailer"],
  ["abort", "kill-tailer"],
  ["commit", "kill-node"],
  ["commit", "drop-slot"],
  ["abort", "wipe-node"],
  ["undo", "pause-tailer"],
  ["commit", "crash-postgres"],
];

await stage({
  // The history has only a sample of the crates. For the rest it has `tally`, in which each job leaves Postgres's own sums.
  sql: `create table crate (id int primary key, lane int not null, n int not null, sampled bool not null, label int not null default 0);
    create table tally (id int primary key, crates bigint, total bigint); call oracle.record('tally');
    create trigger copy_new after insert or update on crate for each row when (new.sampled) execute function oracle.copy('crate');
    create trigger copy_old after delete on crate for each row when (old.sampled) execute function oracle.copy('crate');
    insert into crate select i, i % 2, 0, i % 499 = 0 from generate_series(1, 20000) i;
    insert into tally values (0), (1); ${LANES.map(recount).join(";")};`,
  rules: { crate: { read: true } },
  recorded: ["crate", "tally"],

  async play(s) {
    const { c, q } = s;
    for (let user = 1; user <= 8; user++) {
      const d = s.device(user);
      d.watch(
        "sample",
        q.crate.where("sampled", "=", true),
        "select concat_ws(' ', id, n, label) from crate order by id",
        (row) => `${row.id} ${row.n} ${row.label}`,
      );
      for (const lane of LANES) {
        const crates = q.crate.where("lane", "=", lane);
        d.watch(`count ${lane}`, count(crates), `select crates from tally where id = ${lane}`, String);
        d.watch(`sum ${lane}`, sum(crates, "n"), `select total from tally where id = ${lane}`, String);
      }
      s.every(500, () => d.idle && d.rows("trace"));
    }
    await s.converge("the start");

    // Each job spares some rows that the one before it changed, or it would hide what an abort has left behind.
    const begun = LANES.map(() => 0);
    async function job(rng, lane, ending, meanwhile) {
      const db = await c.pg.connect("app", c.port),
        own = `lane = ${lane}`;
      try {
        await db.query(`begin; update crate set n = n + ${rng.int(1, 9)} where ${own} and id % 3 = ${rng.int(0, 2)};
          insert into crate select i, ${lane}, 0, i % 499 = 0 from generate_series(2 - ${lane}, 20000, 2) i on conflict do nothing;
          savepoint part; update crate set n = n + 1000 where ${own} and id % 5 <> ${++begun[lane] % 5};
          delete from crate where ${own} and id % 11 = ${rng.int(0, 10)}`);
        const said = await meanwhile(db);
        await db.query(ENDINGS[ending](lane));
        return said;
      } finally {
        await db.end();
      }
    }
    const failed = (error) => (/^(42|22)/.test(error.code) ? s.wrong("harness", error.message) : error.message);

    let jobs = 0;
    s.every(1000, (rng) =>
      job(rng, 1, ["abort", "commit", "undo"][jobs++ % 3], () => sleep(rng.int(200, 1500))).catch(failed),
    );
    // These change a row just before a job does, or wait for the job to end.
    for (const lane of LANES)
      s.every(30, (rng) =>
        s.run("update crate set label = label + 1 where id = $1", [499 * (2 * rng.int(1, 20) - lane)]),
      );
    await s.within(RECOVERY_MS, "harness", "a job of each ending", () => jobs > 3);

    const rng = random(`${flags.seed} jobs`),
      other = faults(c, rng);
    // The slot is confirmed past the job's rows before the fault, so Postgres spills them when it decodes them again.
    const amid = (fault) => async (db) => {
      const [{ lsn }] = await c.sql("select pg_current_wal_insert_lsn() lsn"),
        confirmed = `select from pg_replication_slots where not temporary and confirmed_flush_lsn > '${lsn}'`;
      await s.within(RECOVERY_MS, "convergence", "confirming the slot", async () => (await c.sql(confirmed)).length);
      const said = await other[fault]();
      await db.query("savepoint more; update crate set n = n + 50 where lane = 0 and id % 3 = 0");
      await sleep(3000);
      return said;
    };
    const own = Object.fromEntries(
      STRIKES.map(([ending, fault]) => [
        `${fault}-and-${ending}`,
        () => job(rng, 0, ending, amid(fault)).catch(failed),
      ]),
    );
    await s.strike(Object.keys(own).join(), own);
    s.figures.jobs = jobs + s.struck;
  },
});
