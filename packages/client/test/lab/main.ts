/**
 * The program of the lab's guests, which scripts/guests.sh runs. The guests in Node get a second process, since they keep
 * an event loop busy. The first must be prompt: a tab waits for it at each line that it records, and to be woken from a freeze.
 */
import { spawn } from "node:child_process";
import { createInterface } from "node:readline";
import { pathToFileURL } from "node:url";
import { launchChromium, root } from "../../../testing/dev.ts";
import { parseExactly } from "../engine.ts";
import { serveScript } from "../site.ts";
import { NodeGuest } from "./guest.ts";
import { newSeats, type Notes, type Order } from "./seats.ts";
import { TabsGuest } from "./tabs.ts";

const IN_CHROMIUM = 3;
const IN_NODE = "--in-node";

function answer(notes: readonly Notes[]) {
  const all: Notes = { events: notes.flatMap((n) => n.events), problems: notes.flatMap((n) => n.problems) };
  return new Promise((written) => process.stdout.write(JSON.stringify(all) + "\n", written));
}

async function hostInNode() {
  const seats = newSeats((options) => new NodeGuest(options));
  for await (const line of createInterface(process.stdin)) {
    const order = parseExactly<Order>(line);
    if ("guest" in order) await seats.take(order);
    else await answer(await seats.settle(order.do === "end"));
    if (order.do === "end") break;
  }
}

/** Seats the first guests, and passes on the orders for all others. */
async function hostInChromium() {
  const browser = await launchChromium();
  const site = await serveScript(pathToFileURL(`${root}packages/client/test/lab/guest.page.ts`));
  const seats = newSeats(async (options, draw) =>
    new TabsGuest(await browser.newContext(), site.url, options, draw).start(),
  );
  const own = new Set<string>();
  const others = spawn(process.execPath, [process.argv[1]!, IN_NODE], { stdio: ["pipe", "pipe", "inherit"] });
  others.on("exit", (status, signal) => {
    if (status !== 0) throw new Error(`the process of the guests in Node ended with ${status ?? signal}`);
  });
  const theirAnswers = createInterface(others.stdout)[Symbol.asyncIterator]();

  for await (const line of createInterface(process.stdin)) {
    const order = parseExactly<Order>(line);
    if (order.do === "join" && own.size < IN_CHROMIUM) own.add(order.guest);
    if ("guest" in order && own.has(order.guest)) await seats.take(order);
    else others.stdin.write(line + "\n");
    if ("guest" in order) continue;
    const notes = await seats.settle(order.do === "end");
    await answer([...notes, JSON.parse((await theirAnswers.next()).value)]);
    if (order.do === "end") break;
  }
  await browser.close();
}

await (process.argv[2] === IN_NODE ? hostInNode() : hostInChromium());
process.exit();
