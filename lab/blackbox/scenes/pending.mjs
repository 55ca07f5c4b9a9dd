// Inserts leave out what Postgres makes, and the app saves each new row back whole while its insert is still pending.
import { sleep } from "../app.mjs";
import { flags, mine, stage } from "../stage.mjs";

// What a pending row shows of each column that its insert leaves out, by docs/types.md.
const PENDING = {
  draft: { fixed: undefined, empty: undefined, token: undefined, doubled: undefined },
  stamped: { fixed: undefined, empty: undefined, token: undefined, doubled: undefined },
};
const TABLES = Object.keys(PENDING), COLUMNS = ["id", "title", ...Object.keys(PENDING.draft)];
const own = { read: mine("owner"), insert: { after: mine("owner"), columns: "all" }, update: { before: mine("owner"), after: mine("owner"), columns: "all" } };
/** Every form in which a device showed a row. */
const shown = new Map();

await stage({
  sql: `create table draft (id int primary key, owner int not null, title text not null, fixed int not null default 7, empty text,
      token text default md5(random()::text), doubled int generated always as (id * 2) stored);
    create table stamped (like draft including all);
    create function stamp() returns trigger language plpgsql as $$ begin new.empty := md5(random()::text); new.fixed := new.id % 5; return new; end $$;
    create trigger stamp before insert on stamped for each row execute function stamp();
    call oracle.record('stamped');
    create trigger copy after update on draft for each row execute function oracle.copy('draft');`,
  recorded: ["stamped"], // a trigger on the inserts of drafts would make all their values unknown
  rules: { draft: own, stamped: own },

  async play(s) {
    const madeUp = flags.plant === "made-up-null" && { empty: null };
    for (let user = 1; user <= 10; user++) {
      const d = s.device(user);
      for (const table of TABLES) {
        const sql = `select concat_ws(' ', ${COLUMNS.map((column) => `coalesce(${column}::text, 'null')`)}) from ${table} where owner = ${user} order by id desc limit 10`;
        const latest = s.q[table].orderBy("id", "desc").limit(10);
        if (table === "stamped") d.watch(table, latest, sql, (row) => COLUMNS.map((column) => `${row[column]}`).join(" "));
        const { live } = d.follow(table, latest, ({ data }) => {
          for (const row of data) shown.set(row, table);
          // The history has no inserts of drafts, so nothing else would notice one that stays in its pending form.
          if (d.idle && data.some((row) => row.token === undefined)) d.wrong("no-made-up-values", `${table} has a pending row, and no write is pending`);
        }, []);
        let id = user * 1e6;
        s.every(500, async (rng) => {
          d.rows("insert", (rows) => rows.insert(table, { id: ++id, owner: user, title: "new", ...madeUp }));
          await sleep(rng.int(0, 10));
          const row = live.current.data.find((each) => each.id === id);
          if (row) d.rows(row.token ? "save" : "save-pending", (rows) => rows.update(table, { ...row, title: "edited" }));
        });
      }
    }
    await s.strike("kill-node cut-clients crash-postgres kill-tailer resets");
  },

  async judge(s, commits, db) {
    const made = new Map();
    for (const table of TABLES) {
      for (const row of (await db.query(`select *, t::text _ from ${table} t`)).rows) made.set(`${table} ${row.id}`, row);
      for (const { old, row } of (await db.query(`select old, new as row from oracle.change where tbl = '${table}' and old is not null`)).rows) {
        if (Object.keys(PENDING[table]).some((column) => old[column] !== row[column])) s.wrong("untouched-stays", `${table} ${old._} became ${row._}`);
      }
    }
    for (const [row, table] of shown) {
      const equals = (values) => Object.keys(PENDING[table]).every((column) => row[column] === values?.[column]), real = made.get(`${table} ${row.id}`);
      if (!equals(PENDING[table]) && !equals(real)) s.wrong("no-made-up-values", `${table} showed ${JSON.stringify(row)}, and Postgres made ${real?._}`);
    }
    if (!s.figures.writes["save-pending saved"]) s.wrong("harness", "no pending row was saved back");
  },
});
