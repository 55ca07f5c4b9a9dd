package upstream

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/row"
)

const (
	reconcileInterval = 250 * time.Millisecond
	catalogInterval   = 5 * time.Second // with the event trigger; without it, reconcileInterval
	publishRetry      = 5 * time.Second
	// Waiting for a row, we hold others that the app may want. So we give up long before Postgres looks for a deadlock.
	rowPatience = "20ms"
	// Waiting to publish a table, we hold up its writers. It takes a second for an autovacuum to give way.
	tablePatience = "1500ms"
)

// reconciler does in Postgres what the state calls for: it notes what the event trigger has not, keeps the publication and
// the triggers for generated columns to the tables that are wanted, and backfills the hidden ones. All that it does
// reaches the state by way of the stream, so it may be cut off at any point, and a former holder of the slot may go on
// beside it.
type reconciler struct {
	*Tail
	conn      *pgx.Conn
	backfills map[uint32]*backfill // by birth
	warned    map[string]time.Time
	// chunksSent is what Tail.chunks will be once every chunk so far has come back.
	chunksSent uint64

	compared   time.Time
	madeWhole  time.Time
	identifyAt time.Time // when to set the replica identities that are lacking; zero while none is
	published  *state    // for which the publication was last looked at
	publishAt  time.Time // when to look again even so; zero for never
}

// reconcilerSettings are those of the reconciler's connection.
var reconcilerSettings = settings{"synchronous_commit": "local", "lock_timeout": rowPatience}

func (t *Tail) reconcile() error {
	r := &reconciler{
		Tail: t, conn: t.guard.reconciler, backfills: map[uint32]*backfill{}, warned: map[string]time.Time{}, compared: time.Now(),
	}
	_, err := r.conn.Exec(t.running, "select levada.adopt_locale()")
	r.try("follow lc_monetary", err)
	for followed := false; ; {
		s := t.state.Load()
		if !followed {
			err = followLetters(t.running, r.conn, s)
			followed = err == nil
			r.try("ask how Postgres lowercases text", err)
		}
		r.try("compare the catalog", r.compare(s))
		if time.Since(r.madeWhole) > catalogInterval && t.lastRevision.Load() != nil {
			r.madeWhole = time.Now()
			r.try("record the schema", t.makeWhole(t.running, r.conn))
		}
		r.try("set a replica identity", r.identify(s))
		r.try("change the publication", r.publish(s))
		for until := time.Now().Add(reconcileInterval); time.Now().Before(until) && t.running.Err() == nil; {
			if !r.backfillAll(t.state.Load()) {
				r.pause(time.Until(until))
			}
		}
		if t.running.Err() != nil || r.conn.IsClosed() {
			return errors.Join(t.running.Err(), errors.New("lost a connection to Postgres"))
		}
	}
}

// try tells the operator of a failure, once a minute. Waiting for a lock is none.
func (r *reconciler) try(what string, err error) {
	if err == nil || r.running.Err() != nil || sqlState(err) == lockNotAvailable && what != "change the publication" {
		return
	}
	if time.Since(r.warned[what]) > time.Minute {
		r.warned[what] = time.Now()
		r.db.log.Warn("cannot "+what+" for now; trying again", "error", err)
	}
}

func (r *reconciler) pause(d time.Duration) {
	select {
	case <-time.After(d):
	case <-r.running.Done():
	}
}

// compare also asks for a note of each table that is waiting for one, whether or not its catalog has changed.
func (r *reconciler) compare(s *state) error {
	for name, e := range s.Entries {
		if due, waits := e.nextNote(); waits && time.Now().Unix() > due {
			_, err := r.conn.Exec(r.running, `select levada.renote(name, '{}', false) from levada.synced
				where name = $1 and (note->>'number')::bigint = $2 and extract(epoch from clock_timestamp()) >= $3`,
				name, e.Note.Number, due)
			if err != nil {
				return err
			}
		}
	}
	if r.epoch.triggered && time.Since(r.compared) < catalogInterval {
		return nil
	}
	r.compared = time.Now()
	_, err := r.conn.Exec(r.running, "select levada.note()")
	if err == nil {
		_, err = r.conn.Exec(r.running, "select levada.grant_emitter()")
	}
	return cmp.Or(err, r.db.past.keepBackends(r.running, r.conn))
}

