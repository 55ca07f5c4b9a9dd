import { useEffect, useLayoutEffect, useRef, type RefObject } from "react";
import { useHistoryState } from "wouter/use-browser-location";

/** How far each list was scrolled, by the visit and the list's name. */
const places = new Map<string, number>();

/**
 * After Back, scrolls a list to where it was. It has only its first page by then, so it goes as far as it can each time
 * that it has grown, unless the user has taken over.
 */
export function useKeptScroll(inside: RefObject<HTMLElement | null>): void {
  const visit = useHistoryState<number>();
  const wanted = useRef<number>(undefined);
  const scroller = () => inside.current!.closest(".scroll")!;
  const keyOf = (list: Element) => `${visit} ${list.closest("section")?.ariaLabel}`;

  useLayoutEffect(() => {
    wanted.current = places.get(keyOf(scroller()));
    // oxlint-disable-next-line react/exhaustive-deps -- only another visit has another place
  }, [visit]);

  useLayoutEffect(() => {
    if (wanted.current === undefined) return;
    scroller().scrollTop = wanted.current;
    if (scroller().scrollTop >= wanted.current - 1) wanted.current = undefined;
  });

  useEffect(() => {
    const [list, done] = [scroller(), new AbortController()];
    const options = { signal: done.signal, passive: true };
    list.addEventListener("scroll", () => wanted.current ?? places.set(keyOf(list), list.scrollTop), options);
    for (const type of ["wheel", "pointerdown", "keydown"])
      list.addEventListener(type, () => (wanted.current = undefined), options);
    return () => done.abort();
    // oxlint-disable-next-line react/exhaustive-deps -- as above
  }, [visit]);
}
