// Devices search articles as their users type. The bodies are a family of their own, and only an article's author may see its fee.
import { readFileSync } from "node:fs";
import { levada } from "../app.mjs";
import { Frames } from "../patches.mjs";
import { flags, mine, stage } from "../stage.mjs";
import { PlainSocket } from "../wire.mjs";
const { count, sum } = await levada("client", "aggregates");

const ARTICLES = 80,
  USERS = 9;
const WORDS =
  "crash Crashes résumé resume Straße strasse Safari safe don't TB-123 Ørsted order ﬁle file 東京 京都 ΟΔΟΣ οδός".split(
    " ",
  );
/** Every body has this word, so a socket shows whether it carries one. */
const IN_BODY = "herewith";
const FUNCTIONS = /```sql\n(CREATE FUNCTION.*?)```/s.exec(readFileSync("spec/queries.md", "utf8"))[1];

await stage({
  sql: `${FUNCTIONS}
    create table article (id int primary key, author int not null, stamp int not null, title text not null, body text, fee int not null, terms text not null, words text[]);
    create function split() returns trigger language plpgsql as $$ begin
      new.words := search_words(concat_ws(' ', new.title, new.body));
      new.terms := 'terms of <' || new.author || '>';
      return new;
    end $$;
    create trigger split before insert or update on article for each row execute function split();
    call oracle.record('article');`,
  tables: { article: { exclude: ["words"] } },
  rules: {
    article: {
      read: true,
      families: [
        ...(flags.plant === "one-family" ? [] : [{ columns: ["body"] }]),
        { columns: ["fee", "terms"], read: flags.plant === "open-fees" || mine("author") },
      ],
    },
  },

  async play(s) {
    const { q } = s;
    for (let user = 1; user <= USERS; user++) {
      const searches = user > 3;
      class WebSocket extends PlainSocket {
        frames = new Frames();
        emit(event, data, binary) {
          for (const { bytes } of event === "message" ? this.frames.rowsIn(data, binary) : []) {
            const [, author = user] = /terms of <(\d+)>/.exec(bytes) ?? [];
            if (Number(author) !== user) s.wrong("only-readable-cells", `user ${user} was sent the terms of ${author}`);
            if (!searches && bytes.includes(IN_BODY)) s.wrong("only-needed-cells", `user ${user} was sent a body`);
          }
          return super.emit(event, data, binary);
        }
      }
      const d = s.device(user, { WebSocket }),
        latest = q.article.orderBy("stamp", "desc").limit(6),
        own = `from article where author = ${user}`;
      d.watch(
        "latest",
        latest.select("title", "fee"),
        `select concat_ws(' ', id, title, case when author = ${user} then fee end) from article order by stamp desc, id limit 6`,
        (row) => [row.id, row.title, row.fee ?? [], row.body ?? []].flat().join(" "),
      );
      d.watch(
        "dearest",
        q.article.select("fee").orderBy("fee", "desc").limit(3),
        `select id ${own} order by fee desc, id limit 3`,
        (row) => row.id,
      );
      d.watch("earned", sum(q.article, "fee"), `select sum(fee) ${own}`, String);
      s.every(2000, () => d.idle && d.rows("trace"));
      if (!searches) continue;

      let [typed, rest] = ["", []];
      s.every(400, (rng) => {
        if (rest.length === 0) [typed, rest] = ["", [...`${rng.pick(WORDS)} ${rng.pick(WORDS)}`]];
        typed += rest.shift();
        const found = (query) => query.where(["title", "body"], "search", typed),
          sql = `from article where search_matches(words, search_words($text$${typed}$text$))`;
        d.watch(
          "found",
          found(latest).select("body"),
          `select concat(id, ' ', body) ${sql} order by stamp desc, id limit 6`,
          (row) => `${row.id} ${row.body ?? ""}`,
        );
        d.watch("matches", count(found(q.article)), `select count(*) ${sql}`, String);
      });
    }
    let stamp = 0;
    s.every(40, (rng) => {
      const id = rng.int(1, ARTICLES),
        words = (n) =>
          rng
            .shuffle(WORDS)
            .slice(0, n)
            .join(rng.pick([" ", ", "])),
        row = {
          author: rng.int(1, USERS),
          stamp: ++stamp,
          title: words(2),
          body: rng.next() < 0.1 ? null : `${IN_BODY} ${words(4)}`,
          fee: rng.int(1, 999),
        },
        changed = rng.pick(Object.keys(row));
      if (rng.next() < 0.1) return s.run("delete from article where id = $1", [id]);
      return s.run(
        `insert into article values ($1, $2, $3, $4, $5, $6) on conflict (id) do update set ${changed} = excluded.${changed}`,
        [id, ...Object.values(row)],
      );
    });
    await s.strike("kill-node wipe-node cut-clients kill-tailer wipe-records drop-slot");
  },
});
