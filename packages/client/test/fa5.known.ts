import { DatabaseSync } from "@photostructure/sqlite";
import { expect, test } from "vitest";
import { WebSocket } from "ws";
import { sqliteStorage } from "../src/sqlite.ts";
import { startWorld } from "./world.ts";

test("a write that was lost on its way is saved, however many runs a copy of its device has had", async () => {
  const { rig, connect } = await startWorld("CREATE TABLE note (id serial PRIMARY KEY, body text)", ["note"]);
  let loses = true;
  class Socket extends WebSocket {
    override send(frame: string) {
      if (!loses || !frame.includes("the phone's")) super.send(frame);
    }
  }
  const load = (db: InstanceType<typeof DatabaseSync>) =>
    connect({ WebSocket: Socket, storage: sqliteStorage((sql, params) => db.prepare(sql).all(...params)) });
  const db = new DatabaseSync(":memory:");
  const phone = load(db);
  await phone.catchUp();
  await new Promise(setImmediate); // its storage is idle once no microtask is left
  db.prepare("VACUUM INTO ?").run(`${rig.files}/tablet.db`);
  const write = phone.insert("note", { body: "the phone's" });
  await write.queued;
  phone.setOffline(true);

  const copy = new DatabaseSync(`${rig.files}/tablet.db`);
  for (let run = 0; run < 10; run++) {
    const tablet = load(copy);
    await tablet.insert("note", { body: "the tablet's" }).outcome;
    await tablet.close();
  }
  loses = false;
  phone.setOffline(false);
  expect((await write.outcome).status, "the write was given up").toBe("saved");
});
