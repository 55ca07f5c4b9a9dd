/**
 * Files that go with a write, such as a photo that is taken offline. This is a separate import so that an app without
 * attachments does not load their code.
 *
 *     const files = startAttachments(client, { upload });
 *     client.insert("photo", { job_id, file: files.add(blob) }); // is shown at once, and sent after the upload
 */
import { LevadaError, type Client, type Live, type Status } from "./api.ts";
import { keysOf, openDesk, type Desk } from "./attach/desk.ts";
import { newKey } from "./attach/key.ts";
import type { Contents } from "./attach/parts.ts";
import type { Upload } from "./attach/upload.ts";
import { newUrls } from "./attach/urls.ts";
import type { Source } from "./binding.ts";
import { retry } from "./keeping.ts";
import { differ, liveRecord } from "./live.ts";
import type { FileInfo, StoredFile } from "./storage/files.ts";
import { groups, type Group } from "./tabs/group.ts";

export type { FileInfo } from "./storage/files.ts";
export { UploadRefused, type Upload } from "./attach/upload.ts";

type AnyClient = Pick<Client, "status">;

/** A file that the device has. */
export interface Attachment extends FileInfo {
  /**
   * `draft`: no write names it yet, and only this page has it. `waiting`: for a connection, its turn or its next try.
   * `failed`: it was refused, or the device has lost it, so its writes are rejected and kept. `uploaded`: it stays
   * until its writes are saved or discarded.
   */
  readonly status: "draft" | "waiting" | "uploading" | "failed" | "uploaded";
  /** The bytes that have been uploaded, as far as `upload` tells. */
  readonly sent: number;
  /** Why the last try has failed. */
  readonly error: string | undefined;
  /**
   * Shows the file in this page. After a reload or in another tab, it is undefined at first, while the file is read.
   */
  readonly url: string | undefined;
  /**
   * Tries again now. If it has `failed`, that retries its kept writes. It rejects with a `LevadaError` if the device's
   * storage fails, and so does `cancel`.
   */
  retry(): Promise<void>;
  /** Deletes the file, unless it is uploaded. Its writes leave the screen, and are rejected as `cancelled` and kept. */
  cancel(): Promise<void>;
}

/** What a file is called, and its type, unless it is a `File` that says so itself. */
export interface About {
  readonly name?: string;
  readonly type?: string;
}

/** `current` has the files of all the user's tabs, oldest first. */
export interface Attachments extends Live<readonly Attachment[]> {
  /**
   * Returns the file's key. A write that has the key in any value is sent only after the upload, and later writes wait
   * behind it. Do not modify the bytes.
   */
  add(file: Blob | Uint8Array, about?: About): string;
  /**
   * Puts another file under the key of one that has failed or was cancelled, so that its kept writes can be retried. It
   * resolves once the device has the bytes, and otherwise rejects with a `LevadaError`. If a write with the key is
   * still pending and the client is online, it also waits until the pending writes are saved or kept.
   */
  replace(key: string, file: Blob | Uint8Array, about?: About): Promise<void>;
  /** Gives nothing once the device no longer has the file. Show it from your server then. */
  get(key: string | null | undefined): Attachment | undefined;
}

export interface AttachmentOptions {
  /**
   * Stores a file under its key, and resolves once it is safe. It is called again if it throws, and may be after it has
   * succeeded. It must not await a write or `catchUp`, which would wait for this upload.
   */
  readonly upload: (upload: Upload) => Promise<unknown>;
}

type State = Omit<Attachment, "url" | "retry" | "cancel">;

const IDLE = "its write has failed, and waits to be retried";

const none: readonly Attachment[] = [];
const opened = new WeakMap<Group, readonly [Attachments, Desk | undefined]>();

function infoOf(key: string, contents: Contents, about: About = {}): FileInfo {
  const given = contents as Partial<File & Uint8Array> | undefined;
  const size = given instanceof Uint8Array ? given.length : given?.arrayBuffer && given.size;
  if (typeof size !== "number") throw new TypeError("an attachment is a Blob, a File or a Uint8Array");
  const { name = given!.name ?? "", type = given!.type ?? "" } = about;
  return { key, name, type, size };
}

const isReadable = (file: StoredFile | undefined) => !!file?.at && file.state !== "copying";

