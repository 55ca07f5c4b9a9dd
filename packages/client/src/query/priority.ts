import type { Query } from "./query.ts";

/**
 * Returns the same query with a priority, a whole number from -100 to 100. Among queries that are too large to arrive at
 * once, those with a higher one come first, and then the smallest. The default is 0, and for a preload -1.
 *
 *     useQuery(withPriority(queries.inbox(), 1));
 */
export function withPriority<Data>(query: Query<Data>, priority: number): Query<Data> {
  if (!Number.isInteger(priority) || Math.abs(priority) > 100)
    throw new RangeError("a priority is a whole number from -100 to 100");
  return { ast: { ...query.ast, priority } };
}
