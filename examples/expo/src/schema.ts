// Written by levada generate. Run that again after a migration, and add relations of your own with withRelations.
import { defineSchema } from "@levada/client";

// prettier-ignore
export const schema = defineSchema({
  todo: {
    key: ["id"],
    columns: {
      id: { kind: "int", name: "int8", serial: true, default: true },
      person_id: { kind: "int", name: "int8" },
      title: { kind: "text", name: "text", collated: true },
      done: { kind: "bool", name: "bool", default: { value: false } },
    },
  },
});
