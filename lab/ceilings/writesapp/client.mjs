// One user of the measure "writes", who drags and then sends a queue. It fails unless every write is saved.
import { setTimeout as sleep } from "node:timers/promises";
import { createClient, queries } from "@levada/client";
import { WebSocket } from "ws";
import { mutators } from "./mutators.mjs";
import { schema } from "./schema.mjs";

const { url, user, token, table, id, mutates, drags, queued } = JSON.parse(process.argv[2]);
const client = createClient({ url: `ws://${url}`, user, token, schema, mutators, WebSocket, connectOnServer: true });
await client.preload(queries(schema)[table].where("tenant", "=", user).orderBy("n", "desc").limit(50)).complete;

let made = 0;
async function write() {
  const [began, row] = [performance.now(), { n: -++made, ...(id ? { id } : { tenant: user }) }];
  const { outcome } = mutates ? client.mutate.save({ table, row }) : client[id ? "update" : "insert"](table, row);
  if ((await outcome).status !== "saved") throw new Error(`WRONG ANSWER: ${JSON.stringify(await outcome)}`);
  return performance.now() - began;
}

const dragged = [];
for (const began = performance.now(); dragged.length < drags; dragged.push(write()))
  await sleep(began + (dragged.length * 1000) / 60 - performance.now());
const waits = (await Promise.all(dragged)).sort((a, b) => a - b);
const ms = (quantile) => waits[Math.floor(quantile * (drags - 1))].toFixed(1);
console.log(`TypeScript: a drag settles in p50 ${ms(0.5)} p99 ${ms(0.99)} ms`);

client.setOffline(true);
const queue = Array.from({ length: queued }, write);
await sleep(100);
const began = performance.now();
client.setOffline(false);
await Promise.all(queue);
console.log(`TypeScript: a queue of ${queued} took ${((performance.now() - began) / 1000).toFixed(1)} s`);
await client.close();
