package e2e

import (
	"errors"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/levada-sync/levada/client"
	"github.com/levada-sync/levada/protocol"
)

func isHeld(err error) bool {
	reason, _ := errors.AsType[*protocol.Error](err)
	return errors.Is(err, client.ErrHeld) && errors.Is(err, client.ErrUnknown) && reason.Code == protocol.WriteHeld
}

// saveByRetry demands that a write is held, and that its retry is saved.
func (u *user) saveByRetry(write *client.Write) {
	u.world.Helper()
	if err := write.Wait(u.world.ctx()); !isHeld(err) {
		u.world.Fatalf("the write was not held, but ended with %v", err)
	}
	retry, err := u.KeptWrites()[0].Retry()
	u.world.must(err)
	u.world.must(retry.Wait(u.world.ctx()))
	u.untilVisible()
}

// loseBooks returns a device that is offline, and has seen books that a restore of the files has since lost.
func (w *world) loseBooks() *device {
	w.exec(keptBook)
	restore := w.snapshotDisks()
	w.exec(lostBooks)
	d := w.device(1)
	d.leave()
	w.killLevada()
	restore()
	w.exec(newBooks)
	w.resumeSkippingNothing()
	w.startLevada()
	return d
}

// backUp returns a function that puts the device's storage back as it is now.
func (d *device) backUp() (restore func()) {
	state, err := d.storage.Load()
	d.world.must(err)
	return func() {
		d.Close()
		d.world.must(d.storage.Save(state))
	}
}

const loansSQL = "SELECT string_agg(concat_ws(' ', loan.title, book.title), ', ' ORDER BY loan.id) FROM loan LEFT JOIN book ON book.id = book"

func TestHeldWritesStayOnTheDeviceUntilTheyAreRetriedOrDiscarded(t *testing.T) {
	t.Parallel()
	w, _ := startLibrary(t)
	d := w.loseBooks()
	newBook, book := client.InsertNew("book", "id", client.Values{"title": "own"})
	newLoan, loan := client.InsertNew("loan", "id", client.Values{"book": book})
	d.retitle(50, "unwanted")
	d.write(newBook)
	d.write(newLoan)
	d.runSQL("UPDATE loan SET title = 'lent' WHERE id = $1", loan)
	d.comeBack()
	d.sync()
	d.save(client.Insert("loan", client.Values{"title": "later"}))
	d.retitle(book, "renamed") // made on the restored rows, but for a row that is still to be made
	d.comeBack()
	d.keeps("hhhhh")
	w.expect(titlesSQL, "kept new", d)

	unwanted := d.KeptWrites()[0]
	if title := string(unwanted.Ops[0].Row["title"]); title != `"unwanted"` {
		t.Errorf("the first write on the list has the title %s", title)
	}
	w.must(unwanted.Discard())
	if _, err := unwanted.Retry(); !errors.Is(err, client.ErrNotKept) {
		t.Errorf("the retry of a discarded write gave %v", err)
	}
	d.leave()
	for _, kept := range d.KeptWrites() {
		_, err := kept.Retry()
		w.must(err)
	}
	d.comeBack()
	d.keeps("")
	w.expect(loansSQL, "later, lent renamed", d)
	w.expect(titlesSQL, "kept new renamed")
}

func TestARejectedWriteCanBeRetriedAfterARestartOfTheApp(t *testing.T) {
	t.Parallel()
	w, _ := startLibrary(t)
	d := w.device(1)
	d.write(client.Insert("loan", client.Values{"title": "lent", "book": 1}))
	d.comeBack()
	d.comeBack()
	d.keeps("r")
	w.exec(keptBook)
	w.must(d.retry())
	d.keeps("")
	w.expect(loansSQL, "lent kept", d)
}

