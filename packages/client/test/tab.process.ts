/** A "tab" in Node, with SQLite. It runs the functions that its test sends, as a browser's tab does. */
import { DatabaseSync } from "@photostructure/sqlite";
import { WebSocket } from "ws";
import { sqliteStorage } from "../src/sqlite.ts";
import { makeTab } from "./tab.ts";

const [file, maxBytes] = process.argv.slice(2);

const db = new DatabaseSync(file!);
if (maxBytes) db.exec(`PRAGMA max_page_count = ${Math.floor(Number(maxBytes) / 4096)}`);

// React Native's drivers answer in a later task.
const later = () => new Promise((resolve) => setImmediate(resolve));
const storage = sqliteStorage((sql, params) => later().then(() => db.prepare(sql).all(...params)));
globalThis.tab = makeTab(storage, WebSocket as never);

process.on("disconnect", () => process.exit());
process.on("message", async ({ id, source, argument }: { id: number; source: string; argument: unknown }) => {
  try {
    process.send!({ id, value: await new Function(`return ${source}`)()(argument) });
  } catch (error) {
    process.send!({ id, error });
  }
});