// nextNote returns from when an entry needs another note, in Unix seconds.
func (e *entry) nextNote() (due int64, waits bool) {
	switch {
	case len(e.Doubted) > 0:
		return 0, true
	case e.Note.Hurried:
		return e.Note.At + 1, true
	}
	retired := e.Served != nil && slices.ContainsFunc(e.Served.Indexes, func(x *row.Index) bool { return x.Retired })
	return e.RetiredAt + retiredFor, retired
}

// identify lets a table lack a replica identity for a while first: a migration may be only halfway through replacing its
// primary key.
func (r *reconciler) identify(s *state) error {
	lacking := slices.ContainsFunc(slices.Collect(maps.Values(s.Entries)), func(e *entry) bool {
		return slices.ContainsFunc(e.Note.Shape.Leaves, func(l leafShape) bool { return l.lacksIdentity() })
	})
	due := !r.identifyAt.IsZero() && time.Now().After(r.identifyAt)
	if !lacking {
		r.identifyAt = time.Time{}
	} else if due || r.identifyAt.IsZero() {
		r.identifyAt = time.Now().Add(publishRetry)
	}
	if !lacking || !due {
		return nil
	}
	notes, err := readNotes(r.running, r.conn)
	if err != nil {
		return err
	}
	return setIdentities(r.running, r.conn, notes)
}

// publish goes by the latest notes, since the state may be an old one that is being replayed. A table that has lost its
// key comes out first: Postgres refuses the app's updates of it until then.
func (r *reconciler) publish(s *state) error {
	if r.publishedAs(s) && (r.publishAt.IsZero() || time.Now().Before(r.publishAt)) {
		r.published = s
		return nil
	}
	r.published, r.publishAt = s, time.Now().Add(publishRetry)
	notes, err := readNotes(r.running, r.conn)
	if err != nil {
		return err
	}
	var wanted []uint32
	for _, n := range notes {
		read := n.read(nil)
		if len(read.fatal) == 0 && n.Shape.Published != 0 {
			wanted = append(wanted, n.Shape.OID)
		}
		for _, problem := range slices.Concat(read.fatal, read.mistakes, read.leftOut) {
			if r.warned[problem].IsZero() {
				r.warned[problem] = time.Now()
				r.db.log.Warn("part of the configuration is not being synced: " + problem)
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
	changes, failure := triggerChanges(r.running, r.conn, notes, true)
	for _, change := range changes {
		err = errors.Join(err, r.alterPublication(r.running, change.Outwait+change.SQL))
	}
	err = errors.Join(err, failure)
	for _, n := range notes {
		if n.Shape.Published == 0 && len(n.read(nil).fatal) == 0 {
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
func (r *reconciler) publishedAs(s *state) bool {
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
		read := e.Note.read(nil)
		if len(read.fatal)+len(read.mistakes)+len(read.leftOut) > 0 || e.Note.triggerColumns() != nil || was.Note.triggerColumns() != nil {
			return false
		}
	}
	return true
}

// add waits for the table's writers, since a transaction that is open while it is added would be published in part.
func (r *reconciler) add(n *note) error {
	if err := n.check(r.running, r.conn); err != nil {
		return err
	}
	return r.alterPublication(r.running, outwaitSQL(n.Shape.OID, false)+fmt.Sprintf(
		"lock table %s in share row exclusive mode; alter publication levada add table %[1]s", n.Wanted.quoted()))
}

// alterPublication sends its transaction all at once, so that a process that freezes holds no lock.
func (r *reconciler) alterPublication(ctx context.Context, sql string) error {
	_, err := r.conn.Exec(ctx,
		fmt.Sprintf("select set_config('lock_timeout', '%s', true); %s; select levada.note()", tablePatience, sql))
	return err
}

// backfillAll takes each backfill one step further, and reports whether any moved.
func (r *reconciler) backfillAll(s *state) (moved bool) {
	maps.DeleteFunc(r.backfills, func(_ uint32, f *backfill) bool {
		shadow := s.Entries[f.name].Shadow
		return shadow == nil || shadow.Birth != f.birth
	})
	for _, name := range slices.Sorted(maps.Keys(s.Entries)) {
		if e := s.Entries[name]; e.Shadow != nil {
			step, err := r.backfill(s, e)
			r.try("backfill "+name, err)
			moved = moved || step
		}
	}
	return moved
}
