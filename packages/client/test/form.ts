import { startWorld } from "./world.ts";

/** A form opens on a pending edit, which then loses to another user's with the same version. `hold` is how it keeps its row. */
export async function saveFormOnRejectedEdit(hold: (row: object) => object) {
  const sql = "CREATE TABLE doc (id int PRIMARY KEY, body text, version int); INSERT INTO doc VALUES (1, '', 1)";
  const { rig, q, connect } = await startWorld(sql, ["doc"]);
  const client = connect();
  await client.preload(q.doc).complete;
  const ifUnchanged = ["version"];
  client.setOffline(true);
  const first = client.update("doc", { id: 1, body: "mine", version: 2 }, { ifUnchanged });
  await first.queued;
  const seen = hold((await client.fetch(q.doc))[0]);
  await rig.sql("UPDATE doc SET body = 'theirs', version = 2");
  client.setOffline(false);
  await first.outcome;
  const second = client.update("doc", { id: 1, body: "mine, and more", version: 3 }, { ifUnchanged, seen });
  const { code } = await second.outcome;
  const [body] = await rig.saved("SELECT body FROM doc");
  return { code, body };
}
