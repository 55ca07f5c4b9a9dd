// Migrations add columns in pairs, and the operator names only one of each pair. Every unnamed column holds SECRET.
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { until } from "../process.mjs";
import { flags, stage } from "../stage.mjs";

const SECRET = "unnamed", SHOWN = "named";
const tables = { listed: { columns: ["id", "n"] }, excluding: { exclude: ["pin"] }, bare: { sync_new_columns: flags.plant === "new-columns" } };
const names = Object.keys(tables), each = (sql) => names.map(sql).join(";");

await stage({
  sql: `${each((t) => `create table ${t} (id int primary key, n int not null); insert into ${t} select i, 0 from generate_series(1, 20) i`)};
    alter table listed add pin text default '${SECRET}'; alter table excluding add pin text default '${SECRET}';`,
  tables,
  rules: Object.fromEntries(names.map((t) => [t, { read: true }])),
  recorded: [], // the replay needs a table to keep its columns

  async play(s) {
    const { c, q } = s, lives = [];
    for (let user = 0; user < 8; user++) {
      const d = s.device(user);
      d.watch("trace", q.trace, `select tag from trace where owner = ${user} order by id`, (row) => `${row.tag}`);
      s.every(800, () => d.idle && d.rows("trace"));
      for (const t of names) {
        const { live } = d.follow(t, q[t], ({ data }) => {
          const row = data.find((row) => Object.values(row).includes(SECRET));
          if (row) d.wrong("only-named-columns", `${t} has ${JSON.stringify(row)}`);
        });
        lives.push(live);
      }
    }
    s.every(30, (rng) => s.run(`update ${rng.pick(names)} set n = n + 1 where id = $1`, [rng.int(1, 20)]));
    await s.converge("the start");

    let pairs = 0;
    const alter = async (...changes) => {
      for (const t of names) await c.sql(changes.map((change) => `alter table ${t} ${change}`).join(";"), "app");
      return changes.join("; ");
    };
    await s.strike("add apply-rules kill-tailer name wipe-all-nodes swap-names kill-node add-again crash-postgres", {
      add: () => alter(`add if not exists a${pairs} text default '${SHOWN}', add if not exists b${pairs} text default '${SECRET}'`),
      async name() {
        const file = `${c.dir}/named.json`, columns = names.map((t) => `${t}.a${pairs}`);
        c.writeConfig(file, c.applied);
        await c.command("columns", "sync", ...columns, "--config", file);
        c.more.tables = JSON.parse(readFileSync(file, "utf8")).tables;
        await c.applying(() => c.apply({}));
        return pairs++, columns.join();
      },
      async "swap-names"() { // to reassign the name would be to name the secret, so the operator takes the swap back
        const swap = () => alter(`rename a${pairs - 1} to x`, `rename b${pairs - 1} to a${pairs - 1}`, `rename x to b${pairs - 1}`);
        return swap().then(() => sleep(1500)).then(swap);
      },
      "add-again": () => alter("drop if exists again", `add again text default '${SECRET}'`),
    });

    const hasAll = ({ current: { data } }) => data.length === 20 && data.every((row) => Object.values(row).filter((value) => value === SHOWN).length === pairs);
    await until("the named columns", async () => lives.every(hasAll), 60000).catch(() => {
      s.wrong("named-columns-arrive", `${pairs} were named, and a device shows ${JSON.stringify(lives.find((live) => !hasAll(live))?.current.data[0])}`);
    });
    s.figures.named_columns = pairs * names.length;
  },
});
