//go:build knownbugs

package upstream

import "testing"

func TestReloadingANarrowPartitionHidesNothing(t *testing.T) {
	f := follow(t, onPostgres(t, "17", upkept), tables("narrow"))
	f.wantUndisturbed("narrow", "a reload", func() { f.exec("truncate narrow1; insert into narrow values (12)") })
}
