package check

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/levada-sync/levada/lab/check/capture"
	"github.com/levada-sync/levada/lab/check/pgdata"
	"github.com/levada-sync/levada/lab/check/replica"
	"github.com/levada-sync/levada/lab/check/translate"
	"github.com/levada-sync/levada/lab/check/verdict"
)

// judge asks SQL about states, one at a time, on its own connection. The app's tables are seen in a snapshot at the
// state's version, and the replica is in temporary tables.
type judge struct {
	*checker
	era  *era
	conn *pgx.Conn
}

// planSQL has each statement planned for its own arguments once tables are large. A plan made for the average tenant
// can read all of a giant one; on small tables that costs less than planning does.
const planSQL = `SELECT set_config('plan_cache_mode', 'force_custom_plan', false)
	FROM pg_class WHERE reltuples > 100000`

func (k *checker) newJudge(ctx context.Context, e *era) (*judge, error) {
	statements := []string{
		"SET max_parallel_workers_per_gather = 0", "SET synchronous_commit = off", "SET random_page_cost = 1.1",
		planSQL,
	}
	for _, t := range e.catalog {
		columns := []string{"lab_place int8", "lab_families int4"}
		for _, c := range t.Columns {
			if c.Name != "" {
				columns = append(columns, c.SQL()+" "+c.Type.SQL)
			}
		}
		if !t.Own {
			statements = append(statements, fmt.Sprintf("CREATE TEMP TABLE %s (%s) ON COMMIT DELETE ROWS",
				translate.ReplicaTable(t), strings.Join(columns, ", ")))
		}
	}
	conn, err := pgdata.Connect(ctx, k.config.Replay, statements...)
	return &judge{k, e, conn}, err
}

func (j *judge) translation(a *translate.Asked, claims map[string]json.RawMessage, onReplica bool) *translate.Translation {
	return &translate.Translation{Catalog: j.era.catalog, Rules: j.era.rules, ByteOrder: j.byteOrder, OnReplica: onReplica,
		Params: a.Params, Claims: claims, Arguments: translate.Arguments{Slots: map[string]string{}}}
}

// nonsense is a replica or a query that cannot even be put to Postgres.
type nonsense struct{ error }

// dataException is the class of SQLSTATE for a value that does not fit its type.
const dataException = "22"

func (j *judge) state(ctx context.Context, s *state) ([]verdict.Violation, error) {
	t := &trial{judge: j, state: s, claims: s.claims, denied: map[string]denials{}}
	if err := t.run(ctx); errors.As(err, new(nonsense)) || strings.HasPrefix(capture.SqlState(err), dataException) {
		t.violate(verdict.OneVersion, "", "it cannot be compared with Postgres: %v", err)
	} else if err != nil {
		return nil, fmt.Errorf("checking %s at version %d: %w", s.client.name, s.position.Version, err)
	}
	j.findings.Count(func(r *verdict.Result) {
		if s.final {
			r.FinalStates++
			return
		}
		r.CheckedStates++
		r.CheckedQueries += len(s.complete)
		r.CheckedRows += s.rows.Len()
		r.CheckedShows += len(s.shows)
	})
	return t.violations, nil
}

// trial is the comparison of one state with SQL.
type trial struct {
	*judge
	state      *state
	claims     map[string]json.RawMessage
	violations []verdict.Violation
	totals     []neededTotal
	zones      []string           // that the complete queries name
	denied     map[string]denials // by the Text of each complete query

	loaded *replica.RowSet
	places []string          // of the loaded rows, by their lab_place
	tags   map[string]string // of the loaded rows, by place
}

func (t *trial) violate(promise verdict.Promise, row, format string, args ...any) {
	if t.state.final {
		promise, format = verdict.Converges, fmt.Sprintf("by the last commit, %d: ", t.state.checkAt)+format
	}
	t.violations = append(t.violations, t.state.violation(promise, row, format, args...))
}

func (t *trial) run(ctx context.Context) error {
	tables, err := t.load(ctx, t.state.rows)
	if err != nil {
		return err
	}
	sound, err := t.compareRows(ctx, tables)
	if err != nil {
		return err
	}
	needed, local, real := map[string]*translate.Asked{}, map[string]*translate.Answer{}, map[string]*translate.Answer{}
	for _, a := range t.state.complete {
		if local[a.Text] != nil {
			continue
		}
		want, err := t.ask(ctx, a, false)
		if err != nil {
			return err
		}
		if t.denied[a.Text], err = t.findDenials(ctx, a); err != nil {
			return err
		}
		if local[a.Text], err = t.askWithout(ctx, a, true, t.denied[a.Text]); err != nil {
			return err
		}
		real[a.Text] = want
		want.Needs(needed, a)
		if err := t.findTotals(a.Query, want, a); err != nil {
			return err
		}
		if got, want := local[a.Text].Difference(want); got != want {
			t.violate(verdict.RightAnswers, cmp.Or(want, got),
				"the replica answers %q where Postgres answers %q, in %s", got, want, a.Text)
		}
	}
	for place, rowTag := range t.tags {
		held, _ := t.loaded.Get(place)
		for _, family := range held.Families.Each() {
			tag := translate.PieceTag(rowTag, family)
			if needed[tag] == nil && sound[rowTag] {
				t.violate(verdict.OnlyNeeded, tag, "no complete query needs it")
			}
			delete(needed, tag)
		}
	}
	for _, tag := range slices.Sorted(maps.Keys(needed)) {
		t.violate(verdict.OneVersion, tag, "it is missing, and needed by %s", needed[tag].Text)
	}
	t.compareTotals(t.state.heldTotals())
	for _, sh := range t.state.shows {
		if want := real[sh.Text]; sh.hasTotals && want != nil {
			if inShown, inReal := asAnswer(sh.shown, t.tags).Difference(want); inShown == inReal {
				t.compareShownTotals(sh, sh.Query, sh.whole, want)
			}
		}
	}
	return t.compareShows(ctx, local)
}

