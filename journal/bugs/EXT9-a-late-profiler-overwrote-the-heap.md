# EXT9. A profiler that started late overwrote Go's heap

**Found by.** An independent tester who read the libraries that Levada uses.

**How it showed.** A Dart app died within seconds of turning its profiler on, in 7 of 7 launches.

**Cause.** Go adds `SA_ONSTACK` only to the handlers that exist when it is loaded. Dart's handler for `SIGPROF` came later, and ran on a goroutine's stack.

**Fix.** Each function of `levada.h` adds the flag where it is missing, and holds `SIGPROF` back until it returns. Blocking all signals was turned down: a collector that stops threads by a signal could deadlock with `levada_close`, and Go unblocks `SIGPROF` on a thread's first call.

**Tests.** `TestAProfilerThatStartsLateHarmsNothing`.

**Cost.** About 65 system calls for each call. A handler that is installed without the flag can still strike one of Go's own threads before the next call, which `levada.h` says.
