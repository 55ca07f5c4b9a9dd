/** One SQLite file that has a user's data under the names "a" and "b". */
import { DatabaseSync } from "@photostructure/sqlite";
import { onTestFinished } from "vitest";
import { load, newDevice } from "./fake-tabs.ts";
import { q } from "./tracker.ts";

export async function withTwoNames(optionsOfB: object = {}) {
  const db = new DatabaseSync(":memory:");
  const storage = newDevice(db)();
  function start(name: string, options: object = {}) {
    const client = load(storage, { name, ...options });
    onTestFinished(() => client.close());
    return client;
  }
  const [a, b] = [start("a"), start("b", optionsOfB)];
  await Promise.all([a.fetch(q.issue), b.fetch(q.issue)]);
  const stores = (): string[] =>
    db
      .prepare("SELECT DISTINCT store FROM levada ORDER BY 1")
      .all()
      .map(({ store }: { store: string }) => store);
  return { db, storage, a, b, start, stores };
}
