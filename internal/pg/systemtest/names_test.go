package systemtest

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/levada-sync/levada/internal/dev/localpg/pgtest"
	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/harness"
	"github.com/levada-sync/levada/internal/pg/inspect"
	"github.com/levada-sync/levada/internal/pg/install"
	"github.com/levada-sync/levada/internal/pg/schema"
	"github.com/levada-sync/levada/internal/pg/tail"
	"github.com/levada-sync/levada/internal/query/permit"
)

// applyNames applies some tables, and returns the names that are still in question.
func applyNames(f *harness.Fixture, tables []pg.Table, reassign ...string) []string {
	f.Helper()
	in := install.New(harness.New(f.TB, f.URL, tables).DB)
	in.Reassign.Names = reassign
	applied, err := in.Apply(f.Ctx, harness.AnySchema)
	f.Must(err)
	return applied.Unanswered
}

func questions(f *harness.Fixture) (names []string) {
	f.Helper()
	conn, err := f.DB.Connect(f.Ctx, "control", nil)
	f.Must(err)
	defer pg.HangUp(conn)
	names, err = install.Unanswered(f.Ctx, conn)
	f.Must(err)
	return names
}

const jobDDL = `create type state as enum ('new', 'open', 'done');
	create table job (id int primary key, owner int, report varchar(20), status state default 'new');
	insert into job values (1, 1, 'first', 'open')`

var jobTables = []pg.Table{{Name: "job", Columns: []string{"id", "owner", "report", "status"},
	Rules: json.RawMessage(`{"read": ["owner", "=", {"auth": "sub"}]}`)}}

// toolMigrations have a transaction in each string, in the form that each tool gives it.
var toolMigrations = []struct {
	name     string
	steps    []string
	asks     string
	ruleEnds bool
}{
	{name: "Prisma changes a type", steps: []string{`ALTER TABLE "job" DROP COLUMN "report", ADD COLUMN "report" TEXT`}},
	{name: "Prisma changes the type of a rule's column", ruleEnds: true,
		steps: []string{`ALTER TABLE "job" DROP COLUMN "owner", ADD COLUMN "owner" BIGINT`}},
	{name: "Prisma removes a label", steps: []string{`CREATE TYPE "state_new" AS ENUM ('done', 'new', 'open', 'spare');
		ALTER TABLE "job" ALTER COLUMN "status" DROP DEFAULT;
		ALTER TABLE "job" ALTER COLUMN "status" TYPE "state_new" USING ("status"::text::"state_new");
		ALTER TYPE "state" RENAME TO "state_old"; ALTER TYPE "state_new" RENAME TO "state"; DROP TYPE "state_old";
		ALTER TABLE "job" ALTER COLUMN "status" SET DEFAULT 'new'`}},
	{name: "Drizzle reorders labels", steps: []string{`ALTER TABLE "job" ALTER COLUMN "status" DROP DEFAULT`,
		`ALTER TABLE "job" ALTER COLUMN "status" SET DATA TYPE text`, `DROP TYPE "public"."state"`,
		`CREATE TYPE "public"."state" AS ENUM('open', 'done', 'new')`,
		`ALTER TABLE "job" ALTER COLUMN "status" SET DATA TYPE "public"."state" USING "status"::"public"."state"`}},
	{name: "Drizzle adds a label", steps: []string{`ALTER TYPE "public"."state" ADD VALUE 'draft' BEFORE 'new'`}},
	{name: "Rails changes a type in one migration", steps: []string{`ALTER TABLE "job" RENAME COLUMN "report" TO "report_old";
		ALTER TABLE "job" ADD "report" text; UPDATE job SET report = report_old; ALTER TABLE "job" DROP COLUMN "report_old"`}},
	{name: "Rails changes a type in three", asks: "job.report", steps: []string{
		`ALTER TABLE "job" ADD "report_new" text; UPDATE job SET report_new = report`,
		`ALTER TABLE "job" RENAME COLUMN "report" TO "report_old"; ALTER TABLE "job" RENAME COLUMN "report_new" TO "report"`,
		`ALTER TABLE "job" DROP COLUMN "report_old"`}},
	{name: "Rails gives a label again", asks: "state.done", steps: []string{
		`ALTER TYPE "state" RENAME VALUE 'done' TO 'closed'`, `ALTER TYPE "state" ADD VALUE 'done'`}},
	{name: "Drizzle gives a renamed label again", asks: "state.done", steps: []string{
		`ALTER TYPE "state" RENAME VALUE 'done' TO 'closed'; ALTER TABLE "job" ALTER COLUMN "status" DROP DEFAULT`,
		`ALTER TABLE "job" ALTER COLUMN "status" SET DATA TYPE text`, `DROP TYPE "public"."state"`,
		`CREATE TYPE "public"."state" AS ENUM('open', 'done', 'new', 'closed')`,
		`ALTER TABLE "job" ALTER COLUMN "status" SET DATA TYPE "public"."state" USING "status"::"public"."state"`}},
	{name: "pgroll changes a type", steps: []string{`ALTER TABLE "job" ADD COLUMN "_pgroll_new_report" text`,
		`UPDATE job SET _pgroll_new_report = report`, `ALTER TABLE IF EXISTS "job" DROP COLUMN IF EXISTS "report"`,
		`ALTER TABLE IF EXISTS "job" RENAME COLUMN "_pgroll_new_report" TO "report"`}},
	{name: "pg-osc copies the table", steps: []string{
		`CREATE TABLE pgosc_st_job_1a2b (LIKE job INCLUDING ALL); ALTER TABLE pgosc_st_job_1a2b ALTER report TYPE text;
		INSERT INTO pgosc_st_job_1a2b TABLE job`,
		`ALTER TABLE job RENAME TO pgosc_op_table_job_1a2b; ALTER TABLE pgosc_st_job_1a2b RENAME TO job`}},
	{name: "a key is widened", asks: "job.id", steps: []string{
		`ALTER TABLE job ADD id_new bigint; UPDATE job SET id_new = id`,
		`ALTER TABLE job DROP CONSTRAINT job_pkey, ADD PRIMARY KEY (id_new);
		ALTER TABLE job RENAME id TO id_old; ALTER TABLE job RENAME id_new TO id`}},
}

