package upstream

import (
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
	keepInterval    = 250 * time.Millisecond
	catalogInterval = 5 * time.Second // with the event trigger; without it, keepInterval
	publishRetry    = 5 * time.Second
	// Waiting for a row, we hold others that the app may want. So we give up long before Postgres looks for a deadlock.
	rowPatience = "20ms"
	// Waiting to publish a table, we hold up its writers. It takes a second for an autovacuum to give way.
	tablePatience = "1500ms"
)

// keeper does in Postgres what the state calls for: it notes what the event trigger has not, keeps the publication and
// the triggers for generated columns to the tables that are wanted, and fills the hidden ones. All that it does reaches the state by way of the stream, so it
// may be cut off at any point, and a former holder of the slot may go on beside it.
type keeper struct {
	*Tail
	conn   *pgx.Conn
	fills  map[uint32]*fill // by birth
	warned map[string]time.Time

	compared  time.Time
	published *state    // for which the publication was last looked at
	publishAt time.Time // when to look again even so; zero for never
}

func (t *Tail) keep() (err error) {
	k := &keeper{Tail: t, fills: map[uint32]*fill{}, warned: map[string]time.Time{}, compared: time.Now()}
	k.conn, err = t.db.connect(t.running, "control", settings{"synchronous_commit": "local", "lock_timeout": rowPatience})
	if err != nil {
		return err
	}
	defer hangUp(k.conn)
	for {
		s := t.state.Load()
		k.try("compare the catalog", k.compare(s))
		k.try("change the publication", k.publish(s))
		for until := time.Now().Add(keepInterval); time.Now().Before(until) && t.running.Err() == nil; {
			if !k.fillAll(t.state.Load()) {
				k.pause(time.Until(until))
			}
		}
		if t.running.Err() != nil || k.conn.IsClosed() {
			return errors.Join(t.running.Err(), errors.New("lost a connection to Postgres"))
		}
	}
}

// try tells the operator of a failure, once a minute. Waiting for a lock is none.
func (k *keeper) try(what string, err error) {
	const lockNotAvailable = "55P03"
	if err == nil || k.running.Err() != nil || sqlState(err) == lockNotAvailable && what != "change the publication" {
		return
	}
	if time.Since(k.warned[what]) > time.Minute {
		k.warned[what] = time.Now()
		k.db.log.Warn("cannot "+what+" for now; trying again", "error", err)
	}
}

func (k *keeper) pause(d time.Duration) {
	select {
	case <-time.After(d):
	case <-k.running.Done():
	}
}

// compare also asks for a note of each table that is waiting for one, whether or not its catalog has changed.
func (k *keeper) compare(s *state) error {
	for name, e := range s.Entries {
		if due, waits := e.nextNote(); waits && time.Now().Unix() > due {
			_, err := k.conn.Exec(k.running, `select levada.renote(name, '{}', false) from levada.synced
				where name = $1 and (note->>'number')::bigint = $2 and extract(epoch from clock_timestamp()) >= $3`,
				name, e.Note.Number, due)
			if err != nil {
				return err
			}
		}
	}
	if k.epoch.triggered && time.Since(k.compared) < catalogInterval {
		return nil
	}
	k.compared = time.Now()
	_, err := k.conn.Exec(k.running, "select levada.note()")
	return err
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

// publish goes by the latest notes, since the state may be an old one that is being replayed. A table that has lost its
// key comes out first: Postgres refuses the app's updates of it until then.
func (k *keeper) publish(s *state) error {
	if s == k.published && (k.publishAt.IsZero() || time.Now().Before(k.publishAt)) {
		return nil
	}
	k.published, k.publishAt = s, time.Now().Add(publishRetry)
	notes, err := readNotes(k.running, k.conn)
	if err != nil {
		return err
	}
	var wanted []uint32
	for _, n := range notes {
		r := n.read(nil)
		if len(r.fatal) == 0 && n.Shape.Published != 0 {
			wanted = append(wanted, n.Shape.OID)
		}
		for _, problem := range slices.Concat(r.fatal, r.mistakes, r.leftOut) {
			if k.warned[problem].IsZero() {
				k.warned[problem] = time.Now()
				k.db.log.Warn("part of the configuration is not being synced: " + problem)
			}
		}
	}
	rows, _ := k.conn.Query(k.running, `select prrelid::regclass::text
		from pg_publication_rel join pg_publication p on p.oid = prpubid join pg_class c on c.oid = prrelid
		where pubname = 'levada' and prrelid <> all ($1) and relnamespace <> 'levada'::regnamespace`, wanted)
	unwanted, err := pgx.CollectRows(rows, pgx.RowTo[string])
	for _, name := range unwanted {
		err = errors.Join(err, k.alterPublication(k.running, "alter publication levada drop table only "+name))
	}
	changes, failure := triggerChanges(k.running, k.conn, notes)
	for _, sql := range changes {
		err = errors.Join(err, k.alterPublication(k.running, sql))
	}
	err = errors.Join(err, failure)
	for _, n := range notes {
		if n.Shape.Published == 0 && len(n.read(nil).fatal) == 0 {
			err = errors.Join(err, k.add(&n))
		}
	}
	if err == nil {
		k.publishAt = time.Time{}
	}
	return err
}

// add waits for the table's writers, since a transaction that is open while it is added would be published in part.
func (k *keeper) add(n *note) error {
	if err := n.check(k.running, k.conn); err != nil {
		return err
	}
	return k.alterPublication(k.running, fmt.Sprintf(
		"lock table %s in share row exclusive mode; alter publication levada add table %[1]s", n.Wanted.quoted()))
}

// alterPublication sends its transaction all at once, so that a process that freezes holds no lock.
func (k *keeper) alterPublication(ctx context.Context, sql string) error {
	_, err := k.conn.Exec(ctx,
		fmt.Sprintf("select set_config('lock_timeout', '%s', true); %s; select levada.note()", tablePatience, sql))
	return err
}

// fillAll takes each fill one step further, and reports whether any moved.
func (k *keeper) fillAll(s *state) (moved bool) {
	maps.DeleteFunc(k.fills, func(_ uint32, f *fill) bool {
		twin := s.Entries[f.name].Twin
		return twin == nil || twin.Birth != f.birth
	})
	for _, name := range slices.Sorted(maps.Keys(s.Entries)) {
		if e := s.Entries[name]; e.Twin != nil {
			step, err := k.fill(s, e)
			k.try("fill "+name, err)
			moved = moved || step
		}
	}
	return moved
}
