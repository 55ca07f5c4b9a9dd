# A provider owns one client

**Problem.** A client belongs to one user. Apps got theirs from `clientFor(user)`, which looked like a getter, but made a client and closed the one before. Hooks followed whatever it last gave.
UI frameworks run a component's cleanup after the state has moved on, or on the state's former values. So a draft that was saved in a cleanup could [be written as the next user](bugs/FY2-a-cleanup-wrote-as-the-next-user.md), or the call could [bring back the former client](bugs/TF1-a-cleanup-asked-for-the-former-user.md) and [close the present one](bugs/FY3-a-cleanup-in-react-closed-the-shown-client.md).
Each binding had grown code to detect that it was in a cleanup ([1780](1780-a-cleanup-gets-a-closed-client.md)), and each detection missed some case.

**Decision.** `<LevadaProvider user create>` is keyed by the user. It makes one client, and everything below it gets that constant. A new user gets a new tree, and the old tree's client is closed after its cleanups. Nothing has to know whether it is in a cleanup. The price is that component state does not outlast a change of user.

What remained was to close each client exactly once, and late enough:

| framework | trap | answer |
|---|---|---|
| Vue | `Suspense` puts off `onUnmounted`, and never runs it for a branch that it drops. | Close in `onUnmounted` if mounted, and otherwise when the scope is disposed. |
| Solid 1 | A transition runs a component's own cleanups as it begins, while the old page still shows. | Close in the cleanup of a memo, which waits for its end. |
| Svelte | Only a compiled component can have a `{#key}` block. | Ship one `.svelte` file, under its own import, so that the rest stays plain JavaScript. |
| React | StrictMode and `Activity` clean up effects and keep the state. | An insertion effect, which neither touches, also holds the client open. |

**React can also throw a render away,** with its state and without a word. A client that such a render made would leak. If a child suspends until that client has data, each attempt would make another, for ever.

| option | verdict |
|---|---|
| A cache by `create` and user | An inline `create` is a new function at each attempt. |
| Make the client in an effect | Every change of user commits an empty page, so a transition cannot keep the old one. Servers run no effects. |
| An outer component commits once, empty, before the first paint. It then keeps the client of an uncommitted render for the next attempt. | Chosen. |

Hydration cannot have that empty commit. We first closed an abandoned attempt's client from a `FinalizationRegistry`. In Chromium, 25 s of forced collections did not close it, and we did not find what held it.
So a hydrating provider gives a proxy that makes the client on first use, and the hooks use none while they hydrate. An app that calls the client during a hydrating render that React then abandons still leaves one client open.

**Tests.** Twenty apps, each built for production and for development, go through four users. Every cleanup must reach its own user's open client, and exactly four clients must be made and closed.