func (t *trial) ask(ctx context.Context, a *translate.Asked, onReplica bool) (*translate.Answer, error) {
	return t.askWithout(ctx, a, onReplica, nil)
}

func (t *trial) askWithout(ctx context.Context, a *translate.Asked, onReplica bool, denied denials) (*translate.Answer, error) {
	x := t.translation(a, t.claims, onReplica)
	x.Denied = denied
	sql := "SELECT " + x.Answer(a.Query, translate.Source{})
	if x.Err != nil {
		return nil, nonsense{fmt.Errorf("%w, in %s", x.Err, a.Text)}
	}
	result := new(translate.Answer)
	if err := t.conn.QueryRow(ctx, sql, x.Arguments.Values...).Scan(result); err != nil {
		return nil, fmt.Errorf("%w, in %s", err, a.Text)
	}
	return result, nil
}

// load puts rows into the temporary tables, and returns the tables that have any.
func (t *trial) load(ctx context.Context, rows *replica.RowSet) (tables []*replica.Table, err error) {
	t.loaded, t.tags = rows, map[string]string{}
	var held []*replica.Row
	t.places, held = rows.KeyValues()
	batch := new(pgx.Batch)
	for _, id := range slices.Sorted(maps.Keys(t.state.schema)) {
		batch.Queue("DELETE FROM " + translate.ReplicaTable(t.state.schema[id].Table))
	}
	for first, end := 0, 0; first < len(held); first = end {
		for end < len(held) && held[end].Table.ID == held[first].Table.ID {
			end++
		}
		table := held[first].Table
		args, err := columnTexts(held[first:end])
		if err != nil {
			return nil, nonsense{err}
		}
		tables = append(tables, table)
		batch.Queue(insertSQL(table), append(args, first-1)...).Query(func(rows pgx.Rows) error {
			var place int
			var tag string
			_, err := pgx.ForEachRow(rows, []any{&place, &tag}, func() error {
				t.tags[t.places[place]] = tag
				return nil
			})
			return err
		})
	}
	return tables, t.conn.SendBatch(ctx, batch).Close()
}

// columnTexts turns rows of one table into an array for each column, and one for the families that they have.
func columnTexts(rows []*replica.Row) ([]any, error) {
	table := rows[0].Table
	columns := make([]pgtype.FlatArray[pgtype.Text], len(table.Sent))
	var held []int32
	for _, row := range rows {
		held = append(held, int32(row.Families))
		cells := row.Cells()
		for i, c := range cells {
			text := pgtype.Text{Valid: c != nil}
			if c != nil {
				var err error
				if text.String, err = table.Sent[i].Type.Text(c); err != nil {
					return nil, fmt.Errorf("%s of %s: %w", table.Sent[i].Name, table.DescribeRow(cells), err)
				}
			}
			columns[i] = append(columns[i], text)
		}
	}
	args := make([]any, len(columns))
	for i := range columns {
		args[i] = columns[i]
	}
	return append(args, held), nil
}

func insertSQL(t *replica.Table) string {
	var names, arrays, fields, casts []string
	for i, c := range t.Sent {
		names, arrays = append(names, c.SQL()), append(arrays, fmt.Sprintf("$%d::text[]", i+1))
		fields, casts = append(fields, fmt.Sprintf("c%d", i)), append(casts, fmt.Sprintf("c%d::%s", i, c.Type.SQL))
	}
	return fmt.Sprintf("INSERT INTO %s AS r (%s, lab_families, lab_place) SELECT %s, families, n + $%d "+
		"FROM unnest(%s, $%d::int4[]) WITH ORDINALITY u (%s, families, n) RETURNING lab_place, %s",
		translate.ReplicaTable(t.Table), strings.Join(names, ", "), strings.Join(casts, ", "), len(t.Sent)+2,
		strings.Join(arrays, ", "), len(t.Sent)+1, strings.Join(fields, ", "), translate.Source{Table: t.Table, Alias: "r"}.Tag())
}

