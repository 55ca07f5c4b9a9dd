import { once } from "node:events";
import type { AddressInfo } from "node:net";
import { expect, onTestFinished, test } from "vitest";
import { WebSocket, WebSocketServer } from "ws";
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

/** Nodes that answer each socket with the next of these errors, and then with the last again. */
async function refusingNodes(count: number, errors: object[]) {
  const dialed: number[] = [];
  const url: string[] = [];
  for (let node = 0; node < count; node++) {
    const server = new WebSocketServer({ host: "127.0.0.1", port: 0 });
    onTestFinished(() => server.close());
    await once(server, "listening");
    url.push(`127.0.0.1:${(server.address() as AddressInfo).port}`);
    server.on("connection", (socket, request) => {
      if (request.url!.includes("spare")) return socket.close();
      socket.send(JSON.stringify({ type: "error", message: "no", ...(errors[dialed.length] ?? errors.at(-1)) }));
      dialed.push(node);
    });
  }
  const connect = (token: () => string | Promise<string>) => {
    const client = createClient({ url, schema, user: 1, token, WebSocket, connectOnServer: true, log: () => {} });
    onTestFinished(() => client.close());
    return client;
  };
  return { dialed, connect };
}

const unauthorized = { code: "unauthorized", action: "stop", retry_ms: 1 };

test("a client whose token one node refuses tries the next", async () => {
  const { dialed, connect } = await refusingNodes(2, [unauthorized]);
  connect(() => tokenFor(1));
  await expect.poll(() => new Set(dialed).size).toBe(2);
});

test("the app is told of a refused token until a node accepts one, whatever else goes wrong meanwhile", async () => {
  const { dialed, connect } = await refusingNodes(1, [unauthorized, { code: "unavailable", action: "retry" }]);
  const client = connect(() => tokenFor(1));
  await expect.poll(() => dialed.length).toBeGreaterThan(2);
  expect(client.status.current).toMatchObject({ connection: "connecting", error: { code: "unauthorized" } });
});

test("a token function that fails, as it does without a network, is no refusal of the user", async () => {
  const { connect } = await refusingNodes(1, [unauthorized]);
  const client = connect(() => Promise.reject(new TypeError("Failed to fetch")));
  await expect.poll(() => client.status.current.error?.code).toBe("no_token");
});

test("a refused client that is then given another user's token stops, and keeps its write", async () => {
  const { dialed, connect } = await refusingNodes(1, [unauthorized]);
  const client = connect(() => tokenFor(1 + dialed.length));
  client.update("issue", { id: 1, title: "mine" });
  await expect
    .poll(() => client.status.current)
    .toMatchObject({ connection: "stopped", error: { code: "wrong_user" }, pendingWrites: 1 });
  expect(dialed).toHaveLength(1);
});
