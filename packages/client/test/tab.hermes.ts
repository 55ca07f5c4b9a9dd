/** A "tab" in Hermes, with the SQLite of the process that runs it. */
import type {} from "../../testing/hermes.guest.ts";
import { sqliteStorage } from "../src/sqlite.ts";
import { makeTab } from "./tab.ts";

globalThis.tab = makeTab(
  sqliteStorage((sql, params) => host("sql", sql, params)),
  WebSocket,
);
