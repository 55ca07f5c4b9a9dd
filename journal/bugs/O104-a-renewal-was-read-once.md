# O104. A renewed certificate was read only once

**How it showed.** A renewal wrote the key as root, a client connected, and a hook then gave the key to the node's user. The node served the old certificate from then on.

**Found by.** A tester of the operator's tools.

**Cause.** The node read the files again only when their times changed, also after a failure. `chown` leaves those times alone.

**Fix.** After a failure, a handshake tries again if a second has passed. The warning still comes once for each change. `TestARenewedCertificateThatCouldNotBeReadIsTriedAgain` shows it.

**Cost.** None. `--tls-cert` is still read only at a start; nothing promises more.
