// Judges a scene's record. Postgres itself replays the history, and answers each query, in the scene's SQL, at each commit.
import { get } from "./model.mjs";

/** The two neighbouring commits that a version can name; see `commitsAt` in check.mjs. */
export function commitsAt(commits, version) {
  let low = 0,
    high = commits.length;
  while (low < high) {
    const mid = (low + high) >> 1;
    if (commits[mid].lsn < version) low = mid + 1;
    else high = mid;
  }
  return commits[0].exact ? [low - 1] : [low - 2, low - 1].filter((n) => n >= 0);
}

/** Replays the history in copies of the tables, and gives each commit the `answers` that some state needs. */
async function replay(db, tables, commits, wanted) {
  await db.query(
    `${tables.map((t) => `create unlogged table if not exists replay.${t} (like ${t} including indexes);`).join("")} set search_path = replay, public; set jit = off`,
  );
  const { rows: keyed } = await db.query(
    `select t, array(select attname::text from pg_attribute where attrelid = indrelid and attnum = any(indkey)) key
    from unnest($1::text[]) t join pg_index on indrelid = t::regclass and indisprimary`,
    [tables],
  );
  const keys = Object.fromEntries(keyed.map(({ t, key }) => [t, key])),
    known = new Map(),
    quote = (row, table) => `(${db.escapeLiteral(row._)}::${table})`;
  for (const [n, commit] of commits.entries()) {
    const { changes } = commit;
    if (changes.length)
      await db.query(
        changes
          .map(
            ([t, old, next]) =>
              (old ? `delete from ${t} where ${(keys[t] ?? ["id"]).map((k) => `${k} = ${quote(old, t)}.${k}`).join(" and ")};` : "") +
              (next ? `insert into ${t} select (r).* from (select ${quote(next, t)} r) s;` : ""),
          )
          .join(""),
      );
    for (const table of new Set(changes.map(([t]) => t)))
      for (const sql of known.keys()) if (sql.includes(table)) known.delete(sql);
    const needed = [...(wanted.get(n) ?? [])],
      missing = needed.filter((sql) => !known.has(sql));
    if (missing.length)
      (
        await db.query({
          text: `select ${missing.map((sql) => `array_to_string(array(${sql}), ';', 'null')`)}`,
          rowMode: "array",
        })
      ).rows[0].forEach((text, i) => known.set(missing[i], text));
    commit.answers = new Map(needed.map((sql) => [sql, known.get(sql)]));
  }
  await db.query("reset search_path");
}

export async function judgeStates(s, db, tables, commits) {
  const wanted = new Map(),
    last = commits.length - 1;
  for (const d of s.devices)
    for (const state of d.states) {
      state.candidates = state.last ? [last] : commitsAt(commits, state.version);
      for (const n of state.candidates) for (const sql in state.answers) get(wanted, n, () => new Set()).add(sql);
    }
  await replay(db, tables, commits, wanted);
  Object.assign(s.figures, { states: 0, answers: 0 });
  for (const d of s.devices)
    d.states.forEach((state, i) => {
      const { t, version, answers, candidates } = state,
        where = `device ${d.id} at ${new Date(t).toISOString().slice(11, 23)}, version ${version}`;
      if (version < d.states[i - 1]?.version) s.wrong("only-forward", `${where}: it was at ${d.states[i - 1].version}`);
      if (Object.keys(answers).length === 0) return;
      (s.figures.states++, (s.figures.answers += Object.keys(answers).length));
      const differing = candidates.map((n) =>
        Object.keys(answers).filter((sql) => answers[sql] !== commits[n].answers.get(sql)),
      );
      if (differing.some((list) => list.length === 0)) return;
      const sql = differing.at(-1)[0],
        [shown, right] = [answers[sql], commits[candidates.at(-1)].answers.get(sql)].map((text) => text.split(";"));
      const from = Math.max(
          shown.findIndex((row, k) => row !== right[k]),
          0,
        ),
        excerpt = (rows) => `${rows.length} rows, from number ${from}: ${rows.slice(from, from + 4).join(" ; ")}`;
      s.wrong(
        state.last ? "convergence" : "one-version",
        `${where}: ${sql}\n    shown:    ${excerpt(shown)}\n    Postgres: ${excerpt(right)}`,
      );
    });
}

/** Gives each write the `commits` that last applied it, and the restore that it was then `lostAt`, if any. Only a restore takes rows out of `trace`. */
export function judgeWrites(s, commits) {
  const traces = new Map(),
    outcomes = (s.figures.writes = {});
  let traced = 0;
  commits.forEach(({ changes, exact }, n) => {
    for (const [table, old, row] of changes) {
      if (table !== "trace") continue;
      const { device, tag, part } = row ?? old,
        trace = get(traces, `${device} ${tag}`, () => []);
      if (row)
        trace.push({ n, part, turn: exact ? traced++ : n }); // where triggers stamp the commits, each write has its own
      else for (const each of trace) each.lostAt ??= n;
    }
  });
  for (const d of s.devices) {
    let before = -1;
    // A retry takes its place in the order when it is made.
    for (const w of d.writes.toSorted((a, b) => a.tries.at(-1).turn - b.tries.at(-1).turn)) {
      const ever = traces.get(`${d.id} ${w.tag}`) ?? [];
      w.lostAt = ever.at(-1)?.lostAt;
      const trace = ever.filter(({ lostAt }) => lostAt === w.lostAt),
        parts = trace.map(({ part }) => part),
        [n] = (w.commits = [...new Set(trace.map((each) => each.n))]);
      w.what = `device ${d.id}: write ${w.tag} (${w.kind}, made at ${new Date(w.t).toISOString().slice(11, 23)}) is ${w.status ?? "not settled"} ${w.code ?? ""} ${w.message ?? ""}, and left the parts [${parts}] in commits [${w.commits}]`;
      const key = `${w.kind} ${w.status}`;
      outcomes[key] = (outcomes[key] ?? 0) + 1;
      if (!w.status) s.wrong("convergence", w.what);
      else if (!w.right(w)) s.wrong("right-outcome", w.what);
      if (new Set(ever.map(({ part, lostAt }) => `${part} ${lostAt}`)).size < ever.length)
        s.wrong("at-most-once", w.what);
      else if (n !== undefined && (w.commits.length > 1 || `${parts}` !== `${w.parts}`))
        s.wrong("whole-or-nothing", w.what);
      if (w.code === "held" && !w.tries.at(-1).maybeSaved && n !== undefined && !w.lostAt)
        s.wrong("rejected-has-no-effect", w.what);
      if (w.status === "rejected" && n !== undefined && !w.lostAt) s.wrong("rejected-has-no-effect", w.what);
      if (w.status === "saved" && !(n <= commitsAt(commits, w.version).at(-1)))
        s.wrong("saved-means-committed", w.what);
      if (w.status !== "saved") continue;
      if (trace[0]?.turn <= before) s.wrong("in-order", w.what);
      before = trace[0]?.turn ?? before;
    }
  }
}
