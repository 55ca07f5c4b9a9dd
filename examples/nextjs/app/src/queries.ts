import { defineQueries } from "@levada/client";
import { schema } from "./schema.ts";

export const queries = defineQueries(schema, (q) => ({
  todos: q.todo.orderBy("title").limit(50),
}));
