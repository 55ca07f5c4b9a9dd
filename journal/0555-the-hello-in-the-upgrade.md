# 555. The hello in the upgrade request

**The problem.** For a distant client, a first load is mostly round trips. With TLS 1.3 there were four before the first byte of a patch: TCP, TLS, the WebSocket upgrade, and the hello. A resume had the same four.

The upgrade's round trip carries nothing. A WebSocket client may not send a frame until the upgrade has been answered, so the hello has to go in the request itself.

| option | verdict |
|---|---|
| In the URL | Proxies log URLs, and the hello has the token. |
| A `POST` beside the dial | Behind a load balancer it may reach another node, and it needs its own connection. |
| TLS early data | Go's server does not accept it over TCP. |
| In `Sec-WebSocket-Protocol`, the one header that a browser lets a page set | **Chosen** (`fdfe9dd`). Kubernetes passes tokens in the same way. |

A first load or a resume now has its first byte after three round trips, which is the fewest for a WebSocket with TLS. Tests show the welcome coming with no frame sent, and Chromium and Firefox taking that way.
It has not been timed on a distant network.

Tallyboard's hello is 6 KB, and proxies commonly refuse a header of 8 KB, so it is compressed. A hello that still does not fit, as when a large replica is resumed by content, is sent as the first frame and takes four round trips as before.
So does a resume for which the node must ask for the content.

## What had to be guarded

- **The token must not be compressed with the queries.** Somebody who can choose a query's parameter, by a link for example, and can see the request's length, could otherwise guess the token piece by piece. That is the attack called CRIME.
  My first draft had this hole. The text as far as the token now has a DEFLATE block of its own, and a test shows that a right guess changes no length.
- **A proxy may refuse or strip the header.** After a dial that fails, the client dials without it until it is live again. That costs such a client one dial for each connection.
- **A hello can now outlive its dial.** Before, a hello could only follow an answer from the node. Now a request that the network held up can arrive after its client has connected again, and end the newer socket as `replaced`.
  The Go client no longer stops at that within a minute of a dial that it gave up. The TypeScript client already forgave the first.
- **The node inflates something from an unauthenticated connection.** The input is at most 7,500 characters and the output 32 KiB.

**What is left.** The hello is made when the dial begins. A query that the app opens during the dial is sent after the first patch, and so takes the four round trips that it took before.
React Native has no compression streams, and sends its hello as a frame.
