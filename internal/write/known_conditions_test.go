//go:build knownbugs

package write

import "testing"

func TestAWriteToAnotherColumnLeavesAFormsTrail(t *testing.T) {
	j := newJobs(t, tidyJobs)
	j.try(j.edit("a.1", `"status": "Begun"`, `"status": "open"`), "saved")
	j.try(j.edit("a.2", report, `"report": null`, "a.1"), "saved")
	j.try(j.edit("a.3", `"status": "done"`, `"status": "Begun"`, "a.1"), "saved")
}

func TestAConditionPassesWhatATriggerMakesOfAValueThatWasGivenWithoutOne(t *testing.T) {
	j := newJobs(t, tidyJobs)
	j.try(j.edit("a.1", `"status": "Begun"`, ""), "saved")
	j.try(j.edit("a.2", `"status": "done"`, `"status": "Begun"`, "a.1"), "saved")
}

func TestTheRetryOfANamelessEditOnARejectedOneIsRejected(t *testing.T) {
	j := newJobs(t)
	offline := j.now()
	j.exec("UPDATE job SET rev = 2")
	j.try(j.nameless("zz_a.1", offline, `"rev": 2`, `"rev": 1`), "changed")
	j.try(j.nameless("zz_a.2", offline, `"rev": 3`, `"rev": 2`), "changed")
	j.try(j.nameless("zz_a.3", j.now(), `"rev": 3`, `"rev": 2`), "changed")
}

func TestANamelessChainOutlastsARestart(t *testing.T) {
	j := newJobs(t, tidyJobs)
	offline := j.now()
	j.try(j.nameless("zz_a.1", offline, report, `"rev": 1`), "saved")
	j.try(j.nameless("zz_b.1", offline, `"report": "y"`, `"rev": 1`), "saved")
}

func TestAnEarlierOperationsTriggerIsNoChange(t *testing.T) {
	j := newJobs(t, `CREATE FUNCTION count_in() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		  UPDATE job SET rev = rev + 1 WHERE id = 1; RETURN NULL; END $$;
		CREATE TRIGGER count_in AFTER INSERT ON job FOR EACH ROW EXECUTE FUNCTION count_in()`)
	both := j.edit("a.1", report, "")
	both.Ops = append(ops(0, `{"insert": "job", "row": {"id": 2}}`).Ops, both.Ops...)
	j.try(both, "saved")
	j.try(j.edit("a.2", `"status": "done"`, `"rev": 1`, "a.1"), "saved")
}
