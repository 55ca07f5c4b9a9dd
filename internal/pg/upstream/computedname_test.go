package upstream

import "testing"

func TestATableIsSyncedBesideAComputedKeyWhoseNameIsNoUTF8(t *testing.T) {
	f, migrate := followNames(t, "")
	f.exec("create sequence s")
	migrate("alter table t add % text unique default 'n' || nextval('s')")
	f.retail(TailOptions{})
	f.verify()
}
