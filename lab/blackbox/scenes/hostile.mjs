// A hostile user beside honest ones, all on one node, with the default limits. attacker.mjs has the attacks.
import { readFileSync } from "node:fs";
import { sleep } from "../app.mjs";
import { flags, mine, stage } from "../stage.mjs";

const ATTACK_MS = 10000, HONEST = 8;
/** One user may have 512 MiB of the node's memory, by spec/node.md, and Go takes up to twice what it holds. */
const MOST_MIB = 1024;
/** A write of 1.2 MB is more than a user may send at once, so it is given longer than the second of promise 7. */
const UPLOAD_MS = 5000;
const own = { before: mine("owner"), after: mine("owner") };

await stage({
  sql: `create table diary (id int primary key, owner int not null, body text not null, n int not null);
    create table archive (id int primary key, body text not null);
    insert into diary select i, 701, repeat('x', 1000000), 0 from generate_series(7010, 7024) i;
    insert into archive select i, repeat(md5(i::text), 12) from generate_series(1, 100000) i;
    create trigger copy_old after delete on diary for each row when (old.id < 1000) execute function oracle.copy('diary');
    create trigger copy_new after insert or update on diary for each row when (new.id < 1000) execute function oracle.copy('diary');
    insert into diary select i, i, 'secret of ' || i, 0 from generate_series(1, ${HONEST}) i;`,
  rules: {
    diary: { read: flags.plant === "open-diary" || mine("owner"), insert: { after: own.after, columns: ["id", "owner", "body", "n"] }, update: { ...own, columns: ["body", "n"] }, delete: { before: own.before } },
    archive: { read: true },
  },
  recorded: ["diary"],

  async play(s) {
    const { q, c } = s, [node] = c.nodes, attacker = c.helper("attacker", "scenes/attacker.mjs", { url: `ws://127.0.0.1:${node.port}/sync` });
    for (let user = 1; user <= HONEST; user++) {
      const d = s.device(user, { url: node.url });
      d.watch("diary", q.diary.where("id", "<", 100), `select body || ' ' || n from diary where owner = ${user}`, (row) => `${row.body} ${row.n}`);
      s.every(500, () => d.idle && d.rows("note", (rows, { tag }) => rows.update("diary", { id: user, n: tag })));
    }
    const honest = [...s.devices], memory = () => Number(/RssAnon:\s*(\d+)/.exec(readFileSync(`/proc/${node.child?.pid ?? "self"}/status`, "utf8"))[1]) >> 10;
    await s.converge("the start");
    const base = memory();

    s.figures.attacks = {};
    for (const name of (flags.faults || "trespass,long-haves,long-rows,empty-operations,deaf-sockets,wide-hello").split(",")) {
      const from = Date.now(), waits = [];
      let grown = 0;
      await attacker.ask({ name });
      if (flags.plant === "stalled") await c.link("clients>", { mode: { delay: 2500 } });
      for (; Date.now() < from + ATTACK_MS && grown < 2 * MOST_MIB; await sleep(100)) {
        grown = Math.max(grown, memory() - base);
        waits.push(...honest.map((d) => Math.max(Date.now() - d.news - 100, 0))); // the hot rows change every 100 ms
      }
      const { secret, sockets } = await attacker.ask({});
      await c.link("clients>", { mode: {} });

      // A newcomer must not pay for what the attacker has left behind.
      const user = 20 + s.struck++, d = s.device(user, { url: node.url }), began = Date.now();
      const uploads = [0, 1, 2, 3].map((i) => d.rows("upload", (rows) => rows.insert("diary", { id: user * 100 + i, owner: user, body: "x".repeat(i < 3 ? 400000 : 1), n: 0 })));
      await Promise.race([uploads.at(-1).settled, sleep(2 * UPLOAD_MS)]);
      const seen = { sockets, p99_ms: waits.sort((a, b) => a - b)[Math.floor(waits.length * 0.99)], upload_ms: Date.now() - began, grown_mib: grown };
      const said = `${name}: ${JSON.stringify((s.figures.attacks[name] = seen))}`;
      if (seen.p99_ms > 1000 || seen.upload_ms > UPLOAD_MS) s.wrong("delays-only-itself", said);
      if (grown > MOST_MIB) s.wrong("bounded-memory", said);
      if (secret) s.wrong("only-readable-rows", `the attacker was sent "${secret}"`);
      if (!(await s.converge(name))) break;
    }
  },

  judge(s, commits) {
    for (const [table, old, row] of commits.flatMap(({ changes }) => changes)) if (table === "diary" && (!row || row.n < 0)) s.wrong("right-outcome", `the attacker made ${row?._} of ${old?._}`);
  },
});
