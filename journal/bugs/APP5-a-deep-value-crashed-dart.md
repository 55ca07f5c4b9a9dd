# APP5. A deeply nested value crashed a Dart app

**Found by.** An independent tester of apps.

**How it showed.** A mutator returned another user's JSON, nested 1,500 deep. The app ended with a stack overflow.

**Cause.** The decoder of a mutator's value recursed.

**Fix.** It keeps a list of what is left to do.

**Tests.** `callsMutators`, in the Dart package.

**Cost.** None.
