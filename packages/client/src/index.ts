export * from "./api.ts";
export type { ConditionAst, Operand, Order, QueryAst, Test } from "./ast.ts";
export * from "./client.ts";
export * from "./declare.ts";
export * from "./mutators.ts";
export type { Param } from "./param.ts";
export * from "./query.ts";
export * from "./schema.ts";
export type * from "./storage/driver.ts";
