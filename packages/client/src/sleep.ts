/** Tells when the browser freezes this page or puts it in the back/forward cache, and when it wakes the page again. */
export function onSleep(listener: (asleep: boolean) => void): () => void {
  let asleep = false;
  function hear(event: Event) {
    const now = event.type === "freeze" || (event.type === "pagehide" && (event as PageTransitionEvent).persisted);
    if (now !== asleep) listener((asleep = now));
  }
  // `freeze` and `resume` go to the document and do not bubble, so the window captures them.
  const types = ["freeze", "resume", "pagehide", "pageshow"];
  for (const type of types) globalThis.addEventListener?.(type, hear, true);
  return () => types.forEach((type) => globalThis.removeEventListener?.(type, hear, true));
}
