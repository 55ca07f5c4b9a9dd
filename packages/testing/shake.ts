/**
 * With LEVADA_SHAKE set, each page's messages come late, though in order. That is how React schedules its work, and how
 * tabs and nodes are heard. A slower processor would not do: it delays a test's commands as much as the page's own work.
 */
import type { Browser } from "playwright-core";

function delayMessages() {
  const queues = new WeakMap<object, Promise<void>>();
  const unsent = new WeakMap<object, (() => void)[]>();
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
      const waiting = unsent.get(this) ?? [];
      unsent.set(this, waiting);
      waiting.push(() => send.apply(this, args));
      later(this, () => waiting.shift()?.());
    });
  }
  // A browser delivers what was posted before a channel was closed.
  const { close } = BroadcastChannel.prototype;
  BroadcastChannel.prototype.close = function () {
    for (const send of unsent.get(this)?.splice(0) ?? []) send();
    close.call(this);
  };
}

export function shakePages(browser: Browser): void {
  if (process.env["LEVADA_SHAKE"]) browser.on("context", (context) => void context.addInitScript(delayMessages));
}
