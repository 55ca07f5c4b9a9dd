// Devices show lists that totals choose: the best customers, those above a sum, and the busiest regions. Each user may read the open
// bills and their own, so each has another order.
import { levada } from "../app.mjs";
import { flags, mine, stage } from "../stage.mjs";
const { count, max, sum } = await levada("client", "aggregates");

const [PATRONS, BILLS] = [40, 300];

await stage({
  sql: `create table patron (id int primary key, region int not null);
    create table bill (id int primary key, patron_id int not null references patron on delete cascade, seller int not null, open bool not null, amount int);
    call oracle.record('patron'); call oracle.record('bill');`,
  rules: {
    patron: { read: true },
    bill: { read: flags.plant === "open-bills" || { or: [mine("seller"), ["open", "=", true]] } },
  },

  async play(s) {
    const { patron, bill } = s.q;
    const billed = patron
      .related("bills", (bills) => sum(bills, "amount"), "total")
      .orderBy("total", "desc", "nulls last");
    const show = (row) => `${row.id ?? row.patron_id} ${row.total ?? row.count ?? row.max ?? ""}`;
    for (let user = 1; user <= 6; user++) {
      const d = s.device(user),
        bills = `(select * from bill where seller = ${user} or open) bill`,
        totals = (of) =>
          `select concat(id, ' ', total) from (select *, (select ${of} from ${bills} where patron_id = patron.id) total from patron) t`;
      d.watch("best", billed.limit(5), `${totals("sum(amount)")} order by total desc nulls last, id limit 5`, show);
      d.watch(
        "largest",
        max(bill, "amount", { by: ["patron_id"] })
          .orderBy("max", "desc", "nulls last")
          .limit(4),
        `select concat(patron_id, ' ', max(amount)) from ${bills} group by patron_id order by max(amount) desc nulls last, patron_id limit 4`,
        show,
      );
      s.every(2000, () => d.idle && d.rows("trace"));
      s.every(1500, (rng) => {
        const [total, few, region] = [rng.int(20, 200), rng.int(1, 4), rng.int(1, 3)];
        d.watch(
          "next",
          billed.after({ total }).limit(3),
          `${totals("sum(amount)")} where total < ${total} or total is null order by total desc nulls last, id limit 3`,
          show,
        );
        d.watch(
          "quiet",
          patron
            .where("region", "=", region)
            .related("bills", (bills) => count(bills), "total")
            .having("total", "<", few),
          `${totals("count(*)")} where region = ${region} and total < ${few} order by id`,
          show,
        );
        d.watch(
          "busy",
          count(bill, { by: ["patron_id"] })
            .having("count", ">", few)
            .orderBy("count")
            .limit(6),
          `select concat(patron_id, ' ', count(*)) from ${bills} group by patron_id having count(*) > ${few} order by count(*), patron_id limit 6`,
          show,
        );
      });
    }
    s.every(30, (rng) => {
      const id = rng.int(1, PATRONS),
        row = {
          patron_id: id,
          seller: rng.int(1, 6),
          open: rng.next() < 0.4,
          amount: rng.pick([null, rng.int(-20, 90), rng.int(1, 90)]),
        },
        changed = rng.pick(Object.keys(row));
      if (rng.next() < 0.02) return s.run("delete from patron where id = $1", [id]);
      if (rng.next() < 0.1) return s.run("delete from bill where id = $1", [rng.int(1, BILLS)]);
      return s.run(
        `with p as (insert into patron values ($2, $6) on conflict (id) do update set region = excluded.region)
          insert into bill values ($1, $2, $3, $4, $5) on conflict (id) do update set ${changed} = excluded.${changed}`,
        [rng.int(1, BILLS), ...Object.values(row), rng.int(1, 3)],
      );
    });
    await s.strike("kill-node wipe-node cut-clients kill-tailer wipe-records drop-slot");
  },
});
