/** Dates and timestamps between a client's spelling and Postgres's. The client's parser decides what is valid. */
import type { ColumnType } from "@levada/client";
import { formatTime, parseTime } from "@levada/client/internal";

/** Sets apart what only Postgres's JSON has: a long year with no sign, seconds in an offset, and an era. */
const moment = /^([+-]?\d{4,7})(-\d\d-\d\d)(.*?)(?:(?<=([+-])\d\d:\d\d):(\d\d))?( BC)?$/;

/** Returns a value as a client spells it. */
function inUTC(type: ColumnType, text: string): string | undefined {
  if (text === "infinity" || text === "-infinity") return text;
  const [, digits, day, time, sign = "", seconds = "0", era] = moment.exec(text) ?? [];
  const year = era ? 1 - Number(digits) : Number(digits);
  const date = `${year < 0 ? "-" : "+"}${String(Math.abs(year)).padStart(4, "0")}${day}`;
  const value = parseTime(type, type.kind === "date" ? date : date + time);
  if (value === undefined) return undefined;
  return formatTime(type, type.name === "timestamptz" ? value - BigInt(sign + seconds) * 1_000_000n : value);
}

/** A migration may have given a column a time or a zone that the backend's schema lacks. Its values then keep both. */
const instant: ColumnType = { kind: "timestamp", name: "timestamptz" };

export const lacksOffset = (literal: string) =>
  !inUTC(instant, literal) && !!inUTC({ ...instant, name: "timestamp" }, literal);

export const readMoment = (type: ColumnType, text: string) => inUTC(text.includes("T") ? instant : type, zoned(text));

/** A timestamp without a zone is read as if it were in UTC. */
const zoned = (text: string) => text.replace(/T[\d:.]+(?=$| )/, "$&Z");

/** Postgres has neither signed years nor a year 0. It cuts the time off by itself if the column is a date. */
export function momentText(type: ColumnType, literal: string): string | undefined {
  const withinItsDay = /[Tt ](?!24)\d\d:\d\d(?!:60)[\d:.]*Z$/.test(literal);
  return inUTC(withinItsDay ? instant : type, literal)?.replace(/^([+-]?\d+)(.*)/, (_, digits, rest) => {
    const year = Number(digits);
    return `${String(year > 0 ? year : 1 - year).padStart(4, "0")}${rest}${year > 0 ? "" : " BC"}`;
  });
}
