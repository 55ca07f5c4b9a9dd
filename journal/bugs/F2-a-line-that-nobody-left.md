# F2. Clients stayed in one node's line while others stood idle

**Found by.** The review of b9051ec.

**How it showed.** Of two nodes, one was ready later. In the next 10 s the first loaded 1,718 clients and the second none, with lines of 4,154 and 0.

**Cause.** A client could be sent on only just after its hello, and only to a node that was ready by then. Nothing took it out of the line again.

**Fix.** In each round of 2 s, a node sends a part of its line to the nodes whose lines are less than half as long (`SendSurplus` in internal/balance, `SendOn` in internal/gateway). It takes them from the back, and only those that have waited for a second
and have nothing to lose: not one that is uploading its content, nor one that has just been handed over. It sends no more until a quarter of them have shown up elsewhere, or for 10 s. That keeps two nodes from trading one crowd,
and clients that know no other node from going round and round. Clients with one address are sent too, after the others, since that address may be a load balancer's. A node that drains or hands its clients over sends its whole line on.

**Tests.** `TestALongLineSpreadsToIdleNodes` and the others in surplus_test.go and sendon_test.go; `TestANodeSendsAPartOfItsLineToAnIdleNode` with real nodes.
The first case is judged by the clock, and so is not in CI: `go test ./e2e -crowds -run TestWaitingClientsSpread`. The two nodes now loaded 1,473 and 1,482.

**Cost.** A client that is sent on makes another handshake and sends its hello again. One that can reach no other node loses its place, as a rule at most once in 10 s. It can be every 2 s if fewer than four were sent, or if the other nodes gain clients from elsewhere.

**The attack.** We looked for a client that goes round for ever, and found none. Only the back quarter of a line or less is sent on, the front keeps moving, and those who come back do so in a new order.
We had 3,000 clients use one address that led nine dials of ten to the same node, and then two addresses of which one never answered. All were served within 19 s, and none reached a node more than three times.