func TestADevicesBackupCannotRetryAWriteASecondTime(t *testing.T) {
	t.Parallel()
	w, _ := startLibrary(t)
	d := w.loseBooks()
	d.write(client.Insert("loan", client.Values{"title": "row"}))
	d.runSQL("INSERT INTO loan (title) VALUES ('$1')", "mutator")
	whileQueued := d.backUp()
	d.comeBack()
	whileHeld := d.backUp()
	w.must(errors.Join(d.retry(), d.retry()))

	whileHeld()
	d.comeBack()
	d.keeps("mm") // the node has told it of the other copy's tries
	for i := range 4 {
		if err := d.retryAt(i % 2); !isHeld(err) {
			t.Errorf("a second retry ended with %v", err)
		}
	}
	d.keeps("mm")

	whileQueued()
	d.comeBack()
	for i := range d.KeptWrites() {
		if err := d.retryAt(i); !isHeld(err) {
			t.Errorf("a retry from the earlier backup ended with %v", err)
		}
	}
	w.expect(loansSQL, "row, mutator", d)
}

func TestADevicesBackupFromBeforeTheVerdictStillHoldsTheWrite(t *testing.T) {
	t.Parallel()
	w, _ := startLibrary(t)
	d := w.loseBooks()
	d.write(client.Insert("loan", client.Values{"title": "queued"}))
	whileQueued := d.backUp()
	d.comeBack()
	d.save(client.Insert("loan", client.Values{"title": "later"})) // which acknowledges the verdict

	whileQueued()
	d.comeBack()
	d.keeps("h")
	w.must(d.retry())
	w.expect(loansSQL, "later, queued", d)
}

func TestARetryThatASecondRestoreOvertakesIsHeldAgain(t *testing.T) {
	t.Parallel()
	w, _ := startLibrary(t)
	d := w.loseBooks()
	d.write(client.Insert("loan", client.Values{"title": "lent", "book": 1}))
	restore := w.snapshotDisks() // which lacks the verdict
	d.comeBack()
	d.leave()
	_, err := d.KeptWrites()[0].Retry()
	w.must(err)
	w.killLevada()
	restore()
	w.resumeSkippingNothing()
	w.startLevada()
	d.comeBack()
	d.keeps("h")
	w.must(d.retry())
	w.expect(loansSQL, "lent kept", d)
}

func TestApplyAfterRestoreSkipsTheFenceButNotTheGeneration(t *testing.T) {
	t.Parallel()
	const safe, other = "INSERT INTO loan (title) VALUES ('$1')", "INSERT INTO loan (title) SELECT '$1'"
	for policy, want := range map[string]struct{ kept, loans string }{
		fmt.Sprintf(`["loan", %q]`, safe): {"hh", "row, safe"},
		"true":                            {"", "row, safe, both, other"},
	} {
		t.Run(policy, func(t *testing.T) {
			t.Parallel()
			w, _ := startWithSQLMutators(t, lending.with("apply_after_restore", policy))
			d := w.loseBooks()
			d.write(client.Insert("loan", client.Values{"title": "row"}))
			d.runSQL(safe, "safe")
			d.write(client.Insert("loan", client.Values{"title": "both"}), client.Insert("book", nil))
			d.runSQL(other, "other")
			d.comeBack()
			d.keeps(want.kept)
			w.expect(loansSQL, want.loans, d)

			for _, kept := range d.KeptWrites() {
				w.must(kept.Discard())
			}
			d.leave()
			d.write(client.Insert("loan", client.Values{"title": "row"}))
			d.runSQL(safe, "safe")
			w.resume("--rows-only")
			d.comeBack()
			d.keeps("mm")
			w.expect(loansSQL, want.loans, d)
		})
	}
}

// A write of an earlier start may be a backup's, which another copy has sent before the restore.
func TestAWriteFromBeforeTheFirstPatchIsHeldOnlyIfItIsAnEarlierStartsAndAGenerationHasEnded(t *testing.T) {
	t.Parallel()
	w, _ := startLibrary(t)
	for _, want := range []struct{ kept, loans string }{{"", "earlier, this"}, {"m", "earlier, this, this"}} {
		d := &device{user: &user{world: w, person: 1}, storage: client.File(filepath.Join(t.TempDir(), "state")), offline: true}
		for _, start := range []string{"earlier", "this"} {
			d.start()
			if d.write(client.Insert("loan", client.Values{"title": start})); start == "earlier" {
				d.Close()
			}
		}
		d.setOffline(false)
		d.await("its queue is settled", func(s *client.Snapshot) bool { return s.Pending == 0 })
		d.keeps(want.kept)
		w.expect(loansSQL, want.loans, d)
		d.Close()
		w.killLevada()
		w.resume("--rows-only")
		w.startLevada()
	}
}
