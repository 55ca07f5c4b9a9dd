# EXT3. A page that followed six queries by HTTP could neither read nor write

**Found by.** An independent tester of other projects' sources.

**How it showed.** In Chromium, directly against a node with a certificate, a seventh request had no answer in 40 s.

**Cause.** The node offered only HTTP/1.1, of which a browser opens six connections to a host.

**Fix.** With TLS it offers HTTP/2 too. Sockets still come by HTTP/1.1. A connection counts as idle only once its last vouched request has ended, and strangers' streams have the bound that their connections have.

**Tests.** `TestABrowsersRequestsShareOneConnection`, `TestARequestByHTTP2MayWaitLongerThanAHello`, `TestStrangersStreamsAreBounded`.

**Cost.** None for sockets. Without TLS no browser speaks HTTP/2, so its own limit remains there.
