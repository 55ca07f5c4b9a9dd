# U10. After the slot was advanced by hand, no node became ready

**Found by.** The review of b9051ec.

**How it showed.** A migration's note lay in the WAL that was skipped, so every copy failed its check against the tailer's state.

**Cause.** Any valid slot of the right name was taken to continue the epoch.

**Fix.** The tailer writes to the sequence `levada.confirmed` before it confirms the slot. A slot that is past that was moved by somebody else, and ends the epoch.

**Test.** `TestAnAdvancedSlotBeginsANewEpoch`. `TestSlotMovedByAnotherHandStartsANewEpoch` used to expect a gap in the same epoch.

**Cost.** One more small commit every 2 s, and the slot is confirmed up to 250 ms later. A slot that is advanced on a standby before its promotion is not noticed.
