/** The interface behind which a client keeps its data. IndexedDB and SQLite implement it, and an app may do so too. */

/** `meta` has a few records under names, and others under numbers, such as the parts of attachments. `log` has changes to rows and `writes` has writes, under rising numbers from 1 to 2^53 - 1. */
export type StoreName = "meta" | "log" | "writes";

export interface StorageDriver {
  /**
   * Whether several tabs may have one database open. They then elect a leader with Web Locks and talk over a
   * BroadcastChannel, so this is for browsers. Otherwise the client takes the database to be its own.
   */
  readonly sharedByTabs: boolean;
  /**
   * Tells this file from all others, however many drivers an app makes for it. Without it, a new client waits for its
   * user's closing clients on any driver, and in Node a logout ends only the clients of the same driver object.
   */
  location?(): Promise<string>;
  /**
   * Opens a database, or makes it. There is one for each `app`, `user` and `name`, and those of one app and user are that
   * user's store. If another tab or process wipes it later, close it and call `wiped`.
   */
  open(name: string, wiped: () => void): Promise<StorageDatabase>;
  /** Deletes the whole store that has this database, at a logout. The clients of this page or process have closed it. */
  wipe(name: string): Promise<void>;
  /**
   * Runs `work` in a reading transaction on each other database that `wipe(name)` would delete, so that a logout can spare
   * unsaved writes. It must make no database, and keep no client from opening one.
   */
  readOthers?(name: string, work: (tx: StorageTransaction) => Promise<void>): Promise<void>;
  /**
   * A note, kept apart from the database, of whether writes are queued in it. A client that cannot read the database
   * rejects its own writes while there are, since those would later undo them. Without a note it must assume so.
   */
  readonly queueNote?: {
    /**
     * A client calls this as `tentative` before it stores a write, and again if that fails. If tabs share the note, ignore
     * such calls while the last call that was not tentative said `queued`.
     */
    set(name: string, queued: boolean, tentative?: boolean): void;
    /** `error` is why the database could not be read, if it could not at the start. Gives `undefined` if it cannot tell. */
    get(name: string, error: unknown): boolean | undefined;
  };
}

/** A `write` may be lost in a power cut, together with all later ones. A `durable write` has reached the disk. */
export type TransactionMode = "read" | "write" | "durable write";

export interface StorageDatabase {
  /**
   * Runs `work` in a serializable transaction, and resolves once that has committed. If `work` or any operation fails,
   * nothing is changed and it rejects: when the disk is full, with an error whose name is `QuotaExceededError`.
   * Unless tabs share the database, the commit may stand after any other error, as in SQLite when its last sync fails.
   * `work` waits for nothing but the transaction's own reads.
   */
  transaction<T>(mode: TransactionMode, work: (tx: StorageTransaction) => T | Promise<T>): Promise<T>;
  close(): void;
}

/**
 * Operations take effect in the order in which they are called, whether or not anything waits for them. Values are
 * JSON, and their strings may hold any character, NUL included. The client checks what it reads, so a value that
 * cannot be read may be given as `null`.
 */
export interface StorageTransaction {
  /** Set it if a key of `log` may be any positive number. The client then stores rows in short records. */
  readonly fractionalKeys?: boolean;
  /** Set it if a value may also be a `Uint8Array`. The client otherwise stores attachments in base64. */
  readonly binaryValues?: boolean;
  /** Gives `undefined` if there is no such record. */
  get(store: StoreName, key: string): Promise<unknown>;
  /** Gives the records with `after < key <= upTo`, in the order of their keys. */
  range(store: StoreName, after: number, upTo: number): Promise<(readonly [key: number, value: unknown])[]>;
  put(store: StoreName, key: string | number, value: unknown): void;
  /** Deletes the records with `after < key <= upTo`. */
  delete(store: StoreName, after: number, upTo: number): void;
}
