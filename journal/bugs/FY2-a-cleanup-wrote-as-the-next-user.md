# FY2. A cleanup wrote as the next user (partly open)

**Found by.** An independent tester of the client and its bindings. `21c69ec5` has it too.

**How it showed.** An editor that is keyed by the user saved its draft as it went away. When the user changed from 1 to 2, Postgres got that draft from user 2, in Vue and Solid, and in Svelte 5.7 to 5.38 after a fade.

**Cause.** `useClient` gave the provider's present client, and cleanups run after the change.

**Fix.** While a component's cleanups run, `useClient` in Vue and Solid gives the client that the component last had, but for the cases below. See [the decision](../1840-a-cleanup-keeps-its-components-client.md).

**What is left.** A cleanup that is registered before `useClient` is called can run before the binding knows. A client from another component or a store follows the provider. Vue's `KeepAlive` and `Suspense`, and Solid 1's transitions, [escape the fix](GB1-a-kept-or-suspended-component-wrote-as-the-next-user.md). We did not change Svelte, whose early versions the repository's tests do not have.

**Tests.** packages/testing/leaving.test.ts. packages/testing/fy2.known.ts is expected to fail.

**Cost.** One effect for each `useClient`. In Vue it has the provider's function run at each change, also if nothing reads the client.
