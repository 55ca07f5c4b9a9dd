# A cleanup in Svelte gets a closed client

Replaced by [2111](2111-a-provider-owns-one-client.md).

Svelte runs a cleanup on the former values of state. So a read there had the provider call `clientFor(formerUser)`, which closed the present user's client ([TF1](bugs/TF1-a-cleanup-asked-for-the-former-user.md)).

| option | result |
|---|---|
| The provider keeps a copy of its client, which an effect updates. | Built and reverted. The copy lagged behind the state, in four ways. |
| A cleanup gets the provider's latest client, with no call. | Not built. That can be the next user's, so a draft that is saved in `onDestroy` would be written as that user. |
| In a cleanup, `clientPerUser` gives the closed client that the provider had for that user. | Built, and not enough. If the user goes from 1 to none to 3 during a fade, the cleanup sees "none", for whom nobody had asked. It closed 3's client. |
| The same, and for any other user a client that is closed at once. | Chosen. |

Nothing changes outside a cleanup, and the question is asked only when a client is about to be replaced.

Svelte has no function that tells a cleanup. But it refuses to make an effect there, with the documented error `effect_in_teardown`, so the binding tries to make one.
That needs the compiled forms of `$effect.root` and `$effect.tracking`. If a later Svelte lacks them, the binding behaves as it did before.

We left two cases alone. A derived value is not taken for a cleanup, since an earlier Svelte keeps what it gave there, and would keep a closed client for good.
A call of `clientFor` outside the provider's function may be meant, as when a screen that impersonates a user restores the real one in its cleanup.

We ran five changes of user with fades, a logout and rejected writes against a node, in Chromium. It passed on Svelte 5.7, 5.30 and 5.65, the last also in development mode and compiled with `experimental.async`.
