# F10. A restarted node signed only for clients that had gone

**Found by.** The review of b9051ec.

**How it showed.** A node of one core with an RSA-2048 certificate served 6,000 clients, and was restarted. A minute later it served none of them, and they had dialed 87,652 times.

**Cause.** A signature takes 1.5 ms, and a client gave a dial 3 s. Handshakes were computed in the order of arrival, so once the line was 3 s long, each was for a client that was about to leave and dial again.
The turns of [F4](F4-handshakes-starved-the-survivors.md), which skip a client that has hung up, did not help. On one core a handshake was over before the next connection was accepted, so the line was in the kernel.

**Fix.** The newest handshake goes first (`tlsLine` in internal/gateway), so however long the line is, each signature is for a client that has time left. A handshake that has its turn first lets all else run,
so the listener empties the kernel's backlog. The line holds at most 4,096 handshakes, each for at most 8 s. Both clients give a dial 6 and then 12 s after dials that timed out, which also helps where a proxy does the handshakes.
Half of a node's cores may now compute them, where a quarter did: with 4,400 clients a core, the signatures alone would have taken 26 s.

**Tests.** `TestHoweverLongACrowdLastsItsSignaturesComeInTime` fails if the oldest goes first, and `TestOnOneCoreTheNewestOfACrowdIsSignedForEarly` without the yield. `TestADialThatTimesOutGivesTheNextMoreTime` has a twin in TypeScript.
The first case is judged by the clock, and so is not in CI: `go test ./e2e -crowds -run TestACrowdGetsThroughItsHandshakesAfterACrash`. All 6,000 were now served after 16 s.

**Cost.** A client that was unlucky in a crowd waits longer than one that came after it. A client whose dials go unanswered tries its next address after up to 12 s, where it was 3.

**What was not enough.** Closing a handshake after 2 s in the line, with no change to the clients, also ended the collapse. But 17,600 clients then dialed in vain 53,000 times, against 31,000.

**The attack** found [F30](F30-one-address-took-every-handshake.md). A steady stream from 8 or 300 connections that kept the one core signing starved nobody: 40 honest clients were all served within 0.2 s.
