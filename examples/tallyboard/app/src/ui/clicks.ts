/** For what goes away at the first click of a double click, since the second would land on what was behind it. */
export function ignoreRestOfDoubleClick() {
  const done = new AbortController();
  const ignore = (event: MouseEvent) => {
    if (event.detail < 2) return done.abort();
    event.preventDefault();
    event.stopPropagation();
  };
  addEventListener("click", ignore, { capture: true, signal: done.signal });
}

export function confirmed(question: string): boolean {
  ignoreRestOfDoubleClick();
  return confirm(question);
}
