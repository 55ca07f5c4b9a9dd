/** Dates and times as text, over Postgres's whole range, which is wider and finer than a Date's. */
import type { ColumnType } from "../query/schema.ts";

const DAY_MS = 86_400_000;
const DAY = 86_400_000_000n;
const Y2K = Date.UTC(2000, 0);
// The calendar repeats every 400 years, so any day has a twin that a Date can hold.
const CYCLE_DAYS = 146_097;
const INFINITY = 2n ** 63n - 1n;

const pad = (n: number, digits: number) => String(n | 0).padStart(digits, "0");

function formatDate(days: number): string {
  const cycles = Math.floor(days / CYCLE_DAYS);
  const twin = new Date(Y2K + (days - cycles * CYCLE_DAYS) * DAY_MS).toISOString();
  const year = Number(twin.slice(0, 4)) + cycles * 400;
  return (year < 0 ? "-" + pad(-year, 6) : year > 9999 ? "+" + pad(year, 6) : pad(year, 4)) + twin.slice(4, 10);
}

function formatClock(micros: number): string {
  const s = micros / 1e6;
  return `${pad(s / 3600, 2)}:${pad((s / 60) % 60, 2)}:${pad(s % 60, 2)}.${pad(micros % 1e6, 6)}`;
}

export function formatTime({ kind }: ColumnType, value: bigint): string {
  if (value === INFINITY) return "infinity";
  if (value === ~INFINITY) return "-infinity";
  if (kind === "date") return formatDate(Number(value));
  if (kind === "time") return formatClock(Number(value));
  const micros = ((value % DAY) + DAY) % DAY;
  return `${formatDate(Number((value - micros) / DAY))}T${formatClock(Number(micros))}Z`;
}

function parseClock(text: string): bigint | undefined {
  const m = /^([012]\d):([0-5]\d)(?::([0-5]\d)(\.\d+)?)?$/.exec(text);
  if (!m) return undefined;
  const exact = Number(m[4] ?? 0) * 1e6;
  const toEven = exact % 1 === 0.5 ? 2 * Math.round(exact / 2) : Math.round(exact);
  const micros = BigInt((Number(m[1]) * 3600 + Number(m[2]) * 60 + Number(m[3] ?? 0)) * 1e6 + toEven);
  return micros <= DAY ? micros : undefined;
}

const dateTime = /^(\d{4}|[+-]\d{4,7})-(\d\d)-(\d\d)(?:[T ]([\d:.]+)(Z|([+-])(\d\d)(?::?(\d\d))?)?)?$/i;

export function parseTime(type: ColumnType, text: string): bigint | undefined {
  if (type.kind === "time") return parseClock(text);
  if (text === "infinity") return INFINITY;
  if (text === "-infinity") return ~INFINITY;
  const [, year, month, day, clock, offset, sign, hours, minutes = 0] = dateTime.exec(text) ?? [];
  const cycles = Math.floor((Number(year) - 2000) / 400);
  const twin = new Date(Date.UTC(Number(year) - cycles * 400, Number(month) - 1, Number(day)));
  if (twin.getUTCDate() !== Number(day) || twin.getUTCMonth() + 1 !== Number(month)) return undefined;
  const days = BigInt((twin.getTime() - Y2K) / DAY_MS + cycles * CYCLE_DAYS);
  if (type.kind === "date") return clock && !text.endsWith("T00:00:00Z") ? undefined : days;
  // Postgres would read a time without an offset in the session's zone, and a device has no session.
  if (!offset && type.name === "timestamptz") return undefined;
  const micros = parseClock(clock ?? "00:00");
  // Postgres ignores the zone for a column that has none.
  const zone = sign && type.name !== "timestamp" ? Number(`${sign}1`) * (Number(hours) * 60 + Number(minutes)) : 0;
  return micros === undefined ? undefined : days * DAY + micros - BigInt(zone * 60e6);
}

const secondsIn: Record<string, number> = {
  year: 31_104_000,
  mon: 2_592_000,
  day: 86_400,
  hour: 3600,
  min: 60,
  sec: 1,
};

/** The length by which Postgres compares an interval, as the text of a numeric. A month is 30 days, and a day 24 hours. */
export function intervalMicros(text: string): string | undefined {
  if (text.endsWith("infinity")) return text.replace("i", "I");
  let micros = 0n;
  const rest = text
    .replace(/([+-]?\d{1,10}) (year|mon|day|hour|min|sec)\w* ?/g, (_, count: string, unit: string) => {
      micros += BigInt(count) * BigInt(secondsIn[unit]! * 1e6);
      return "";
    })
    .replace(/^([+-]?)(\d{1,10}):(\d\d):(\d\d)(?:\.(\d{1,6}))?$/, (_, sign, hours, minutes, seconds, fraction = "") => {
      micros += BigInt(`${sign}${hours * 3600 + minutes * 60 + Number(seconds)}${fraction.padEnd(6, "0")}`);
      return "";
    });
  return rest || !text ? undefined : String(micros);
}
