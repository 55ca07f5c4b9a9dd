/**
 * A library's transaction only joins the mutator's, so Postgres would keep its `SET LOCAL` until the mutator ends. A role or a
 * tenant that was meant for a few statements would then hold for all the later ones. This gives such settings back.
 */
import type { Command } from "./script.ts";
import type { Session } from "./session.ts";

const setLocal = /^set local (time zone|session authorization|[^ ]+(?: \. [^ ]+)*)/;
const setConfig = /set_config\s*\(\s*(?:'([^']+)'|\$(\d+))(?:(?!set_config)[^])*?,\s*true\s*\)/gi;

const aliases = new Map([
  ["time zone", "timezone"],
  ["session authorization", "session_authorization"],
  ["schema", "search_path"],
]);

/** The settings that a statement's text changes for its transaction. What a function sets cannot be seen. */
function localNames({ text, words }: Command, values: unknown[]): string[] {
  const name = setLocal.exec(words)?.[1];
  if (name) return [aliases.get(name) ?? name.replaceAll(" ", "")];
  return Array.from(text.matchAll(setConfig), ([, literal, number]) => literal ?? String(values[Number(number) - 1]));
}

export class LocalSettings {
  readonly #session: Session;
  /** What each setting was before a library's transaction first changed it. */
  readonly #before = new Map<string, unknown>();

  constructor(session: Session) {
    this.#session = session;
  }

  /** To be called before each statement of a library's transaction. */
  async note(command: Command, values: unknown[] = []): Promise<void> {
    for (const name of localNames(command, values)) {
      if (this.#before.has(name)) continue;
      const { rows } = await this.#session.query("SELECT pg_catalog.current_setting($1, true) AS value", [name]);
      this.#before.set(name, rows[0]!.value);
    }
  }

  /** Goes backwards, since a role that was taken later may not be allowed to change an earlier setting. */
  async restore(): Promise<void> {
    const settings = [...this.#before].reverse();
    this.#before.clear();
    for (const setting of settings) {
      await this.#session.query(
        "SELECT pg_catalog.set_config($1, $2, true) WHERE pg_catalog.current_setting($1, true) IS DISTINCT FROM $2",
        setting,
      );
    }
  }
}
