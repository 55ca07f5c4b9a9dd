package tail

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/time/rate"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/cell"
	"github.com/levada-sync/levada/internal/pg/schema"
	"github.com/levada-sync/levada/internal/pg/seal"
	"github.com/levada-sync/levada/internal/pg/snapshot"
	"github.com/levada-sync/levada/internal/row"
)

// backends is the roles that may claim a mutator's write in one ledger.
type backends struct {
	ledger uint32
	roles  []string
}

// keepBackends notes those roles. If another ledger has come without any, it first grants them what they had.
func (s *Source) keepBackends(ctx context.Context, conn *pgx.Conn) error {
	var now backends
	err := conn.QueryRow(ctx, `select 'levada.ledger'::regclass::oid, array(
			select rolname::text from aclexplode(proacl) join pg_roles r on r.oid = grantee where grantee <> proowner)
		from pg_proc where oid = to_regprocedure('levada.claim(text)')`).Scan(&now.ledger, &now.roles)
	if errors.Is(err, pgx.ErrNoRows) {
		return nil
	}
	if was := s.backends.Load(); err == nil && was != nil && was.ledger != now.ledger && len(now.roles) == 0 {
		var grants string
		err = conn.QueryRow(ctx, `select coalesce(string_agg(format('grant usage on schema levada to %I; '
			'grant execute on function levada.claim(text), levada.report(text, text) to %1$I', rolname), '; '), '')
			from pg_roles where rolname = any ($1::text[])`, was.roles).Scan(&grants)
		if now.roles = was.roles; err == nil {
			_, err = conn.Exec(ctx, grants)
		}
	}
	if err == nil {
		s.backends.Store(&now)
	}
	return err
}

// keepBackendsAside is keepBackends for a process that lacks the slot, and may be the one to get it after a restore.
func (s *Source) keepBackendsAside(ctx context.Context) {
	s.lookedAside.Do(func() {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		_ = pg.WithConn(ctx, s.db, func(conn *pgx.Conn) error { // the next look will do
			if err := seal.CheckInstalled(ctx, conn); err != nil {
				return err
			}
			return s.keepBackends(ctx, conn)
		})
	})
}

// ErrNeedsText ends a binary stream. The next one is text, and starts again at the same commit.
var ErrNeedsText = errors.New("a column has been added whose type is synced as text, so the stream starts again as text")

// streamsText reports whether the next stream should be text. It goes by the latest notes, and an older note that the
// stream has yet to pass can prove it wrong.
func (s *Source) streamsText(ctx context.Context, conn *pgx.Conn) (bool, error) {
	rows, _ := conn.Query(ctx, "select note from levada.synced")
	notes, err := pgx.CollectRows(rows, pgx.RowTo[schema.Note])
	return s.metText.Load() || cell.NewCharset(ctx, conn).Shrinks() || slices.ContainsFunc(notes, func(n schema.Note) bool {
		return n.Wanted != nil && slices.ContainsFunc(n.Reading(nil).Table.Columns, func(c row.Column) bool {
			return cell.NeedsText(&c.Type) && !c.Generated
		})
	}), err
}

// Source opens the Tails of one process, one after another, and keeps what each learns for the next. Any goroutine may use it.
type Source struct {
	// BackfillRate is the most rows a second that a Tail backfills hidden tables with. It is set only before any use.
	BackfillRate int

	db      *pg.DB
	silence time.Duration // after which a first stream gives Postgres up

	// silences counts the streams that were given up as silent since one last got further than all before it, which is to
	// the commit at furthest. Each stream begins by giving again the commits that were not confirmed.
	silences atomic.Uint32
	furthest atomic.Uint64
	// unsent counts the streams that Postgres has failed after furthest, and undecoded those that the decoder has, by xid.
	unsent, undecoded failureStreak

	backends    atomic.Pointer[backends] // see keepBackends
	lookedAside rate.Sometimes
	publication atomic.Uint32 // the OID of the last Tail's
	workMem     atomic.Pointer[raisedWorkMem]
	metText     atomic.Bool // a binary stream has ended with ErrNeedsText
}

// NewSource does not connect.
func NewSource(db *pg.DB) *Source {
	return &Source{
		BackfillRate: snapshot.DefaultBackfillRate, db: db, silence: pg.SilenceTimeout, lookedAside: rate.Sometimes{Interval: catalogInterval},
	}
}

// ErrRestart ends a Tail only so that the next one reads another slot.
var ErrRestart = errors.New("the slot must be read again")
