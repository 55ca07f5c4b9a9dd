import type { Client, ClientOptions } from "./api.ts";
import type { Mutators } from "./mutators.ts";
import type { Schema } from "./schema.ts";

export declare function createClient<S extends Schema, M extends Mutators<S> = {}>(
  options: ClientOptions<S, M>,
): Client<S, M>;
