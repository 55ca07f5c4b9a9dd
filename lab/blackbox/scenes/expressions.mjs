// Devices show sums and lists by computed columns, each in its own time zone. Their own data on time zones is wrong, and rows have
// values on which plain SQL would fail. Only a sale's seller may see its cost.
import { levada } from "../app.mjs";
import { flags, mine, stage } from "../stage.mjs";
const { col } = await levada("client");
const { count, sum } = await levada("client", "aggregates");
const { coalesce, day, divide, jsonNumber, minus, month, times } = await levada("client", "expressions");

const SALES = 60;
const ZONES = ["UTC", "America/New_York", "Asia/Kathmandu", "Australia/Lord_Howe", "Pacific/Apia", "Europe/London"];
/** Months end, or clocks change, within a day of these. */
const MOMENTS = ["2026-03-01", "2026-03-08", "2026-04-01", "2026-04-05", "2026-11-01", "2011-12-30"];
const EXTRAS = ['{"rank": 2}', '{"rank": 1e1}', '{"rank": -0.50}', '{"rank": "9"}', '{"rank": 1e200}', "[]", null];

const { DateTimeFormat } = Intl;
Intl.DateTimeFormat = function (locale, options) {
  return new DateTimeFormat(locale, { ...options, timeZone: "Pacific/Honolulu" });
};

const RANK = `case when jsonb_typeof(extra -> 'rank') = 'number' and length(extra ->> 'rank') <= 100
  then trim_scale((extra -> 'rank')::numeric) end`;
const amount = times(col("quantity"), col("price"));

await stage({
  sql: `create table sale (id int primary key, seller int not null, quantity bigint, price numeric not null, cost int not null, sold_at timestamptz not null, extra jsonb);
    call oracle.record('sale');`,
  rules: { sale: { read: true, families: [{ columns: ["cost"], read: flags.plant === "open-costs" || mine("seller") }] } },

  async play(s) {
    const { sale } = s.q;
    for (let user = 1; user <= 6; user++) {
      const d = s.device(user);
      d.watch(
        "ranked",
        sale.compute("rank", jsonNumber(col("extra"), "rank")).orderBy("rank", "desc", "nulls last").limit(12),
        `select concat(id, ' ', ${RANK}) from sale order by ${RANK} desc nulls last, id limit 12`,
        (row) => `${row.id} ${row.rank ?? ""}`,
      );
      d.watch(
        "margin",
        sum(sale.compute("margin", divide(minus(col("price"), col("cost")), coalesce(col("quantity"), 1))), "margin"),
        `select coalesce(trim_scale(sum((price - cost) / nullif(coalesce(quantity, 1), 0)))::text, 'null') from sale where seller = ${user}`,
        String,
      );
      s.every(2000, () => d.idle && d.rows("trace"));
      s.every(1500, (rng) => {
        const [zone, date] = [rng.pick(ZONES), rng.pick(MOMENTS)],
          local = `timezone('${zone}', sold_at)`,
          dated = sale.compute("day", day(col("sold_at"), zone));
        d.watch(
          "revenue",
          sum(sale.compute("amount", amount).compute("month", month(col("sold_at"), zone)), "amount", { by: ["month"] }),
          `select concat(month, ' ', trim_scale(sum(quantity * price)))
            from (select *, date_trunc('month', ${local})::date as month from sale) dated group by month order by month`,
          (row) => `${row.month} ${row.sum ?? ""}`,
        );
        d.watch("day", dated.where("day", "=", date), `select id from sale where ${local}::date = '${date}' order by id`, (row) => row.id);
        d.watch("later", count(dated.where("day", ">", date)), `select count(*) from sale where ${local}::date > '${date}'`, String);
      });
    }
    s.every(40, (rng) => {
      const id = rng.int(1, SALES),
        row = {
          seller: rng.int(1, 6),
          quantity: rng.pick([null, 0, 1, 3, 7, "9223372036854775807"]),
          price: (rng.int(-100, 9999) / 100).toFixed(2),
          cost: rng.int(1, 50),
          sold_at: new Date(Date.parse(rng.pick(MOMENTS)) + rng.int(-96, 96) * 900_000 - rng.int(0, 1)).toISOString(),
          extra: rng.pick(EXTRAS),
        },
        changed = rng.pick(Object.keys(row));
      if (rng.next() < 0.1) return s.run("delete from sale where id = $1", [id]);
      return s.run(
        `insert into sale values ($1, $2, $3, $4, $5, $6, $7) on conflict (id) do update set ${changed} = excluded.${changed}`,
        [id, ...Object.values(row)],
      );
    });
    await s.strike("kill-node wipe-node cut-clients kill-tailer wipe-records drop-slot");
  },
});
