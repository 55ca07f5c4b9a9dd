# TF1. In Svelte, a cleanup asked for the former user's client

**Found by.** An independent tester of the clients.

**How it showed.** A component read a query in `onDestroy` or an effect's cleanup. After a change of user, other lists were empty and `complete`. After a logout, the user's rows were stored again.

**Cause.** `provideLevada` called the app's function at every read. A cleanup sees the former values of state, so that was `clientFor(formerUser)`, which closes the new client and makes another.

**Fix.** A provider keeps what the function gave. It calls the function in one effect, and when a component that uses Levada is set up, since a block can run before that effect. A derived value would not do: Svelte computes that again in a cleanup.

**Tests.** packages/testing/former-values.test.ts.

**Cost.** A handler that changes the user sees the new client only after `tick()`, as in React after a render. The changelog has that step.
A component that is set up after `logout()` has resolved, while `user` is still set, gets a new client, as a render does in React. That is how the same user signs in again.
