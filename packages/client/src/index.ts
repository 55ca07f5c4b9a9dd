export * from "./api.ts";
export {
  nullsFirst,
  toLiteral,
  totalOrder,
  type ConditionAst,
  type Operand,
  type Order,
  type QueryAst,
  type Test,
} from "./ast.ts";
export * from "./client.ts";
export * from "./declare.ts";
export { MAX_IDS, readId, serialColumn } from "./ids.ts";
export * from "./mutators.ts";
export type { Param } from "./param.ts";
export * from "./query.ts";
export { checkJoin, checkTest, checkUse, foldCase, takesElements } from "./replica/equality.ts";
export { claimLiterals } from "./replica/literal.ts";
export * from "./schema.ts";
export type * from "./storage/driver.ts";
