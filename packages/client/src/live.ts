import type { Live } from "./api.ts";

/** Reports an error as uncaught, without ending what is under way. */
export function throwLater(error: unknown): void {
  queueMicrotask(() => {
    throw error;
  });
}

/** Calls each listener. One that throws is reported as an uncaught error, and stops neither the others nor sync. */
export function callEach<T>(listeners: ReadonlySet<(value: T) => void>, value: () => T): void {
  for (const listener of Array.from(listeners)) {
    try {
      if (listeners.has(listener)) listener(value());
    } catch (error) {
      throwLater(error);
    }
  }
}

/** Adds a listener, also if the same function is there already, and returns what removes it. */
export function listen<T>(listeners: Set<(value: T) => void>, listener: (value: T) => void): () => void {
  const entry = (value: T) => listener(value);
  listeners.add(entry);
  return () => void listeners.delete(entry);
}

/** Are called when any client shows a change, before its listeners. So a binding can drop its cached values before an app runs. */
export const firstToHear = new Set<() => void>();

/** Whether any of the fields has another value than in the record. */
export function differ<T extends object>(record: T, fields: Partial<T>): boolean {
  for (const name in fields) {
    if (fields[name] !== record[name] && JSON.stringify(fields[name]) !== JSON.stringify(record[name])) return true;
  }
  return false;
}

/** A small record that changes. Setting and telling are apart, so that many values can change in one step. */
export function liveRecord<T extends object>(told: T) {
  const listeners = new Set<(value: T) => void>();
  const live = {
    current: told,
    subscribe: (listener: (value: T) => void) => listen(listeners, listener),

    set(fields: Partial<T>): void {
      if (differ(live.current, fields)) live.current = { ...live.current, ...fields };
    },

    tell(): void {
      if (told === live.current) return;
      told = live.current;
      callEach(listeners, () => live.current);
    },
  };
  return live satisfies Live<T>;
}
