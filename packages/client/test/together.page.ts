/** A Solid effect and a synchronous Vue watcher, each of which reads two queries and the status. */
import { createClient } from "@levada/client";
import * as solid from "@levada/solid";
import * as vue from "@levada/vue";
import { createComponent, createEffect, createRoot, createSignal } from "solid-js";
import { createApp, ref, watchEffect } from "vue";
import { q, schema } from "./tracker.ts";

const column = (status: number) => q.issue.where("project_id", "=", 2).where("status", "=", status);

/** Moves a card to the other column. Returns what each framework saw: the two lengths, and the pending writes. */
async function moveCard(url: string[], token: string) {
  const client = createClient({ url, schema, user: 1, token });
  await Promise.all([0, 1].map((status) => client.fetch(column(status))));
  const seen = { solid: new Set<string>(), vue: new Set<string>() };
  // The app's own listener is older than those of the bindings, and shows both frameworks the second column for the first time.
  const [[moved, setMoved], vueMoved] = [createSignal(false), ref(false)];
  client.watch(column(0)).subscribe(() => (setMoved(true), (vueMoved.value = true)));
  const late = new Set<number>();
  function Board() {
    const [open, done, status] = [solid.useQuery(() => column(0)), solid.useQuery(() => column(1)), solid.useStatus()];
    createEffect(() => seen.solid.add(`${open.data.length} ${done.data.length} ${status().pendingWrites}`));
    createEffect(() => moved() && late.add(open.data.length + solid.useQuery(() => column(1)).data.length));
    return undefined;
  }
  createRoot(() =>
    createComponent(solid.LevadaProvider as never, {
      client,
      get children() {
        return createComponent(Board, {});
      },
    }),
  );
  createApp({})
    .use(vue.levada, { client })
    .runWithContext(() => {
      const [open, done, status] = [vue.useQuery(column(0)), vue.useQuery(column(1)), vue.useStatus()];
      const note = () =>
        seen.vue.add(`${open.data.value.length} ${done.data.value.length} ${status.value.pendingWrites}`);
      watchEffect(note, { flush: "sync" });
      const unread = vue.useQuery(column(1));
      watchEffect(() => vueMoved.value && late.add(open.data.value.length + unread.data.value.length), {
        flush: "sync",
      });
    });
  await client.update("issue", { id: 200, status: 1 }).outcome;
  return { solid: [...seen.solid], vue: [...seen.vue], late: [...late] };
}

declare global {
  var board: { moveCard: typeof moveCard };
}
globalThis.board = { moveCard };
