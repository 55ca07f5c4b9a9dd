# L3. A tailer that was cut off with one log server kept the slot

**Found by.** The review of b9051ec.

**How it showed.** The majority stored nothing, could start no node, and got no commits once its second tailer had stopped.

**Cause.** The server beside the holder echoed its keepalives, so it never gave up.

**Fix.** A standby that reaches JetStream, has heard no holder for 10 s, and finds the slot's confirmed position unchanged for 5 s more, ends the holder's stream and takes the slot. Letting the holder give up by itself lost: it cannot tell this from JetStream being down for all, when its live batches still serve everybody.

**Test.** `TestAHolderThatIsNotHeardAndStoresNothingLosesTheSlot`.

**Cost.** It takes about 15 s. The tailers must use one role, or the standby's needs `pg_signal_backend`.
