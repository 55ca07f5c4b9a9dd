import { expect, test } from "vitest";
import { WebSocket } from "ws";
import { startWorld } from "./world.ts";

test("a doubted write is not applied again by way of an earlier release", async () => {
  const { rig, connect } = await startWorld("CREATE TABLE memo (id serial PRIMARY KEY, name text)", ["memo"]);
  let deaf = false;
  // An earlier tab does not send the mark, and an earlier node does not read it.
  class Socket extends WebSocket {
    override send(frame: string) {
      super.send(frame.replace(/"doubt":"\w+",/, ""));
    }
    override emit(event: string, ...args: unknown[]) {
      return !(deaf && event === "message") && super.emit(event, ...args);
    }
  }
  const client = connect({ WebSocket: Socket });
  const saved = () => rig.saved("SELECT name FROM memo WHERE name = 'once'");
  await client.insert("memo", { name: "first" }).outcome;
  deaf = true;
  const write = client.insert("memo", { name: "once" });
  await expect.poll(saved).toEqual(["once"]);
  client.setOffline(true);
  await rig.sql("UPDATE levada.ledger SET last = 1; UPDATE levada.seal SET ledger = 0");
  await rig.ask({ do: "levada resume" });
  deaf = false;
  client.setOffline(false);
  await write.outcome;
  expect(await saved(), "the write was applied twice").toEqual(["once"]);
});
