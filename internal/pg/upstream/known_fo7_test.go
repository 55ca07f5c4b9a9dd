//go:build knownbugs

package upstream

import "testing"

func TestATailerStartsBesideAColumnWhoseNameIsNoUTF8(t *testing.T) {
	f := followEncoded(t, "SQL_ASCII", "")
	f.exec(`do $$ begin execute format('alter table t add %I int', E'caf\xc3'); end $$`)
	f.catchUp()
	f.tail.Close()
	f.retail(TailOptions{})
}
