/**
 * The tabs that share a device's shelf. One of them uploads, and tells the others how far it is. Nothing that they say must
 * arrive: files and writes go through the store. A client that shares its store with no other is a team by itself.
 */
import { onSleep } from "../sleep.ts";
import type { Progress } from "./uploader.ts";

export type TeamMessage =
  | { readonly type: "changed" | "ask" }
  | { readonly type: "retry"; readonly key: string }
  | { readonly type: "progress"; readonly progress: Progress };

export interface Team {
  /** It is this tab's turn to upload. */
  readonly uploads: boolean;
  post(message: TeamMessage): void;
  /** Waits for the turn behind the other tabs, or takes it from one that may have stopped. */
  contend(steal: boolean): void;
  /** Runs work that leaves no file `copying`, unless the tab dies. */
  copying(work: () => Promise<void>): Promise<void>;
  /** Runs `work` unless a tab is copying, and holds up any that would. */
  ifNobodyCopies(work: () => Promise<void>): Promise<void>;
  leave(): void;
}

export function alone(): Team {
  let turn = Promise.resolve();
  const inTurn = (work: () => Promise<void>) => (turn = turn.then(work));
  return { uploads: true, post() {}, contend() {}, copying: inTurn, ifNobodyCopies: inTurn, leave() {} };
}

/** `turned` is called when `uploads` has changed. */
export function joinTeam(name: string, heard: (message: TeamMessage) => void, turned: () => void): Team {
  const channel = new BroadcastChannel(`${name} attachments`);
  channel.onmessage = ({ data }) => heard(data);
  const copyLock = `${name} copying`;
  let claim = new AbortController();
  let [asleep, left] = [false, false];

  function setUploads(uploads: boolean): void {
    if (team.uploads === uploads) return;
    team.uploads = uploads;
    turned();
  }

  function contend(steal: boolean): void {
    if (steal && team.uploads) return;
    claim.abort();
    setUploads(false);
    if (asleep || left) return;
    const { signal } = (claim = new AbortController());
    function hold() {
      if (signal.aborted) return undefined;
      setUploads(true);
      return new Promise((resolve) => signal.addEventListener("abort", resolve));
    }
    navigator.locks
      .request(`${name} uploader`, steal ? { steal } : { signal }, hold)
      .catch((error) => !signal.aborted && error?.name === "AbortError" && contend(false));
  }

  const stop = onSleep((sleeps) => {
    asleep = sleeps;
    contend(false);
  });
  const team = {
    uploads: false,
    post: (message: TeamMessage) => void (left || channel.postMessage(message)),
    contend,
    copying: async (work: () => Promise<void>) => navigator.locks.request(copyLock, { mode: "shared" }, work),
    ifNobodyCopies: async (work: () => Promise<void>) =>
      navigator.locks.request(copyLock, { ifAvailable: true }, async (lock) => void (lock && (await work()))),
    leave(): void {
      left = true;
      contend(false);
      stop();
      channel.close();
    },
  };
  contend(false);
  team.post({ type: "ask" });
  return team;
}
