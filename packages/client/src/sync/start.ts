/** What a session is given by the tab that leads. */
import type { Status } from "../api.ts";
import type { Schema } from "../query/schema.ts";
import type { Replica } from "../replica/replica.ts";
import type { GroupState } from "../storage/storage.ts";
import type { ShownRows } from "./compaction.ts";
import type { Means } from "./fallback.ts";
import type { StoredWrites } from "./outbox.ts";
import type { TokenSource } from "./token.ts";

export type Connection = Pick<Status, "connection" | "error" | "behindMs" | "progress">;

export interface SessionConfig extends Means {
  readonly urls: readonly string[];
  readonly user: string;
  readonly token: TokenSource;
  readonly schema: Schema;
  /** Set by `prefetch`, whose client reads its answers and ends. */
  readonly once?: boolean | undefined;
}

export interface SessionStart {
  readonly state: GroupState;
  /** Unset if there are no rows to trust. */
  readonly replica: Replica | undefined;
  readonly queries: readonly string[];
  readonly writes: StoredWrites;
  readonly offline: boolean;
  /** The first few lists that the tab shows, unless those are not just stored rows. */
  shown(): ShownRows | undefined;
  /** The storage is a browser's, which may delete it once the disk is full. */
  readonly evictable: boolean;
  /** There is something for `take`. */
  wake(): void;
  report(connection: Connection): void;
  /** Takes what the session does not read itself, which is presence. */
  toSeats(message: object): void;
}
