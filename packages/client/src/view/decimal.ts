/** The arithmetic of Postgres's `numeric`, on numbers as Postgres prints them. internal/row/decimal has the same for nodes. */

/** Spells a number that has so many decimals. */
export function decimal(units: bigint, scale: number): string {
  const digits = String(units < 0 ? -units : units).padStart(scale + 1, "0");
  const point = digits.length - scale;
  return `${units < 0 ? "-" : ""}${digits.slice(0, point)}.${digits.slice(point)}`.replace(/\.$/, "");
}

/** Leaves out the zeros that end a number's decimals. */
export const trimScale = (number: string) => (number.includes(".") ? number.replace(/\.0*$|(?<!0)0+$/, "") : number);

const isFinite = (number: string) => /\d/.test(number);
const scaleOf = (number: string) => number.split(".")[1]?.length ?? 0;
/** Its digits, followed by so many zeros. */
const unitsOf = (number: string, zeros = 0) => BigInt(number.replace(".", "") + "0".repeat(zeros));
/** All that matters of a number when it meets one that is not finite. Floats then follow the same rules as numerics. */
const rough = (number: string) => (/[1-9]/.test(number) ? (number[0] === "-" ? -1 : 1) : Number(number) + 0);

export function add(a: string, b: string): string {
  if (!isFinite(a) || !isFinite(b)) return String(rough(a) + rough(b));
  const scale = Math.max(scaleOf(a), scaleOf(b));
  return decimal(unitsOf(a, scale - scaleOf(a)) + unitsOf(b, scale - scaleOf(b)), scale);
}

export const subtract = (a: string, b: string) => add(a, multiply(b, "-1"));

export function multiply(a: string, b: string): string {
  if (!isFinite(a) || !isFinite(b)) return String(rough(a) * rough(b));
  return decimal(unitsOf(a) * unitsOf(b), scaleOf(a) + scaleOf(b));
}

/** The place and the value of a number's first digit in base 10,000, in which Postgres keeps numerics. */
function leadingGroup(number: string): [weight: number, group: number] {
  const [whole, fraction = ""] = number.replace("-", "").split(".") as [string, string?];
  const padding = "0".repeat(-whole.length & 3);
  const groups = `${padding}${whole}${fraction}000`.match(/..../g)!.map(Number);
  const at = groups.findIndex(Boolean);
  return at < 0 ? [0, 0] : [(padding.length + whole.length) / 4 - 1 - at, groups[at]!];
}

/** Rounds `a / b` to a scale. A half goes away from zero. */
function quotient(a: string, b: string, scale: number): string {
  const [dividend, divisor] = [unitsOf(a, scaleOf(b) + scale), unitsOf(b, scaleOf(a))];
  return decimal((2n * dividend + BigInt(rough(a) * rough(b)) * divisor) / (2n * divisor), scale);
}

/** It keeps at least 16 significant digits, and no fewer decimals than either has. It is null if `b` is 0. */
export function divide(a: string, b: string): string | null {
  if (rough(b) === 0) return null;
  if (!isFinite(a) || !isFinite(b)) return String(rough(a) / rough(b));
  const [[weight, first], [divisorWeight, divisorFirst]] = [leadingGroup(a), leadingGroup(b)];
  const wanted = 16 - 4 * (weight - divisorWeight - Number(first <= divisorFirst));
  return quotient(a, b, Math.min(Math.max(wanted, scaleOf(a), scaleOf(b)), 1000));
}

export const round = (number: string, decimals: number) =>
  isFinite(number) ? quotient(number, "1", decimals) : number;
