/**
 * One tab's seat in one room. The leading tab only passes messages on, so any may be lost: while there is no socket, or
 * this tab is paused. A seat notices that by a gap in the room's steps or by silence, and then enters again.
 */
import type { Live, Problem } from "../api.ts";
import { callEach, listen } from "../live.ts";
import { fromText } from "../replica/bytes.ts";
import { onSleep } from "../sleep.ts";
import type { Group } from "./group.ts";

/** Another tab or client that is in the room. */
export interface Member<State> {
  /** The same for as long as it stays, also on another node. */
  readonly id: string;
  /** The `sub` of its token, which the node has checked. */
  readonly user: string;
  /** Nobody has checked this, so treat it like any user's input. */
  readonly state: Partial<State>;
}

export interface Presence<State> {
  /** In the order in which this tab first saw them. There are none unless it is `inside`. */
  readonly others: readonly Member<State>[];
  /** It is `entering` also while the client is offline. One that is `refused` enters once the reason has passed. */
  readonly status: "entering" | "inside" | "refused";
  readonly reason?: Problem;
}

export interface Room<State> extends Live<Presence<State>> {
  /** Replaces the state that the others see. Call it as often as you like: only the latest is sent. */
  set(state: State): void;
  leave(): void;
}

type NodeMessage<State> =
  /** From the session, at the first patch of each socket. */
  | { type: "live"; presence?: boolean }
  | { type: "roll_call"; call: number }
  | { type: "entered"; id: string; room: string; member: string }
  | ({ type: "outside"; id: string } & Problem)
  | { type: "room"; room: string; step: number; all?: boolean; members?: Member<State>[]; left?: string[] };

const MAX_STATE_BYTES = 1024;
// States are at least this far apart, and further if they are long, so that they never hold up a write.
const STATE_GAP_MS = 25;
const STATE_BYTES_PER_MS = 8;
// A node calls the roll every 2 s.
const SILENCE_MS = 5000;

export const entering: Presence<never> = { others: [], status: "entering" };
const tooLarge = { code: "too_large", message: `a state or a key may have ${MAX_STATE_BYTES} bytes as JSON` };
const oldNode = { code: "unavailable", message: "this node is of a release without presence" };

/** The seat enters at the first `set`. */
export function takeSeat<State>(group: Group, row: { table: string; key: object }): Room<State> {
  const shown = newRoster<State>((reason) => group.config.report(`a room of ${row.table} was refused`, reason));
  const out = newSender(group, () => ({ ...row, others: shown.current.others.map(({ id }) => id).join(" ") }));
  let silence: ReturnType<typeof setTimeout> | undefined;
  let left = false;

  function awaitRollCall(): void {
    clearTimeout(silence);
    if (!left && !group.ended) silence = setTimeout(enterAgain, SILENCE_MS);
  }

  function enterAgain(): void {
    shown.stepOut(shown.current.reason);
    out.enter();
    awaitRollCall();
  }

  function hear(message: NodeMessage<State>): void {
    if (!out.state || ("id" in message && message.id !== out.id)) return;
    switch (message.type) {
      case "live":
        return message.presence ? out.enter() : shown.stepOut(oldNode);
      case "roll_call":
        awaitRollCall();
        return out.answer(message.call);
      case "entered":
        return shown.expect(message.room, message.member);
      case "outside":
        return message.code === "lapsed"
          ? enterAgain()
          : shown.stepOut({ code: message.code, message: message.message });
      case "room":
        if (!shown.take(message)) out.enter();
    }
  }

  function leave(): void {
    left = true;
    for (const stop of stops.splice(0)) stop();
    clearTimeout(silence);
    out.set("");
    shown.stepOut();
  }

  globalThis.addEventListener?.("pagehide", out.leave);
  const stops = [
    () => globalThis.removeEventListener?.("pagehide", out.leave),
    onSleep((asleep) => (asleep ? out.leave() : enterAgain())),
    listen(group.lead.seats, hear as (message: object) => void),
    group.screen.status.subscribe(({ connection }) => {
      if (group.ended) leave();
      else if (connection !== "online" && wasOnline && out.state) enterAgain();
      wasOnline = connection === "online";
    }),
  ];
  let wasOnline = group.screen.status.current.connection === "online";
  awaitRollCall();

  return {
    get current() {
      return shown.current;
    },
    subscribe: shown.subscribe,
    set(state) {
      const json = JSON.stringify(state);
      const fits = [json, JSON.stringify(row)].every((text) => fromText(text).length <= MAX_STATE_BYTES);
      if (left) return;
      out.set(fits ? json : "");
      if (!fits || shown.current.reason === tooLarge) shown.stepOut(fits ? undefined : tooLarge);
    },
    leave,
  };
}

