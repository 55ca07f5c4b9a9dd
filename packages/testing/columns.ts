/** Writes the columns that a row of an answer has as the corpus does, which is not at all if it has every one. */
export function spellColumns(all: readonly string[], row: object): string {
  const shown = all.filter((name) => Object.hasOwn(row, name));
  return shown.length === all.length ? "" : `{${shown.join()}}`;
}
