/**
 * One tab's part in its group, from its start to its end. It joins the screen, the tab's `Home` and its `Lead`, and runs
 * the single loop in which they trade with storage.
 */
import type { Problem } from "../api.ts";
import { newLaunch } from "../write/launch.ts";
import { Screen } from "../view/screen.ts";
import type { App } from "../view/app.ts";
import { throwLater } from "../live.ts";
import type { StorageDriver } from "../storage/driver.ts";
import { newLead, type Lead } from "./lead.ts";
import type { SessionConfig } from "../sync/start.ts";
import { loggedOut, logOut, onLogout, showUnsaved } from "./logout.ts";
import { postOnce } from "./tabs.ts";
import { failedStatus, newTrader } from "./trade.ts";
import { awaitTurn, passTurn, tenantOf } from "./turn.ts";
import { newHome, type Home } from "../storage/home.ts";
import type { StoredPreview } from "../storage/records.ts";

export interface GroupConfig extends App, SessionConfig {
  readonly database: string;
  /** Of the tabs' locks and channel. */
  readonly name: string;
  /** Unset for a group in memory. */
  readonly driver: StorageDriver | undefined;
}

export interface Group {
  readonly config: GroupConfig;
  readonly screen: Screen;
  readonly home: Home;
  readonly lead: Lead;
  readonly loaded: Promise<void>;
  /** Why the client has ended. */
  ended?: Problem;
  /** A name that no other write of the user has. Only a write that is stored needs one. */
  nextName(): string | undefined;
  /** Has the loop trade with storage. With `look`, another tab may have stored something. */
  wake(look?: boolean): void;
  /** Deletes a kept write from the device, and tells the other tabs. */
  discard(number: number): Promise<void>;
  /** Writes that were made are stored first. */
  close(reason: Problem): Promise<void>;
  logout(options?: { readonly discard?: boolean }): Promise<void>;
}

/** By a client's `close` and its `status`, which an app's wrapper passes on. */
export const groups = new WeakMap<object, Group>();

export function joinGroup(config: GroupConfig): Group {
  const { database, name, driver } = config;
  const launch = newLaunch();
  const dropped = () => driver!.sharedByTabs && postOnce(name, { type: "dropped" });
  const screen: Screen = new Screen(config, launch.tab, () => lead.setInterests());
  const home = newHome(database, driver, (commit) => lead.announce(commit), dropped, screen.marks);
  const lead = newLead(config, launch.tab, { screen, wake, loaded: () => loaded });
  const trader = newTrader(config, screen, home, lead, wake);
  const tenant = tenantOf(database, driver);
  const hasUnsaved = () => screen.kept.held > 0 || screen.pending.some(({ body }) => !body.barrier);
  const stopHearing = onLogout(tenant, hearLogout, hasUnsaved);
  const stopShowing = showUnsaved(database, screen, hasUnsaved);
  /** Another tab may have stored something. */
  let hinted = false;
  let wanted = false;
  let closing: Promise<void> | undefined;
  /** Waits for the close, but not for ever. */
  let awaitClose: (() => Promise<void>) | undefined;

  const retryNow = () => lead.session?.retryNow();
  const turn = driver && awaitTurn(tenant);

  function close(reason: Problem): Promise<void> {
    if (closing) return closing;
    closing = end(reason);
    if (driver) awaitClose = passTurn(tenant, turn, closing, home.evict);
    return closing;
  }

  /** The wipe of a shared database closes it by itself, so it need not wait for a close that had begun, and may hang. */
  function hearLogout(): Promise<void> | undefined {
    const begun = closing;
    home.logout();
    void close(loggedOut);
    return begun && driver?.sharedByTabs ? undefined : (awaitClose?.() ?? closing);
  }

  function wake(look = false): void {
    hinted ||= look;
    wanted = true;
    loop ??= Promise.resolve().then(work);
  }

  async function work(): Promise<void> {
    while (wanted) await trade();
    loop = undefined;
  }

  function trade(): Promise<void> {
    const look = hinted;
    wanted = hinted = false;
    return trader.trade(look).catch(throwLater);
  }

  /** A preview answers few queries, so it would take a pending write off the others. */
  function showPreview(stored: StoredPreview | undefined): void {
    if (stored && !lead.stopped && !screen.pending[0]) screen.preview(...stored);
  }

  async function open(): Promise<void> {
    const shared = driver?.sharedByTabs;
    if (!shared) lead.leave();
    if (!driver) return;
    const lockless = shared && !globalThis.navigator?.locks;
    try {
      if (lockless) throw new Error("Web Locks are missing; they need HTTPS or localhost");
      if (turn) await turn;
      if (lead.stopped && !screen.pending[0]) return; // it closed as it waited, and would only hold up the next
      await home.open(config.schema, hearLogout);
      if (home.where !== "device") return;
      await Promise.all([
        home
          .preview()
          .then(showPreview)
          .catch(() => {}),
        shared && lead.join(name),
      ]);
    } catch (error) {
      screen.status.set(failedStatus(error));
      lead.leave();
      if (!lockless) await home.neverRead(error);
    }
  }

  async function end(reason: Problem): Promise<void> {
    group.ended = reason;
    globalThis.removeEventListener?.("online", retryNow);
    globalThis.removeEventListener?.("visibilitychange", lead.inView);
    lead.stop();
    if (reason === loggedOut) home.logout();
    wake(); // for the writes that storage has refused so far
    await loop;
    await screen.files.handler?.close();
    trader.stop();
    await home.tidy(false, screen.heard, screen.missed);
    await home.close();
    stopHearing();
    stopShowing();
    lead.leave();
    await screen.idle(() => screen.end(reason, reason === loggedOut));
  }

  async function logout({ discard = false } = {}): Promise<void> {
    await logOut(tenant, discard, hearLogout);
  }

  globalThis.addEventListener?.("online", retryNow);
  globalThis.addEventListener?.("visibilitychange", lead.inView);
  const loaded: Promise<void> = open()
    .then(trade)
    .then(() => screen.idle(() => {})); // stored mutators are shown only once they have run again
  let loop: Promise<void> | undefined = loaded.then(work);
  const group: Group = {
    config,
    screen,
    home,
    lead,
    loaded,
    wake,
    close,
    logout,
    async discard(number) {
      await home.discard(number);
      lead.stored("writes");
    },
    nextName: () => driver && launch.name(),
  };
  return group;
}
