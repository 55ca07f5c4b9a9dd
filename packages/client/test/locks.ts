/** Web Locks for clients in one process, as far as tabs use them. */
interface Waiter {
  grant(): void;
  refuse(error: Error): void;
}

export function webLocks() {
  /** By name. The first of each line holds the lock. */
  const lines = new Map<string, Waiter[]>();
  function request(name: string, ...rest: unknown[]) {
    const hold = rest.pop() as (lock?: null | object) => unknown;
    const { steal, signal, ifAvailable } = (rest[0] ?? {}) as LockOptions;
    const line = lines.get(name) ?? [];
    lines.set(name, line);
    if (ifAvailable) return Promise.resolve(hold(line[0] ? null : {}));
    return new Promise<void>((resolve, refuse) => {
      const release = () => {
        resolve();
        if (line[0] !== waiter) return;
        line.shift();
        line[0]?.grant();
      };
      const waiter: Waiter = { grant: () => setImmediate(() => Promise.resolve(hold()).then(release)), refuse };
      signal?.addEventListener("abort", () => {
        if (line.indexOf(waiter) > 0) line.splice(line.indexOf(waiter), 1)[0]!.refuse(new Error("aborted"));
      });
      if (steal) line.splice(0, 1, waiter)[0]?.refuse(new Error("stolen"));
      else line.push(waiter);
      if (line[0] === waiter) waiter.grant();
    });
  }
  return { request };
}
