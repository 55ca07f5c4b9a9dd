/** One tab's attachments, from their first use to the client's end. It joins the store, the copier and the uploader. */
import type { Problem } from "../api.ts";
import { isUnsent, lost, renewed, type StoredFile } from "../storage/files.ts";
import { RETRY_MS } from "../storage/home.ts";
import type { Group } from "../tabs/group.ts";
import { keysIn } from "../write/files.ts";
import { newCopier } from "./copier.ts";
import { newStore } from "./store.ts";
import { newTeam } from "./team.ts";
import type { Upload } from "./upload.ts";
import { newUploader, type Uploader } from "./uploader.ts";

/** The list remembers so many files that were never uploaded and that no write names, and rejects a write that does. */
const FAILED_KEPT = 100;

const cancelled: Problem = { code: "cancelled", message: "its attachment was cancelled" };

const found = new WeakMap<object, readonly string[]>();

/** The keys that some writes may have. A long queue is asked often, so each write's are kept. */
export function keysOf(writes: readonly { readonly json: string | undefined }[]): Set<string> {
  for (const write of writes) if (!found.has(write)) found.set(write, keysIn(write.json));
  return new Set(writes.flatMap((write) => found.get(write)!));
}

export type Desk = ReturnType<typeof openDesk>;

export interface DeskHost {
  /** What the app is to see may have changed. This is called before any listener of the same change. */
  outdated(): void;
  /** It is time to show that. */
  changed(): void;
}

export function openDesk(group: Group, { outdated, changed }: DeskHost) {
  const { screen, home } = group;
  const { files } = screen;
  const store = newStore(group);
  const copier = newCopier(group, store);
  const team = newTeam(group, { changed: updateSoon, retry: (key) => uploader?.retryNow(key) });
  let uploader: Uploader | undefined;
  let storing: ReturnType<typeof setTimeout> | undefined;
  let [due, sweeping, wasOnline] = [false, false, false];

  const named = () => keysOf([...screen.pending, ...screen.kept.all()]);

  /** The files that the queue waits for, in its order. */
  function wanted(): StoredFile[] {
    const awaited = screen.pending.flatMap(({ number, body }) => (number && body.files ? files.awaitedBy(body) : []));
    return [...new Set(awaited)].filter(({ state }) => state === "waiting");
  }

  function updateSoon(): void {
    outdated();
    if (!due) queueMicrotask(() => void screen.idle(update));
    due = true;
  }

  /** A try begins only while the client is online, when the network works and the token is fresh. */
  function update(): void {
    due = false;
    const { connection } = screen.status.current;
    const uploads = uploader && team.hasTurn() && !group.ended && connection !== "offline";
    const any = files.list.files.length > 0;
    copier.update();
    uploader?.update(uploads && any ? wanted() : [], connection === "online");
    if (connection === "online" && !wasOnline) uploader?.retryNow();
    wasOnline = connection === "online";
    if (any && !group.ended) void sweep();
    if (files.assumptions() && !group.ended) storing ??= setTimeout(storeAssumptions, RETRY_MS);
    changed();
  }

  async function storeAssumptions(): Promise<void> {
    const edit = files.assumptions();
    if (edit) await store.change(edit, false).catch(() => {});
    storing = undefined;
    updateSoon();
  }

  /** Deletes the files that no write names. A write that this tab has yet to see would have raised the revision. */
  async function sweep(): Promise<void> {
    const seen = files.list;
    const current = home.where === "memory" || (home.where === "device" && files.revisionWithQueue === seen.revision);
    if (sweeping || !current) return;
    const keys = named();
    const spare = seen.files.filter(({ key }) => !keys.has(key));
    if (spare.every(({ state, at, wasUploaded }) => state === "failed" && at === undefined && !wasUploaded)) return;
    const failed = spare.filter(({ state, wasUploaded }) => state !== "uploaded" && !wasUploaded).slice(-FAILED_KEPT);
    sweeping = true;
    await store
      .change((all, { revision }) => {
        if (revision !== seen.revision) return;
        for (const { key } of spare) all.delete(key);
        for (const file of failed) all.set(file.key, file.code === cancelled.code ? file : lost(file));
      })
      .catch(() => {}); // the next change tries again
    sweeping = false;
    if (files.list !== seen) updateSoon();
  }

  const stopWatching = screen.status.subscribe(updateSoon);
  files.handler = {
    object: copier.object,
    changed: updateSoon,
    async close() {
      stopWatching();
      clearTimeout(storing);
      update();
      await copier.close();
      team.leave();
    },
  };
  updateSoon();

  return {
    store,
    copier,
    team,
    named,
    canUpload: () => !!uploader,

    startUploads(upload: (upload: Upload) => Promise<unknown>): void {
      uploader = newUploader(group, store, { upload, progressed: team.tellProgress, stalled: team.passTurn });
      updateSoon();
    },

    /** A file that has failed waits again, unless it has no bytes. */
    async retry(key: string): Promise<void> {
      await store.change((all) => {
        const file = all.get(key);
        if (file?.state === "failed" && file.at !== undefined) all.set(key, renewed(file, "waiting"));
      });
      team.retry(key);
    },

    async cancel(key: string): Promise<void> {
      copier.cancelDraft(key, cancelled);
      updateSoon();
      await store.change((all) => {
        const file = all.get(key);
        if (file && (isUnsent(file) || file.state === "failed")) all.set(key, lost(file, cancelled));
      });
    },
  };
}
