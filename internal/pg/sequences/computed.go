package sequences

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg/upstream"
)

// Computing is ready once Note has taken a new row with a computed key, so that SampleComputed is due.
func (m *Marks) Computing() <-chan struct{} { return m.computing }

func (m *Marks) askForSample() {
	select {
	case m.computing <- struct{}{}:
	default:
	}
}

// sampleComputedSQL has null for a sequence that is gone. A dump's is another object, which may have been set back.
const sampleComputedSQL = `select (` + upstream.HistorySQL + `, ` + upstream.LedgerSQL + `) = ($2, $3), array(
	select (select levada.drawn(seqrelid)::bigint from pg_sequence
		where seqrelid = id and has_sequence_privilege(seqrelid, 'select, usage') and (seqincrement < 0) = falls)
	from unnest($1::oid[], $4::boolean[]) with ordinality asked(id, falls, nth) order by nth)`

var errOtherLine = errors.New("the database is in another line than the node, and may have lost commits")

// SampleComputed notes where the sequences behind computed keys are now, if Postgres is still in a line.
// It must not overlap a Sample or a MoveOn.
func (m *Marks) SampleComputed(ctx context.Context, conn *pgx.Conn, line Line) error {
	var columns []column
	var oids []uint32
	var falls []bool
	m.mu.Lock()
	for c, k := range m.marks {
		if k.Computed && k.oid != 0 {
			columns, oids, falls = append(columns, c), append(oids, k.oid), append(falls, k.Falls)
		}
	}
	m.mu.Unlock()

	var inLine bool
	var drawn []*int64
	_, err := conn.Exec(ctx, "set lock_timeout = '20ms'") // so that no migration is the victim of a deadlock
	if err == nil {
		err = conn.QueryRow(ctx, sampleComputedSQL, oids, line.History, line.Ledger, falls).Scan(&inLine, &drawn)
	}
	if err != nil {
		return err
	} else if !inLine {
		return errOtherLine
	}

	m.mu.Lock()
	defer m.mu.Unlock()
	changed := map[column]mark{}
	for i, c := range columns {
		if k := m.marks[c]; drawn[i] != nil && (k.Latest == nil || *k.Latest != *drawn[i]) {
			k.Latest = drawn[i]
			m.marks[c], changed[c] = k, k
		}
	}
	return m.append(changed)
}

// furthest lists the marks, each with all that is known of its sequence as its Highest.
func (m *Marks) furthest() []mark {
	marks := m.list()
	for i, k := range marks {
		if k.Latest != nil {
			marks[i].Highest = max(k.Highest, *k.Latest)
		}
	}
	return marks
}
