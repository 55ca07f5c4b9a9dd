export * from "./api.ts";
export { toLiteral, totalOrder, type ConditionAst, type Operand, type Order, type QueryAst, type Test } from "./ast.ts";
export * from "./client.ts";
export * from "./declare.ts";
export * from "./mutators.ts";
export type { Param } from "./param.ts";
export * from "./query.ts";
export { claimLiterals } from "./replica/literal.ts";
export * from "./schema.ts";
