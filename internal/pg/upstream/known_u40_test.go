//go:build knownbugs

package upstream

import "testing"

func TestAPartitionThatNoLookSawIsAlwaysNoticed(t *testing.T) {
	t.Run("in the place of another's trace", inThePlaceOfAnothersTrace)
	t.Run("with event triggers off", withEventTriggersOff)
}

// The trace of an earlier partition goes just as the next one comes, so both looks count one.
func inThePlaceOfAnothersTrace(t *testing.T) {
	f := followOwnServer(t, false, partitioned, partitionedColumns)
	reader := f.open("set transaction isolation level repeatable read; select 1")
	f.tail.Close()
	f.exec(attachRow)
	during := f.heartbeat()
	f.exec("drop table t3")
	f.retail(TailOptions{})
	f.await("it has been backfilled", func() bool { f.catchUp(); return f.version > during && f.schema.Table("t") != nil })
	f.outliveGhosts()
	f.tail.Close()
	f.goOn(reader, "commit")
	f.exec(attachRow)
	f.wantHiddenWhileAttached()
}

// Beside the event triggers, no tailer looks for the traces.
func withEventTriggersOff(t *testing.T) {
	f := follow(t, onPostgres(t, "17", partitioned), partitionedColumns)
	f.tail.Close()
	f.exec("set local event_triggers = off; " + attachRow)
	f.wantHiddenWhileAttached()
}
