# WR1: a backend on another server got writes rejected

An independent tester of writes saw mutators rejected while the backend still reached the old primary.
There `levada.claim` returned false, so the backend answered "done". Now it fails with 57P03, and the write waits.
The tests in `internal/write/history_test.go` demand that error. The cost: a request held across a restart logs an error.
