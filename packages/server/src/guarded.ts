/** A row operation that a mutator makes as its user. It is a client's, but for the rows that the mutator has read. */
import type { Schema } from "@levada/client";
import { holdsJson, originOf, serialColumn, spelledArray, writtenLiteral } from "@levada/client/internal";
import { change, type Change, type Verb } from "./change.ts";
import { StaleRead } from "./failure.ts";
import type { Guard, Shape } from "./guard.ts";
import type { PassedRows } from "./passed.ts";
import type { Session } from "./session.ts";

export function guardedChange(
  { schema, guard, session }: { schema: Schema; guard: Guard; session: Session },
  verb: Verb,
  name: string,
  row: object,
  passed: PassedRows,
): Pick<Change, "make"> {
  const { given, texts, locator, ifNew } = change(schema, verb, name, row, passed);
  const { sqlName: table = name, columns } = schema[name]!;
  const fields = Object.keys(columns).filter((field) => given.has(field));
  const values = fields.map((field) => texts.get(field)!);
  const sqlName = (field: string) => columns[field]!.sqlName ?? field;
  const namesIf = (test: (field: string) => unknown) =>
    fields.some(test) ? fields.filter(test).map(sqlName) : undefined;
  if (values.some((text) => text?.includes("\0"))) throw new Error("Postgres cannot store the character U+0000");

  const keep = namesIf((field) => verb !== "insert" && holdsJson(columns[field]) && !originOf(row, field));
  const listed = namesIf((field) => {
    const type = columns[field]!;
    if (!type.elem || !holdsJson(type)) return false;
    const literal = writtenLiteral(type, given.get(field), originOf(row, field));
    return spelledArray(literal)[0] === literal;
  });
  const serial = verb === "insert" ? serialColumn(schema, name) : undefined;
  const made = serial !== undefined && !given.has(serial) ? sqlName(serial) : undefined;
  const shape: Shape = { verb, table, columns: fields.map(sqlName), keep, listed, serial: made };

  return {
    // Nothing but the node's statements may decide on a row that is hidden, or the outcome would tell it from a missing one.
    async make(_run, oneSnapshot, check) {
      const wasMissing = verb !== "insert" && (await check?.(locator)) === "none";
      const last = await guard.change({ ...shape, snapshot: oneSnapshot || undefined }, values);
      if (verb === "upsert" && last === "true" && wasMissing)
        throw session.fail(new StaleRead(`a row of ${name} has come since the mutator read it`));
      if (verb === "upsert" && last === "false" && ifNew) throw ifNew;
      return made === undefined ? (texts.get(serial!) ?? undefined) : last;
    },
  };
}
