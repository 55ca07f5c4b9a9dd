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
				columns = append(columns, c.sql()+" "+c.Type.SQL)
			}
		}
		if !t.Own {
			statements = append(statements, fmt.Sprintf("CREATE TEMP TABLE %s (%s) ON COMMIT DELETE ROWS",
				replicaTable(t), strings.Join(columns, ", ")))
		}
	}
	conn, err := connect(ctx, k.config.Replay, statements...)
	return &judge{k, e, conn}, err
}

func (j *judge) translation(a *asked, claims map[string]json.RawMessage, onReplica bool) *translation {
	return &translation{catalog: j.era.catalog, rules: j.era.rules, byteOrder: j.byteOrder, onReplica: onReplica,
		params: a.params, claims: claims, arguments: arguments{slots: map[string]string{}}}
}

// nonsense is a replica or a query that cannot even be put to Postgres.
type nonsense struct{ error }

// dataException is the class of SQLSTATE for a value that does not fit its type.
const dataException = "22"

func (j *judge) state(ctx context.Context, s *state) ([]Violation, error) {
	t := &trial{judge: j, state: s, claims: s.claims}
	if err := t.run(ctx); errors.As(err, new(nonsense)) || strings.HasPrefix(sqlState(err), dataException) {
		t.violate(OneVersion, "", "it cannot be compared with Postgres: %v", err)
	} else if err != nil {
		return nil, fmt.Errorf("checking %s at version %d: %w", s.client.name, s.position.Version, err)
	}
	j.findings.count(func(r *Result) {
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
	violations []Violation
	totals     []neededTotal

	loaded *rowSet
	places []string          // of the loaded rows, by their lab_place
	tags   map[string]string // of the loaded rows, by place
}

func (t *trial) violate(promise Promise, row, format string, args ...any) {
	if t.state.final {
		promise, format = Converges, fmt.Sprintf("by the last commit, %d: ", t.state.checkAt)+format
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
	needed, local, real := map[string]*asked{}, map[string]*answer{}, map[string]*answer{}
	for _, a := range t.state.complete {
		if local[a.text] != nil {
			continue
		}
		want, err := t.ask(ctx, a, false)
		if err != nil {
			return err
		}
		if local[a.text], err = t.ask(ctx, a, true); err != nil {
			return err
		}
		real[a.text] = want
		want.needs(needed, a)
		if err := t.findTotals(a.query, want, a); err != nil {
			return err
		}
		if got, want := local[a.text].difference(want); got != want {
			t.violate(RightAnswers, cmp.Or(want, got),
				"the replica answers %q where Postgres answers %q, in %s", got, want, a.text)
		}
	}
	for place, rowTag := range t.tags {
		held, _ := t.loaded.Get(place)
		for _, family := range held.families.each() {
			tag := pieceTag(rowTag, family)
			if needed[tag] == nil && sound[rowTag] {
				t.violate(OnlyNeeded, tag, "no complete query needs it")
			}
			delete(needed, tag)
		}
	}
	for _, tag := range slices.Sorted(maps.Keys(needed)) {
		t.violate(OneVersion, tag, "it is missing, and needed by %s", needed[tag].text)
	}
	t.compareTotals(t.state.heldTotals())
	for _, sh := range t.state.shows {
		if want := real[sh.text]; sh.hasTotals && want != nil {
			if inShown, inReal := asAnswer(sh.shown, t.tags).difference(want); inShown == inReal {
				t.compareShownTotals(sh, sh.query, sh.whole, want)
			}
		}
	}
	return t.compareShows(ctx, local)
}

func (t *trial) ask(ctx context.Context, a *asked, onReplica bool) (*answer, error) {
	x := t.translation(a, t.claims, onReplica)
	sql := "SELECT " + x.answer(a.query, source{})
	if x.err != nil {
		return nil, nonsense{fmt.Errorf("%w, in %s", x.err, a.text)}
	}
	result := new(answer)
	if err := t.conn.QueryRow(ctx, sql, x.arguments.values...).Scan(result); err != nil {
		return nil, fmt.Errorf("%w, in %s", err, a.text)
	}
	return result, nil
}

// load puts rows into the temporary tables, and returns the tables that have any.
func (t *trial) load(ctx context.Context, rows *rowSet) (tables []*synced, err error) {
	t.loaded, t.tags = rows, map[string]string{}
	var held []*heldRow
	t.places, held = rows.KeyValues()
	batch := new(pgx.Batch)
	for _, id := range slices.Sorted(maps.Keys(t.state.schema)) {
		batch.Queue("DELETE FROM " + replicaTable(t.state.schema[id].table))
	}
	for first, end := 0, 0; first < len(held); first = end {
		for end < len(held) && held[end].table.id == held[first].table.id {
			end++
		}
		table := held[first].table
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
func columnTexts(rows []*heldRow) ([]any, error) {
	table := rows[0].table
	columns := make([]pgtype.FlatArray[pgtype.Text], len(table.columns))
	var held []int32
	for _, row := range rows {
		held = append(held, int32(row.families))
		cells := row.cells()
		for i, c := range cells {
			text := pgtype.Text{Valid: c != nil}
			if c != nil {
				var err error
				if text.String, err = table.columns[i].Type.text(c); err != nil {
					return nil, fmt.Errorf("%s of %s: %w", table.columns[i].Name, table.describeRow(cells), err)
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

func insertSQL(t *synced) string {
	var names, arrays, fields, casts []string
	for i, c := range t.columns {
		names, arrays = append(names, c.sql()), append(arrays, fmt.Sprintf("$%d::text[]", i+1))
		fields, casts = append(fields, fmt.Sprintf("c%d", i)), append(casts, fmt.Sprintf("c%d::%s", i, c.Type.SQL))
	}
	return fmt.Sprintf("INSERT INTO %s AS r (%s, lab_families, lab_place) SELECT %s, families, n + $%d "+
		"FROM unnest(%s, $%d::int4[]) WITH ORDINALITY u (%s, families, n) RETURNING lab_place, %s",
		replicaTable(t.table), strings.Join(names, ", "), strings.Join(casts, ", "), len(t.columns)+2,
		strings.Join(arrays, ", "), len(t.columns)+1, strings.Join(fields, ", "), source{table: t.table, alias: "r"}.tag())
}

// compareRows checks each loaded row against Postgres's, and returns the tags of those that it found no fault with.
func (t *trial) compareRows(ctx context.Context, tables []*synced) (map[string]bool, error) {
	sound := map[string]bool{}
	for _, tag := range t.tags {
		sound[tag] = true
	}
	for _, table := range tables {
		x := t.translation(&asked{}, t.claims, false)
		sql := x.faultyRows(table)
		if x.err != nil {
			return nil, nonsense{fmt.Errorf("%w, in the read rule of %s", x.err, table.Name)}
		}
		var place int
		var got, want []*string
		var readable bool
		rows, _ := t.conn.Query(ctx, sql, x.arguments.values...)
		_, err := pgx.ForEachRow(rows, []any{&place, &got, &want, &readable}, func() error {
			tag := t.tags[t.places[place]]
			sound[tag] = false
			switch {
			case want == nil:
				t.violate(OneVersion, tag, "Postgres has no such row at this version")
			case !readable:
				t.violate(OnlyReadable, tag, "the read rule denies it to this user")
			default:
				t.violate(OneVersion, tag, "%s", differentColumns(table, got, want))
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return sound, nil
}

// faultyRows selects the replica's rows that Postgres lacks, hides from the user, or has with other contents.
func (x *translation) faultyRows(t *synced) string {
	real := x.source(t.Name, false)
	var got, want, sameKey []string
	readable := []string{x.readable(real)}
	for i, c := range t.columns {
		got = append(got, "r."+c.sql()+`::text COLLATE "C"`)
		held := fmt.Sprintf("r.lab_families & %d <> 0", t.familyOf(i))
		want = append(want, fmt.Sprintf(`CASE WHEN %s THEN %s.%s::text END COLLATE "C"`, held, real.alias, c.sql()))
		if family := x.rules[t.Name].familyOf(c.Name); family&x.rules[t.Name].guarded() != 0 {
			readable = append(readable, fmt.Sprintf("(NOT %s OR %s)", held, x.has(real, family)))
		}
		if slices.Contains(t.key, i) {
			sameKey = append(sameKey, fmt.Sprintf("%s.%s::%s = r.%[2]s", real.alias, c.sql(), c.Type.SQL))
		}
	}
	return fmt.Sprintf("SELECT r.lab_place, ARRAY[%s], p.want, p.readable IS TRUE FROM %s r LEFT JOIN LATERAL "+
		"(SELECT ARRAY[%s] AS want, %s AS readable FROM %s WHERE %s OFFSET 0) p ON true "+
		"WHERE p.readable IS NOT TRUE OR p.want <> ARRAY[%[1]s]", strings.Join(got, ", "), replicaTable(t.table),
		strings.Join(want, ", "), strings.Join(readable, " AND "), x.from(real), strings.Join(sameKey, " AND "))
}

func differentColumns(t *synced, got, want []*string) string {
	spell := func(text *string) string {
		if text == nil {
			return "NULL"
		}
		return fmt.Sprintf("%.80q", *text)
	}
	var parts []string
	for i, c := range t.columns {
		if (got[i] == nil) != (want[i] == nil) || got[i] != nil && *got[i] != *want[i] {
			parts = append(parts, fmt.Sprintf("%s is %s, but %s in Postgres", c.Name, spell(got[i]), spell(want[i])))
		}
	}
	return strings.Join(parts, "; ")
}

// compareShows checks which rows the app was shown, and in what order. Known has answers for the loaded rows.
func (t *trial) compareShows(ctx context.Context, known map[string]*answer) (err error) {
	var pending []*write
	for _, sh := range t.state.shows {
		if !slices.Equal(sh.pending, pending) {
			if _, err := t.load(ctx, sh.rows); err != nil {
				return err
			}
			pending, known = sh.pending, map[string]*answer{}
		}
		if known[sh.text] == nil {
			if known[sh.text], err = t.ask(ctx, sh.asked, true); err != nil {
				return err
			}
		}
		if got, want := asAnswer(sh.shown, t.tags).difference(known[sh.text]); got != want {
			row := t.rowTagged(cmp.Or(want, got))
			how := fmt.Sprintf("out of place (%q, where its replica and pending writes give %q)", got, want)
			t.violations = append(t.violations, t.state.misshown(sh, row.table, row.cells(), how))
		}
	}
	return nil
}

func (t *trial) rowTagged(tag string) *heldRow {
	i := slices.IndexFunc(t.places, func(place string) bool { return t.tags[place] == tag })
	row, _ := t.loaded.Get(t.places[i])
	return row
}
