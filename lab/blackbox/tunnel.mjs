// The client's tunnel in the shape of the package ws, behind a network that repeats, delays, cuts and buffers requests.
import { EventEmitter } from "node:events";
import http from "node:http";
import https from "node:https";
import { Readable } from "node:stream";
import { createSecureContext } from "node:tls";
import { need, sleep } from "./app.mjs";
import { scheme, trust } from "./http.mjs";

const { openTunnel } = await import(need.resolve("./packages/client/dist/sync/tunnel.js"));
const sometimes = () => Math.random() < 0.01;

let secureContext; // one for all connections

function request(url, { body, signal }) {
  secureContext ??= createSecureContext(trust());
  return new Promise((resolve, reject) => {
    // A balancer of connections chooses a node anew for each one.
    const headers = Math.random() < 0.2 ? { connection: "close" } : {};
    const sent = (scheme() ? https : http).request(url, { method: "POST", headers, secureContext }, resolve).on("error", reject).end(body);
    signal.addEventListener("abort", () => sent.destroy()); // Node's own option also ends the connection's next request
  });
}

async function* cut(response) {
  for await (const bytes of response) {
    if (sometimes()) throw ((yield bytes.subarray(0, Math.random() * bytes.length)), new Error("cut"));
    yield bytes;
  }
}

export class HttpSocket extends EventEmitter {
  protocol = "";

  constructor(url) {
    super();
    const buffers = Math.random() < 0.5;
    this.tunnel = openTunnel(async (url, init) => {
      if (sometimes()) sleep(Math.random() * 2000).then(() => request(url, init)).then((copy) => copy.on("error", () => {}).resume(), () => {});
      const response = await request(url, init);
      if (sometimes()) throw (response.destroy(), new Error("the answer is lost"));
      const body = buffers ? Buffer.concat(await response.toArray()) : Readable.toWeb(Readable.from(cut(response)));
      return new Response(body, { status: response.statusCode });
    }, url);
    Object.assign(this.tunnel, {
      onopen: () => (this.emit("open"), this.onopen?.()),
      onmessage: (event) => (this.emit("message", Buffer.from(event.data), typeof event.data !== "string"), this.onmessage?.(event)),
      onclose: () => (this.emit("close"), this.onclose?.()),
    });
  }
  send(text) { this.tunnel.send(text); }
  close() { this.tunnel.close(); }
  terminate() { this.close(), this.emit("close"); }
}
