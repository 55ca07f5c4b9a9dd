// Long values change a little at a time while nodes fail. Postgres keeps a hash of each, which every shown state must match.
import { createHash } from "node:crypto";
import { levada, sleep } from "../app.mjs";
import { until } from "../process.mjs";
import { device, scene } from "../scene.mjs";
import { PlainSocket } from "../wire.mjs";
const { queries } = await levada("client");

const more = {
  sql: `create table essay (id int primary key, step int not null, body text not null, hash text, notes text not null);
    insert into essay select n, 0, repeat(md5(n::text), 100), md5(repeat(md5(n::text), 100)), repeat('hush ', 50)
      from generate_series(1, 3) n;`,
  tables: { essay: {} },
  rules: { essay: { read: true, families: [{ columns: ["notes"], read: false }] } },
};

/** Adds to the end of one essay, and replaces a few characters within it. */
const change = (step) => {
  const body = `overlay(body placing 'é${step}' from ${1 + ((step * 7919) % 3000)} for ${step % 9}) || ' more'`;
  return `update essay set step = ${step}, body = ${body}, hash = md5(${body}), notes = notes || 'hush' where id = ${1 + (step % 3)}`;
};

await scene({ more }, async (c) => {
  const schema = c.generate();
  const saw = { states: 0, wrong: 0, leaks: 0, bad_patches: 0, bytes: 0, whole_bytes: 0 };
  class WebSocket extends PlainSocket {
    emit(event, data, binary) {
      if (event === "message" && binary) {
        saw.bytes += data.byteLength;
        saw.leaks += Buffer.from(data).includes("hush");
      }
      return super.emit(event, data, binary);
    }
  }
  const lists = Array.from({ length: 9 }, (_, id) => {
    const client = device(1 + id, c.urls[id] ?? c.urls, { schema, WebSocket });
    client.status.subscribe(({ error }) => (saw.bad_patches += error?.code === "bad_patch"));
    const [list, steps] = [client.watch(queries(schema).essay), {}];
    list.subscribe(({ data }) => {
      saw.states++;
      for (const { id, step, body, hash } of data) {
        saw.wrong += createHash("md5").update(body).digest("hex") !== hash || step < steps[id];
        if (step !== steps[id]) saw.whole_bytes += body.length;
        steps[id] = step;
      }
    });
    return list;
  });
  const db = await c.pg.connect("postgres", c.pg.primary.port);
  let step = 0;
  async function stream(seconds) {
    for (const end = Date.now() + 1000 * seconds; Date.now() < end; await sleep(10)) await db.query(change(++step));
  }
  for (const node of c.nodes) {
    await stream(2);
    node.signal("SIGSTOP");
    await stream(3);
    node.signal("SIGCONT");
    await stream(2);
    await node.stop();
    await stream(1);
    node.start();
  }
  await until("the last step", async () => lists.every(({ current }) => current.data.some((row) => row.step === step)));
  return [
    saw.wrong + saw.leaks + saw.bad_patches === 0 && saw.bytes < saw.whole_bytes / 10,
    JSON.stringify({ commits: step, ...saw }),
  ];
});
