import { expect, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";
import { createClient } from "../src/index.ts";
import { someIssues, startRig, tokenFor } from "./rig.ts";
import { schema } from "./tracker.ts";

test("a client whose token was signed with the last secret goes on once its function gives a good one", async () => {
  const rig = await startRig({ sql: someIssues });
  onTestFinished(() => rig.stop());
  let token = tokenFor(1).replace(/[^.]+$/, "A".repeat(43));
  const options = { url: rig.addresses, schema, user: 1, WebSocket, connectOnServer: true, log: () => {} };
  const client = createClient({ ...options, token: () => token });
  onTestFinished(() => client.close());
  await expect.poll(() => client.status.current.error?.code).toBe("unauthorized");
  token = tokenFor(1);
  await expect
    .poll(() => client.status.current.connection, { timeout: 30_000, message: "it never asked for a fresh token" })
    .toBe("online");
}, 60_000);