func TestTheMigrationsOfCommonToolsAskOnlyIfANameHasPassedOn(t *testing.T) {
	t.Parallel()
	for _, triggered := range []bool{true, false} {
		for _, m := range toolMigrations {
			t.Run(fmt.Sprint(m.name, ", triggered=", triggered), func(t *testing.T) {
				t.Parallel()
				f := harness.FollowOwnServer(t, triggered, jobDDL, jobTables)
				for _, step := range m.steps {
					f.Exec(step, "select levada.note()")
				}
				f.Verify()
				_, broken := permit.RulesOf(f.Schema)
				if got := strings.Join(questions(f), " "); got != m.asks || (broken != nil) != m.ruleEnds {
					t.Fatalf("it asks about %q, and of the rules it says %v", got, broken)
				} else if job := f.Schema.Table("job"); (job != nil && len(job.Columns) == 4) != (m.asks == "") {
					t.Fatalf("the schema is %s", f.Schema.Text())
				} else if left := strings.Join(applyNames(f, jobTables), " "); left != m.asks {
					t.Fatalf("an apply without the flag leaves %q", left)
				}
				applyNames(f, jobTables, m.asks)
				f.Verify()
				_, broken = permit.RulesOf(f.Schema)
				if job := f.Schema.Table("job"); broken != nil || len(job.Columns) != 4 || job.Partial || job.Column("report") < 0 {
					t.Errorf("after the answer, %q are served, and of the rules it says %v", harness.ColumnsOf(job), broken)
				}
			})
		}
	}
}

func TestARuleOnARenamedLabelStaysClosedWhenItsColumnBecomesText(t *testing.T) {
	tables := []pg.Table{{Name: "job", Rules: json.RawMessage(`{"read": ["status", "!=", "done"]}`)}}
	harness.EachWayOfNoting(t, jobDDL, tables, func(f *harness.Fixture) {
		f.Exec("alter type state rename value 'done' to 'hidden'", "select levada.note()",
			"alter table job alter status type text", "select levada.note()")
		f.Verify()
		_, before := permit.RulesOf(f.Schema)
		applyNames(f, tables)
		f.Verify()
		if _, after := permit.RulesOf(f.Schema); before == nil || after != nil {
			f.Errorf("before the apply it says %v, and then %v", before, after)
		}
	})
}

