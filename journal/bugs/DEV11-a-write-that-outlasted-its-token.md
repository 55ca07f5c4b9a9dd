# DEV11. A write that took longer to send than a token lasts was never saved

**Found by.** An independent tester of devices.

**How it showed.** With tokens of 60 s and 256 kbit/s, a write of 1 MB began again for ever.

**Cause.** The fresh token waited behind the write, in the socket's buffers.

**Fix.** A long message goes in parts of 8 KiB, of which the node confirms each. Only a quarter of a second of them is unconfirmed, and a token passes the rest. To let a message finish under an expired token was rejected, since the node would have to stop the rows meanwhile, and keep writes that it may not run.

**Tests.** packages/client/test/long-write.test.ts, and `TestAWriteIsSavedThoughItTakesLongerToSendThanATokenLasts`.

**Cost.** A short frame back for each 8 KiB, and a few round trips while the window of a socket's first long message grows.
