/** Spells the answer of an aggregate as the corpus does. */
export function spellAggregate({ group }: { group?: readonly string[] }, answer: unknown): string {
  if (!group) return String(answer);
  return (answer as object[])
    .map((entry) => Object.values(entry).map(String))
    .map((texts) => `${texts.slice(0, -1).join()}=${texts.at(-1)}`)
    .join(" ");
}
