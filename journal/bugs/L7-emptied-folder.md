# L7. A node whose folder was emptied neither served nor exited

**Found by.** The review of b9051ec.

**How it showed.** Each new copy failed to make its folder, while `/live` answered 200.

**Cause.** The folders and their locks are made only at the start.

**Fix.** The node exits, with the reason, once its lock file is gone. A log server makes its folder again when it probes for room.

**Test.** `TestANodeWhoseFolderIsEmptiedExits`.

**Cost.** A `stat` each second.
