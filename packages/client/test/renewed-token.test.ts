import { expect, test } from "vitest";
import { claim } from "../src/index.ts";
import { tokenFor } from "./rig.ts";
import { startWorld } from "./world.ts";

test("a new token replaces only the answers of queries whose claims have changed", async () => {
  const { q, connect } = await startWorld("", []);
  let friend = 2;
  const client = connect({ token: () => tokenFor(1, { friend }) });
  const [own, other] = ["sub", "friend"].map((name) => client.watch(q.person.where("id", "=", claim(name))));
  for (const live of [own, other]) live.subscribe(() => {});
  await expect.poll(() => [own.current.status, other.current.status]).toEqual(["complete", "complete"]);
  const before = own.current.data;
  friend = 3;
  client.refreshToken();
  await expect.poll(() => other.current.data[0]?.id).toBe(3n);
  expect(own.current.data).toBe(before);
});
