package upstream

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/levada-sync/levada/internal/row"
)

// levada.revision has the state after each commit that changed it. A delivery waits for that row, so the row is partial:
// it has only the entries that changed. The reconciler later makes the latest row whole, and the rows before a whole one
// can then be forgotten.

// revision is a state and the version of its row.
type revision struct {
	*state
	version uint64
}

// change is the text of a partial row. Its names differ from a state's, so that neither can be read as the other.
type change struct {
	Number, Serial uint32
	Changed        map[string]*entry
	Stored         json.RawMessage `json:",omitempty"`
}

// revisionsSQL gives the texts that parseState takes for the state at the version $1.
const revisionsSQL = `array(select state from levada.revision where version <= $1 and version >= (
	select max(version) from levada.revision where version <= $1 and not partial) order by version)`

func (s *state) text() string {
	text, _ := json.Marshal(s) // nothing in it can fail to marshal
	return string(text)
}

func (s *state) textAfter(was *state) string {
	c := change{Number: s.Number, Serial: s.Serial, Changed: map[string]*entry{}}
	for name, e := range s.Entries {
		if e != was.Entries[name] {
			c.Changed[name] = e
		}
	}
	if !bytes.Equal(s.Stored, was.Stored) {
		c.Stored = s.Stored
	}
	text, _ := json.Marshal(c) // nothing in it can fail to marshal
	return string(text)
}

var errDamagedRevision = setupError("levada.revision is damaged: run DELETE FROM levada.epoch, which starts a new epoch")

// parseState takes a whole text, and the partial ones after it.
func parseState(texts ...[]byte) (*state, error) {
	s := new(state)
	if len(texts) == 0 || json.Unmarshal(texts[0], s) != nil || s.Entries[row.Ledger().Name] == nil {
		return nil, errDamagedRevision
	}
	for _, text := range texts[1:] {
		var c change
		if json.Unmarshal(text, &c) != nil {
			return nil, errDamagedRevision
		}
		maps.Copy(s.Entries, c.Changed)
		if s.Number, s.Serial = c.Number, c.Serial; c.Stored != nil {
			s.Stored = c.Stored
		}
	}
	for _, e := range s.Entries {
		e.complete()
	}
	s.schema = s.assemble()
	return s, nil
}

// recallState finds the state at the Tail's start. The tailer that confirmed that version had recorded it first.
func (t *Tail) recallState(ctx context.Context, conn *pgx.Conn) error {
	var texts [][]byte
	if err := conn.QueryRow(ctx, "select "+revisionsSQL, t.start).Scan(&texts); err != nil {
		return err
	}
	if len(texts) == 0 {
		const reason = "the slot is older than any schema on record"
		if t.second {
			return ended(reason)
		}
		return errors.Join(ended(reason), endEpoch(ctx, conn, t.epoch.ID, reason))
	}
	s, err := parseState(texts...)
	if err == nil {
		t.state.Store(s)
		t.epoch.Schema = s.schema
	}
	return err
}

// recordState comes before the commit is delivered. It keeps a few states from before the slot's oldest WAL, for a
// standby's slot that lags.
func (t *Tail) recordState(c commit) error {
	was := t.state.Swap(c.state)
	if t.second && !t.guard.standbys.Load().Awaited() {
		return nil
	}
	if c.state.Number != was.Number && !t.second {
		t.db.log.Info("following a migration", "schema", c.state.Number, "version", c.version)
	}
	// Once the slot is being replaced, the next state follows from the rows so far, and a second Tail may add none.
	_, err := t.guard.reader.Exec(t.running, `
		with forgotten as (
			delete from levada.revision where version < (
				select max(version) from levada.revision where not partial and version <= (
					select version from levada.revision, pg_replication_slots
					where slot_name = `+slotNameSQL+` and version <= restart_lsn - '0/0' order by version desc offset 31 limit 1))),
		passed as (delete from levada.late where noted < (select min(version) from levada.revision))
		insert into levada.revision (version, state, partial)
		select $1, $2, true from levada.epoch where id = $3 and began - '0/0' = $4 for share on conflict do nothing`,
		c.version, c.state.textAfter(was), t.epoch.ID, t.epoch.began)
	if err != nil {
		return err
	}
	t.lastRevision.Store(&revision{c.state, c.version})
	return t.awaitRevision(c.version)
}

// awaitRevision returns once the row of a version is written, by whichever Tail comes first. The fence then takes it to the
// standbys. Without it, no copy of that version could be repaired after a failover.
func (t *Tail) awaitRevision(version uint64) error {
	for ; t.guard.standbys.Load().Awaited(); time.Sleep(secondPause) {
		var written bool
		err := t.guard.reader.QueryRow(t.running, "select exists (select from levada.revision where version >= $1)", version).Scan(&written)
		if err != nil || written {
			return err
		}
	}
	return nil
}

// makeWhole replaces the latest row that this Tail has recorded, unless that is done.
func (t *Tail) makeWhole(ctx context.Context, conn *pgx.Conn) error {
	last := t.lastRevision.Load()
	if last == nil {
		return nil
	}
	_, err := conn.Exec(ctx, `update levada.revision set state = $2, partial = false
		where version = $1 and partial and exists (select from levada.epoch where id = $3 for share)`,
		last.version, last.text(), t.epoch.ID)
	if err == nil {
		t.lastRevision.CompareAndSwap(last, nil)
	}
	return err
}
