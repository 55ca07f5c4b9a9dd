// Devices race to count in a few rows by conditional writes, and call a mutator that acts as its user while they move between crews.
import { flags, mine, stage } from "../stage.mjs";
import { guesses } from "./backend.mjs";

const USERS = 24,
  JOBS = 8,
  SHIFTING = 3;
const crewOf = (user) => 1 + (user % 2),
  place = (crew, user) => crew * 100 + user;
const inCrew = { exists: { from: "crew", on: { crew: "crew" }, where: mine("person") } };

await stage({
  fromWal: true,
  sql: `create table crew (id int primary key, crew int not null, person int not null);
    create table job (id int primary key, visits int not null);
    create table card (id bigserial primary key, crew int not null, person int not null);`,
  rules: {
    crew: { read: mine("person") },
    job: { read: true, update: { before: true, columns: ["visits"] } },
    card: { read: false, insert: { after: flags.plant === "any-crew" ? true : inCrew, columns: ["crew", "person"] } },
  },
  backend: "scenes/backend.mjs",

  async play(s) {
    await s.run(`insert into crew select (1 + u % 2) * 100 + u, 1 + u % 2, u from generate_series(1, ${USERS}) u;
      insert into job select i, 0 from generate_series(1, ${JOBS}) i`);
    for (let user = 1; user <= USERS; user++)
      s.device(user, { mutators: guesses }).watch("jobs", s.q.job, "select visits from job order by id", (row) => row.visits);
    await s.converge("the start");

    const conditions = flags.plant === "no-condition" ? {} : { ifUnchanged: ["visits"] };
    for (const d of s.devices) {
      s.every(700, (rng) => {
        const jobs = d.open.get("jobs").live.current.data;
        if (d.idle && jobs.some((job) => d.client.isPending("job", job))) d.wrong("pending-rows", "a saved row is pending");
        if (d.client.status.current.pendingWrites > 8 || jobs.length === 0) return;
        const { id, visits } = rng.pick(jobs);
        const right = (w) => w.status === "saved" || w.code === "changed";
        d.rows("visit", (rows) => rows.update("job", { id, visits: visits + 1 }, conditions), { right });
        if (!d.client.isPending("job", { id })) d.wrong("pending-rows", `job ${id} is not pending after its write`);
      });
      s.every(300, (rng) => {
        for (let n = d.idle ? rng.int(1, 4) : 0; n > 0; n--) {
          const chance = rng.next(),
            crew = chance < 0.01 ? crewOf(d.user + 1) : chance < 0.1 && d.user % 4 === 0 ? SHIFTING : crewOf(d.user);
          // The value has the people of the crew's rows that the mutator could read.
          const right = (w) =>
            w.status === "saved" ? `${w.value}` === `${d.user}` : w.code === "forbidden" && crew !== crewOf(d.user);
          d.write("signs", (trace) => d.client.mutate.signs({ trace, crew }), { parts: [0], right });
        }
      });
    }
    s.every(50, (rng) => {
      const user = 4 * rng.int(1, USERS / 4),
        id = place(SHIFTING, user);
      const join = `insert into crew values (${id}, ${SHIFTING}, ${user}) on conflict do nothing`;
      return s.run(rng.next() < 0.5 ? `delete from crew where id = ${id}` : join);
    });
    await s.strike("kill-backend kill-node crash-postgres end-sessions resets kill-all-nodes");
  },

  judge(s, commits) {
    const [crews, visits] = [new Set(), new Map()];
    s.figures.shared_by_mutators = 0;
    for (const { changes } of commits) {
      if (changes.filter(([table]) => table === "card").length > 1) s.figures.shared_by_mutators++;
      for (const [table, old, row] of changes) {
        if (table === "crew") row ? crews.add(row.id) : crews.delete(old.id);
        if (table === "card" && !crews.has(place(row.crew, row.person)))
          s.wrong("acts-as-the-user", `card ${row._} was saved while its author was not in that crew`);
        if (table !== "job") continue;
        if (row.visits !== (visits.get(row.id) ?? -1) + 1)
          s.wrong("conditions-hold", `job ${row.id} went from ${visits.get(row.id)} to ${row.visits}`);
        visits.set(row.id, row.visits);
      }
    }
  },
});
