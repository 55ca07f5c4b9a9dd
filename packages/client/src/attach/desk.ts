/** One tab's attachments, from their start to the client's end. It joins the stores, the gate, the uploaders and the team. */
import type { Failure } from "../storage/kept.ts";
import type { Group } from "../tabs/group.ts";
import type { Gate } from "../view/screen.ts";
import { cancelled, newGate, type Draft } from "./gate.ts";
import { keysIn } from "./keys.ts";
import { cancelWrites, dropCopying, dropFiles, fileOf, wantedKeys, type Shelf } from "./shelf.ts";
import { deviceStore, memoryStore, type DeviceStore, type Store } from "./store.ts";
import { alone, joinTeam, type Team, type TeamMessage } from "./team.ts";
import type { Upload } from "./upload.ts";
import { newUploader, type Progress, type Uploader } from "./uploader.ts";

/** Other tabs hear of progress at most this often. */
const PROGRESS_GAP_MS = 100;

const damaged = { code: "storage", message: "the list of attachments was damaged on the device: attach them again" };

/** A store, with all that works on it. */
interface Place<S extends Store = Store> {
  readonly store: S;
  readonly uploader: Uploader;
  team: Team;
  progress: Progress;
  /** The shelf that goes with the screen's writes. */
  shown?: Shelf;
  sweeping?: boolean;
}

export type Desk = ReturnType<typeof openDesk>;

/** `changed` is called when there may be something new to show. */
export function openDesk(group: Group, upload: (upload: Upload) => Promise<unknown>, changed: () => void) {
  const { screen, home, lead, config } = group;
  const [drafts, refused] = [new Map<string, Draft>(), new Map<string, Failure>()];
  const memory = placeOf(memoryStore(memoryChanged));
  let device: Place<DeviceStore> | undefined;
  let posting: ReturnType<typeof setTimeout> | undefined;
  let led = false;
  /** The connection's state at the last `update`. */
  let followed = "";

  const places = (): Place[] => (device ? [device, memory] : [memory]);
  const current = () => (home.where === "memory" ? memory : home.where === "device" ? onDevice() : undefined);
  const gate = newGate(group, {
    store: () => current()?.store,
    drafts,
    refused,
    copying: (work) => (current() ?? memory).team.copying(work),
    draftsChanged: changed,
  });

  function placeOf<S extends Store>(store: S): Place<S> {
    const uploader = newUploader(store, {
      upload,
      progressed(progress) {
        if (!place.team.uploads) return;
        place.progress = progress;
        if (store.durable) postProgress();
        changed();
      },
      failed: (message, forGood) =>
        config.report(`an upload ${forGood ? "was refused" : "failed, and will be tried again"}`, {
          code: "upload",
          message,
        }),
      stalled: () => place.team.contend(false),
    });
    const place: Place<S> = { store, uploader, team: alone(), progress: {} };
    return place;
  }

  function onDevice(): Place<DeviceStore> {
    if (device) return device;
    let told = false;
    const store = deviceStore(home.device()!, {
      willQueue: home.willQueue,
      damaged() {
        if (!told) config.report("storage failed", damaged);
        told = true;
      },
      changed(byThisTab) {
        if (byThisTab) {
          device!.team.post({ type: "changed" });
          lead.stored("writes");
          if (!group.ended) group.wake(true);
        }
        update();
      },
    });
    device = placeOf(store);
    if (config.driver!.sharedByTabs) device.team = joinTeam(config.name, hear, update);
    return device;
  }

  function memoryChanged(): void {
    void screen.idle(() => {
      gate.follow(memory.store, (memory.shown = memory.store.shelf));
      screen.show();
      update();
    });
  }

  function postProgress(): void {
    posting ??= setTimeout(() => {
      posting = undefined;
      if (device!.team.uploads) device!.team.post({ type: "progress", progress: device!.progress });
    }, PROGRESS_GAP_MS);
  }

  function hear(message: TeamMessage): void {
    const { team, store, uploader } = device!;
    if (!team.uploads && message.type === "progress") device!.progress = message.progress;
    else if (!team.uploads) return;
    else if (message.type === "ask") postProgress();
    else if (message.type === "retry") uploader.retryNow(message.key);
    else if (message.type === "changed") store.refresh().catch(() => team.contend(false));
    changed();
  }

  /** A try begins only while the client is online, when the network works and the token is fresh. */
  function update(): void {
    const { connection } = screen.status.current;
    const mode = group.ended || connection === "offline" ? "off" : connection === "online" ? "starting" : "finishing";
    const back = connection === "online" && followed !== "online";
    followed = connection;
    for (const { uploader, team } of places()) {
      uploader.update(team.uploads ? mode : "off");
      if (back) uploader.retryNow();
    }
    changed();
  }

  /** Deletes the files that no write names any more, and what a tab that died was copying. */
  async function sweep(place: Place): Promise<void> {
    const { store, shown, team } = place;
    if (!shown?.files[0] || place.sweeping || group.ended) return;
    const named = new Set([...wantedKeys(shown), ...[...screen.pending, ...screen.kept.all()].flatMap(keysIn)]);
    const spare = shown.files.flatMap(({ key, state }) => (state === "copying" || named.has(key) ? [] : key));
    const { revision } = shown;
    const change = (edit: (shelf: Shelf) => unknown) => store.change(edit).then(noop, noop);
    place.sweeping = true;
    if (spare[0]) await change((shelf) => shelf.revision === revision && dropFiles(shelf, spare));
    if (shown.files.some(({ state }) => state === "copying")) await team.ifNobodyCopies(() => change(dropOrphans));
    place.sweeping = false;
    if (place.shown!.revision !== revision) afterShow();
  }

  function afterShow(): void {
    queueMicrotask(() =>
      screen.idle(() => {
        gate.storeNext();
        for (const place of places()) if (place === memory || home.where === "device") void sweep(place);
        changed();
      }),
    );
  }

  const stopWatching = screen.status.subscribe(({ connection }) => connection !== followed && update());
  screen.gate = {
    admit: gate.admit,
    read: (tx) => onDevice().store.read(tx),

    take(read, parse) {
      if (read) {
        device!.store.take((device!.shown = read as Shelf));
        gate.follow(device!.store, device!.shown, parse);
      }
      if (device && home.where === "memory") gate.abandon(device.store);
      // A tab takes the lead from one that has stopped, which may be the one that uploads.
      if (read && lead.leading && !led) device!.team.contend(true);
      if (read) led = lead.leading;
      afterShow();
    },

    async close() {
      stopWatching();
      update();
      gate.storeNext();
      await gate.stored();
      clearTimeout(posting);
      device?.team.leave();
    },
  } satisfies Gate;
  group.wake(true);

  async function edit(key: string, change: (shelf: Shelf) => void): Promise<void> {
    for (const { store } of places()) if (fileOf(store.shelf, key)) await store.change(change);
  }

  return {
    drafts,
    places,

    async retry(key: string): Promise<void> {
      await edit(key, (shelf) => {
        const file = fileOf(shelf, key);
        if (file?.state === "failed") Object.assign(file, { state: "waiting", error: undefined });
      });
      device?.team.post({ type: "retry", key });
      for (const { uploader } of places()) uploader.retryNow(key);
    },

    async cancel(key: string): Promise<void> {
      if (drafts.delete(key)) refused.set(key, cancelled);
      changed();
      await edit(key, (shelf) =>
        cancelWrites(
          shelf,
          shelf.writes.flatMap(({ id, files }) => (files.includes(key) ? id : [])),
        ),
      );
    },
  };
}

const noop = () => {};
const dropOrphans = (shelf: Shelf) => dropCopying(shelf);