/** What a seat tells the node. `entry` gives the fields that only an `enter` has. */
function newSender({ lead }: Group, entry: () => object) {
  const id = Math.random().toString(36).slice(2);
  let seq = 0;
  /** The node is thought to have the seat. */
  let known = false;
  let unsent = false;
  let pause: ReturnType<typeof setTimeout> | undefined;

  function flush(): void {
    if (pause || !unsent || !sender.state) return;
    const state: unknown = JSON.parse(sender.state);
    lead.forSeat({ type: known ? "here" : "enter", id, seq: ++seq, ...(!known && entry()), state });
    known = true;
    unsent = false;
    const gapMs = Math.max(STATE_GAP_MS, sender.state.length / STATE_BYTES_PER_MS);
    pause = setTimeout(() => ((pause = undefined), flush()), gapMs);
  }

  const sender = {
    id,
    /** As JSON, or empty while the seat is not to be in the room. */
    state: "",
    set(state: string): void {
      unsent ||= state !== sender.state;
      sender.state = state;
      if (state) flush();
      else sender.leave();
    },
    enter(): void {
      known = false;
      unsent = true;
      flush();
    },
    answer(call: number): void {
      if (known) lead.forSeat({ type: "here", id, call });
    },
    leave(): void {
      if (seq > 0) lead.forSeat({ type: "leave", id });
      known = unsent = false;
    },
  };
  return sender;
}

/** What a seat shows. `refused` is called for each new reason. */
function newRoster<State>(refused: (reason: Problem) => void) {
  const listeners = new Set<(value: Presence<State>) => void>();
  const others = new Map<string, Member<State>>();
  /** Set while the node has the seat inside. It has a step once the whole room has come. */
  let place: { room: string; member: string; step?: number } | undefined;

  function show(presence: Presence<State>): void {
    roster.current = presence;
    callEach(listeners, () => roster.current);
  }

  const roster = {
    current: entering as Presence<State>,
    subscribe: (listener: (value: Presence<State>) => void) => listen(listeners, listener),

    expect(room: string, member: string): void {
      place = { room, member };
    },

    /** Returns false if some news of the room was missed. */
    take({ room, step, all, members = [], left = [] }: NodeMessage<State> & { type: "room" }): boolean {
      if (room !== place?.room) return true;
      if (!all && step - 1 !== place.step) {
        place = undefined;
        return false;
      }
      place.step = step;
      const named = new Set(members.map(({ id }) => id));
      for (const id of all ? others.keys() : left) if (!named.has(id)) others.delete(id);
      for (const member of members) if (member.id !== place.member) others.set(member.id, member);
      named.delete(place.member);
      if (all || named.size + left.length > 0) show({ others: [...others.values()], status: "inside" });
      return true;
    },

    stepOut(reason?: Problem): void {
      place = undefined;
      others.clear();
      if (roster.current.status !== "inside" && roster.current.reason?.message === reason?.message) return;
      if (reason) refused(reason);
      show(reason ? { others: [], status: "refused", reason } : entering);
    },
  };
  return roster;
}
