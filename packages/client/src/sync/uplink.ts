/**
 * What a client sends on one connection, and whether that arrives: see "Parts from the client" in protocol/README.md.
 *
 * A long message goes in parts, of which only a short time's worth are unanswered, so a fresh token never waits long behind
 * it. The node confirms each part, and each `ask`, which shows that the messages before it have come.
 */
import { DEAF_PATIENCES, FIRST_WINDOW, PART_BYTES, QUEUED_MS, WHOLE_LENGTH } from "./limits.ts";
import { LAST_PART, OF_TEXT, PART, joined } from "./wire.ts";

interface Owner {
  readonly beatMs: number;
  readonly patienceMs: number;
  send(frame: string | Uint8Array<ArrayBuffer>): void;
}

interface Events {
  /** The client still waits for what one of its messages should bring. */
  awaits(): boolean;
  /** The node has long given no sign that anything reaches it. This is repeated while that lasts. */
  unheard(): void;
}

export type Uplink = ReturnType<typeof newUplink>;

/** A node of an earlier release takes no parts. */
export function newUplink(takesParts: boolean, owner: Owner, events: Events) {
  /** Messages in their order. A long one that has begun is what remains of its bytes. */
  const waiting: (string | Uint8Array)[] = [];
  /** When each unanswered part was sent. */
  const sentAt: number[] = [];
  let answered = 0;
  let window = FIRST_WINDOW;
  /** The least since a part last had the link to itself, since a round trip can rise for good. */
  let roundTripMs = Infinity;
  /** A message has been sent since the last part. */
  let unasked = false;
  let unaskedLength = 0;
  let timer: ReturnType<typeof setTimeout> | undefined;

  const mustAsk = () => unasked && (answered === 0 || events.awaits());

  function wait(): void {
    clearTimeout(timer);
    timer = undefined;
    if (sentAt.length > 0) timer = setTimeout(overdue, DEAF_PATIENCES * owner.patienceMs);
    else if (unasked) timer = setTimeout(() => (mustAsk() ? ask() : ((unasked = false), wait())), owner.beatMs);
  }

  function overdue(): void {
    wait();
    uplink.overdue++;
    events.unheard();
  }

  /** Sends a frame that the node answers. */
  function sendCounted(frame: string | Uint8Array<ArrayBuffer>): void {
    [unasked, unaskedLength] = [false, 0];
    if (sentAt.push(performance.now()) === 1) {
      roundTripMs = Infinity;
      wait();
    }
    owner.send(frame);
  }

  const ask = () => sendCounted('{"type":"ask"}');
  const sendPart = (bytes: Uint8Array, last: boolean) =>
    sendCounted(joined([Uint8Array.of(PART, last ? LAST_PART | OF_TEXT : OF_TEXT), bytes]));

  function pump(): void {
    for (let next; (next = waiting[0]) !== undefined;) {
      if (typeof next === "string") {
        if (takesParts && next.length > WHOLE_LENGTH) waiting[0] = new TextEncoder().encode(next);
        else uplink.sendAhead(waiting.shift() as string);
      } else if (sentAt.length < window) {
        waiting[0] = next.subarray(PART_BYTES);
        if (next.length <= PART_BYTES) waiting.shift();
        sendPart(next.subarray(0, PART_BYTES), next.length <= PART_BYTES);
      } else return;
    }
  }

  const uplink = {
    /** How often `unheard` has been called since anything showed that the path is only slow. */
    overdue: 0,

    /** All that matters of what was sent is known to have arrived. */
    get clear(): boolean {
      return sentAt.length === 0 && !mustAsk();
    },

    /** A long message is on its way, which another connection would have to begin anew. */
    get midway(): boolean {
      return waiting.length > 0;
    },

    send(message: string): void {
      waiting.push(message);
      pump();
    },

    /** Sends a short message, which passes those that wait. */
    sendAhead(message: string): void {
      owner.send(message);
      unasked = takesParts;
      // One question behind a long queue would be late on a slow link.
      if (takesParts && (unaskedLength += message.length) > WHOLE_LENGTH) ask();
      if (timer === undefined) wait();
    },

    /** Sends what the node has asked for. It may then read nothing more until its first patch, so the question goes first. */
    answer(message: string): void {
      if (takesParts) ask();
      if (takesParts && message.length > WHOLE_LENGTH) uplink.send(message);
      else owner.send(message);
    },

    /** The node has had so many parts. It repeats that while it is busy with earlier messages. */
    got(parts = 0): void {
      for (; answered < parts && sentAt.length > 0; answered++) {
        const ms = performance.now() - sentAt.shift()!;
        roundTripMs = Math.min(roundTripMs, ms);
        if (ms > roundTripMs + QUEUED_MS) window = Math.max(window - 0.5, 1);
        else if (uplink.midway) window++;
      }
      uplink.excuse();
      pump();
    },

    /** The answer may be behind something long that is coming from the node. */
    excuse(): void {
      uplink.overdue = 0;
      wait();
    },

    stop: () => clearTimeout(timer),
  };
  return uplink;
}