func TestATablesEarlierNamesGoWithTheOneThatPassesOn(t *testing.T) {
	harness.EachWayOfNoting(t, "create table work (id int primary key)", harness.Tables("work"), func(f *harness.Fixture) {
		f.Exec("alter table work rename to job")
		applyNames(f, harness.Tables("job"))
		f.Exec("alter table job rename to retired; create table job (id int primary key, fresh int)")
		applyNames(f, harness.Tables("job", "retired"))
		if f.Verify(); f.Schema.TableCalled("work") != nil || !f.Schema.Lacks["work"].Passing {
			f.Fatalf("what uses the earlier name does not wait: %s", f.Schema.Text())
		}
		applyNames(f, harness.Tables("job", "retired"), "job")
		if f.Verify(); f.Schema.PresentName("work") != "job" || f.Schema.Table("retired").Formerly != nil {
			f.Errorf("after the answer the schema is %s", f.Schema.Text())
		}
	})
}

func TestANewEpochKeepsTheNamesOfATableThatIsNotListed(t *testing.T) {
	const ddl = "create table job (id int primary key); create table other (id int primary key)"
	harness.EachWayOfNoting(t, ddl, harness.Tables("job", "other"), func(f *harness.Fixture) {
		applyNames(f, harness.Tables("other"))
		f.Exec("alter table job rename to retired; create table job (id int primary key)",
			"insert into levada.ended (reason) values ('a test')")
		f.WantNewEpoch(tail.Options{})
		if asked := applyNames(f, harness.Tables("job", "other")); fmt.Sprint(asked) != "[job]" {
			f.Errorf("it asks about %v", asked)
		}
	})
}

// The notes are made to look like a dump's. Rails renames a table's key along with it.
func TestATableIsFollowedThoughItsKeyIsRenamedAfterARestore(t *testing.T) {
	t.Parallel()
	f := harness.FollowOwnServer(t, false, "create table job (id int primary key, title varchar(9))", harness.Tables("job"))
	f.Tail.Close()
	f.Exec(`update levada.synced set note = jsonb_set(note, '{names,place}', '"elsewhere"')`,
		`alter table job rename to task; alter index job_pkey rename to task_pkey; create table job (id int primary key);
		alter table task rename title to name; alter table task alter name type text`)
	asked := applyNames(f, harness.Tables("job", "task"))
	task := harness.Ask[schema.Note](f, "select note from levada.synced where name = 'task'")
	if got := fmt.Sprint(asked, task.Names.Former); got != "[job] [[title name]]" {
		t.Errorf("the questions and the former names are %s", got)
	}
}

func TestARestoreKeepsTheRenamesThatFollowedATablesOwn(t *testing.T) {
	t.Parallel()
	f := harness.FollowOwnServer(t, false, "create table job (id int primary key, title text)", harness.Tables("job"))
	f.Tail.Close()
	for _, migration := range []string{"alter table job rename to task", "alter table task rename title to name"} {
		f.Exec(migration)
		applyNames(f, harness.Tables("task"))
	}
	f.Exec(`update levada.synced set note = jsonb_set(note, '{names,place}', '"elsewhere"');
		update levada.departed set note = jsonb_set(note || '{"place": "elsewhere"}', '{names,place}', '"elsewhere"')`,
		schema.RenumberSQL)
	asked := applyNames(f, harness.Tables("task"))
	task := harness.Ask[schema.Note](f, "select note from levada.synced where name = 'task'")
	if got := fmt.Sprint(asked, task.Names.Former); got != "[] [[title name]]" {
		t.Errorf("the questions and the former names are %s", got)
	}
}

func TestTheUpgradeAsksAboutNamesThatHavePassedAlready(t *testing.T) {
	t.Parallel()
	for asks, c := range map[string]struct{ migration, names string }{
		"job.report": {"alter table job rename report to old; alter table job add report text", `{"former": [["report", "old"]]}`},
		"job.owner job.report": {
			"alter table job rename report to t; alter table job rename owner to report; alter table job rename t to owner",
			`{"former": [["owner", "report"], ["report", "owner"], ["t", "owner"]], "reused": {"owner": 7, "report": 7}}`},
		"": {"alter table job drop report, add report text", `{"former": [["report", null]], "reused": {"report": 7}}`},
	} {
		t.Run(asks, func(t *testing.T) {
			t.Parallel()
			f := harness.New(t, pgtest.Database(t, jobDDL), jobTables)
			applyNames(f, jobTables)
			f.Exec(c.migration, "select levada.note()", `update levada.meta set version = 42; delete from levada.unanswered;
				update levada.synced set note = jsonb_set(note, '{names}', '`+c.names+`' || jsonb_build_object('place', levada.catalog_name()))
				where name = 'job'`)
			if f.Install(); strings.Join(questions(f), " ") != asks {
				t.Errorf("it asks about %v", questions(f))
			} else if left := applyNames(f, jobTables, strings.Fields(asks)...); left != nil {
				t.Errorf("the answer leaves %v", left)
			}
		})
	}
}

