import { claim, defineRules } from "@levada/client";
import { schema } from "./schema.ts";

export const rules = defineRules(schema, {
  todo: {
    read: (c) => c.test("person_id", "=", claim("sub")),
    write: (c) => c.test("person_id", "=", claim("sub")),
    insert: { columns: ["person_id", "title"] },
    update: { columns: ["done"] },
  },
});