function stateOf({ key, name, type, size, state, error }: StoredFile, uploading: number | undefined): State {
  if (state === "waiting" && uploading !== undefined)
    return { key, name, type, size, status: "uploading", sent: uploading, error: undefined };
  const status = state === "copying" ? "waiting" : state;
  return { key, name, type, size, status, sent: state === "uploaded" ? size : 0, error };
}

/** The files that writes name, but for those that were cancelled, and this page's drafts. */
function statesOf({ screen: { files, pending } }: Group, desk: Desk): Map<string, State> {
  const states = new Map<string, State>();
  const named = files.all().size + files.drafts.size > 0 ? desk.named() : new Set();
  const ofPending = named.size > 0 ? keysOf(pending) : named;
  for (const [key, file] of files.all()) {
    const gone = file.code === "cancelled" || (file.state === "uploaded" && file.at === undefined);
    if (!named.has(key) || gone) continue;
    const idle = file.state === "waiting" && !ofPending.has(key);
    states.set(key, stateOf(idle ? { ...file, state: "failed", error: IDLE } : file, desk.team.progress[key]));
  }
  for (const [key, { file }] of files.drafts) {
    if (files.all().has(key) || file.state === "failed") continue;
    states.set(key, { ...stateOf(file, undefined), status: named.has(key) ? "waiting" : "draft" });
  }
  return states;
}

/**
 * A pending write's rejection may be on its way when its file is mended, and so may those of the writes that need its
 * row. This resolves once they are all saved or kept.
 */
async function verdictsOn({ screen }: Group, key: string): Promise<void> {
  const waiting = new Set(screen.pending);
  if (!keysOf(screen.pending).has(key) || screen.files.all().get(key)?.state !== "failed") return;
  await statusWhere(screen.status, () => !screen.pending.some((write) => waiting.has(write)));
}

function statusWhere(status: Live<Status>, holds: (status: Status) => boolean): Promise<void> {
  return new Promise((resolve) => {
    if (holds(status.current)) return resolve();
    const stop = status.subscribe((now) => holds(now) && (stop(), resolve()));
  });
}

/** What the app can do with a file that the device has. */
function actionsOf(group: Group, desk: Desk | undefined) {
  const { files, kept, status } = group.screen;

  const orFail = (action: () => Promise<void>) =>
    (group.ended ? Promise.reject() : action()).catch((error) => {
      if (error instanceof LevadaError) throw error;
      throw new LevadaError(group.ended ?? { code: "storage", message: `the device's storage failed: ${error}` });
    });

  /** No verdict comes while the client is not online, and the app is not kept waiting for that. */
  async function whileOnline(work: Promise<void>): Promise<void> {
    let over = false;
    const done = work.then(() => (over = true));
    await Promise.race([done, statusWhere(status, ({ connection }) => over || connection !== "online")]);
  }

  async function retryFile(key: string): Promise<void> {
    const verdicts = verdictsOn(group, key);
    await desk!.retry(key);
    await whileOnline(verdicts.then(() => retryKept(key)));
  }

  async function retryKept(key: string): Promise<void> {
    const forFile = kept.shown().filter((write) => /^(upload|cancelled|no_room|storage)$/.test(write.failure.code));
    const writes = forFile.filter((write) => keysOf([write]).has(key)).map((write) => retry(group, write));
    await Promise.all(writes.map(({ queued }) => queued));
  }

  async function replace(info: FileInfo, contents: Contents): Promise<void> {
    await group.loaded;
    const pending = keysOf(group.screen.pending).has(info.key);
    if (!desk!.named().has(info.key) || (pending && files.all().get(info.key)?.state !== "failed"))
      throw new LevadaError({ code: "not_kept", message: "only the file of a write that has failed can be replaced" });
    const verdicts = verdictsOn(group, info.key);
    if (await desk!.copier.replace(info, contents)) return whileOnline(verdicts);
    const { code = "storage", error = "the file could not be stored" } = files.all().get(info.key) ?? {};
    throw new LevadaError({ code, message: error });
  }

  return {
    retry: (key: string) => orFail(() => retryFile(key)),
    cancel: (key: string) => orFail(() => desk!.cancel(key)),
    replace: (info: FileInfo, contents: Contents) => orFail(() => replace(info, contents)),
  };
}

