package tail

import (
	"cmp"
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/failover"
	"github.com/levada-sync/levada/internal/pg/schema"
	"github.com/levada-sync/levada/internal/pg/stream"
	"github.com/levada-sync/levada/internal/row"
)

const (
	lookaheadBytes = 1 << 20
	// After each look at the catalog the DDL poller rests for so many times as long, within these bounds.
	restFactor  = 3
	leastRest   = 2 * time.Millisecond
	longestRest = 20 * time.Millisecond
)

// ddlPoller finds the migrations that no event trigger has noted, because there is none or a superuser has turned it off.
// It lets no transaction be decoded until levada.vouch has looked at the catalog after its commit. So a migration that is
// noted late is known to have come after the last commit vouched for, and that position is in Postgres, where every
// tailer finds the same.
//
// One goroutine runs gather, and another calls next.
type ddlPoller struct {
	conn     *pgx.Conn
	gathered chan *segment // has room for one, to which gather goes on adding until it is taken
	failure  error         // follows the last segment, once gathered is closed
	messages row.Row       // that have been vouched for
	restEnds time.Time
	db       *pg.DB
	standbys func() *failover.Standbys // as they were last found

	look schema.CatalogLook
}

// segment is a part of the stream.
type segment struct {
	messages row.Row  // a cell each
	xids     []uint32 // of the transactions that it shows to have committed
	position uint64   // at which the last of those commits
}

// gather leaves Postgres's failure to decode a commit at its place in the stream, since an earlier commit may say why the Tail
// must end. It returns the failure of a connection at once: next may be waiting for the same server.
func (p *ddlPoller) gather(ctx context.Context, receive func() ([]byte, error)) error {
	for {
		message, err := receive()
		if failedToDecode(err) {
			p.failure = err
			close(p.gathered)
			<-ctx.Done()
			return ctx.Err()
		} else if err != nil {
			return err
		}
		var s *segment
		select {
		case s = <-p.gathered:
			if len(s.messages) >= lookaheadBytes {
				p.gathered <- s
				s = new(segment)
			}
		default:
			s = new(segment)
		}
		s.messages = s.messages.Append(message)
		if xid, position, ok := stream.ReadBegin(message); ok {
			s.position, s.xids = position, append(s.xids, xid)
		}
		select {
		case p.gathered <- s:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// next returns a message, having told the decoder of every late note that bears on it.
func (p *ddlPoller) next(ctx context.Context, d *decoder) (message []byte, err error) {
	if len(p.messages) == 0 {
		time.Sleep(time.Until(p.restEnds))
		var s *segment
		select {
		case s = <-p.gathered:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if s == nil {
			return nil, p.failure
		}
		if len(s.xids) > 0 && p.standbys().Synchronous {
			if err := p.outwaitHidden(ctx); err != nil {
				return nil, err
			}
		}
		if len(s.xids) > 0 {
			if err := p.vouch(ctx, s, &d.late); err != nil {
				return nil, err
			}
		}
		p.messages = s.messages
	}
	message, p.messages = p.messages.Next()
	return message, nil
}

// vouch leaves late as it is unless there may be others.
func (p *ddlPoller) vouch(ctx context.Context, s *segment, late *[]schema.LateNote) error {
	began := time.Now()
	all, err := p.look.Vouch(ctx, p.conn, s.position, s.xids)
	if all != nil {
		*late = all
	}
	p.restEnds = time.Now().Add(min(max(restFactor*time.Since(began), leastRest), longestRest))
	return err
}

// anticipate takes each late note before the first commit that may follow its migration. All commits from there to the
// note's own make one version, so it does not matter on which side of the migration each was.
func (d *decoder) anticipate(position uint64) {
	for ; len(d.late) > 0 && d.late[0].Since < position; d.late = d.late[1:] {
		if l := d.late[0]; l.Note.Number > d.lastNote(l.Name) {
			if len(d.awaited) == 0 {
				d.awaited, d.sure = map[string]uint64{}, d.state
			}
			d.awaited[l.Name] = l.Note.Number
			d.drafted().Take(l.Name, d.emptied.expect(d.drafted(), l))
		} else if l.Note.Wrong > 0 {
			d.wrong[l.Name] = l.Note.Wrong
		}
	}
	for name, number := range d.wrong {
		if e := cmp.Or(d.draft, d.state).Entries[name]; d.lastNote(name) > number {
			delete(d.wrong, name)
		} else if e != nil && len(e.Tables()) > 0 {
			d.drafted().Doubt(name, e.Note.Shape.Key)
		}
	}
}

func (d *decoder) lastNote(name string) uint64 {
	if e := cmp.Or(d.draft, d.state).Entries[name]; e != nil {
		return e.Note.Number
	}
	return 0
}

// takeNote passes over the notes that a late one has overtaken. A shadow table that was begun in anticipation begins again: it
// may have rows from before the migration, under keys that no backfill would replace.
func (d *decoder) takeNote(name string, n schema.Note) {
	if awaited, ok := d.awaited[name]; ok && n.Number < awaited {
		return
	} else if ok {
		delete(d.awaited, name)
		if e := d.drafted().Edit(name); e.Shadow != nil && e.Shadow.Birth > d.sure.Serial {
			e.Shadow = nil
		}
		if !d.emptied.settle(name) {
			d.draft.Refill(name)
		}
		if len(d.awaited) == 0 {
			d.sure = nil
		}
	}
	d.drafted().Take(name, n)
}
