// Devices keep the first release's names and query, and are often offline. Each column takes only values with its own letter, so a
// write that reaches another column is rejected.
import { setTimeout as sleep } from "node:timers/promises";
import { flags, stage } from "../stage.mjs";

const columns = ["a", "b", "x", "y"], jobs = (column) => ({ from: "job", where: [column, "!=", ""] });
const declared = (column) => ({ vault: { from: "vault" }, trace: { from: "trace" }, jobs: jobs(column) });
/** To a device this looks like a swap of names, but Levada cannot know it, so queued writes reach the other letter's column. */
const copiedSwap = ([x, y]) => `alter table job drop constraint job_x_check, drop constraint job_y_check; update job set x = y, y = x;
  alter table job add check (x like '${x}%'), add check (y like '${y}%')`;

await stage({
  sql: `create table job (id int primary key, ${columns.map((c) => `${c} text not null default '${c}' check (${c} like '${c}%')`)});
    insert into job select generate_series(1, 20);`,
  rules: { job: { read: true, write: true, insert: false, update: { columns: "all" } } },
  recorded: [], // the replay needs a table to keep its columns
  cluster: { anyQuery: false, settings: { queries: declared("a") } },

  async play(s) {
    const { c, q } = s, names = { a: "a", b: "b" }, letters = ["x", "y"], outcomes = {};
    let releases = 0;
    for (let user = 0; user < 8; user++) {
      const d = s.device(user), { live } = d.follow("jobs", q.job.where("a", "!=", ""), () => {});
      d.watch("trace", q.trace, `select tag from trace where owner = ${user} order by id`, (row) => `${row.tag}`);
      s.every(800, () => d.idle && d.rows("trace"));
      s.every(400, (rng) => {
        const [name, row] = [rng.pick(columns), live.current.data[user]], shown = row?.[name];
        if (shown && shown[0] !== name) d.wrong("follows-renames", `${name} shows ${shown}`);
        if (!row) return;
        d.client.update("job", { id: row.id, [name]: `${name}${rng.int(0, 999)}` }).outcome.then(({ code = "saved", message }) => {
          outcomes[code] = (outcomes[code] ?? 0) + 1;
          if (code !== "saved" && code !== "closed") d.wrong("follows-renames", `a write of ${name} is ${code}: ${message}`);
        });
      });
    }
    await s.within(60000, "convergence", "the first writes", () => outcomes.saved);
    for (const d of s.devices) s.every(2500, (rng) => d.client.setOffline(rng.int(0, 2) === 0));

    const alter = (...changes) => c.sql(changes.map((change) => `alter table job rename ${change}`).join(";"), "app").then(() => changes.join("; "));
    await s.strike("rename release swap kill-node rename swap kill-tailer release crash-postgres", {
      rename: () => alter(...Object.keys(names).map((name) => `${names[name]} to ${(names[name] = `${name}${s.struck}`)}`)),
      swap: async () => { // the devices' app lives on, so the operator takes the swap back
        if (flags.plant === "copied-swap") return c.sql(copiedSwap(letters.reverse()), "app");
        await alter("x to t", "y to x", "t to y");
        await sleep(1500);
        return alter("x to t", "y to x", "t to y");
      },
      release: () => c.applying(async () => {
        const file = `${c.dir}/release.json`, queries = declared(names.a);
        queries.jobs.limit = 1000 - ++releases;
        c.settings = { queries };
        c.writeConfig(file, c.applied);
        if (await c.command("apply", "--config", file).then(() => true, () => false)) s.wrong("keeps-queries", "levada apply withdrew a query unasked");
        await c.command("apply", "--config", file, ...(flags.plant === "withdrawn" ? ["--withdraw-all"] : ["--keep-until", "2099-01-01"]));
        return `release ${releases}`;
      }),
    });
    s.busy = false;
    await Promise.all(s.loops);
    for (const d of s.devices) d.client.setOffline(false);
    Object.assign(s.figures, { releases, outcomes });
  },
});
