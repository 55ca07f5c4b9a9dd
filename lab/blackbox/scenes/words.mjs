// Text in a database whose locale is en_US, of ICU or of the C library: order, cursors, patterns, groups, keys and rules.
import { levada, random } from "../app.mjs";
import { flags, mine, stage } from "../stage.mjs";
const { count, max, min } = await levada("client", "aggregates");

const LETTERS = [..."aAbBeEmMoOsSzZiI", ..."aAeEoO", ..."éÉèäÄöÖßçñÑøåæœİı", ..." -_.'&019", ..."σςΣαяЯёЁ", ..."中文あ한😀", "e\u0301"];
const word = (rng, most = 4) => Array.from({ length: rng.int(1, most) }, () => rng.pick(LETTERS)).join("");
const quoted = (text) => `'${text.replaceAll("'", "''")}'`;
// Text is promised in byte order under the locale C, and otherwise in Levada's own (docs/types.md). No collation of
// Postgres's has that order for all text, but ICU's root has it for the letters above, and so stands in for it here.
const ordered = (column) => ((flags.locale || "C") === "C" ? column : `${column} collate "und-x-icu"`);
const first = random(`${flags.seed} words`), NAME = ordered("name"), LATE = "m";

await stage({
  sql: `create extension citext;
    create table word (id int primary key, name text not null, place text collate "C" not null, mail citext not null, owner int not null);
    create table label (id text primary key, n int not null, place text collate "C" not null default 'B');
    create index on word (name); create index on word (place); create index on word (mail);
    call oracle.record('word'); call oracle.record('label');
    insert into word values ${Array.from({ length: 150 }, (_, i) => `(${i}, ${[4, 4, 2].map((most) => quoted(word(first, most)))}, ${i % 8})`)};
    insert into label values ${Array.from({ length: 60 }, () => `(${quoted(word(first, 2))}, 0)`)} on conflict do nothing;`,
  tables: { word: flags.plant === "byte-order" ? { byte_order: ["name"] } : {} },
  rules: {
    word: { read: true, update: { before: mine("owner"), after: ["place", "<", LATE], columns: ["name", "place"] } },
    label: { read: { and: [{ not: ["id", "ilike", "a%"] }, ["place", ">=", "B"]] } },
  },
  relations: { label: { words: { table: "word", on: { name: "id" } } } },

  async play(s) {
    const { q } = s, named = (row) => `${row.id} ${row.name}`, words = (rest) => `select id || ' ' || name from word ${rest}`;
    for (let user = 0; user < 8; user++) {
      const d = s.device(user);
      d.watch("first", q.word.orderBy("name").limit(20), words(`order by ${NAME}, id limit 20`), named);
      d.watch("last", q.word.orderBy("name", "desc").limit(20), words(`order by ${NAME} desc, id limit 20`), named);
      d.watch("placed", q.word.orderBy("place").limit(10), words("order by place, id limit 10"), named);
      d.watch("least", min(q.word, "name"), `select min(${NAME}) from word`, String);
      d.watch("most", max(q.word.where("owner", "=", user), "name"), `select max(${NAME}) from word where owner = ${user}`, String);
      d.watch("groups", count(q.word.where("owner", "=", user), { by: ["name"] }), `select name || ' ' || count(*) from word where owner = ${user} group by name order by ${NAME}`, (row) => Object.values(row).join(" "));
      d.watch("labels", q.label.orderBy("id").limit(12).related("words"),
        `select id || ' ' || n || ' ' || array_to_string(array(select w.id from word w where name = l.id order by 1), ',') from label l where id not ilike 'a%' and place >= 'B' order by ${ordered("id")} limit 12`,
        (row) => `${row.id} ${row.n} ${row.words.map(({ id }) => id)}`);
      s.every(700, (rng) => { // it types
        const text = word(rng, 2), pattern = `%${word(rng, 1).replace("_", "\\_")}%`, id = rng.int(0, 150);
        d.watch("after", q.word.orderBy("name").after({ name: text, id }).limit(6), words(`where (${NAME}, id) > (${quoted(text)}, ${id}) order by ${NAME}, id limit 6`), named);
        d.watch("below", count(q.word.where("name", "<", text)), `select count(*) from word where ${NAME} < ${quoted(text)}`, String);
        d.watch("like", q.word.where("name", "ilike", pattern), words(`where name ilike ${quoted(pattern)} order by id`), named);
        d.watch("mail", q.word.where("mail", "=", pattern.slice(1, -1)), words(`where mail = ${quoted(pattern.slice(1, -1))} order by id`), named);
      });
      s.every(800, (rng) => { // a rule's range goes by bytes; `judge` asks Postgres
        const name = word(rng);
        if (d.idle) d.rows("rename", (rows) => rows.update("word", { id: user + 8 * rng.int(0, 17), name, place: name }), { name, right: (w) => w.status === "saved" || w.code === "forbidden" });
      });
    }
    s.every(60, (rng) => s.run(`update word set ${rng.pick(["name", "name", "place", "mail"])} = $1 where id = $2`, [word(rng, rng.int(1, 4)), rng.int(0, 149)]));
    s.every(200, (rng) => s.run(rng.next() < 0.5 ? "insert into label values ($1, 0, $1) on conflict (id) do update set n = label.n + 1" : "delete from label where id = (select min(id) from label where id > $1)", [word(rng, 2)]));
    await s.converge("the start");
    await s.strike("kill-node wipe-all-nodes old-node-disk kill-tailer drain-node crash-postgres");
  },

  async judge(s, commits, db) {
    for (const w of s.devices.flatMap((d) => d.writes)) {
      const { allowed } = (await db.query(`select $1::text collate "C" < '${LATE}' allowed`, [w.name])).rows[0];
      if (w.status && allowed !== (w.status === "saved")) s.wrong("right-outcome", `${w.what}; the name was ${w.name}`);
    }
  },
});
