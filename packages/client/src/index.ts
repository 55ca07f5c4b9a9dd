export * from "./write/mutators.ts";
export type { ConditionAst, Operand, Order, QueryAst, Test } from "./query/ast.ts";
export * from "./query/query.ts";
export * from "./query/schema.ts";
export type { Param } from "./query/param.ts";
export * from "./query/declare.ts";
export * from "./client.ts";
export * from "./api.ts";
export type * from "./storage/driver.ts";
