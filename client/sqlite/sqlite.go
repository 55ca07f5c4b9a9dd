//go:build cgo

// Package sqlite is a client.Store in SQLite, which writes only what has changed. It needs cgo.
//
//	store, err := sqlite.Open(directory, "17")
//	c, err := client.New(client.Options{Addrs: addrs, Token: fetchToken, Store: store, User: "17"})
//
// Each user has a folder, which one Store at a time can have open. Close the Client before its Store.
package sqlite

import (
	"bytes"
	"context"
	"database/sql"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/mattn/go-sqlite3"

	"github.com/levada-sync/levada/client/core"
	"github.com/levada-sync/levada/protocol"
)

// storeFormat numbers the tables. The entries in them have the format of the Go client's state.
const storeFormat = 1

const (
	fileName = "levada.db"

	// A commit only appends to the log, and Flush syncs that. So nothing that the app waits for waits for the disk.
	// The replica is in memory, so SQLite needs little cache.
	settings = `PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = WAL; PRAGMA synchronous = NORMAL; PRAGMA fullfsync = ON;
		PRAGMA journal_size_limit = 4194304; PRAGMA cache_size = -1024; PRAGMA temp_store = MEMORY; PRAGMA cell_size_check = ON`
	tables = `CREATE TABLE entry (list TEXT, slot INTEGER, text BLOB NOT NULL, PRIMARY KEY (list, slot)) WITHOUT ROWID;
		CREATE TABLE replica (key BLOB PRIMARY KEY, data BLOB NOT NULL) WITHOUT ROWID`
)

// ErrDiskFull is wrapped by the error of a save for which there was no room.
var ErrDiskFull = errors.New("the disk is full")

// Store is one user's saved state.
type Store struct {
	folder *folder

	mu       sync.Mutex // guards the connection
	pool     *sql.DB
	conn     *sql.Conn
	prepared map[string]*sql.Stmt
	unsound  bool // a read has met a damaged page of the replica
	twin     twin

	count     atomic.Uint64 // of the commits that have changed writes; see witness.go
	unflushed atomic.Bool
	flushing  sync.Mutex // guards what follows
	log       *os.File
	witnessed uint64
}

// Open opens or makes the store of a user, which is "" for none. It fails with ErrInUse if the store is open already, in any
// process, and with client.ErrDamaged if both copies of its queue are damaged.
func Open(directory, user string) (*Store, error) {
	f, err := lockFolder(directory, user)
	if err != nil {
		return nil, explain(err)
	}
	s := &Store{folder: f, twin: f.twin()}
	if err := s.open(); err != nil {
		return nil, errors.Join(explain(err), s.Close())
	}
	return s, nil
}

func (s *Store) path() string { return filepath.Join(s.folder.path, fileName) }

func (s *Store) connect() (err error) {
	const readAndWrite = 4 | 2
	if err := syscall.Access(s.path(), readAndWrite); err != nil && err != syscall.ENOENT {
		return &os.PathError{Op: "access", Path: s.path(), Err: err}
	}
	// The driver reads the file as it connects, and must already be exclusive then, or the log would get a shared index.
	if s.pool, err = sql.Open("sqlite3", "file:"+(&url.URL{Path: s.path()}).EscapedPath()+"?_locking_mode=EXCLUSIVE"); err != nil {
		return err
	}
	if s.conn, err = s.pool.Conn(context.Background()); err != nil {
		return err
	}
	s.prepared = map[string]*sql.Stmt{}
	var format int
	if err := s.conn.QueryRowContext(context.Background(), "PRAGMA user_version").Scan(&format); err != nil {
		return err
	} else if format > storeFormat {
		return laterFormat(format)
	}
	script := settings
	if format == 0 {
		script += fmt.Sprintf("; BEGIN; %s; PRAGMA user_version = %d; COMMIT", tables, storeFormat)
	}
	s.unflushed.Store(true) // a process that was killed may have left commits that it had yet to flush
	_, err = s.conn.ExecContext(context.Background(), script)
	return err
}

