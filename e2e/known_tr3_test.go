//go:build knownbugs

package e2e

import (
	"testing"

	"github.com/levada-sync/levada/internal/dev/devcluster"
)

func TestAResumeDoubtsNoIDAfterTheAppHasSetAnotherSequenceBack(t *testing.T) {
	batched := ordering
	batched.ddl += "; CREATE TABLE batch (id serial PRIMARY KEY); ALTER TABLE line ADD batch int REFERENCES batch"
	w := start(t, batched, devcluster.Options{})
	moveTo := func(n string) {
		w.exec("SELECT setval('batch_id_seq', " + n + ")")
		w.until("the record has followed", func() bool {
			w.exec("UPDATE line SET account = 1")
			return w.value("SELECT count(*) FROM levada.reached WHERE relation = 'batch'::regclass AND highest = "+n) == "1"
		})
	}
	moveTo("9")
	moveTo("1")
	if err := w.chargeSecondAccount(func() { w.resume() }); err != nil {
		t.Errorf("nothing was lost, and a write was rejected: %v", err)
	}
}
