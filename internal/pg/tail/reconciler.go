package tail

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/pg"
	"github.com/levada-sync/levada/internal/pg/cell"
	"github.com/levada-sync/levada/internal/pg/epochs"
	"github.com/levada-sync/levada/internal/pg/schema"
	"github.com/levada-sync/levada/internal/pg/snapshot"
)

const (
	reconcileInterval = 250 * time.Millisecond
	catalogInterval   = 5 * time.Second // with the event trigger; without it, reconcileInterval
	// Waiting for a row, we hold others that the app may want. So we give up long before Postgres looks for a deadlock.
	rowPatience = "20ms"
)

// reconciler does in Postgres what the state calls for: it notes what the event trigger has not, keeps the publication and
// the triggers for generated columns to the tables that are wanted, and backfills the hidden ones. All that it does
// reaches the state by way of the stream, so it may be cut off at any point, and a former owner of the slot may go on
// beside it.
type reconciler struct {
	running    context.Context
	source     *Source
	conn       *pgx.Conn // its own, which it lends to the backfiller
	epoch      *epochs.Row
	progress   *progress
	backfiller *snapshot.Backfiller
	warned     map[string]time.Time

	compared   time.Time
	madeWhole  time.Time
	identifyAt time.Time     // when to set the replica identities that are lacking; zero while none is
	published  *schema.State // for which the publication was last looked at
	publishAt  time.Time     // when to look again even so; zero for never
}

// reconcilerSettings are those of the reconciler's connection.
var reconcilerSettings = pg.Settings{"synchronous_commit": "local", "lock_timeout": rowPatience}

func (t *Tail) newReconciler() *reconciler {
	r := &reconciler{
		running: t.running, source: t.source, conn: t.guard.reconciler, epoch: t.epoch, progress: &t.progress,
		warned: map[string]time.Time{}, compared: time.Now(),
	}
	r.backfiller = &snapshot.Backfiller{
		Running: t.running, Conn: r.conn, Log: t.db.Log, Epoch: t.epoch.ID, Rate: t.source.BackfillRate,
		Decoded: t.progress.decoded.Load, Chunks: t.progress.chunks.Load, Try: r.try,
	}
	return r
}

func (r *reconciler) run() error {
	_, err := r.conn.Exec(r.running, "select levada.adopt_locale()")
	r.try("follow lc_monetary", err)
	for followed := false; ; {
		s := r.progress.state.Load()
		if !followed {
			err = cell.AskForLetters(r.running, r.conn)
			followed = err == nil
			r.try("ask how Postgres lowercases text", err)
		}
		r.try("compare the catalog", r.compare(s))
		if time.Since(r.madeWhole) > catalogInterval && r.progress.lastRevision.Load() != nil {
			r.madeWhole = time.Now()
			r.try("record the schema", r.makeWhole())
		}
		r.try("set a replica identity", r.identify(s))
		r.try("change the publication", r.publish(s))
		for until := time.Now().Add(reconcileInterval); time.Now().Before(until) && r.running.Err() == nil; {
			if !r.backfiller.Step(r.progress.state.Load()) {
				pg.Pause(r.running, time.Until(until))
			}
		}
		if r.running.Err() != nil || r.conn.IsClosed() {
			return errors.Join(r.running.Err(), errors.New("lost a connection to Postgres"))
		}
	}
}

// try tells the operator of a failure, once a minute. Waiting for a lock is none.
func (r *reconciler) try(what string, err error) {
	if err == nil || r.running.Err() != nil || pg.SQLState(err) == pg.LockNotAvailable && what != "change the publication" {
		return
	}
	if time.Since(r.warned[what]) > time.Minute {
		r.warned[what] = time.Now()
		r.source.db.Log.Warn("cannot "+what+" for now; trying again", "error", err)
	}
}

// compare also asks for a note of each table that is waiting for one, whether or not its catalog has changed.
func (r *reconciler) compare(s *schema.State) error {
	for name, e := range s.Entries {
		if due, waits := e.NextNote(); waits && time.Now().Unix() > due {
			_, err := r.conn.Exec(r.running, `select levada.renote(name, '{}', false) from levada.synced
				where name = $1 and (note->>'number')::bigint = $2 and extract(epoch from clock_timestamp()) >= $3`,
				name, e.Note.Number, due)
			if err != nil {
				return err
			}
		}
	}
	if r.epoch.Triggered && time.Since(r.compared) < catalogInterval {
		return nil
	}
	r.compared = time.Now()
	_, err := r.conn.Exec(r.running, "select levada.note()")
	if err == nil {
		_, err = r.conn.Exec(r.running, "select levada.grant_emitter()")
	}
	return cmp.Or(err, r.source.keepBackends(r.running, r.conn))
}

