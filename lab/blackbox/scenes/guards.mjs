// Clients that are signed out, or whose tokens lack something, read and write while nodes fail and rules are applied.
import { levada, sign, sleep } from "../app.mjs";
import { Frames } from "../patches.mjs";
import { RECOVERY_MS, flags, mine, stage } from "../stage.mjs";
import { PlainSocket } from "../wire.mjs";
const { createClient } = await levada("client");

const POSTS = 30;
const UNSYNCED = "for staff only";
const inAnHour = () => Math.floor(Date.now() / 1000) + 3600;
const published = ["published", "=", true],
  ofAnotherTeam = { not: ["team", "=", { auth: "team" }] };
/** Each reader's claims, and the drafts that it may read. A claim that cannot be used grants nothing, also under a negation. */
const READERS = [
  [{ sub: 1, team: 1 }, "author = 1 or team <> 1"],
  [{ sub: "2", team: 0 }, "author = 2 or team <> 0"],
  [{ sub: 3 }, "author = 3"],
  [{ sub: 4, team: "red" }, "author = 4"],
  [{ sub: 5, team: null }, "author = 5"],
  [{ sub: "02" }, "false"],
  [{ sub: null }, "false"],
];

await stage({
  sql: `create table post (id int primary key, author int not null, team int not null, published bool not null, n int not null,
      code text not null, big bigint not null, price numeric not null, remark text not null default '${UNSYNCED}');
    call oracle.record('post');
    insert into post select i, 1 + i % 5, i % 3, i % 2 = 0, 0, md5(i::text), 0, 0 from generate_series(1, ${POSTS}) i;`,
  tables: { post: { exclude: flags.plant === "synced-remark" ? [] : ["remark"] } },
  rules: {
    post: {
      public: true,
      read: { or: [published, mine("author"), ofAnotherTeam] },
      secret: flags.plant === "no-secret" ? [] : ["code"],
      update: { before: mine("author"), after: mine("author"), columns: ["n"] },
    },
    // The scene follows these to know that a device is current.
    vault: { public: true, read: true },
  },
  recorded: ["post"],

  async play(s) {
    const { c, q } = s;
    class WebSocket extends PlainSocket {
      frames = new Frames();
      emit(event, data, binary) {
        const puts = event === "message" ? this.frames.rowsIn(data, binary) : [];
        if (puts.some(({ bytes }) => bytes.includes(UNSYNCED))) s.wrong("only-named-columns", "a patch has a remark");
        return super.emit(event, data, binary);
      }
    }
    for (const [claims, drafts] of READERS) {
      const token = claims.sub === null ? undefined : sign({ ...claims, exp: inAnHour() }),
        d = s.device(claims.sub, { token, WebSocket });
      d.watch(
        "posts",
        q.post,
        `select concat_ws(' ', id, n, code, big, price) from post where published or ${drafts} order by id`,
        (row) => [row.id, row.n, row.code, row.big, row.price].join(" "),
      );
      const neverAnswered = ({ status }) => status === "complete" && d.wrong("keeps-secrets", "a query used the code");
      d.follow("a test of the code", q.post.where("code", ">", "8"), neverAnswered, ["bad_query"]);
      d.follow("an order by the code", q.post.orderBy("code").limit(3), neverAnswered, ["bad_query"]);
    }
    const visitor = s.devices.at(-1);
    visitor.follow(
      "leaflets",
      q.leaflet,
      ({ data }) => data.length && visitor.wrong("only-readable-rows", "it is signed out, and has leaflets"),
      ["forbidden"],
    );

    const refused = ({ code }) => code === "forbidden" || code === "bad_write";
    for (const d of s.devices.filter(({ user }) => typeof user === "number"))
      s.every(300, (rng) => {
        const id = d.user - 1 + 5 * rng.int(1, 5),
          update = (kind, row, right) => d.rows(kind, (rows) => rows.update("post", { id, ...row }), { right });
        if (rng.next() < 0.7) update("listed column", { n: rng.int(1, 999) });
        else update("unlisted column", { team: 7 }, refused);
      });
    s.every(30, (rng) => {
      const change = rng.pick([
        "published = not published",
        `team = ${rng.int(0, 2)}`,
        `big = ${rng.pick(["", "-"])}(9223372036854775807 - ${rng.int(0, 999)})`,
        `price = ${rng.int(1, 1e9)}${rng.int(1, 1e9)}.${rng.int(1, 1e9)}00`,
      ]);
      return s.run(`update post set ${change} where id = ${rng.int(1, POSTS)}`);
    });

    /** Nothing may come for a token that is forged, or once it has expired. The clients have no other token to give. */
    const watchWith = (token, until) => {
      const client = createClient({
        url: c.urls,
        schema: s.schema,
        user: 9,
        token,
        WebSocket,
        connectOnServer: true,
        log() {},
      });
      client.watch(q.vault).subscribe(({ data }) => {
        if (data.some(({ at }) => at > until))
          s.wrong("only-good-tokens", `rows came for a token that was good until ${until}`);
      });
      return client;
    };
    const [head, , signature] = sign({ sub: 8, exp: inAnHour() }).split("."),
      forged = watchWith([head, sign({ sub: 9, exp: inAnHour() }).split(".")[1], signature].join("."), -1);
    await s.within(
      RECOVERY_MS,
      "only-good-tokens",
      "refusing a forged token",
      () => forged.status.current.error?.code === "unauthorized",
    );
    s.every(500, async () => {
      const exp = Math.floor(Date.now() / 1000) + 3,
        client = watchWith(sign({ sub: 9, exp }), 1000 * (exp + 1));
      await sleep(6000);
      await client.close();
    });

    await s.strike("kill-node apply-rules wipe-all-nodes drop-slot drain-node wipe-records crash-postgres");
  },
});
