package write

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/write/sqlgen"
	"github.com/levada-sync/levada/protocol"
)

func TestWritesToOtherColumnsLeaveAFormsTrail(t *testing.T) {
	j := newJobs(t, tidyJobs)
	j.try(j.edit("a.1", `"status": "Begun"`, `"status": "open"`), "saved")
	for n := range sqlgen.MostSteps - 1 {
		j.try(j.edit(fmt.Sprint("a.", n+2), `"report": null`, `"report": null`, fmt.Sprint("a.", n+1)), "saved")
	}
	j.try(j.edit("a.1000", `"status": "done"`, `"status": "Begun"`, "a.1"), "saved")
}

func TestALongChainStandsForItsFirstWrite(t *testing.T) {
	j := newJobs(t, tidyJobs)
	j.try(j.edit("a.1", `"status": "Begun"`, `"status": "open"`), "saved")
	const last = 2 * sqlgen.MostSteps
	for n := 1; n < last; n++ {
		j.try(j.edit(fmt.Sprint("a.", n+1), `"report": null`, `"report": null`, fmt.Sprint("a.", n)), "saved")
	}
	j.want("SELECT jsonb_array_length(cells->'') FROM levada.trail", fmt.Sprint(sqlgen.MostSteps))
	j.try(j.edit("a.1000", `"status": "done"`, `"status": "Begun"`, fmt.Sprint("a.", last)), "saved")
}

// over gives the condition of an edit the confirmed value of a column.
func over(write *protocol.Write, column, literal string) *protocol.Write {
	write.Ops[1].Confirmed = map[string]json.RawMessage{column: json.RawMessage(literal)}
	return write
}

func TestAConditionPassesWhatATriggerMakesOfAValueThatWasGivenWithoutOne(t *testing.T) {
	j := newJobs(t, tidyJobs)
	j.try(j.edit("a.1", `"status": "Begun"`, ""), "saved")
	j.try(over(j.edit("a.2", report, `"status": "Begun"`, "a.1"), "status", `"other"`), "changed")
	j.try(over(j.edit("a.3", report, `"status": "Begun"`, "a.1"), "status", `[1]`), "changed")
	j.try(over(j.edit("a.4", `"status": "done"`, `"status": "Begun"`, "a.1"), "status", `"open"`), "saved")
	j.try(j.edit("a.5", `"status": "DONE"`, ""), "saved") // which leaves the cell as it was
	j.try(over(j.edit("a.6", report, `"status": "DONE"`, "a.5"), "status", `"done"`), "saved")
	j.try(j.edit("a.7", `"status": "held"`, ""), "saved")
	j.exec("UPDATE job SET status = 'done'")
	j.try(over(j.edit("a.8", report, `"status": "held"`, "a.7"), "status", `"done"`), "changed")
}

func TestAGuessInALaterOperationMatchesNoOtherUsersVersion(t *testing.T) {
	j := newJobs(t, tidyJobs)
	j.exec("UPDATE job SET report = 'theirs'")
	both := j.edit("a.1", `"status": "begun"`, "")
	both.Ops = append(both.Ops, ops(0, `{"update": "job", "row": {"id": 1, "rev": 2}}`).Ops...)
	j.try(both, "saved")
	j.try(over(j.edit("a.2", report, `"rev": 2`, "a.1"), "rev", "1"), "changed")
}

func TestAnEarlierOperationsTriggerIsNoChange(t *testing.T) {
	j := newJobs(t, `CREATE FUNCTION count_in() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		  UPDATE job SET rev = rev + 1 WHERE id = 1; RETURN NULL; END $$;
		CREATE TRIGGER count_in AFTER INSERT ON job FOR EACH ROW EXECUTE FUNCTION count_in()`)
	afterInsert := func(name string, id int) *protocol.Write {
		both := j.edit(name, report, "")
		both.Ops = append(ops(0, fmt.Sprintf(`{"insert": "job", "row": {"id": %d}}, {"update": "job", "row": {"id": %[1]d, "rev": 5}}`, id)).Ops, both.Ops...)
		return both
	}
	j.try(afterInsert("a.1", 2), "saved")
	j.try(j.edit("a.2", `"status": "done"`, `"rev": 1`, "a.1"), "saved")
	j.exec("UPDATE job SET rev = rev + 1 WHERE id = 1")
	j.try(afterInsert("a.3", 3), "saved")
	j.try(j.edit("a.4", `"status": "open"`, `"rev": 2`, "a.3"), "changed")
}

func TestANamelessConditionIsMadeOnTheRunsThatItFollows(t *testing.T) {
	j := newJobs(t, tidyJobs)
	offline := j.now()
	j.try(j.nameless("zz_a.1", offline, report, `"rev": 1`), "saved")
	for _, step := range [][2]string{{"'", "bad_write"}, {"zz_c", "changed"}, {"zz_a", "saved"}} {
		write := j.nameless(fmt.Sprint("zz_b.", j.last), offline, `"report": "`+step[1]+`"`, `"rev": 1`)
		write.Follows = step[:1]
		j.exec("DELETE FROM levada.unsaved")
		j.try(write, step[1])
	}
}

func TestATrailOutlastsARename(t *testing.T) {
	j := newJobs(t, `CREATE FUNCTION raise() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.rev := 2; RETURN NEW; END $$;
		CREATE TRIGGER raise BEFORE UPDATE ON job FOR EACH ROW EXECUTE FUNCTION raise()`)
	j.try(j.edit("a.1", report, `"rev": 1`), "saved")
	j.exec(`ALTER TABLE job RENAME rev TO version; ALTER TABLE job RENAME TO task;
		CREATE OR REPLACE FUNCTION raise() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'`)
	j.schema = row.NewSchema([]*row.Table{row.Ledger(), row.Vacancy(), table("task", 1, "id int8", "version int8", "status text", "report text")})
	j.schema.Rules = []byte(`{"task": {` + allColumns + `, "read": true, "write": true}}`)
	write := j.edit("a.2", report, `"version": 1`, "a.1")
	write.Ops[0].Update, write.Ops[1].Expect, write.Ops[2].Expect = "task", "task", "task"
	j.try(write, "saved")
}

func TestAConditionOnALaterRowVouchesForNoEarlierOne(t *testing.T) {
	j := newJobs(t, tidyJobs)
	j.exec("UPDATE job SET report = 'theirs'")
	j.try(j.edit("a.1", `"status": "done"`, `"rev": 2`), "saved")
	j.try(over(j.edit("a.2", report, `"rev": 1`, "a.1"), "rev", "1"), "changed")
	j.try(over(j.edit("a.3", report, `"rev": 2`, "a.1"), "rev", "2"), "saved")
}
