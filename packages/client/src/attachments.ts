/**
 * Files that go with a write, such as a photo that is taken offline. This is a separate import so that an app without
 * attachments does not load their code.
 *
 *     const files = startAttachments(client, { upload });
 *     client.insert("photo", { job_id, file: files.add(blob) }); // is shown at once, and sent after the upload
 */
import { LevadaError, type Client, type Live } from "./api.ts";
import { openDesk, type Desk } from "./attach/desk.ts";
import { keysIn, newKey } from "./attach/keys.ts";
import { wantedKeys, type FileInfo } from "./attach/shelf.ts";
import type { Upload } from "./attach/upload.ts";
import { newUrls } from "./attach/urls.ts";
import type { Source } from "./binding.ts";
import { differ, liveRecord } from "./live.ts";
import { groups, type Group } from "./tabs/group.ts";

export type { FileInfo } from "./attach/shelf.ts";
export { UploadRefused, type Upload } from "./attach/upload.ts";

type AnyClient = Pick<Client, "status">;

/** A file that the device has. */
export interface Attachment extends FileInfo {
  /**
   * `draft`: no write names it yet, and only this page has it. `waiting`: for a connection, its turn or its next try.
   * `failed`: `upload` has thrown `UploadRefused`. `uploaded`: it stays until its write is saved or discarded.
   */
  readonly status: "draft" | "waiting" | "uploading" | "failed" | "uploaded";
  /** The bytes that have been uploaded, as far as `upload` tells. */
  readonly sent: number;
  /** Why the last try has failed. */
  readonly error: string | undefined;
  /** Shows the file in this page. After a reload or in another tab, it is undefined at first, while the file is read. */
  readonly url: string | undefined;
  /** Tries again now. It rejects with a `LevadaError` if the device's storage fails, and so does `cancel`. */
  retry(): Promise<void>;
  /** Deletes the file, and rejects the writes that wait for it with the code `cancelled`. It is too late once they are queued. */
  cancel(): Promise<void>;
}

/** `current` has the files of all the user's tabs, oldest first. */
export interface Attachments extends Live<readonly Attachment[]> {
  /** Returns the file's key. A write that has the key in any value is sent only after the upload. Do not modify the bytes. */
  add(file: Blob | Uint8Array, about?: { readonly name?: string; readonly type?: string }): string;
  /** Gives nothing once the device no longer has the file. Show it from your server then. */
  get(key: string | null | undefined): Attachment | undefined;
}

export interface AttachmentOptions {
  /** Stores a file under its key, and resolves once it is safe. It is called again if it throws, and may be after it has succeeded. */
  readonly upload: (upload: Upload) => Promise<unknown>;
}

type State = Omit<Attachment, "url" | "retry" | "cancel">;

const none: readonly Attachment[] = [];
/** By a client's `status`, which an app's wrapper passes on. */
const started = new WeakMap<object, Attachments>();

function statesOf({ screen }: Group, desk: Desk): Map<string, State> {
  const states = new Map<string, State>();
  for (const { store, progress } of desk.places()) {
    const wanted = wantedKeys(store.shelf);
    for (const { key, name, type, size, state, error } of store.shelf.files) {
      // A failed file whose write is kept is retried or discarded with that write.
      if (state === "copying" || (state === "failed" && !wanted.has(key))) continue;
      const now = state === "waiting" ? progress[key] : undefined;
      const status = now?.sent === undefined ? state : "uploading";
      const sent = state === "uploaded" ? size : (now?.sent ?? 0);
      states.set(key, { key, name, type, size, status, sent, error: error ?? now?.error });
    }
  }
  const named = new Set(desk.drafts.size > 0 ? screen.pending.flatMap(keysIn) : []);
  for (const { key, name, type, size } of desk.drafts.values()) {
    const status = named.has(key) ? "waiting" : "draft";
    if (!states.has(key)) states.set(key, { key, name, type, size, status, sent: 0, error: undefined });
  }
  return states;
}

