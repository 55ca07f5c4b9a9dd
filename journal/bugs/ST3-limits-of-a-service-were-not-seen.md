# Beside ST3. A node did not see a service's limit on memory

**Found by.** An independent tester of a node's storage, from reading. It was not run under a real limit.

**How it would show.** Under systemd's `MemoryMax`, or cgroups of version 1, a node takes its budgets from the whole machine.

**Cause.** It read only the root group's `memory.max`, which is the process's own only in a container.

**Fix** (internal/sys/mapped/room.go). It takes the least limit of its own group and those above it, in both versions.

**Test.** `TestEveryKindOfCgroupLimitsMemory`, on made-up files.

**Cost.** Such a node has smaller default budgets than before.