// identify lets a table lack a replica identity for a while first: a migration may be only halfway through replacing its
// primary key.
func (r *reconciler) identify(s *schema.State) error {
	lacking := slices.ContainsFunc(slices.Collect(maps.Values(s.Entries)), func(e *schema.Entry) bool {
		return slices.ContainsFunc(e.Note.Shape.Leaves, func(l schema.LeafShape) bool { return l.LacksIdentity() })
	})
	due := !r.identifyAt.IsZero() && time.Now().After(r.identifyAt)
	if !lacking {
		r.identifyAt = time.Time{}
	} else if due || r.identifyAt.IsZero() {
		r.identifyAt = time.Now().Add(snapshot.PublishRetry)
	}
	if !lacking || !due {
		return nil
	}
	notes, err := schema.ReadNotes(r.running, r.conn)
	if err != nil {
		return err
	}
	return schema.SetIdentities(r.running, r.conn, notes)
}

// publish goes by the latest notes, since the state may be an old one that is being replayed. A table that has lost its
// key comes out first: Postgres refuses the app's updates of it until then.
func (r *reconciler) publish(s *schema.State) error {
	if r.publishedAs(s) && (r.publishAt.IsZero() || time.Now().Before(r.publishAt)) {
		r.published = s
		return nil
	}
	r.published, r.publishAt = s, time.Now().Add(snapshot.PublishRetry)
	notes, err := schema.ReadNotes(r.running, r.conn)
	if err != nil {
		return err
	}
	var wanted []uint32
	for _, n := range notes {
		read := n.Reading(nil)
		if len(read.Fatal) == 0 && n.Shape.Published != 0 {
			wanted = append(wanted, n.Shape.OID)
		}
		for _, problem := range slices.Concat(read.Fatal, read.Mistakes, read.LeftOut) {
			if r.warned[problem].IsZero() {
				r.warned[problem] = time.Now()
				r.source.db.Log.Warn("part of the configuration is not being synced: " + problem)
			}
		}
	}
	rows, _ := r.conn.Query(r.running, `select prrelid::regclass::text
		from pg_publication_rel join pg_publication p on p.oid = prpubid join pg_class c on c.oid = prrelid
		where pubname = 'levada' and prrelid <> all ($1) and relnamespace <> 'levada'::regnamespace`, wanted)
	unwanted, err := pgx.CollectRows(rows, pgx.RowTo[string])
	for _, name := range unwanted {
		err = errors.Join(err, r.alterPublication(r.running, "alter publication levada drop table only "+name))
	}
	changes, failure := schema.TriggerChanges(r.running, r.conn, notes, true)
	for _, change := range changes {
		err = errors.Join(err, r.alterPublication(r.running, change.Outwait+change.SQL))
	}
	err = errors.Join(err, failure)
	for _, n := range notes {
		if n.Shape.Published == 0 && len(n.Reading(nil).Fatal) == 0 {
			err = errors.Join(err, r.add(&n))
		}
	}
	if err == nil {
		r.publishAt = time.Time{}
	}
	return err
}

// publishedAs reports whether the last look at the publication has left nothing to do for a state. That is so if each entry
// that has changed since is of the same relation, is served in full, and needs no trigger, as after most migrations.
func (r *reconciler) publishedAs(s *schema.State) bool {
	if r.published == nil || s == r.published {
		return s == r.published
	}
	for name, e := range s.Entries {
		was := r.published.Entries[name]
		if e == was {
			continue
		} else if was == nil || was.Served == nil || e.Served == nil || was.Note.Shape.OID != e.Note.Shape.OID {
			return false
		}
		read := e.Note.Reading(nil)
		if len(read.Fatal)+len(read.Mistakes)+len(read.LeftOut) > 0 || e.Note.TriggerColumns() != nil || was.Note.TriggerColumns() != nil {
			return false
		}
	}
	return true
}

// add waits for the table's writers, since a transaction that is open while it is added would be published in part.
func (r *reconciler) add(n *schema.Note) error {
	if err := n.Check(r.running, r.conn); err != nil {
		return err
	}
	return r.alterPublication(r.running, schema.OutwaitSQL(n.Shape.OID, false)+fmt.Sprintf(
		"lock table %s in share row exclusive mode; alter publication levada add table %[1]s", n.Wanted.Quoted()))
}

// alterPublication sends its transaction all at once, so that a process that freezes holds no lock.
func (r *reconciler) alterPublication(ctx context.Context, sql string) error {
	_, err := r.conn.Exec(ctx,
		fmt.Sprintf("select set_config('lock_timeout', '%s', true); %s; select levada.note()", schema.TablePatience, sql))
	return err
}
