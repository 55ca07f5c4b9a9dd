# 561. On a server, only this request's rows

**The problem.** The guide made one client at the top of a module. Under Next.js that module also runs on the server, so during `next build` the client connected with a token that the
server could see, and one user's rows went into static HTML. Even with no leak, a page failed to hydrate, because the browser's first render had other rows than the server's.

| option | verdict |
|---|---|
| Tell developers to make the client in an effect | Not built. The natural code would still leak, and silently. |
| One client for each request on the server, read by the hooks | Not built. It holds a socket through the render, each framework must suspend on it, and a module-level client would still leak. |
| A client on a server does nothing; `prefetch` reads a plain snapshot for one request; hooks on a server read only that | **Chosen** (8ec7728, c3736f2). |

There are four defences, and each has a test that tries to get past it. A client made on a server never connects. A binding never reads a client there, even one that was told to connect.
`prefetch` reads nothing for a request that has no cookie and no `Authorization` header, which is what a static build has. And a snapshot names its user. The test runs a real `next build` with two
careless pages added, and searches every built file for rows.

"A server" is every runtime that is not plainly one user's device. The usual test, `typeof window`, is wrong both ways: libraries give Node a `document`, and workers have none. The price is that scripts
and tests in Node must say `connectOnServer: true`.

**The hand-over.** A device's stored rows are from an earlier visit, so they are older than the server's HTML. Showing them as soon as they load would make the page flicker back in time. A prefetched
query therefore keeps the snapshot until a node has answered, or until the client has failed to connect. The cost is that a write made in that moment shows late in that query.

A `prefetch` of 50 rows, with its own socket and handshake, took a median of 6.5 ms over loopback on a busy shared machine. That is why there is no pool of sockets: one would have to be kept for each user.

## One core for four frameworks

All of this is in `binding.ts`. Whatever a component can read is a source with two values: `rendered`, which depends only on the snapshot, and `current`, which is live. A binding only decides when its
framework may switch from one to the other. React, Vue, Svelte and Solid each add 1.3 KB gzipped, that core included. One suite runs the examples of each framework's page, with Solid 1 and 2, in
Chromium and in Firefox, and fails on any warning in the console, which is how frameworks report a mismatch.

This entry was written after the change, from its code and tests. The figures are from then.
