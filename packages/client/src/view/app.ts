import type { Schema } from "../query/schema.ts";
import type { Report } from "../report.ts";
import type { Mutators } from "../write/mutators.ts";

/** What the app has given the client, as far as showing rows needs it. */
export interface App {
  readonly schema: Schema;
  readonly mutators: Mutators<Schema>;
  readonly user: string;
  readonly report: Report;
}
