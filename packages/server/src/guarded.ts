/** A row operation that a mutator makes as its user. It is a client's, but for the rows that the mutator has read. */
import type { ColumnType, Schema } from "@levada/client";
import { holdsJson, originOf, own, serialColumn, spelledArray, writtenLiteral } from "@levada/client/internal";
import { change, type Change, type Verb } from "./change.ts";
import type { Expansion } from "./expansion.ts";
import { BadValue, StaleRead } from "./failure.ts";
import type { Guard, Shape } from "./guard.ts";
import type { PassedRows } from "./passed.ts";
import type { Session } from "./session.ts";

/** Each value of a new row's key may have this many bytes, as in a row write. */
const longestKey = 8 << 10;

const bytesOf = ({ kind }: ColumnType, text: string) =>
  kind === "bytes" ? text.length / 2 - 1 : new TextEncoder().encode(text).length;

export function guardedChange(
  { schema, guard, session, expansion }: { schema: Schema; guard: Guard; session: Session; expansion: Expansion },
  verb: Verb,
  name: string,
  row: object,
  passed: PassedRows,
): Pick<Change, "make" | "texts"> {
  const { given, texts, locator, ifNew } = change(schema, verb, name, row, passed);
  const { sqlName: table = name, columns, key } = schema[name]!;
  const fields = Object.keys(columns).filter((field) => given.has(field));
  const values = fields.map((field) => texts.get(field)!);
  const sqlName = (field: string) => columns[field]!.sqlName ?? field;
  const namesIf = (test: (field: string) => unknown) =>
    fields.some(test) ? fields.filter(test).map(sqlName) : undefined;
  if (values.some((text) => text?.includes("\0"))) throw new BadValue("Postgres cannot store the character U+0000");
  for (const field of verb === "insert" || verb === "upsert" ? key : [])
    if (bytesOf(columns[field]!, texts.get(field) ?? "") > longestKey)
      throw new BadValue(`column "${sqlName(field)}": a new key may have ${longestKey} bytes`);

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
    texts,
    // Nothing but the node's statements may decide on a row that is hidden, or the outcome would tell it from a missing one.
    async make(_run, oneSnapshot, check) {
      const wasMissing = verb !== "insert" && (await check?.(locator)) === "none";
      const planned: Shape = { ...shape, snapshot: oneSnapshot || undefined };
      const pads = guard.padsOf(planned);
      for (const field of fields) {
        const width = own(pads, sqlName(field));
        if (width) expansion.pad(width, given.get(field));
      }
      const last = await guard.change(planned, values);
      if (verb === "upsert" && last === "true" && wasMissing)
        throw session.fail(new StaleRead(`a row of ${name} has come since the mutator read it`));
      if (verb === "upsert" && last === "false" && ifNew) throw ifNew;
      return made === undefined ? (texts.get(serial!) ?? undefined) : last;
    },
  };
}