function newAttachments(group: Group, { upload }: AttachmentOptions): Attachments {
  const shown = liveRecord({ list: none });
  const urls = newUrls(refresh);
  /** Each keeps its identity until its state or its URL changes. */
  let faces = new Map<string, readonly [face: Attachment, state: State, url: { made: string | undefined }]>();
  const desk = group.ended ? undefined : openDesk(group, upload, refresh);

  function urlOf(key: string): string | undefined {
    const draft = desk!.drafts.get(key);
    if (draft && !group.ended) return urls.ofContents(key, draft.contents, draft.type);
    for (const { store } of group.ended ? [] : desk!.places())
      for (const file of store.shelf.files) if (file.key === key) return urls.ofStored(store, file);
    return undefined;
  }

  const orFail = (action: Promise<void>) =>
    action.catch((error) => {
      throw new LevadaError(group.ended ?? { code: "storage", message: `the device's storage failed: ${error}` });
    });

  function faceOf(state: State) {
    const { key } = state;
    const known = faces.get(key);
    if (known && !differ(known[1], state) && known[2].made === urls.made(key)) return known;
    const url = { made: urls.made(key) };
    const actions = { retry: () => orFail(desk!.retry(key)), cancel: () => orFail(desk!.cancel(key)) };
    // React Native's compiler would call a getter that stands beside a spread.
    const get = () => (url.made ??= urlOf(key));
    const face = Object.defineProperty({ ...state, ...actions }, "url", { get, enumerable: true }) as Attachment;
    return [face, state, url] as const;
  }

  /** Listeners are called later, since the client may be in the middle of a change. */
  function refresh(): void {
    const states = group.ended ? new Map<string, State>() : statesOf(group, desk!);
    urls.keepOnly(states);
    faces = new Map(Array.from(states, ([key, state]) => [key, faceOf(state)]));
    const [before, list] = [shown.current.list, Array.from(faces.values(), ([face]) => face)];
    if (list.length === before.length && list.every((face, i) => face === before[i])) return;
    shown.current = { list };
    queueMicrotask(shown.tell);
  }

  return {
    get current() {
      return shown.current.list;
    },
    subscribe: (listener) => shown.subscribe(({ list }) => listener(list)),
    get: (key) => faces.get(key!)?.[0],
    add(contents, about = {}) {
      const given = contents as Partial<File & Uint8Array> | undefined;
      const size = given instanceof Uint8Array ? given.length : given?.arrayBuffer && given.size;
      if (typeof size !== "number") throw new TypeError("an attachment is a Blob, a File or a Uint8Array");
      const { name = given!.name ?? "", type = given!.type ?? "" } = about;
      const key = newKey();
      if (!group.ended) desk!.drafts.set(key, { key, name, type, size, contents });
      refresh();
      return key;
    },
  };
}

/** Call it once for each client, as soon as that is made. Until then, a tab neither shows nor uploads what the device has. */
export function startAttachments(client: Pick<Client, "close" | "status">, options: AttachmentOptions): Attachments {
  const group = groups.get(client.close);
  if (!group) throw new TypeError("attachments need a client from createClient");
  if (started.has(client.status))
    throw new TypeError("this client's attachments are started already: use attachmentsOf");
  started.set(client.status, newAttachments(group, options));
  return attachmentsOf(client);
}

/** Gives what `startAttachments` has returned for a client. */
export function attachmentsOf(client: AnyClient): Attachments {
  const attachments = started.get(client.status);
  if (!attachments) throw new TypeError("call startAttachments where you make the client");
  return attachments;
}

function sourceOf<T>(client: AnyClient, rendered: T, read: (attachments: Attachments) => T): Source<T> {
  return {
    rendered,
    subscribe: (listener) => attachmentsOf(client).subscribe(() => listener(read(attachmentsOf(client)))),
    get current() {
      return read(attachmentsOf(client));
    },
  };
}

/** For bindings. Files are the device's, so a server's HTML has none. */
export const attachmentsSource = (scope: { readonly client: AnyClient }): Source<readonly Attachment[]> =>
  sourceOf(scope.client, none, ({ current }) => current);

/** For bindings. */
export const attachmentSource = (
  scope: { readonly client: AnyClient },
  key: string | null | undefined,
): Source<Attachment | undefined> => sourceOf<Attachment | undefined>(scope.client, undefined, ({ get }) => get(key));
