// Package idskip moves the app's sequences on after a restore, so that a link to a lost row finds no row, rather than a new one.
//
// It moves a sequence by itself only if the catalog shows that a larger value fits. About any other that a synced key may
// come from, the operator must say. It never uses a sequence up, and never puts one back. Its state is levada.skips, and
// any goroutine may call it.
package idskip

import (
	"cmp"
	"context"
	_ "embed"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// The margins, in values of a sequence.
const (
	Default = 1_000_000
	Most    = 1_000_000_000
)

// Margins is the operator's word on how many values to skip. The zero value skips none.
type Margins struct {
	Usual int64
	Named map[string]int64 // by sequence, with or without the schema public
}

// ParseMargins reads words of the forms N and SEQUENCE=N.
func ParseMargins(words []string) (Margins, error) {
	m := Margins{Usual: Default, Named: map[string]int64{}}
	for _, word := range words {
		split := strings.LastIndex(word, "=")
		margin, err := strconv.ParseInt(strings.TrimSpace(word[split+1:]), 10, 64)
		if err != nil || margin < 0 || margin > Most {
			return m, fmt.Errorf("--skip-ids takes N or SEQUENCE=N, where N is from 0 to %d", Most)
		} else if split < 0 {
			m.Usual = margin
		} else {
			m.Named[strings.TrimSpace(word[:split])] = margin
		}
	}
	return m, nil
}

// Report says what Plan.Skip has done.
type Report struct {
	Moved      int // sequences, by the usual margin
	Exceptions []Exception
}

// Exception is a sequence that was moved by another margin, or not at all.
type Exception struct {
	Sequence string // as SQL names it
	Skipped  int64
	Why      string // empty if the operator has said so
}

// Questions is the error that names the sequences about which the operator must say.
type Questions []Exception

func (q Questions) Error() string {
	text := "keys of synced tables may come from these sequences, and Levada cannot tell how far they may be moved:"
	for _, e := range q {
		text += fmt.Sprintf("\n  %s: %s", e.Sequence, e.Why)
	}
	return text + "\nFor each, add --skip-ids SEQUENCE=N. N must exceed the number of values that it has given since the backup, " +
		"and 0 lets it give them again."
}

//go:embed sequences.sql
var sequencesSQL string

type sequence struct {
	Name     string
	Step     int64
	Furthest int64
	Obstacle string
	Keyed    bool // a synced table's key may come from it

	margin int64
	named  bool // the operator has given its margin
}

// Plan says how far each sequence is to move. The zero value moves none.
type Plan struct {
	// Apart says that the sequences may be from an earlier moment than the record of the skips.
	Apart bool

	usual     int64
	sequences []sequence
}

// Plan takes the synced tables' OIDs, and changes nothing. It needs the schema levada. The error may be Questions.
func (m Margins) Plan(ctx context.Context, conn *pgx.Conn, synced []uint32) (Plan, error) {
	if m.Usual == 0 && len(m.Named) == 0 {
		return Plan{}, nil
	}
	rows, _ := conn.Query(ctx, sequencesSQL, synced) // the rows have its error
	all, err := pgx.CollectRows(rows, pgx.RowToStructByPos[sequence])
	if err != nil {
		return Plan{}, fmt.Errorf("listing the sequences: %w", err)
	}
	p, unmatched := Plan{usual: m.Usual}, maps.Clone(m.Named)
	var questions Questions
	for _, s := range all {
		s.margin = m.Usual
		for _, name := range []string{strings.TrimPrefix(s.Name, "public."), s.Name} {
			if margin, ok := m.Named[name]; ok {
				s.margin, s.named, s.Obstacle = margin, true, ""
				delete(unmatched, name)
			}
		}
		if s.margin > 0 && s.Keyed && s.Obstacle != "" {
			questions = append(questions, Exception{Sequence: s.Name, Why: s.Obstacle})
		} else if s.margin > 0 {
			p.sequences = append(p.sequences, s)
		}
	}
	if len(unmatched) > 0 {
		return Plan{}, fmt.Errorf("--skip-ids names what is no sequence: %s", strings.Join(slices.Sorted(maps.Keys(unmatched)), ", "))
	} else if questions != nil {
		return Plan{}, questions
	}
	return p, nil
}

// Skip moves each sequence on, from where it is or from where an earlier skip left it, whichever is further. It fails if
// Postgres refuses that for one that a key may come from. The connection must be in no transaction.
func (p Plan) Skip(ctx context.Context, conn *pgx.Conn) (r Report, _ error) {
	var earlier, undone map[string]int64
	var known int
	err := conn.QueryRow(ctx, "select reached, undone, coalesce(jsonb_array_length(ids), 0) from (select) one left join levada.skips on true").
		Scan(&earlier, &undone, &known)
	if err != nil {
		return r, err
	}
	reached := map[string]int64{}
	for _, s := range p.sequences {
		e := Exception{Sequence: s.Name, Why: s.Obstacle}
		if e.Why == "" {
			var err error
			from := earlier
			if s.named && !p.Apart { // a larger value may do harm, and the app may have restarted it on purpose
				from = undone
			}
			e.Skipped, err = s.skip(ctx, conn, from, reached)
			if refusal, ok := errors.AsType[*pgconn.PgError](err); ok && !conn.IsClosed() && !s.Keyed && !s.named {
				e.Skipped, e.Why = 0, "Postgres says: "+refusal.Message // as when a job has locked it
			} else if err != nil {
				return r, fmt.Errorf("writes still wait, since the sequence %s could not be moved: %w", s.Name, err)
			}
		}
		if e.Skipped < s.margin {
			e.Why = cmp.Or(e.Why, "it has few values left")
		}
		if e.Skipped == p.usual && e.Why == "" {
			r.Moved++
		} else {
			r.Exceptions = append(r.Exceptions, e)
		}
	}
	return r, record(ctx, conn, reached, known)
}

const (
	// clientIDs is where the ids begin that clients may choose, so a sequence that is below it ends there.
	clientIDs = 1 << 40
	// shortestJump is more than the app can draw within one statement of ours. A shorter setval could put the sequence back.
	shortestJump = 100_000
)

// measureSQL gives how many values a sequence is behind an earlier skip, and how many it can spare after those. It takes
// the margin, the furthest value, the step, clientIDs, the earlier skip's end, and into how many shares the rest is cut.
const measureSQL = `select behind, greatest(0, least($1::bigint, div(furthest - last_value - behind * step, step * $6::int)))
	from %s, cast($3::bigint as numeric) step,
		cast(case when last_value < $4 then least($2::bigint, $4) else $2 end as numeric) furthest,
		cast(case when $5::bigint < furthest * sign(step) then greatest(0, div($5 * sign(step) - last_value, step)) else 0 end as numeric) behind`

// skip returns the margin that it could give the sequence, or for a named one the whole distance.
// Both maps are as levada.skips.reached, and it adds to the second.
func (s sequence) skip(ctx context.Context, conn *pgx.Conn, earlier, reached map[string]int64) (margin int64, err error) {
	var from *int64
	if value, ok := earlier[s.Name]; ok {
		from = &value
	}
	shares := 100
	if s.named {
		shares = 2
	}
	var behind, end int64
	err = pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
		if _, err := tx.Exec(ctx, "set local lock_timeout = '2s'; set local synchronous_commit = off"); err != nil {
			return err
		}
		err := tx.QueryRow(ctx, fmt.Sprintf(measureSQL, s.Name), s.margin, s.Furthest, s.Step, clientIDs, from, shares).Scan(&behind, &margin)
		if values := behind + margin; err != nil {
			return err
		} else if values < shortestJump {
			_, err = tx.Exec(ctx, "select count(nextval($1::text)) from generate_series(1, $2::bigint)", s.Name, values)
		} else {
			_, err = tx.Exec(ctx, "select setval($1::text, nextval($1::text) + $2)", s.Name, (values-1)*s.Step)
		}
		if err != nil {
			return err
		}
		return tx.QueryRow(ctx, "select last_value * sign($1::bigint::numeric) from "+s.Name, s.Step).Scan(&end)
	})
	if err == nil {
		reached[s.Name] = end
	}
	if s.named {
		margin += behind
	}
	return margin, err
}
