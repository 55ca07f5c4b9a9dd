import { expect, test } from "vitest";
import { WebSocket } from "ws";
import { startWorld } from "./world.ts";

test("a queue with temporary ids takes no round trip for each of them", async () => {
  const tables =
    "CREATE TABLE list (id serial PRIMARY KEY); CREATE TABLE item (id serial PRIMARY KEY, list int REFERENCES list)";
  const { connect } = await startWorld(tables, ["list", "item"]);
  let [roundTrips, hasHeard] = [0, false];
  class Counting extends WebSocket {
    override send(message: string) {
      if (hasHeard && message.includes('"ops"')) [roundTrips, hasHeard] = [roundTrips + 1, false];
      this.once("message", () => (hasHeard = true));
      super.send(message);
    }
  }
  const client = connect({ WebSocket: Counting });
  const items = Array.from({ length: 200 }, () => client.insert("item", { list: client.insert("list", {}).id }));
  expect((await items.at(-1).outcome).status).toBe("saved");
  expect(roundTrips, "each id took a round trip").toBeLessThan(100);
});