// compareRows checks each loaded row against Postgres's, and returns the tags of those that it found no fault with.
func (t *trial) compareRows(ctx context.Context, tables []*replica.Table) (map[string]bool, error) {
	sound := map[string]bool{}
	for _, tag := range t.tags {
		sound[tag] = true
	}
	for _, table := range tables {
		x := t.translation(&translate.Asked{}, t.claims, false)
		sql := faultyRowsSQL(x, table)
		if x.Err != nil {
			return nil, nonsense{fmt.Errorf("%w, in the read rule of %s", x.Err, table.Name)}
		}
		var place int
		var got, want []*string
		var readable bool
		rows, _ := t.conn.Query(ctx, sql, x.Arguments.Values...)
		_, err := pgx.ForEachRow(rows, []any{&place, &got, &want, &readable}, func() error {
			tag := t.tags[t.places[place]]
			sound[tag] = false
			switch {
			case want == nil:
				t.violate(verdict.OneVersion, tag, "Postgres has no such row at this version")
			case !readable:
				t.violate(verdict.OnlyReadable, tag, "the read rule denies it to this user")
			default:
				t.violate(verdict.OneVersion, tag, "%s", differentColumns(table, got, want))
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return sound, nil
}

// faultyRowsSQL selects the replica's rows that Postgres lacks, hides from the user, or has with other contents.
func faultyRowsSQL(x *translate.Translation, t *replica.Table) string {
	real := x.Source(t.Name, false)
	var got, want, sameKey []string
	readable := []string{x.Readable(real)}
	for i, c := range t.Sent {
		got = append(got, "r."+c.SQL()+`::text COLLATE "C"`)
		held := fmt.Sprintf("r.lab_families & %d <> 0", t.FamilyOf(i))
		want = append(want, fmt.Sprintf(`CASE WHEN %s THEN %s.%s::text END COLLATE "C"`, held, real.Alias, c.SQL()))
		if family := x.Rules[t.Name].FamilyOf(c.Name); family&x.Rules[t.Name].Guarded() != 0 {
			readable = append(readable, fmt.Sprintf("(NOT %s OR %s)", held, x.Has(real, family)))
		}
		if slices.Contains(t.KeyCells, i) {
			sameKey = append(sameKey, fmt.Sprintf("%s.%s::%s = r.%[2]s", real.Alias, c.SQL(), c.Type.SQL))
		}
	}
	return fmt.Sprintf("SELECT r.lab_place, ARRAY[%s], p.want, p.readable IS TRUE FROM %s r LEFT JOIN LATERAL "+
		"(SELECT ARRAY[%s] AS want, %s AS readable FROM %s WHERE %s OFFSET 0) p ON true "+
		"WHERE p.readable IS NOT TRUE OR p.want <> ARRAY[%[1]s]", strings.Join(got, ", "), translate.ReplicaTable(t.Table),
		strings.Join(want, ", "), strings.Join(readable, " AND "), x.From(real), strings.Join(sameKey, " AND "))
}

func differentColumns(t *replica.Table, got, want []*string) string {
	spell := func(text *string) string {
		if text == nil {
			return "NULL"
		}
		return fmt.Sprintf("%.80q", *text)
	}
	var parts []string
	for i, c := range t.Sent {
		if (got[i] == nil) != (want[i] == nil) || got[i] != nil && *got[i] != *want[i] {
			parts = append(parts, fmt.Sprintf("%s is %s, but %s in Postgres", c.Name, spell(got[i]), spell(want[i])))
		}
	}
	return strings.Join(parts, "; ")
}

// compareShows checks which rows the app was shown, and in what order. Known has answers for the loaded rows.
func (t *trial) compareShows(ctx context.Context, known map[string]*translate.Answer) (err error) {
	var pending []*write
	for _, sh := range t.state.shows {
		if !slices.Equal(sh.pending, pending) {
			if _, err := t.load(ctx, sh.rows); err != nil {
				return err
			}
			pending, known = sh.pending, map[string]*translate.Answer{}
		}
		asked, denied := sh.Asked, maps.Clone(t.denied[sh.Text])
		if len(denied) > 0 {
			asked = t.state.completeAs(asked)
			t.excuse(denied, sh, asked.Query, sh.shown)
		}
		if known[sh.Text] == nil || len(denied) > 0 {
			if known[sh.Text], err = t.askWithout(ctx, asked, true, denied); err != nil {
				return err
			}
		}
		if got, want := asAnswer(sh.shown, t.tags).Difference(known[sh.Text]); got != want {
			row := t.rowTagged(cmp.Or(want, got))
			how := fmt.Sprintf("out of place (%q, where its replica and pending writes give %q)", got, want)
			t.violations = append(t.violations, t.state.misshown(sh, row.Table, row.Cells(), how))
		}
	}
	return nil
}

func (t *trial) rowTagged(tag string) *replica.Row {
	i := slices.IndexFunc(t.places, func(place string) bool { return t.tags[place] == tag })
	row, _ := t.loaded.Get(t.places[i])
	return row
}