// Each case has the notes of a server on which the table had the same OID, and a dropped column before name.
func TestARestoreThatGivesATableItsFormerOIDMovesNoName(t *testing.T) {
	t.Parallel()
	for migration, want := range map[string]string{
		"alter table person add nickname text":                       "id name",
		"alter table person rename name to title":                    "id, formerly title",
		"alter table person drop name":                               "id",
		"alter table person drop name; alter table person add x int": "id",
	} {
		t.Run(migration, func(t *testing.T) {
			t.Parallel()
			tables := []pg.Table{{Name: "person", Columns: []string{"id", "name"}}}
			f := harness.New(t, pgtest.Database(t, "create table person (id int primary key, name text, hash text)"), tables)
			applyNames(f, tables)
			f.Exec(harness.DropTriggers, `update levada.synced set note = replace(replace(jsonb_set(note, '{names,place}', '"elsewhere"')::text,
				'"number": 3,', '"number": 4,'), '"number": 2,', '"number": 3,')::jsonb where name = 'person'`, migration, schema.RenumberSQL)
			n := harness.Ask[schema.Note](f, "select note from levada.synced where name = 'person'")
			got := harness.ColumnsOf(n.Reading(nil).Table)
			for _, pair := range n.Names.Former {
				got += ", formerly " + pair[1]
			}
			if got != want {
				t.Errorf("it has %q", got)
			}
		})
	}
}

func TestATableThatTakesADroppedOnesNameIsClosedUntilAnApply(t *testing.T) {
	const ddl = "create table public_note (id int primary key); create table secret (id int primary key)"
	harness.EachWayOfNoting(t, ddl, harness.Tables("public_note", "secret"), func(f *harness.Fixture) {
		f.Exec("drop table public_note; alter table secret rename to public_note", "select levada.note()")
		f.Verify()
		needs, err := inspect.Needs(f.Ctx, f.Installation)
		if f.Must(err); f.Schema.Table("public_note") != nil || !strings.Contains(fmt.Sprint(needs), "are closed: public_note") {
			f.Fatalf("the operator is told %v, and the schema is %s", needs, f.Schema.Text())
		}
		applyNames(f, harness.Tables("public_note"))
		if f.Verify(); f.Schema.TableCalled("secret") == nil || f.Schema.Table("public_note") == nil {
			f.Errorf("after the apply the schema is %s", f.Schema.Text())
		}
	})
}

func TestAMutatorWaitsForAPassedNameThoughNoTailerHasNotedIt(t *testing.T) {
	t.Parallel()
	for _, migration := range []string{
		"alter table job rename report to old; alter table job add report text",
		"alter type state rename value 'done' to 'closed'; alter type state rename value 'open' to 'done'",
	} {
		for _, triggered := range []bool{true, false} {
			t.Run(fmt.Sprint(migration, ", triggered=", triggered), func(t *testing.T) {
				t.Parallel()
				const update = harness.BeginWrite + "update job set owner = 2"
				f := harness.FollowOwnServer(t, triggered, jobDDL, jobTables)
				f.Tail.Close()
				if f.Exec("alter table job add spare int"); f.Waits(update) {
					t.Fatal("it waits for a new column")
				} else if f.Exec(migration); !f.Waits(update) || f.WritesWait() {
					t.Fatal("not just the mutator that uses the table waits")
				} else if applyNames(f, jobTables, "job.report", "state.done"); f.Waits(update) {
					t.Error("it waits after the answer")
				}
			})
		}
	}
}

func TestAWriteToAPassedNameWaitsAlsoWhileItsTableIsBackfilled(t *testing.T) {
	t.Parallel()
	f := harness.FollowOwnServer(t, true, jobDDL, jobTables)
	f.Exec("alter table job rename report to old; alter table job add report text; alter table job alter id type bigint")
	for f.Schema.Number == 0 {
		_, err := f.Step()
		f.Must(err)
	}
	if job := f.Schema.Backfilled().Table("job"); !job.Hidden || !job.Lacks["report"].Passing {
		t.Errorf("writes go by %s", f.Schema.Text())
	}
}
