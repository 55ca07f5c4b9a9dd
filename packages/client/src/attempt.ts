/** For what may throw and be done without, such as reading a damaged record, or a `localStorage` that is forbidden. */
export function attempt<T>(action: () => T): T | undefined {
  try {
    return action();
  } catch {
    return undefined;
  }
}
