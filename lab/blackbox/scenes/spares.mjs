// Thirty devices share three nodes that have few files. Nodes stand still or fall silent, and then one is filled with clients.
import { sleep } from "../app.mjs";
import { RECOVERY_MS, mine, stage } from "../stage.mjs";
import { PlainSocket } from "../wire.mjs";

const DEVICES = 30;
/** A node takes three quarters as many clients as it may have connections. */
const [CONNECTIONS, CLIENTS] = [32, 24];
/** The promise is 2 s. The rest is for the proxies and for this process. */
const LEFT_MS = 2600;

function join(s, user, url) {
  const sockets = [];
  class WebSocket extends PlainSocket {
    constructor(...args) {
      super(...args);
      sockets.push(this);
    }
    send(frame) {
      if (String(frame).startsWith('{"type":"hello"')) this.greetedAt = Date.now();
      super.send(frame);
    }
    emit(event, data, binary) {
      if (event === "message" && !binary && data.includes('"watching"')) this.watches = true;
      if (event === "message" && binary && this.watches && !this.greetedAt) d.wrong("spares-give-way", "a spare was sent rows");
      if (event === "message" && binary) d.present = this;
      return super.emit(event, data, binary);
    }
  }
  const d = s.device(user, { url, WebSocket });
  d.spare = () => sockets.find((socket) => socket.watches && !socket.greetedAt && socket.readyState === socket.OPEN);
  d.watch("marks", s.q.mark.orderBy("id"), `select id from mark where owner = ${user} order by id`, ({ id }) => id);
  return d;
}

const isOn = (node, socket) => new URL(socket.url).host === new URL(node.url).host;

await stage({
  sql: "create table mark (id serial primary key, owner int not null); call oracle.record('mark');",
  rules: { mark: { read: mine("owner") } },
  cluster: { settings: { limits: { connections: CONNECTIONS } } },

  async play(s) {
    const { c } = s;
    const all = Array.from({ length: DEVICES }, (_, i) => join(s, 1 + i, c.urls));
    s.every(100, (rng) => s.run("insert into mark (owner) values ($1)", [rng.int(1, DEVICES)]));
    s.every(100, (rng) => rng.pick(all.slice(0, DEVICES / 2)).rows("trace")); // the others are idle
    const awaitSpares = () =>
      s.within(RECOVERY_MS, "harness", "most devices having a spare", () => all.filter((d) => d.spare()).length > DEVICES / 2);

    await awaitSpares();
    for (const node of c.nodes) {
      const before = all.map((d) => d.present);
      node.signal("SIGSTOP");
      await sleep(1000);
      node.signal("SIGCONT");
      await sleep(4000);
      s.struck++;
      all.forEach((d, i) => d.present !== before[i] && d.wrong("death-is-announced", `it left ${node.name} for a standstill`));
    }

    const silent = c.nodes.find((node) => all.some((d) => d.spare() && isOn(node, d.present)));
    const spares = all.filter((d) => d.spare() && isOn(silent, d.present)).map((d) => [d, d.spare()]);
    const began = Date.now();
    silent.signal("SIGSTOP");
    await sleep(LEFT_MS);
    for (const [d, spare] of spares) if (!spare.greetedAt) d.wrong("death-is-announced", `it did not leave ${silent.name} by its spare`);
    s.figures.left_ms = Math.max(...spares.map(([, spare]) => spare.greetedAt - began));
    await s.converge("a node fell silent");
    silent.signal("SIGCONT");
    s.struck++;

    // The node that was silent has no clients now, and so room for the most spares.
    await s.within(RECOVERY_MS, "harness", "more spares than files left over", () =>
      all.filter((d) => d.spare() && isOn(silent, d.spare())).length > CONNECTIONS - CLIENTS,
    );
    const room = CLIENTS - all.filter((d) => isOn(silent, d.present)).length;
    const newcomers = Array.from({ length: room }, (_, i) => join(s, 101 + i, silent.url));
    s.figures.filled_ms = await s.within(5000, "spares-give-way", "filling a node", () =>
      newcomers.every((d) => d.client.status.current.connection === "online"),
    );
  },
});
