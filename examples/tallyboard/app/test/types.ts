/** Checked by the compiler, and never run: an app can open only what it declared, or what stays on the device. */
import { useQuery } from "@levada/react";
import { client } from "../src/data/client.ts";
import { q } from "../src/data/schema.ts";

export function useUndeclared() {
  // @ts-expect-error -- it is not declared
  client.watch(q.person);
  // @ts-expect-error -- it is not declared
  useQuery(q.person.limit(1));
  useQuery(q.person.limit(1).local());
}
