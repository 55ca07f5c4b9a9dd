/** What `@levada/server` shares with the client, so that both give a query one meaning. Apps must not rely on it. */
import type { Client } from "./api.ts";
import { groups } from "./tabs/group.ts";
import * as words from "./view/words.ts";

/** Names the rows that a client shows, as the basis of a write does. */
export const shownBasis = (client: Pick<Client, "close">) => groups.get(client.close)?.screen.basis;

export {
  conjuncts,
  nullsFirst,
  otherColumn,
  own,
  reference,
  relatedSort,
  sortedRelations,
  toLiteral,
  totalOrder,
} from "./query/ast.ts";
export { writtenFields } from "./write/guess.ts";
export { bare, objectsIn, type Hints } from "./write/hints.ts";
export { isRealId, MAX_IDS, serialColumn } from "./write/ids.ts";
export {
  checkComparison,
  checkJoin,
  checkSearch,
  checkSortedRelation,
  checkTest,
  checkUse,
  takesElements,
} from "./replica/equality.ts";
export { literalText, longNumber, parseJson, replaceNumbers, spelledArray } from "./replica/json.ts";
export { fieldsOf, holdsJson, memoryOf, originOf, type Stored } from "./replica/stored.ts";
export { claimLiterals, exactClaims, notValid, writtenLiteral } from "./replica/literal.ts";
export { shadowMark } from "./replica/shadowed.ts";
export { formatTime, parseTime } from "./replica/time.ts";
export { checkComputedName, checkFormula, checkZone, MAX_DIGITS, textType, type Part } from "./query/formula.ts";
export { trimScale } from "./view/decimal.ts";
export { words }; // React Native 0.74 cannot compile "export * as"
export { average, resultType } from "./view/aggregate.ts";
export { measuresOf } from "./view/measure.ts";
export { brief, guessedKey, guessedTable, keysOf, labelText, repeatedLabel, valueText } from "./write/labels.ts";
export type { GuessedRow, NewRow } from "./write/labels.ts";