function newAttachments(group: Group): readonly [Attachments, Desk | undefined] {
  const { files } = group.screen;
  const shown = liveRecord({ list: none });
  const urls = newUrls(refresh);
  /** Each keeps its identity until its state or its URL changes. */
  let faces = new Map<
    string,
    readonly [face: Attachment, state: State, url: { made: string | undefined; of: string }]
  >();
  /** A row is never shown without its file, so a reader does not wait for the desk. */
  let outdated = true;
  const desk = group.ended ? undefined : openDesk(group, { outdated: () => (outdated = true), changed: refresh });
  const actions = actionsOf(group, desk);

  /** Changes when a URL may be had that could not before. */
  const bytesOf = (key: string) =>
    `${urlName(key)} ${desk!.store.contents.has(key) || isReadable(files.all().get(key))}`;

  /** It names the bytes, which a key alone does not. */
  const urlName = (key: string) => `${key} ${files.all().get(key)?.edition ?? 0}`;

  function urlOf({ key, type }: FileInfo): string | undefined {
    if (group.ended) return undefined;
    const [contents, file] = [desk!.store.contents.get(key), files.all().get(key)];
    if (contents) return urls.ofContents(urlName(key), contents, type);
    return isReadable(file) ? urls.ofStored(urlName(key), desk!.store, file!) : undefined;
  }

  function faceOf(state: State) {
    const { key } = state;
    const [known, made] = [faces.get(key), urls.made(urlName(key))];
    if (known && !differ(known[1], state) && known[2].made === made && known[2].of === bytesOf(key)) return known;
    const url = { made, of: bytesOf(key) };
    const fields = { ...state, retry: () => actions.retry(key), cancel: () => actions.cancel(key) };
    // React Native's compiler would call a getter that stands beside a spread.
    const get = () => (url.made ??= urlOf(state));
    return [Object.defineProperty(fields, "url", { get, enumerable: true }) as Attachment, state, url] as const;
  }

  /** Listeners are called later, since the client may be in the middle of a change. */
  function refresh(): void {
    outdated = false;
    const states = group.ended ? new Map<string, State>() : statesOf(group, desk!);
    urls.keepOnly(new Set(Array.from(states.keys(), urlName)));
    faces = new Map(Array.from(states, ([key, state]) => [key, faceOf(state)]));
    showList(Array.from(faces.values(), ([face]) => face));
  }

  function showList(list: readonly Attachment[]): void {
    const before = shown.current.list;
    if (list.length === before.length && list.every((face, i) => face === before[i])) return;
    shown.current = { list };
    queueMicrotask(shown.tell);
  }

  const attachments: Attachments = {
    get current() {
      if (outdated) refresh();
      return shown.current.list;
    },
    subscribe: (listener) => shown.subscribe(({ list }) => listener(list)),
    get(key) {
      if (outdated) refresh();
      return faces.get(key!)?.[0];
    },
    replace: (key, contents, about) => actions.replace(infoOf(key, contents, about), contents),
    add(contents, about) {
      const info = infoOf(newKey(), contents, about);
      if (group.ended) return info.key;
      if (!desk!.canUpload()) throw new TypeError("call startAttachments where you make the client");
      desk!.copier.add(info, contents);
      const face = faceOf({ ...info, status: "draft", sent: 0, error: undefined });
      faces.set(info.key, face);
      showList([...shown.current.list, face[0]]);
      return info.key;
    },
  };
  return [attachments, desk];
}

function open(client: AnyClient): readonly [Attachments, Desk | undefined] {
  const group = groups.get(client.status);
  if (!group) throw new TypeError("attachments need a client from createClient");
  if (!opened.has(group)) opened.set(group, newAttachments(group));
  return opened.get(group)!;
}

/**
 * Call it once for each client, as soon as that is made. Until some tab has, no file is uploaded, and later writes
 * wait.
 */
export function startAttachments(client: Pick<Client, "close" | "status">, options: AttachmentOptions): Attachments {
  const [attachments, desk] = open(client);
  if (desk?.canUpload()) throw new TypeError("this client's attachments are started already: use attachmentsOf");
  desk?.startUploads(options.upload);
  return attachments;
}

/** Gives a client's attachments. A tab that has not called `startAttachments` can do all but `add` and upload. */
export function attachmentsOf(client: AnyClient): Attachments {
  return open(client)[0];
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
