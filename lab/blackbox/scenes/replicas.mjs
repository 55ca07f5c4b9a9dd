// Postgres has a standby that may be promoted, and a replica for reports that never is. Each is away in turn.
import { random, sleep } from "../app.mjs";
import { faults } from "../faults.mjs";
import { until } from "../process.mjs";
import { flags, stage } from "../stage.mjs";

await stage({
  sql: "", rules: {}, cluster: { standby: "async" },

  async play(s) {
    const { c } = s, other = faults(c, random(`${flags.seed} meanwhile`));
    await c.sql("grant pg_read_all_stats to levada");
    await c.command("standbys", flags.plant === "unawaited-standby" ? "--never" : "--may-promote", "standby", flags.plant === "awaited-reports" ? "--may-promote" : "--never", "reports");
    for (let user = 1; user <= 10; user++) {
      const d = s.device(user);
      d.watch("trace", s.q.trace.orderBy("id", "desc").limit(5), `select tag from trace where owner = ${user} order by id desc limit 5`, (row) => `${row.tag}`);
      s.every(400, () => d.rows("trace"));
    }
    const reports = await c.pg.replica("reports", c.pg.primary.port);
    await s.converge("the start");

    /** The replica stays away until every device has been shown later commits and had later writes saved, three times over. */
    const withoutReports = async (leave, comeBack, meanwhile) => {
      await leave();
      await other[meanwhile]?.();
      const waits = [];
      while (waits.length < 3) {
        await sleep(1000);
        const from = Date.now(), writes = s.devices.map((d) => d.rows("trace")), limit = meanwhile && waits.length === 0 ? 15000 : 3000;
        await until("commits", async () => s.devices.every((d) => d.news > from) && writes.every((w) => w.status), limit).catch(() => s.wrong("never-holds-up", `with the replica away, commits or writes took over ${limit} ms`));
        waits.push(Date.now() - from);
      }
      comeBack();
      return `all were current after ${waits.join(", ")} ms`;
    };
    const deafenStandby = async (meanwhile) => {
      await c.link("standby=pg", { mode: { down: true } });
      const from = Date.now();
      await Promise.all([other[meanwhile]?.(), sleep(meanwhile ? 7000 : 3000)]);
      for (const d of s.devices) if (d.news > from || d.writes.some((w) => w.t > from && w.status)) d.wrong("awaits-the-standby", "it has a commit or an outcome that the standby lacks");
      await c.link("standby=pg", { mode: {} });
      return `converged: ${await s.converge("the standby's return")}`;
    };
    await s.strike("pause-reports deafen-standby kill-reports-and-tailer deafen-standby-and-kill-tailer kill-reports-and-postgres", {
      "pause-reports": () => withoutReports(() => reports.signal("SIGSTOP"), () => reports.signal("SIGCONT")),
      "kill-reports-and-tailer": () => withoutReports(() => reports.stop(), () => reports.start(), "kill-tailer"),
      "kill-reports-and-postgres": () => withoutReports(() => reports.stop(), () => reports.start(), "crash-postgres"),
      "deafen-standby": () => deafenStandby(),
      "deafen-standby-and-kill-tailer": () => deafenStandby("kill-tailer"),
    });
  },
});
