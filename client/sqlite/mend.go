//go:build cgo

package sqlite

import (
	"context"
	"errors"
	"fmt"

	"github.com/levada-sync/levada/client/core"
)

// laterFormat may also come of damage to the format's number.
type laterFormat int

func (f laterFormat) Error() string {
	return fmt.Sprintf("the store is in format %d, and this release reads up to %d", int(f), storeFormat)
}

// soundEntries returns the database's entries, or else why they cannot be trusted.
func (s *Store) soundEntries() ([]core.Entry, error) {
	entries, err := s.entries()
	if err == nil && !isWhole(entries) {
		err = fmt.Errorf("%w: its checksum is wrong", core.ErrDamaged)
	}
	return entries, err
}

// isWhole is true of a new store, which has not even a count.
func isWhole(entries []core.Entry) bool {
	_, rest := cutCount(entries)
	return len(entries) == 0 || core.AreWhole(rest)
}

// open connects, and mends the database or its twin from the other. Without a sound twin, it reports any damage.
func (s *Store) open() error {
	var entries []core.Entry
	err := s.connect()
	if err == nil {
		entries, err = s.soundEntries()
	}
	if err != nil && !errors.Is(explain(err), core.ErrDamaged) && !errors.As(err, new(laterFormat)) {
		return err
	}
	spare := s.twin.read()
	count, _ := cutCount(entries)
	spareCount, _ := cutCount(spare)
	if len(spare) > 0 && isWhole(spare) && (err != nil || spareCount > count || len(entries) == 0) {
		count, entries, err = spareCount, spare, s.rebuild(spare)
	}
	if err != nil {
		return err
	} else if s.count.Store(count); s.folder.witnessed() > count {
		return fmt.Errorf("%w: its latest writes are missing", core.ErrDamaged)
	} else if s.twin.file == nil {
		_ = s.twin.rewrite(entries, false) // as on a full disk; the next commit tries again
	}
	return nil
}

// salvage is for damage that shows while the store is open. SQLite cannot even empty a table that has a bad page.
// If the client still has the rows, it finds them missing at its next start, and fetches them again.
func (s *Store) salvage() error {
	entries, err := s.soundEntries()
	if err != nil && s.twin.file != nil { // and so it is in step
		if spare := s.twin.read(); len(spare) > 0 && isWhole(spare) {
			entries, err = spare, nil
		}
	}
	if count, _ := cutCount(entries); err != nil {
		return err
	} else if count < s.count.Load() {
		return fmt.Errorf("%w: its latest writes are missing", core.ErrDamaged)
	}
	return s.rebuild(entries)
}

// rebuild replaces the database by one that has only these entries. Meanwhile the twin alone has them, so it is flushed
// first.
func (s *Store) rebuild(entries []core.Entry) error {
	s.flushing.Lock()
	defer s.flushing.Unlock()
	if err := s.twin.rewrite(entries, true); err != nil {
		return err
	}
	_ = s.disconnect() // which fails for some damage
	err := s.folder.sync()
	if err == nil {
		err = removeFiles(s.path()+"-wal", s.path())
	}
	if err == nil {
		err = s.connect()
	}
	if err == nil {
		err = s.transact(core.Delta{Entries: entries})
	}
	if err == nil { // so that the twin may again be rewritten without a flush
		_, err = s.conn.ExecContext(context.Background(), "PRAGMA wal_checkpoint(TRUNCATE)")
		err = errors.Join(err, s.folder.sync())
	}
	s.unsound = false
	return err
}

// follow brings the twin to a commit. If that fails, as on a full disk, the database is alone until a later commit.
func (s *Store) follow(changed []core.Entry) {
	if len(changed) == 0 || s.twin.add(changed) {
		return
	} else if entries, err := s.soundEntries(); err == nil {
		_ = s.twin.rewrite(entries, false)
	}
}
