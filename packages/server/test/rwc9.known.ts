import { expect, onTestFinished, test } from "vitest";
import { withResolvers } from "../../client/test/file-server.ts";
import { tokenFor } from "../../client/test/rig.ts";
import { startWorldWithBackend } from "./world-backend.ts";

test("slow mutators of as many users as the pool has connections delay no other user's", async () => {
  const [service, poolSize] = [withResolvers<void>(), 10];
  let [waiting, ran] = [0, false];
  const { connect } = await startWorldWithBackend("CREATE TABLE job (id int PRIMARY KEY)", ["job"], {
    slow: () => (waiting++, service.promise),
    quick: () => void (ran = true),
  });
  onTestFinished(() => service.resolve());
  const mutate = (user: number) => connect({ user, token: tokenFor(user), mutators: { slow() {}, quick() {} } }).mutate;
  for (let user = 1; user <= poolSize; user++) mutate(user).slow();
  await expect.poll(() => waiting).toBeGreaterThanOrEqual(poolSize);
  mutate(poolSize + 1).quick();
  await expect.poll(() => ran, { timeout: 3000, message: "it waits for the other users' mutators" }).toBe(true);
});
