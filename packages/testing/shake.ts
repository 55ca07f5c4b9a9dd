/**
 * With LEVADA_SHAKE set, each page's messages come late, though in order. That is how React schedules its work, and how
 * tabs and nodes are heard. A slower processor would not do: it delays a test's commands as much as the page's own work.
 */
import type { Browser } from "playwright-core";

function delayMessages() {
  const queues = new WeakMap<object, Promise<void>>();
  function later(owner: object, action: () => void) {
    const due = performance.now() + (Math.random() < 0.3 ? Math.random() * 60 : 0);
    const wait = () => due > performance.now() && new Promise((done) => setTimeout(done, due - performance.now()));
    queues.set(
      owner,
      (queues.get(owner) ?? Promise.resolve())
        .then(wait)
        .then(action)
        .catch(() => {}),
    );
  }
  const senders = [
    [MessagePort.prototype, "postMessage"],
    [BroadcastChannel.prototype, "postMessage"],
    [WebSocket.prototype, "send"],
  ] as const;
  for (const [prototype, method] of senders) {
    const send: Function = Reflect.get(prototype, method);
    Reflect.set(prototype, method, function (this: object, ...args: unknown[]) {
      later(this, () => send.apply(this, args));
    });
  }
}

export function shakePages(browser: Browser): void {
  if (process.env["LEVADA_SHAKE"]) browser.on("context", (context) => void context.addInitScript(delayMessages));
}
