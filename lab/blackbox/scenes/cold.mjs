// A node has memory for a third of its copy. Devices browse all over it, while rows change and nodes fail.
import { levada } from "../app.mjs";
import { stage } from "../stage.mjs";
const { count } = await levada("client", "aggregates");

const VOLUMES = 60000,
  SHELVES = 2000;
process.env.LEVADA_COPY_MIB = "64";

await stage({
  sql: `create table volume (id serial primary key, shelf int not null, rank int not null, sequel int, body text not null);
    insert into volume (shelf, rank, sequel, body)
      select i % ${SHELVES}, i * 7919 % 997, i * 31 % ${VOLUMES}, repeat(md5(i::text), 100) from generate_series(1, ${VOLUMES}) i;
    create index on volume (shelf, rank desc);
    call oracle.record_from_now('volume');`,
  rules: { volume: { read: true } },
  relations: { volume: { sequels: { table: "volume", on: { id: "sequel" } } } },

  async play(s) {
    const { c, q } = s;
    const text = (row) => `${row.id} ${row.body.slice(-8)}`,
      textOf = (t) => `${t}.id || ' ' || right(${t}.body, 8)`;
    const browse = (d, shelf) => {
      const volumes = q.volume.where("shelf", "=", (d.shelf = shelf));
      d.watch(
        "best",
        volumes.orderBy("rank", "desc").limit(5).related("sequels"),
        `select concat(${textOf("v")}, ' ', (select ${textOf("w")} from volume w where w.id = v.sequel)) from volume v where shelf = ${shelf} order by rank desc, id limit 5`,
        (row) => `${text(row)} ${row.sequels.map(text)}`,
      );
      d.watch("count", count(volumes), `select count(*) from volume where shelf = ${shelf}`, String);
    };
    for (let user = 1; user <= 12; user++) {
      const d = s.device(user);
      browse(d, user);
      s.every(700, (rng) => browse(d, rng.int(0, SHELVES - 1)));
      s.every(2000, () => d.idle && d.rows("trace"));
    }
    s.every(15, (rng) => {
      const shelf = rng.next() < 0.5 ? rng.pick(s.devices).shelf : rng.int(0, SHELVES - 1),
        near = (column) =>
          `(select ${column} from volume where shelf = ${shelf} order by rank desc offset ${rng.int(0, 7)} limit 1)`,
        body = `repeat(md5('${rng.int(0, 1e9)}'), 100)`;
      return s.run(
        rng.pick([
          `update volume set rank = ${rng.int(0, 999)} where id = ${near("id")}`,
          `update volume set body = ${body} where id = ${near("sequel")}`,
          `update volume set sequel = ${rng.int(1, VOLUMES)} where id = ${near("id")}`,
          `delete from volume where id = ${near("id")}`,
          `insert into volume (shelf, rank, sequel, body) values (${shelf}, ${rng.int(0, 999)}, ${rng.int(1, VOLUMES)}, ${body})`,
        ]),
      );
    });
    s.figures.most_reads_by_a_node = 0;
    s.every(500, async (rng) => {
      const m = await c.metrics(rng.pick(c.nodes));
      if (m.copy_bytes > 2.5 * m.copy_budget_bytes)
        s.figures.most_reads_by_a_node = Math.max(s.figures.most_reads_by_a_node, m.copy_reads_total);
    });
    await s.strike("sweep without-postgres kill-node drop-slot wipe-node kill-all-nodes flip-node-disk", {
      sweep: () => s.run("update volume set rank = 999 - rank where id % 59 = 0").then(() => "1,000 rows"),
      async "without-postgres"() {
        c.pg.primary.signal("SIGSTOP");
        const shelves = s.devices.map((d) =>
          d.follow("shelf", q.volume.where("shelf", "=", (d.shelf + 7) % SHELVES), () => {}),
        );
        const answered = () => shelves.every(({ live }) => live.current.status === "complete");
        const ms = await s.within(8000, "spares-postgres", "answering while Postgres was paused", answered);
        c.pg.primary.signal("SIGCONT");
        for (const { stop } of shelves) stop();
        return `new queries took ${ms} ms`;
      },
    });
    if (s.figures.most_reads_by_a_node < 1000) s.wrong("harness", "too little of the copy was read from the disk");
  },
});
