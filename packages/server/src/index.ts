export { createMutatorHandler, type HandlerOptions } from "./handler.ts";
export type { Isolation, IsolationOptions } from "./isolation.ts";
export { toNodeHandler } from "./node.ts";
export { RetryLater } from "./failure.ts";
export type { Connection, Pool } from "./session.ts";
export { sql, transaction } from "./transaction.ts";
export { prefetch, type PrefetchOptions } from "./prefetch.ts";
export { defineBackendMutators, type BackendMutators, type BackendTransaction } from "./mutators.ts";
