# HIS3. With one address down, clients that needed HTTP waited for up to 70 s

**Found by.** An independent tester of clients' histories.

**How it showed.** Of 200 new clients with three addresses, 24 waited over 10 s.

**Cause.** A look at the network asked only the address whose dial had just failed, and a failed look doubled the pause.

**Fix.** A look goes on to the next address after a failure or a second, for up to three. The next look goes on from there, and the tunnel is opened at the address that answered.

**Tests.** packages/client/test/dead-address.test.ts.

**Cost.** Up to three probes in place of one, in each look that finds no calm node.
