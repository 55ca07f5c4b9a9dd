# S4. Writes that waited for their rate were kept decoded

**Found by.** The review of b9051ec.

**How it showed.** One user sent 64 messages of 350,000 empty operations, and the node grew by 3.4 GB. A bound on each user's large messages had since brought that down to 400 MB for each user.

**Cause.** A message was decoded before it waited for its user's rate, and only its text was counted.

**Fix.** A message of over 8 KiB is first skimmed for the number of its operations or queries, waits as text, and is decoded once it has been paid for. A write with more operations than real ones could be is refused.
A list that a large message or hello gives twice counts twice, so a short second list no longer hides a long first one.

**Test.** `TestALargeMessageWaitsForItsRateAsText`, `TestAListThatIsGivenTwiceCountsTwice` and `TestWritesThatWaitAreNotKeptDecoded`.

**Cost.** One more pass over each message of over 8 KiB.
