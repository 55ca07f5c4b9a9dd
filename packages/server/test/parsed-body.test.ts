import { Readable } from "node:stream";
import { buffer } from "node:stream/consumers";
import { expect, test } from "vitest";
import { handlerOf, toNodeHandler } from "../src/node.ts";

const sent = '{"mutator":"é"}';

test.each<[string, (stream: Readable) => unknown]>([
  ["has left the stream unread", () => ({})],
  ["has kept the bytes", buffer],
  ["has kept the text", async (stream) => String(await buffer(stream))],
  ["has parsed the JSON", async (stream) => JSON.parse(String(await buffer(stream)))],
])("the handler gets the node's request behind a parser that %s", async (_, parse) => {
  const echo = handlerOf(async (_, read) => ({ status: 200, text: await read() }));
  for (const handler of [echo, (request: Request) => echo(request)]) {
    const stream = Readable.from([Buffer.from(sent)]);
    let answer = "";
    const incoming = Object.assign(stream, { headers: {}, body: await parse(stream) });
    await toNodeHandler(handler)(incoming, { writeHead() {}, end: (text) => (answer = text) });
    expect(answer).toBe(sent);
  }
});
