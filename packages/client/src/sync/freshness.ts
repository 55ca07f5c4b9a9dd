/**
 * Looks for a fresher node while the client's own is behind. Two nodes are compared by when each last had news, and
 * only by a beat that comes well after the rival's answer. So a stall that all share moves nobody.
 */
import { between, type Link } from "./link.ts";

const STALE_MS = 2000;
const HEAD_START_MS = 1000;

export class Freshness {
  readonly #link: Link;
  #behindMs = 0;
  #beatAt = 0;
  #timer: ReturnType<typeof setTimeout> | undefined;
  #rival: { at: number; answeredAt: number; news: number } | undefined;

  constructor(link: Link) {
    this.#link = link;
  }

  /** A node that has caught up and is busy sends no beat to say so, so an old one no longer counts. */
  get behindMs(): number {
    return performance.now() - this.#beatAt <= this.#link.patienceMs ? this.#behindMs : 0;
  }

  beat(behindMs: number): void {
    const now = performance.now();
    const rival = this.#rival;
    if (rival && now - rival.answeredAt >= HEAD_START_MS) {
      this.#rival = undefined;
      if (rival.news - (now - behindMs) >= STALE_MS) {
        this.#link.at = rival.at;
        return this.#link.hangUp({ code: "behind", message: "moving to a fresher node" });
      }
    }
    this.#behindMs = behindMs;
    this.#beatAt = now;
    if (!this.#timer) this.#planProbe();
  }

  reset(): void {
    clearTimeout(this.#timer);
    this.#timer = this.#rival = undefined;
    this.#behindMs = 0;
  }

  #planProbe(): void {
    this.#timer = this.behindMs > STALE_MS ? setTimeout(() => void this.#probe(), between(1000, 5000)) : undefined;
  }

  /** Asks another address, or the only one, which may be a load balancer. */
  async #probe(): Promise<void> {
    this.#planProbe();
    if (!this.#timer) return;
    const { urls, at: own } = this.#link;
    const at = (own + 1 + Math.floor(between(0, urls.length - 1))) % urls.length;
    const answer = await this.#link.ask(at);
    const now = performance.now();
    if (answer && this.#timer) this.#rival ??= { at, answeredAt: now, news: now - answer.behind_ms };
  }
}
