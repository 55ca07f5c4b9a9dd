// The latest posts, each with my own read mark, on a node that has one core and too much to do.
import { levada, sleep } from "../app.mjs";
import { flags, mine, stage } from "../stage.mjs";
const { count } = await levada("client", "aggregates");

const USERS = 12, GREEDY = 4;
process.env.GOMAXPROCS = "1";
/** A mark with a long note is in no answer, nor in the history, but it takes a node long to find that out. */
const plain = (marks) => marks.where((m) => m.or(m.test("note", "=", ""), ...[1, 2].map((k) => m.test("note", "ilike", `%${"a_".repeat(60)}b${k}%`))));

await stage({
  sql: `create table post (id int primary key, board int not null, likes int not null);
    create table seen (id serial primary key, post_id int not null, reader int not null, note text not null default '');
    create table tome (id int primary key, body text not null);
    create index on seen (post_id, reader); create index on seen (reader, post_id); create index on post (board, id);
    call oracle.record('post');
    create trigger copy_new after insert on seen for each row when (new.note = '') execute function oracle.copy('seen');
    create trigger copy_old after delete on seen for each row when (old.note = '') execute function oracle.copy('seen');
    insert into tome select i, repeat('a', 2000) from generate_series(1, 300) i;`,
  rules: { post: { read: true }, seen: { read: flags.plant === "lost-mark" ? { and: [mine("reader"), ["post_id", "!=", 21]] } : mine("reader") }, tome: { read: true } },
  recorded: ["post", "seen"],
  relations: { post: { marks: { table: "seen", on: { post_id: "id" } } } },

  async play(s) {
    const { q, c } = s, [node] = c.nodes, mayWait = ["overloaded"];
    let posts = 0;
    for (let user = 1; user <= USERS; user++) {
      const d = s.device(user, { url: node.url }), own = `from seen s where post_id = p.id and reader = ${user}`;
      const marked = (rest) => `select id || ' ' || array_to_string(array(select s.id ${own} order by 1), ',') from post p ${rest}`, show = (row) => `${row.id} ${row.marks.map(({ id }) => id)}`;
      d.watch("latest", q.post.orderBy("id", "desc").limit(10).related("marks", plain), marked("order by p.id desc limit 10"), show, mayWait);
      d.watch("liked", q.post.where("board", "=", user % 2).orderBy("likes", "desc").limit(4).related("marks", plain), marked(`where board = ${user % 2} order by likes desc, p.id limit 4`), show, mayWait);
      d.watch("counted", q.post.orderBy("id", "desc").limit(5).related("marks", (m) => count(plain(m)), "n"), `select id || ' ' || (select count(*) ${own}) from post p order by p.id desc limit 5`, (row) => `${row.id} ${row.n}`, mayWait);
      if (user % 2) d.watch("unread", q.post.where((p) => p.not(p.exists("marks", plain))).orderBy("id", "desc").limit(3), `select id from post p where not exists (select ${own}) order by p.id desc limit 3`, (row) => row.id, mayWait);
      s.every(1000, () => d.idle && user > GREEDY && d.rows("trace"));
      if (user > GREEDY) continue;

      // The part of each list that is this user's own falls behind the shared part: it has long notes to read, and the user runs into debt on another device.
      s.every(2000, async () => {
        await s.run(`insert into seen (post_id, reader, note) values (${posts}, ${user}, repeat('a', 100000))`);
        await s.run(`delete from seen where reader = ${user} and note <> ''`);
      });
      const other = s.device(user, { url: node.url });
      s.every(500, (rng) => {
        const { release } = other.client.preload(q.tome.where("body", "ilike", `%${"a_".repeat(rng.int(20, 60))}b${rng.int(0, 1e6)}%`));
        setTimeout(release, 1500);
      });
    }
    s.every(50, (rng) => s.run(`insert into post values (${++posts}, ${posts % 2}, ${rng.int(0, 20)}); delete from post where id = ${posts - 60}; delete from seen where post_id = ${posts - 60};
      insert into seen (post_id, reader) select ${posts}, u from generate_series(1, ${USERS}) u where (u + ${posts}) % 5 > 0`));
    s.every(150, (rng) => s.run(rng.pick([`update post set likes = ${rng.int(0, 30)} where id = $1`, `insert into seen (post_id, reader) values ($1, ${rng.int(1, USERS)})`, `delete from seen where post_id = $1 and reader = ${rng.int(1, USERS)}`]), [posts - rng.int(0, 12)]));

    const stutter = async () => { for (let i = 0; i < 8; i++) node.signal("SIGSTOP"), await sleep(400), node.signal("SIGCONT"), await sleep(100); return node.name; };
    await s.strike("stutter bulk", { stutter, bulk: () => s.run("delete from ballast; insert into ballast select i, '' from generate_series(1, 50000) i").then(() => "50,000 rows") });
  },
});
