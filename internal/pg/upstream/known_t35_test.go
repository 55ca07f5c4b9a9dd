//go:build knownbugs

package upstream

import "testing"

func TestALateNoteHasOnlyTheNewPartition(t *testing.T) {
	f := followOwnServer(t, false, partitioned, partitionedColumns)
	f.exec("create table t3 partition of t for values in (3)", "select levada.note()")
	f.catchUp()
	if n := ask[int](f, "select max(jsonb_array_length(note->'shape'->'leaves')) from levada.late"); n > 1 {
		t.Errorf("for one new partition, the look wrote %d", n)
	}
}
