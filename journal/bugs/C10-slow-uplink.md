# C10. A device with a large replica and a slow uplink never connected

**Found by.** The review of b9051ec.

**How it showed.** With 80,000 rows and 256 kbit/s, the node ended each socket as `slow` before the hello had arrived. A write of 1,000 KB was cut off
in the same way.

**Cause.** A hello had 10 s in all, and any other message 30 s, however steadily it arrived. The client then sent the same message again.

**Fix.** Once a socket has shown a good token, each 32 KiB of a long message give it until at least 10 s later. That is about 26 kbit/s.

**Test.** `TestLongMessagesGetThroughASlowUplinkWhileTheyKeepComing`.

**Cost.** A user with a good token can hold its share of the memory for long messages with less traffic than before.
