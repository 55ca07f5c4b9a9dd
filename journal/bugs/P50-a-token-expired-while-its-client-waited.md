# P50. A token expired while its client waited

**Found by.** The black-box check.

**How it showed.** At seed 270407 of [the black-box check](../0800-runs-of-the-black-box-check.md), devices whose tokens last 3 to 6 s stayed out of a starved node for up to 66 s.

**The cause.** A patch does not say which token it follows, so a client sent no token until a patch had answered the one before. A node closes a socket whose token expires.
A client may wait 45 s in the line, and 30 s more for its first patch. It renews a token when 20 to 40% of its time is left, so one of a minute may have 12 s left at the hello.
Such a client lost its place, and began again at the back. If the wait was longer than a whole token, it never got in. The same closed a live socket whose `claims` patch was late.

**The fix.** While a token is unanswered, both clients send each newer one with `"extend": true`. The gateway then lets the claims in force last as long as that token, if it has the same claims.
The engine is not told and no patch answers it, so it is as clear as before which token a patch follows. The gateway also looks for such a message in the input of a client that waits in the line, is asked for its content, or is joining the engine.
It looks more often as the expiry nears.

`exp`, `iat`, `nbf` and `jti` may differ, unless a rule or a declared query reads one of them. Otherwise a user could keep an old `iat` for ever.
A token with other claims extends nothing, since the old claims must not outlive their own token. That client is closed at the expiry, and comes again with the new claims.
Nothing is extended before the welcome. A client has no place in the line by then, and loses only a connection.

**The tests.** `TestAnExtendedTokenOutlastsEachWaitForTheFirstPatch` and `TestOnlyATokenThatGrantsTheSameExtendsAnother` run the gateway on a simulated clock.
`TestATokenIsExtendedWhileItWaitsForItsPatch` and `extend.test.ts` have the clients. We did not starve a cluster again as at seed 270407.

**The cost.** The protocol has one more field. An older node takes such a message for an ordinary token, so upgrade nodes before clients.

**The attack.** Expired, forged, empty and signed-out tokens, another user's, and one with a further claim extend nothing, in the line or on a live socket. The tests fail without the fix.
A token in the line is checked before it is paid for, but only one at each look (at most 20 a second), and only in the first 16 KB of input.
One hole was found (P70). A client that only ever extended kept the `iat` and `jti` of its first token, and a rule that came to read them later was given those until the last extension ran out.
Extensions now lapse with such a change of rules, and the socket is closed within the 250 ms that any expired token has. `TestAnExtensionLapsesOnceARuleReadsTheTimeOfTheToken` shows it.
