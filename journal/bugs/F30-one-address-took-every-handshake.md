# F30. One address could take nearly every TLS handshake

**Found by.** A tester of an earlier fix.

**How it showed.** In the attack on [F10](F10-handshakes-for-clients-that-had-gone.md), a stranger kept 6,000 connections dialing a node of one core with an RSA certificate, each with the same recorded first message.
That costs it no computing and needs no token. Half of 40 honest clients were not connected after 12 s. Before F10's fix, three quarters or more were not after 14 s.

**Cause.** The newest handshake goes first, and the stranger's were nearly always the newest.

**Fix.** Once a network has eight handshakes waiting, its further ones go in a second list, which is served only while the first is empty (`tlsLine` in internal/gateway). In the same attack, half of the honest clients were then connected
after 0.6 s, and all after 2 s. All these runs were on a busy machine.

**Test.** `TestOneAddressCannotKeepOthersFromTheirHandshakes`.

**Cost.** In a crowd, most of the devices of a large office that share one address get through last.

**What it does not do.** A stranger with hundreds of addresses, or behind the same TCP load balancer as the clients, is not told apart. That still needs limits in front of the node, as docs/security.md says.
