import { transaction } from "../src/index.ts";

/** Runs some work in a transaction that is then rolled back, and returns its value. */
export async function undone<T>(tx: { location: "server" | "client" }, work: () => Promise<T>): Promise<T> {
  const carrier = new Error("undo it") as Error & { value: T };
  const failing = transaction(tx, async () => Promise.reject(Object.assign(carrier, { value: await work() })));
  return failing.catch((error) => (error === carrier ? carrier.value : Promise.reject(error)));
}
