import { setTimeout as sleep } from "node:timers/promises";

/** The status of a write, or "pending" if it has none in time. */
export const statusWithin = (ms: number, { outcome }: { outcome: Promise<{ status: string }> }) =>
  Promise.race([outcome.then(({ status }) => status), sleep(ms, "pending", { ref: false })]);
