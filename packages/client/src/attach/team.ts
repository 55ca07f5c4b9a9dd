/**
 * The tabs that share a device's files. One of those that can upload does, and tells the others how far it is. Nothing
 * that they say must arrive: files and writes go through storage. A tab that shares its storage with no other is a team
 * by itself.
 */
import { onSleep } from "../sleep.ts";
import type { Group } from "../tabs/group.ts";
import type { Progress } from "./uploader.ts";

/** Other tabs hear of progress at most this often. */
const PROGRESS_GAP_MS = 100;

type TeamMessage =
  | { readonly type: "ask" }
  | { readonly type: "retry"; readonly key: string }
  | { readonly type: "progress"; readonly progress: Progress };

export interface TeamHost {
  /** The turn or the progress has changed. */
  changed(): void;
  /** Some tab wants a file to be tried now. */
  retry(key: string): void;
}

export function newTeam({ config, home, lead }: Group, host: TeamHost) {
  const channel = config.driver?.sharedByTabs ? new BroadcastChannel(`${config.name} attachments`) : undefined;
  const shared = () => !!channel && home.where !== "memory";
  /** This tab's one request for the turn. Aborting it ends the wait, or gives up the lock. */
  let claim: AbortController | undefined;
  let posting: ReturnType<typeof setTimeout> | undefined;
  let [uploads, led, asleep, left] = [false, false, false, false];

  const post = (message: TeamMessage) => void (left || channel?.postMessage(message));

  function postProgress(): void {
    if (!uploads) return;
    posting ??= setTimeout(() => {
      posting = undefined;
      if (uploads) post({ type: "progress", progress: team.progress });
    }, PROGRESS_GAP_MS);
  }

  function resign(): void {
    claim?.abort();
    [claim, uploads] = [undefined, false];
    host.changed();
  }

  function contend(steal: boolean): void {
    claim?.abort();
    const { signal } = (claim = new AbortController());
    function hold() {
      if (signal.aborted) return undefined;
      uploads = true;
      host.changed();
      return new Promise((resolve) => signal.addEventListener("abort", resolve));
    }
    navigator.locks
      .request(`${config.name} uploader`, steal ? { steal } : { signal }, hold)
      .catch((error) => !signal.aborted && error?.name === "AbortError" && resign());
  }

  function hear(message: TeamMessage): void {
    if (message.type === "ask") postProgress();
    else if (message.type === "retry") host.retry(message.key);
    else if (shared() && !uploads) team.progress = message.progress;
    host.changed();
  }

  const stop = channel && onSleep((sleeps) => ((asleep = sleeps), resign()));
  const team = {
    progress: {} as Progress,

    /**
     * Whether this tab is to upload. If not, it waits for the turn, or takes it from a former leader that may have
     * stopped.
     */
    hasTurn(): boolean {
      if (!shared()) return (claim && resign(), true);
      const steal = lead.leading && !led && !uploads;
      led = lead.leading;
      if ((steal || !claim) && !asleep && !left) contend(steal);
      return uploads;
    },

    /** Goes behind the other tabs. */
    passTurn: () => void (claim && resign()),

    tellProgress(progress: Progress): void {
      team.progress = progress;
      postProgress();
      host.changed();
    },

    retry(key: string): void {
      post({ type: "retry", key });
      host.retry(key);
    },

    leave(): void {
      left = true;
      resign();
      stop?.();
      clearTimeout(posting);
      channel?.close();
    },
  };
  if (channel) channel.onmessage = ({ data }) => hear(data);
  post({ type: "ask" });
  return team;
}
