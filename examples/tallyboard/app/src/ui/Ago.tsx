import { useSyncExternalStore } from "react";
import { now } from "../data/client.ts";

const listeners = new Set<() => void>();
setInterval(() => listeners.forEach((listener) => listener()), 5000);

function everyFewSeconds(listener: () => void) {
  listeners.add(listener);
  return () => void listeners.delete(listener);
}

export const day = new Intl.DateTimeFormat("en", { month: "short", day: "numeric" });

function ago(time: Date): string {
  const minutes = Math.floor((now().getTime() - time.getTime()) / 60_000);
  // Any member can write a time that a Date cannot hold, such as "infinity", and formatting that would throw.
  if (Number.isNaN(minutes)) return "some time";
  if (minutes < 1) return "just now";
  if (minutes < 60) return `${minutes}m ago`;
  if (minutes < 24 * 60) return `${Math.floor(minutes / 60)}h ago`;
  return minutes < 7 * 24 * 60 ? `${Math.floor(minutes / 24 / 60)}d ago` : day.format(time);
}

/** A row whose insert is pending has no time yet. */
export function Ago({ time }: { time: string | undefined }) {
  const text = useSyncExternalStore(everyFewSeconds, () => ago(new Date(time ?? now())));
  return (
    <time dateTime={time} title={time}>
      {text}
    </time>
  );
}
