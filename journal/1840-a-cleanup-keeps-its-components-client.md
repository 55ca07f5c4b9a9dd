# A cleanup keeps its component's client

Vue and Solid run a component's cleanups after the user has changed, so a draft was saved as the next user ([FY2](bugs/FY2-a-cleanup-wrote-as-the-next-user.md)).

| option | result |
|---|---|
| `useClient` gives a copy, which an effect updates. | Not built. Such a copy lagged behind the state [in Svelte](1780-a-cleanup-gets-a-closed-client.md). |
| A component keeps its last client for good once it has gone. | Not built. A sign-in form that writes after it has gone, or a store that was set up in that component, would get a closed client. |
| It has that client only while its cleanups run. | Chosen. |

Vue runs hooks in the order of their registration. So the hooks that begin this time are registered by `useClient`, and those that end it once the component is mounted.
The binding must follow the provider meanwhile, whose function may throw while nobody is signed in. So the provider keeps that error, and throws it only at a reader.

Solid disposes of an owner's latest child first. So the binding adds a last child after mounting, whose cleanup begins this time.
We first made it in `onMount`. That worked, but Solid 2 warned of it in development, so a microtask makes it.
