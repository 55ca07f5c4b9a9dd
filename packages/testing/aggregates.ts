/** A large number has all its digits. */
const spell = (value: unknown) =>
  String(typeof value === "number" && Math.abs(value) >= 2 ** 53 ? BigInt(value) : value);

/** Spells the answer of an aggregate as the corpus does. */
export function spellAggregate({ group }: { group?: readonly string[] }, answer: unknown): string {
  if (!group) return spell(answer);
  return (answer as object[])
    .map((entry) => Object.values(entry).map(spell))
    .map((texts) => `${texts.slice(0, -1).join()}=${texts.at(-1)}`)
    .join(" ");
}
