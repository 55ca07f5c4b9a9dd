/** What a client has learned about the proxies that its requests pass. It outlasts each tunnel. */
import { FIRST_SENT_BYTES, LEAST_BODY_BYTES, LONGEST_TRIAL_GAP_MS, MOST_RECEIVED_BYTES, RETRY_COST } from "./limits.ts";

export type BodySize = ReturnType<typeof newBodySize>;

/** How long the bodies of one direction may be. A firewall may refuse, cut or hold those past some length. */
function newBodySize(first: number) {
  let growsAt = 0;
  const size = {
    bytes: first,
    /** The longest that has come through. */
    passed: 0,

    /** A body has come through, and one of `fitting` bytes would be in time. */
    worked(bytes: number, fitting: number): void {
      size.passed = Math.max(size.passed, bytes);
      const grows = 2 * bytes > size.bytes && performance.now() >= growsAt;
      size.bytes = Math.min(grows ? 2 * size.bytes : size.bytes, fitting);
    },

    /** Returns false if a body of this length was too short to be at fault. The failure has taken so long. */
    shrink(bytes: number, costMs: number): boolean {
      if (bytes <= LEAST_BODY_BYTES) return false;
      size.bytes = Math.max(Math.min(bytes, size.bytes) >> 1, LEAST_BODY_BYTES);
      size.passed = Math.min(size.passed, size.bytes);
      growsAt = performance.now() + RETRY_COST * costMs;
      return true;
    },
  };
  return size;
}

export function newPath() {
  const path = {
    up: newBodySize(FIRST_SENT_BYTES),
    down: newBodySize(MOST_RECEIVED_BYTES),
    /** Until then no response is asked to stream. */
    streamsAt: 0,

    /** A tunnel has been silent for so long. A proxy may have held a response that was long, or had not ended. */
    stalled(ms: number): void {
      path.streamsAt = performance.now() + LONGEST_TRIAL_GAP_MS;
      path.down.shrink(path.down.bytes >> 3, ms);
    },
  };
  return path;
}