// disconnect needs both locks.
func (s *Store) disconnect() (err error) {
	for _, statement := range s.prepared {
		err = errors.Join(err, statement.Close())
	}
	if s.conn != nil {
		err = errors.Join(err, s.conn.Close())
	}
	if s.pool != nil {
		err = errors.Join(err, s.pool.Close())
	}
	if s.log != nil {
		err = errors.Join(err, s.log.Close())
	}
	s.prepared, s.conn, s.pool, s.log = nil, nil, nil, nil
	return err
}

// Close lets another Store open the folder.
func (s *Store) Close() error { return s.end((*folder).unlock) }

// Delete is Close, and removes all that is stored, in one step.
func (s *Store) Delete() error { return s.end((*folder).remove) }

// Delete removes the store of a user without reading it. It fails with ErrInUse if the store is open.
func Delete(directory, user string) error {
	f, err := lockFolder(directory, user)
	if err != nil {
		return explain(err)
	}
	return f.remove()
}

func (s *Store) end(leave func(*folder) error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.flushing.Lock()
	defer s.flushing.Unlock()
	if s.folder == nil {
		return nil
	}
	err := errors.Join(s.disconnect(), s.twin.close(), leave(s.folder))
	s.folder = nil
	return explain(err)
}

// Load implements client.Store.
func (s *Store) Load() (core.Parts, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	entries, err := s.entries()
	_, entries = cutCount(entries)
	return core.Parts{Entries: entries, Replica: s.replica}, explain(err)
}

func (s *Store) entries() (all []core.Entry, err error) {
	if s.conn == nil {
		return nil, os.ErrClosed
	}
	found, err := s.conn.QueryContext(context.Background(), "SELECT list, slot, text FROM entry ORDER BY list, slot")
	if err != nil {
		return nil, err
	}
	defer found.Close()
	for found.Next() {
		var e core.Entry
		if err := found.Scan(&e.List, &e.Slot, &e.Text); err != nil {
			return nil, fmt.Errorf("%w: %w", core.ErrDamaged, err)
		}
		all = append(all, e)
	}
	return all, found.Err()
}

// replica reads the rows ahead of the caller, on another core.
func (s *Store) replica() (schema []byte, rows iter.Seq[protocol.Items]) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unsound = isCorrupt(s.conn.QueryRowContext(context.Background(), "SELECT data FROM replica WHERE key = ?", schemaKey).Scan(&schema))
	return schema, func(yield func(protocol.Items) bool) {
		batches := make(chan protocol.Items, 64)
		go s.readRows(batches)
		defer func() {
			for range batches { // so that the reader ends
			}
		}()
		for batch := range batches {
			if !yield(batch) {
				return
			}
		}
	}
}

// readRows just ends at an error, since the client checks what it has got against a digest. It has SQLite join the rows,
// because a call for each would cost more than reading them.
func (s *Store) readRows(batches chan<- protocol.Items) {
	defer close(batches)
	s.mu.Lock()
	defer s.mu.Unlock()
	next, err := s.statement(`SELECT max(key), CAST(group_concat(data, '') AS BLOB)
		FROM (SELECT key, data FROM replica WHERE key > ? ORDER BY key LIMIT 256)`)
	for after := schemaKey; err == nil; {
		var last []byte
		var batch joinedRows
		if err = next.QueryRow(after).Scan(&last, &batch); bytes.Compare(last, after) <= 0 {
			break
		}
		batches <- protocol.Items(batch)
		after = last
	}
	s.unsound = s.unsound || isCorrupt(err)
}

// joinedRows keeps the bytes that it scans, which the driver has already copied.
type joinedRows []byte

func (j *joinedRows) Scan(value any) error {
	*j, _ = value.([]byte)
	return nil
}

// A row's key is its table's number and its own key. The schema is stored before all rows.
var schemaKey = []byte{0}

func keyOf(r core.StoredRow) []byte {
	return append(binary.AppendUvarint(nil, uint64(r.Table)+1), r.Key...)
}

// Apply implements client.Store.
func (s *Store) Apply(d core.Delta) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.conn == nil {
		return os.ErrClosed
	}
	if !s.unsound {
		if err := s.commit(d); !isCorrupt(err) {
			return explain(err)
		}
	}
	if err := s.salvage(); err != nil {
		return explain(err)
	}
	return explain(s.commit(d))
}

