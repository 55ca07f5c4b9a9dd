# F11. A busy survivor sent its own clients away

**Found by.** The review of b9051ec.

**How it showed.** A node that was 2 s behind because of a dead node's crowd asked all its own clients to move, in two runs of four. That made recovery 10 s longer.

**Cause.** `Fitness.Compare` took any fresh node for better, and did not ask why this one was behind.

**Fix.** A node that is behind only because it is busy takes no new clients, but keeps its own for 10 s (`busyPatience` in internal/balance). The fix is older than this entry.
In one more run of the first case, no node asked its clients to move. Recovery still took 47 s there, on eight busy cores where the run wants ten idle ones.
After the fixes of F2 and F10, on the same cores, none did either, and recovery took 24 s. The survivors had been 85% busy before they got half as many clients again, and their own clients' commits took 1.3 s at p99.

**Test.** `TestABusyNodeTakesNoClientsButKeepsItsOwnWhileItCatchesUp` fails without the fix. The run showed the bug only by chance, and so is no test.

**Cost.** The clients of a node that really has too many stay on it 10 s longer. That was later than promise 34 says, and [has since been mended](D7-a-busy-node-kept-its-clients.md).

**Promise 7.** Those 1.3 s are over its 1 s. But survivors that are 85% busy need 128% of their cores for half as many clients again, and the lab's own clients lagged by 0.65 s in that run. So it shows an overload, and no further bug.
With room to spare, as in [F4](F4-handshakes-starved-the-survivors.md)'s run, it was 0.55 s. The 3 s at full size have not been measured again.
