import { expect, test } from "vitest";
import { startPages } from "./later-components.ts";
import { realClientFor, svelteApp } from "./svelte-apps.ts";

const page = "<Todos {user} />{#key user}<Editor />{/key}";

test.each([
  ["goes with its user", "{#if user}<App {user} />{/if}", page],
  ["outlasts its user", "<App {user} />", `{#if user}${page}{/if}`],
])(
  "a cleanup in Svelte asks the app's own function for no former user's client, if the provider %s",
  async (_, root, app) => {
    const users = ["1", "2", "3", "4"];
    const run = await startPages();
    expect(await run(svelteApp(root, app)), "a former user's client was made again").toEqual({
      made: users,
      met: users.flatMap((user) => [`setup ${user}`, `${user} has ${user}`]),
      shown: ["1", "2", "", "3", "4"],
    });
  },
);

test("a cleanup in Svelte that reads a derived value makes no former user's client", async () => {
  const run = await startPages();
  const { made } = await run(svelteApp("{#if user}<App {user} />{/if}", "<Count />", realClientFor));
  expect(made, "a former user's client was made again").toEqual(["1", "2", "3", "4"]);
});
