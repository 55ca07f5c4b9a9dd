// Long values change a little at a time, while each node is paused and killed, and sockets lose what was on its way.
import { createHash } from "node:crypto";
import { sleep } from "../app.mjs";
import { stage } from "../stage.mjs";
import { Frames } from "../patches.mjs";
import { PlainSocket } from "../wire.mjs";

const HIDDEN = "hush";

/** Adds to the end of one essay, and replaces a few characters within it. */
const change = (step) => {
  const body = `overlay(body placing 'é${step}' from ${1 + ((step * 7919) % 3000)} for ${step % 9}) || ' more'`;
  return `update essay set step = ${step}, body = ${body}, notes = notes || '${HIDDEN}' where id = ${1 + (step % 3)}`;
};

await stage({
  sql: `create table essay (id int primary key, step int not null, body text not null, notes text not null);
    call oracle.record('essay');
    insert into essay select n, 0, repeat(md5(n::text), 100), repeat('${HIDDEN} ', 50) from generate_series(1, 3) n;`,
  rules: { essay: { read: true, families: [{ columns: ["notes"], read: false }] } },

  async play(s) {
    const { c, q } = s,
      bytes = (s.figures.bytes = { sent: 0, whole: 0 });
    class WebSocket extends PlainSocket {
      frames = new Frames();
      emit(event, data, binary) {
        if (event === "message" && binary) {
          bytes.sent += data.byteLength;
          if (this.frames.rowsIn(data, binary).some((row) => row.bytes.includes(HIDDEN)))
            s.wrong("only-readable-cells", "a patch has part of the notes");
        }
        return super.emit(event, data, binary);
      }
    }
    for (let i = 0; i < 9; i++) {
      // The first three know only one node each.
      const d = s.device(1 + i, { url: c.urls[i] ?? c.urls, WebSocket }),
        steps = {};
      const show = ({ id, step, body }) => {
        if (step !== steps[id]) bytes.whole += body.length;
        return `${(steps[id] = step)} ${createHash("md5").update(body).digest("hex")}`;
      };
      d.watch("essays", q.essay, "select step || ' ' || md5(body) from essay order by id", show);
    }
    let step = 0;
    s.every(10, () => s.run(change(++step)));

    await s.strike("each-node lose-patches", {
      async "each-node"() {
        for (const node of c.nodes) {
          node.signal("SIGSTOP");
          await sleep(3000);
          node.signal("SIGCONT");
          await sleep(2000);
          await node.stop();
          await sleep(1000);
          node.start();
          await sleep(2000);
        }
        return "paused, and then killed";
      },
      /** A node has then sent edits that its clients never got. */
      async "lose-patches"() {
        for (let i = 0; i < 4; i++) {
          await c.link("clients>", { mode: { down: true } });
          await sleep(300);
          await c.link("clients>", { mode: {}, reset: 1 });
          await sleep(1500);
        }
        return "4 times";
      },
    });
  },

  judge(s) {
    const { sent, whole } = s.figures.bytes;
    if (!(sent < whole / 10)) s.wrong("sends-little", `${sent} bytes were sent for rows of ${whole}`);
  },
});
