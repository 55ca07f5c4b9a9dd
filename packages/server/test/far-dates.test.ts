import { expect, test } from "vitest";
import { startHandler } from "./handle.ts";

test("a mutator reads and writes Postgres's last date", async () => {
  const ddl = "CREATE TABLE event (id int PRIMARY KEY, day date); INSERT INTO event VALUES (1, '5874897-12-31')";
  const { q, mutate } = await startHandler(ddl, ["event"]);
  const day = "+5874897-12-31";
  const write = await mutate(async (tx) => {
    await tx.insert("event", { id: 2, day });
    return tx.read(q.event.where("day", "=", day));
  });
  expect(write).toEqual({ outcome: "done", value: [1, 2].map((id) => ({ id, day })) });
});
