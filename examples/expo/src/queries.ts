import { defineQueries } from "@levada/client";
import { schema } from "./schema.ts";

export const queries = defineQueries(schema, (q) => ({
  newest: q.todo.orderBy("id", "desc").limit(100),
}));
