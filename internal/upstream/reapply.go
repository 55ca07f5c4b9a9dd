package upstream

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/row"
)

// The tables and rules are stored in the app's database, so a restore or a failover can bring back a rule that has since
// been tightened. Every schema therefore carries its configuration, and a node whose copy has a later one than Postgres
// stores that again. Only a levada apply goes back to earlier rules.

// configuration is all that is needed to store the tables and rules of a state again. It is row.Schema.Stored.
type configuration struct {
	AppliedAt int64        `json:"applied_at"` // never 0, so that it is later than any that an earlier release stored
	Notes     []formerNote `json:"notes"`
}

func (s *state) configuration() *configuration {
	c := &configuration{AppliedAt: 1}
	for _, name := range slices.Sorted(maps.Keys(s.Entries)) {
		if n := s.Entries[name].Note; n.Wanted != nil {
			c.AppliedAt, c.Notes = max(c.AppliedAt, n.AppliedAt), append(c.Notes, n.former())
		}
	}
	return c
}

// formerNote is what a note knew of the columns that clients must not get. The restored table may have those under older
// names, so levada.renote treats it as it does a table that a migration has dropped and made again.
type formerNote struct {
	Wanted  *wantedTable `json:"wanted"`
	Cleared []string     `json:"cleared"` // as levada.cleared, which matters only if a column is excluded
	Renamed []string     `json:"renamed,omitempty"`
	Strayed []strayed    `json:"strayed,omitempty"`
	Dropped []string     `json:"dropped,omitempty"`
}

func (n *note) former() formerNote {
	f := formerNote{Wanted: n.Wanted, Cleared: []string{}, Renamed: n.Renamed, Strayed: n.Strayed, Dropped: n.Dropped}
	for _, c := range n.Shape.Columns {
		if len(n.Wanted.Exclude) > 0 && n.Wanted.lists(c.Name) && !slices.Contains(n.Renamed, c.Name) {
			f.Cleared = append(f.Cleared, c.Name)
		}
	}
	return f
}

// storeAgain needs levada.synced to be empty. The mark makes levada.want take each note for a change.
func (c *configuration) storeAgain(ctx context.Context, tx pgx.Tx) error {
	_, err := tx.Exec(ctx, `insert into levada.synced select note->'wanted'->>'name', jsonb_set(note, '{wanted,former}', 'true')
		from jsonb_array_elements($1) note on conflict do nothing`, c.Notes)
	if err == nil {
		_, err = tx.Exec(ctx, "select levada.want(jsonb_path_query_array($1, '$[*].wanted'), $2)", c.Notes, c.AppliedAt)
	}
	return err
}

const reasonReapplied = "Postgres had gone back to earlier tables or rules, and a node has stored the later ones again"

// Reapply stores the configuration of a schema that a node has had from the database of that identity, if Postgres has
// gone back to an earlier one. That ends the epoch, and the error is then ErrEpochEnded.
func (db *DB) Reapply(ctx context.Context, database string, had *row.Schema) error {
	var c configuration
	if json.Unmarshal(had.Stored, &c) != nil { // an earlier release made the schema
		return nil
	}
	conn, err := db.connect(ctx, "control", nil)
	if err != nil {
		return err
	}
	defer hangUp(conn)
	var behind, differs bool
	err = conn.QueryRow(ctx, "select database = $1 and at < $2 from levada.meta, levada.applied", database, c.AppliedAt).Scan(&behind)
	if err != nil || !behind {
		return err
	}
	err = pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) (err error) { differs, err = c.replaceEarlier(ctx, tx); return err })
	if err != nil || !differs {
		return err
	}
	db.log.Warn(reasonReapplied + "; to go back to the earlier ones, run levada apply with their file")
	return ended(reasonReapplied)
}

// replaceEarlier moves the time on even if the earlier configuration is the same. Another may have been in force between
// the two, and a node that has been away since then would store that.
func (c *configuration) replaceEarlier(ctx context.Context, tx pgx.Tx) (differs bool, _ error) {
	if _, err := tx.Exec(ctx, "select from levada.meta for no key update"); err != nil { // as levada.want does
		return false, err
	}
	err := tx.QueryRow(ctx, `with moved as (update levada.applied set at = $1 where at < $1 returning at)
		select exists (table moved) and (
			select jsonb_object_agg(name, note->'wanted') from levada.synced where note->'wanted' <> 'null') is distinct from (
			select jsonb_object_agg(note->'wanted'->>'name', note->'wanted') from jsonb_array_elements($2) note)`,
		c.AppliedAt, c.Notes).Scan(&differs)
	if err != nil || !differs {
		return false, err
	}
	_, err = tx.Exec(ctx, `select levada.lock_vouched(); insert into levada.ended (reason) values ('`+reasonReapplied+`');
		delete from levada.synced`)
	if err != nil {
		return false, err
	}
	return true, c.storeAgain(ctx, tx)
}

// Reaffirm counts the stored configuration as applied just now, so that no node's copy has a later one.
func (db *DB) Reaffirm(ctx context.Context) error {
	conn, err := db.connect(ctx, "control", settings{"synchronous_commit": "local"})
	if err != nil {
		return err
	}
	defer hangUp(conn)
	_, err = conn.Exec(ctx, "update levada.applied set at = greatest(at + 1, extract(epoch from clock_timestamp()) * 1e6)")
	return err
}

// NoteStart records this process's configuration, so that the next one can tell whether its file has changed since.
func (db *DB) NoteStart(ctx context.Context) error {
	conn, err := db.connect(ctx, "control", settings{"synchronous_commit": "local"})
	if err != nil {
		return err
	}
	defer hangUp(conn)
	_, err = conn.Exec(ctx, "update levada.applied set started_with = $1", db.sources)
	return err
}

// ApplyDurably is Apply, but also waits until a failover could not take the configuration back. No node hears of it sooner.
func (db *DB) ApplyDurably(
	ctx context.Context, check func(*row.Schema) error, patience time.Duration,
) (changed []string, err error) {
	conn, err := db.connect(ctx, "control", nil) // beforehand, so that it cannot be to the next primary
	if err != nil {
		return nil, explainConnect(err)
	}
	defer hangUp(conn)
	if changed, err = db.Apply(ctx, check); err != nil {
		return nil, err
	}
	var position uint64
	err = conn.QueryRow(ctx, "select pg_current_wal_flush_lsn() - '0/0'").Scan(&position)
	for began := time.Now(); err == nil; time.Sleep(slowestLook) {
		var s *Standbys
		switch s, err = db.readStandbys(ctx, conn, standbysSQL); {
		case err != nil:
		case s.Synchronous || !s.awaited() || s.flushed() >= position:
			return changed, nil
		case time.Since(began) > patience:
			err = errors.New(cmp.Or(s.Obstacle(), s.String()))
		}
	}
	return changed, fmt.Errorf("the configuration is stored, but a failover could take it back, so run this again: %w", err)
}
