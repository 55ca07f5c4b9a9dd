// The hostile user of hostile.mjs, with a client of its own making, in a process of its own. It attacks until it is told the next attack.
import { need, sign, sleep } from "../app.mjs";
const WS = need("ws"), { url } = JSON.parse(process.argv[2]);

let attack = { sockets: [] };
/** Resolves once the node has sent a patch, or has hung up. `heard` has all that it sent. */
function greet(user, more, until = "patch") {
  const socket = new WS(url, { maxPayload: 0 }), token = sign({ sub: user, exp: Math.floor(Date.now() / 1000) + 600 });
  attack.sockets.push(socket);
  Object.assign(socket, { heard: [], say: (message) => socket.readyState === WS.OPEN && socket.send(message.type ? JSON.stringify(message) : message, { binary: false }) });
  return new Promise((resolve) => {
    socket.on("open", () => socket.say({ type: "hello", protocol: 1, token, holds: true, queries: [], ...more }));
    socket.on("message", (data, binary) => (data.length < 1e5 && socket.heard.push(String(data)), (until === "patch" ? binary : data.includes(until)) && resolve(socket)));
    socket.on("error", () => {}).on("close", () => resolve(socket));
  });
}
const many = (n, work) => Promise.all(Array.from({ length: n }, (_, i) => work(i)));
const open = (id, query) => ({ type: "open", queries: [{ id, query }] });

// Each has an account of its own, so that none is held back by the debt of another. In brackets is the bug that it once showed.
const ATTACKS = {
  /** Small updates of its own long rows (S2). */
  "long-rows": (now) => many(8, async () => {
    const socket = await greet(701);
    for (let id = 1; now.on; id++, await sleep(10)) socket.say({ type: "write", id, ops: Array.from({ length: 15 }, (_, i) => ({ update: "diary", row: { id: 7010 + i, n: id } })) });
  }),
  /** Long messages, after which it hangs up (S3). */
  "long-haves": (now) => many(4, async () => {
    const have = Buffer.from(`{"type":"have","content":"${"A".repeat(15 << 20)}"}`);
    while (now.on) { const socket = await greet(702, { held: { digest: 1 } }, "need_content"); socket.say(have), await sleep(300), socket.terminate(); }
  }),
  /** Writes that are small as text, and large once decoded (S4). */
  "empty-operations": () => { const text = Buffer.from(`{"type":"write","id":1,"ops":[${"{},".repeat(349000)}{}]}`); return many(64, async () => (await greet(703)).say(text)); },
  /** One hello with many large ranges (S5). */
  "wide-hello": () => greet(704, { queries: Array.from({ length: 300 }, (_, id) => ({ id, query: { from: "archive", order: [["id", "asc"]], after: { id: id * 200 }, where: ["id", "<=", id * 200 + 40000] } })) }),
  /** Large answers that it never reads (E4). */
  async "deaf-sockets"(now) {
    for (let i = 0; i < 100 && now.on; i++) {
      const socket = await greet(705);
      socket.pause(), socket.say(open(1, { from: "archive", where: ["id", "<=", 45000] }));
      await sleep(90);
      socket.say({ type: "close", ids: [1] });
    }
  },
  /** It asks for others' rows, and writes them. */
  async trespass(now) {
    for (let round = 0; now.on; round++, await sleep(200)) {
      const socket = await greet(706, { queries: [{ from: "diary", where: ["id", "<", 100] }, { from: "diary", where: ["body", "like", "secret%"] }, { from: "diary", aggregate: ["max", "body"] }].map((query, id) => ({ id, query })) });
      const id = (round % 8) + 1, ops = [{ update: "diary", row: { id, n: -1 } }, { upsert: "diary", row: { id, owner: 706, body: "", n: -1 } }, { delete: "diary", row: { id } }, { insert: "diary", row: { id: 200 + round, owner: id, body: "", n: -1 } }];
      ops.forEach((op, i) => socket.say({ type: "write", id: i + 1, ops: [op] }));
    }
  },
};

process.on("disconnect", () => process.exit()).on("message", ({ name }) => {
  const { sockets } = attack;
  attack.on = false;
  for (const socket of sockets) socket.terminate();
  process.send({ sockets: sockets.length, secret: sockets.flatMap(({ heard }) => heard).join().match(/secret of \d+/)?.[0] });
  attack = { on: true, sockets: [] };
  ATTACKS[name]?.(attack);
});
