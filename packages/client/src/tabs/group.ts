/**
 * One tab's part in its group, from its start to its end. It joins the screen, the tab's `Home` and its `Lead`, and runs
 * the single loop in which they trade with storage.
 */
import type { Problem } from "../api.ts";
import { throwLater } from "../live.ts";
import { Run } from "../write/run.ts";
import type { App } from "../view/app.ts";
import { Screen, type PendingWrite } from "../view/screen.ts";
import type { StorageDriver } from "../storage/driver.ts";
import { Home } from "../storage/home.ts";
import type { SessionConfig } from "../sync/session.ts";
import { Lead } from "./lead.ts";
import { SIGN_OUT_MS, loggedOut, logoutChannel } from "./logout.ts";
import { Trader, failedStatus } from "./trade.ts";

export interface GroupConfig extends App, SessionConfig {
  /** Of the database and the locks. */
  readonly name: string;
  /** Unset for a group in memory. */
  readonly driver: StorageDriver | undefined;
}

export class Group {
  readonly screen: Screen;
  readonly loaded: Promise<void>;
  /** Why the client has ended. */
  ended: Problem | undefined;
  readonly #config: GroupConfig;
  readonly #run = new Run();
  readonly #home: Home;
  readonly #lead: Lead;
  readonly #trader: Trader;
  /** Another tab may have stored something. */
  #hinted = false;
  #wanted = false;
  #loop: Promise<void> | undefined;
  #closing: Promise<void> | undefined;
  #replaceableAt = Infinity;
  readonly #logouts: BroadcastChannel | undefined;
  readonly #retryNow = () => this.#lead.session?.retryNow();

  constructor(config: GroupConfig) {
    this.#config = config;
    this.#home = new Home(config.name, config.driver);
    this.#lead = new Lead(config, this.#run.tab, this);
    this.screen = new Screen(config, this.#run.tab, () => this.#lead.announceInterests());
    this.#trader = new Trader(config, this, this.#home, this.#lead);
    globalThis.addEventListener?.("online", this.#retryNow);
    this.#logouts = logoutChannel(config.name);
    this.#logouts?.addEventListener("message", () => void this.close(loggedOut));
    this.loaded = this.#open()
      .then(() => this.#trade())
      .then(() => this.screen.whenIdle(() => {})); // stored mutators are shown only once they have run again
    this.#loop = this.loaded.then(() => this.#work());
  }

  get leading(): boolean {
    return this.#lead.leading;
  }

  /** It has ended, and a new client of its user would not undo a logout that is still under way. */
  get replaceable(): boolean {
    return performance.now() >= this.#replaceableAt;
  }

  /** A name that no other write of the user has. Only a write that is stored needs one. */
  nameWrite(): string | undefined {
    return this.#config.driver && this.#run.name();
  }

  write(write: PendingWrite): void {
    this.screen.add(write);
    this.wake();
  }

  setOffline(offline: boolean): void {
    this.#lead.setOffline(offline);
  }

  refreshToken(): void {
    this.#lead.refreshToken();
  }

  /** Has the loop trade with storage. With `look`, another tab may have stored something. */
  wake(look = false): void {
    this.#hinted ||= look;
    this.#wanted = true;
    this.#loop ??= Promise.resolve().then(() => this.#work());
  }

  /** Writes that were made are stored first. */
  close(reason: Problem): Promise<void> {
    return (this.#closing ??= this.#close(reason));
  }

  async logout(): Promise<void> {
    const { name, driver } = this.#config;
    const [closed, others] = [this.close(loggedOut), logoutChannel(name)];
    others?.postMessage(0);
    others?.close();
    await closed;
    await driver?.wipe(name);
    this.#replaceableAt = 0;
  }

  async #close(reason: Problem): Promise<void> {
    const { screen } = this;
    this.ended = reason;
    globalThis.removeEventListener?.("online", this.#retryNow);
    this.#logouts?.close();
    this.#lead.stop();
    if (reason === loggedOut) this.#home.logOut();
    this.wake(); // for the writes that storage has refused so far
    await this.#loop;
    this.#trader.stop();
    await this.#home.tidy(false, screen.heard, screen.missed);
    await this.#home.close();
    this.#lead.leave();
    await screen.whenIdle(() => screen.end(reason, reason === loggedOut));
    this.#replaceableAt = reason === loggedOut ? performance.now() + SIGN_OUT_MS : 0;
  }

  async #open(): Promise<void> {
    const { name, driver } = this.#config;
    const shared = driver?.sharedByTabs;
    if (!shared) this.#lead.leave();
    if (!driver) return;
    const lockless = shared && !globalThis.navigator?.locks;
    try {
      if (lockless) throw new Error("Web Locks are missing; they need HTTPS or localhost");
      await this.#home.open(() => void this.close(loggedOut));
      if (shared) await this.#lead.join(name);
    } catch (error) {
      this.screen.status.set(failedStatus(error));
      this.#lead.leave();
      if (!lockless) await this.#home.neverRead(error);
    }
  }

  async #work(): Promise<void> {
    while (this.#wanted) await this.#trade();
    this.#loop = undefined;
  }

  #trade(): Promise<void> {
    const look = this.#hinted;
    this.#wanted = this.#hinted = false;
    return this.#trader.trade(look).catch(throwLater);
  }
}