func (s *Store) commit(d core.Delta) error {
	if len(d.Entries)+len(d.Rows)+len(d.Schema) == 0 && !d.NewRows {
		return nil
	}
	count := s.count.Load()
	if d.HasWrites() {
		count++
		d.Entries = append(slices.Clip(d.Entries), core.Entry{List: countList, Text: encodeCount(count)})
	}
	err := s.transact(d)
	if err == nil {
		s.follow(d.Entries)
		s.count.Store(count)
	}
	s.unflushed.Store(true)
	return err
}

func (s *Store) transact(d core.Delta) (err error) {
	run := func(text string, args ...any) {
		if err == nil {
			err = s.exec(text, args...)
		}
	}
	if run("BEGIN"); d.NewRows {
		run("DELETE FROM replica")
	}
	const putRow = "REPLACE INTO replica VALUES (?, ?)"
	if d.Schema != nil {
		run(putRow, schemaKey, d.Schema)
	}
	for _, r := range d.Rows {
		if r.Data == nil {
			run("DELETE FROM replica WHERE key = ?", keyOf(r))
		} else {
			run(putRow, keyOf(r), []byte(r.Data))
		}
	}
	for _, e := range d.Entries {
		if e.Text == nil {
			run("DELETE FROM entry WHERE list = ? AND slot = ?", e.List, e.Slot)
		} else {
			run("REPLACE INTO entry VALUES (?, ?, ?)", e.List, e.Slot, e.Text)
		}
	}
	if run("COMMIT"); err != nil {
		_ = s.exec("ROLLBACK") // which some errors have done already
	}
	return err
}

func (s *Store) statement(text string) (*sql.Stmt, error) {
	if s.prepared[text] == nil {
		statement, err := s.conn.PrepareContext(context.Background(), text)
		if err != nil {
			return nil, err
		}
		s.prepared[text] = statement
	}
	return s.prepared[text], nil
}

func (s *Store) exec(text string, args ...any) error {
	statement, err := s.statement(text)
	if err == nil {
		_, err = statement.Exec(args...)
	}
	return err
}

// Flush implements client.Store.
func (s *Store) Flush() (err error) {
	s.flushing.Lock()
	defer s.flushing.Unlock()
	if s.folder == nil {
		return os.ErrClosed
	} else if !s.unflushed.Swap(false) {
		return nil
	}
	count := s.count.Load()
	if s.log == nil { // SQLite has no lock on this file, which closing it would release
		if s.log, err = os.OpenFile(s.path()+"-wal", os.O_RDWR, 0); err == nil {
			err = s.folder.sync()
		}
	}
	if err == nil {
		err = s.log.Sync()
	}
	if err != nil {
		s.unflushed.Store(true)
	} else if count > s.witnessed {
		s.folder.witness(count)
		s.witnessed = count
	}
	return explain(err)
}

// The statements are fixed, so only damage makes one of them wrong. And connect has seen that the file can be written.
var signsOfDamage = []sqlite3.ErrNo{
	sqlite3.ErrCorrupt, sqlite3.ErrNotADB, sqlite3.ErrError, sqlite3.ErrConstraint, sqlite3.ErrMismatch, sqlite3.ErrReadonly,
}

func isCorrupt(err error) bool {
	e, ok := errors.AsType[sqlite3.Error](err)
	return ok && slices.Contains(signsOfDamage, e.Code)
}

// explain wraps the errors on which an app can act.
func explain(err error) error {
	e, _ := errors.AsType[sqlite3.Error](err)
	lacksRoom := func(errno syscall.Errno) bool { return e.SystemErrno == errno || errors.Is(err, errno) }
	switch {
	case e.Code == sqlite3.ErrFull || lacksRoom(syscall.ENOSPC) || lacksRoom(syscall.EDQUOT) || lacksRoom(syscall.EFBIG):
		return fmt.Errorf("%w: %w", ErrDiskFull, err)
	case isCorrupt(err):
		return fmt.Errorf("%w: %w", core.ErrDamaged, err)
	}
	return err
}
