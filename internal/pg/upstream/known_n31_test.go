//go:build knownbugs

package upstream

import "testing"

func TestReloadingANarrowPartitionBesideATablespaceHidesNothing(t *testing.T) {
	url := onPostgres(t, "17", upkept, "alter role all set allow_in_place_tablespaces = on")
	f := follow(t, url, tables("narrow"))
	f.exec("create tablespace spare location ''")
	f.wantUndisturbed("narrow", "a reload", func() { f.exec("truncate narrow1; insert into narrow values (12)") })
}
