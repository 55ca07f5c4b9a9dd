import { sqliteStorage } from "@levada/client/sqlite";
import { openDatabaseSync } from "expo-sqlite";

const db = openDatabaseSync("levada.db");
export const storage = sqliteStorage((sql, params) => db.getAllAsync(sql, params));
