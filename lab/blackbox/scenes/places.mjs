// Three teams are spread over three nodes. New members arrive, some with a seat that they may not read, and then a node dies.
import { sleep } from "../app.mjs";
import { RECOVERY_MS, mine, stage } from "../stage.mjs";
import { PlainSocket } from "../wire.mjs";

const [TEAMS, SETTLED, HIDDEN_FROM] = [3, 27, 1000];
process.env.LEVADA_PLACE_FROM = "1";

function join(s, user, url) {
  const seen = { loads: [], places: [] };
  class WebSocket extends PlainSocket {
    emit(event, data, binary) {
      const message = event === "message" && !binary ? JSON.parse(data) : {};
      if (event === "message" && binary && !this.loaded) this.loaded = seen.loads.push(new URL(this.url).host);
      if (message.type === "place") seen.places.push(message);
      return super.emit(event, data, binary);
    }
  }
  const d = Object.assign(s.device(user, { url, WebSocket }), seen);
  d.watch("cards", s.q.card.orderBy("id"), `select id from card where team = ${user % TEAMS} order by id`, ({ id }) => id);
  return d;
}

await stage({
  sql: `create table seat (person int, team int, hidden bool not null, primary key (person, team));
    insert into seat select n, n % ${TEAMS}, n >= ${HIDDEN_FROM} from generate_series(1, ${2 * HIDDEN_FROM}) n;
    create table card (id serial primary key, team int not null); call oracle.record('card');`,
  rules: {
    seat: { read: { and: [mine("person"), ["hidden", "=", false]] } },
    card: { read: { exists: { from: "seat", on: { team: "team" }, where: mine("person") } } },
  },

  async play(s) {
    const { c } = s;
    const settled = Array.from({ length: SETTLED }, (_, i) => join(s, 1 + i, c.urls[Math.floor((i * c.urls.length) / SETTLED)]));
    s.every(100, (rng) => s.run("insert into card (team) values ($1)", [rng.int(0, TEAMS - 1)]));
    await s.within(RECOVERY_MS, "harness", "a device having a piece", () => settled.some((d) => d.places.at(-1)?.piece));
    await sleep(4000); // until every node has counted the teams

    const arrive = (from) => Array.from({ length: 4 * TEAMS }, (_, i) => join(s, from + i, c.urls));
    const [newcomers, hidden] = [arrive(100), arrive(HIDDEN_FROM)];
    const all = [...settled, ...newcomers, ...hidden];
    await s.within(RECOVERY_MS, "harness", "every device having a place", () => all.every((d) => d.loads.length && d.places.length));
    await sleep(5000);
    for (const d of all) if (d.loads.length > 1) d.wrong("only-a-hint", `it was loaded on ${d.loads}`);
    for (const d of hidden) if (d.places.some(({ piece }) => piece)) d.wrong("place-tells-nothing", "a hidden row gave it a piece");

    const doomed = c.nodes.find((node) => newcomers.some((d) => d.loads[0] === new URL(node.url).host));
    const moving = newcomers.filter((d) => d.loads[0] === new URL(doomed.url).host).map((d) => [d, d.places.at(-1)]);
    doomed.signal("SIGSTOP");
    s.struck++;
    await s.within(RECOVERY_MS, "only-a-hint", "leaving a silent home", () => moving.every(([d]) => d.loads.length > 1));
    doomed.signal("SIGCONT");
    for (const [d, { home, second }] of moving)
      if (![home, second].includes(d.loads[1])) d.wrong("only-a-hint", `it went to ${d.loads[1]}, and not ${home} or ${second}`);
    s.figures.moved = moving.length;
  },
});
