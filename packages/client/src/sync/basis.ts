/** A basis is `LINE:VERSION`, and names what a device had seen. Postgres runs a write only if it has all of the write's bases. */

/** Takes a line, which is `GENERATION.TIMELINE.RANDOM`, or a basis. A line of fewer parts is of the generation 0. */
export function generationOf(line = ""): string {
  const parts = line.split(".");
  return parts.length < 3 ? "0" : parts[0]!;
}

/** Leaves the latest basis of each line, which stands for the earlier ones. */
export function latestBases(bases: readonly string[]): string[] {
  const latest = new Map<string, number>();
  for (const basis of bases) {
    const colon = basis.lastIndexOf(":");
    const line = basis.slice(0, colon);
    latest.set(line, Math.max(latest.get(line) ?? 0, Number(basis.slice(colon + 1))));
  }
  return Array.from(latest, ([line, version]) => `${line}:${version}`);
}
