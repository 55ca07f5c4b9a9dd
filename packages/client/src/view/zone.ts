/**
 * The offsets of time zones. A node sends Postgres's rules for each zone that a query names, in the patch that completes the
 * query. protocol/README.md describes them, under "Time zones". Until then, the device estimates by its own, which may differ.
 */
import { attempt } from "../attempt.ts";
import { splitCells, type Bytes } from "../replica/bytes.ts";
import { readInt } from "../replica/decode.ts";
import { placeIn } from "../replica/ordered.ts";
import type { Replica } from "../replica/replica.ts";

/** Gives the seconds by which a zone's clocks are ahead of UTC. Moments are seconds since 2000. */
export type Offsets = (at: number) => number;

export const DAY = 86_400;
export const dateAt = (at: number) => new Date(Date.UTC(2000, 0) + at * 1000);
export const momentOf = (date: Date) => (date.getTime() - Date.UTC(2000, 0)) / 1000;
const newYear = (year: number) => momentOf(new Date(Date.UTC(year, 0)));

/** The rules list the changes up to here. Each later year goes as a year does that has the same calendar, among the last 28. */
const END_YEAR = 2129;

export function sentRules(replica: Replica, name: string): Bytes | undefined {
  return replica.table(0).find(0, `time zone ${name.toLowerCase()}`)[0]?.at(4) as Bytes | undefined;
}

export function offsetsBy(rules: Bytes): Offsets {
  const numbers = splitCells(rules).map((bytes) => Number(readInt(bytes!)));
  const starts = numbers.filter((_, i) => i % 2 === 0);
  return (at) => {
    const year = dateAt(at).getUTCFullYear();
    let twin = Math.min(year, END_YEAR - 1);
    while ([0, 1].some((next) => twin !== year && (newYear(year + next) - newYear(twin + next)) % (7 * DAY))) twin--;
    const listed = twin === year ? at : at - newYear(year) + newYear(twin);
    return numbers[
      2 *
        Math.max(
          placeIn(starts, listed + 1, (a, b) => a - b),
          1,
        ) -
        1
    ]!;
  };
}

/** It takes a zone that the device does not know for UTC. */
export function ownOffsets(timeZone: string): Offsets {
  const [hour, minute, second] = Array<"2-digit">(3).fill("2-digit");
  const options = { timeZone, hourCycle: "h23", weekday: "short", hour, minute, second } as const;
  const format = attempt(() => new Intl.DateTimeFormat("en-US", options));
  return (at) => {
    const date = dateAt(at);
    const [, weekday, h, m, s] = /(\w+)\W+(\d+):(\d+):(\d+)/.exec(format?.format(date) ?? "") ?? [];
    if (!weekday) return 0;
    const ahead = Number(h) * 3600 + Number(m) * 60 + Number(s) - (at - Math.floor(at / DAY) * DAY);
    return date.toUTCString().startsWith(weekday) ? ahead : ahead - Math.sign(ahead) * DAY;
  };
}
