package store

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/levada-sync/levada/internal/row"
)

var (
	// ErrLocked means that another process has the folder open.
	ErrLocked = errors.New("the data folder is in use by another process; give each node a folder of its own")
	// ErrDamaged means that the copy cannot be trusted, and must be loaded or restored anew.
	ErrDamaged = errors.New("the copy is damaged")

	errNoCopy = errors.New("there is no whole copy")
)

func damaged(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrDamaged, fmt.Sprintf(format, args...))
}

// State is what a folder holds.
type State uint8

// The states. Only a Whole copy can be read or changed.
const (
	Empty State = iota
	Whole
	Torn // stopped inside a transaction
	Damaged
)

func (s State) String() string { return [...]string{"empty", "whole", "torn", "damaged"}[s] }

// Store is a folder that holds at most one copy.
//
// Load, Restore, Rollback, Wipe, Apply and Close belong to one goroutine; all but Apply need every snapshot to have
// been released. The other methods are for any goroutine.
type Store struct {
	dir     string
	lock    *os.File
	durable bool

	mu     sync.Mutex
	origin Origin
	engine *engine // nil unless the copy is whole
	err    error
}

// Open locks a folder, making it if need be. It deletes no copy: one that cannot be used is reported by State.
func Open(dir string) (*Store, error) { return open(dir, true) }

// OpenVolatile is Open for a copy that need not outlive a power cut, as in a test. It never waits for the disk.
func OpenVolatile(dir string) (*Store, error) { return open(dir, false) }

func open(dir string, durable bool) (*Store, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, fmt.Errorf("make the data folder: %w", err)
	}
	lock, err := os.OpenFile(filepath.Join(dir, "copy.lock"), os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return nil, fmt.Errorf("lock the data folder: %w", err)
	}
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		lock.Close()
		if errors.Is(err, unix.EWOULDBLOCK) {
			err = ErrLocked
		}
		return nil, fmt.Errorf("lock %s: %w", dir, err)
	}
	s := &Store{dir: filepath.Join(dir, "copy"), lock: lock, durable: durable}
	if err := s.mount(); err != nil {
		lock.Close()
		return nil, err
	}
	return s, nil
}

// mount opens what the folder holds. Damage is a state, and not an error.
func (s *Store) mount() error {
	var e *engine
	origin, err := readOrigin(s.dir)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	if err == nil {
		e, err = openEngine(s.dir, origin.Epoch.Schema, s.durable)
	}
	if err != nil && !errors.Is(err, ErrDamaged) {
		return fmt.Errorf("open the copy in %s: %w", s.dir, err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.origin, s.engine, s.err = origin, e, err
	return nil
}

func (s *Store) unmount() error {
	s.mu.Lock()
	e := s.engine
	s.origin, s.engine, s.err = Origin{}, nil, nil
	s.mu.Unlock()
	if e == nil {
		return nil
	}
	return e.close()
}

func (s *Store) whole() (*engine, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.err == nil && s.engine == nil {
		return nil, errNoCopy
	}
	return s.engine, s.err
}

// State says what the folder holds.
func (s *Store) State() State {
	switch _, err := s.whole(); {
	case err == nil:
		return Whole
	case errors.Is(err, errNoCopy):
		return Empty
	case errors.Is(err, errTorn):
		return Torn
	}
	return Damaged
}

// Err says why the copy is not Whole.
func (s *Store) Err() error {
	_, err := s.whole()
	return err
}

// Origin says whose rows these are. It is zero for an empty folder, and where the damage has reached it.
func (s *Store) Origin() Origin {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.origin
}

// Version returns the version of the last whole transaction applied, or 0 if the copy is not Whole.
func (s *Store) Version() uint64 {
	e, err := s.whole()
	if err != nil {
		return 0
	}
	return e.version.Load()
}

// Snapshot returns the copy as it stands, for the caller to release, or nil if it is not Whole.
func (s *Store) Snapshot() Snapshot {
	e, err := s.whole()
	if err != nil {
		return nil
	}
	return e.snapshot()
}

// Apply makes one tick of transactions that follow the copy's version, all or nothing. The tick shares their rows.
// It does not wait for the disk: after a crash the copy opens at some earlier version.
func (s *Store) Apply(transactions []row.Transaction) (Tick, error) {
	e, err := s.whole()
	if err != nil {
		return Tick{}, err
	}
	tick, err := e.apply(transactions)
	if errors.Is(err, ErrDamaged) {
		s.mu.Lock()
		s.err = err
		s.mu.Unlock()
	}
	return tick, err
}

// Sync returns when the last whole version would outlive a power cut.
func (s *Store) Sync() error {
	e, err := s.whole()
	if err != nil {
		return err
	}
	return e.db.Flush()
}

// Rollback drops the pieces of an unfinished transaction. It may drop more: ask State and Version what is left.
func (s *Store) Rollback() error {
	if err := s.unmount(); err != nil {
		return err
	}
	return s.mount()
}

// Wipe leaves the folder Empty.
func (s *Store) Wipe() error {
	_ = s.unmount() // what could not be saved is about to go
	if err := removeOrigin(s.dir); err != nil {
		return fmt.Errorf("wipe the copy: %w", err)
	}
	return os.RemoveAll(s.dir)
}

// Close saves the copy and unlocks the folder.
func (s *Store) Close() error { return errors.Join(s.unmount(), s.lock.Close()) }
