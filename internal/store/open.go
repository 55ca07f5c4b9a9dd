package store

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/folder"
	"github.com/levada-sync/levada/internal/store/run"
	"github.com/levada-sync/levada/internal/sys/mapped"
	"github.com/levada-sync/levada/internal/sys/pager"
)

var (
	// ErrLocked means that another process has the folder open.
	ErrLocked = errors.New("the data folder is in use by another process; give each node a folder of its own")
	// ErrDamaged means that the copy cannot be trusted, and must be loaded or restored anew.
	ErrDamaged = run.ErrDamaged

	errNoCopy = errors.New("there is no whole copy")
)

// State is what a folder holds.
type State uint8

// The states. Only a Whole copy can be read or changed.
const (
	Empty State = iota
	Whole
	Damaged
)

func (s State) String() string { return [...]string{"empty", "whole", "damaged"}[s] }

// Store is a folder that holds at most one copy.
//
// Load, Fetch, Rollback, Wipe, Apply and Close belong to one goroutine. The other methods are for any goroutine.
// A snapshot stays readable until it is released, whatever happens to the store.
type Store struct {
	tuning
	dir     folder.Dir
	lock    *os.File
	request atomic.Pointer[indexRequest] // replaced under mu

	mu     sync.Mutex
	origin Origin
	engine *engine
	damage error // why there is no engine
}

// Open locks a folder, making it if need be. It deletes no copy: one that cannot be used is reported by State.
func Open(dir string) (*Store, error) { return OpenWithin(dir, 0) }

// OpenWithin is Open with a bound on the bytes of the copy that are in memory. With 0, that is what the machine has to spare.
func OpenWithin(dir string, memory int64) (*Store, error) {
	tune := defaultTuning
	tune.pager = pager.New(memory)
	for _, bytes := range []*int{&tune.spillBytes, &tune.flushBytes, &tune.memtableLimit} {
		*bytes = mapped.Fit(*bytes)
	}
	return open(dir, tune)
}

// OpenVolatile is Open for a copy that need not outlive a power cut, as in a test. It never waits for the disk,
// and its readers spoil their rows when they are closed, which shows up whoever keeps one. Its counts are exact up
// to some thousands of rows, so that a simulation does not depend on when runs happen to be flushed and merged.
func OpenVolatile(dir string) (*Store, error) {
	tune := defaultTuning
	tune.durable, tune.poison, tune.deterministic, tune.countSamples, tune.spreadOver = false, true, true, 1024, 8
	return open(dir, tune)
}

func open(dir string, tune tuning) (*Store, error) {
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
	if tune.pager == nil {
		tune.pager = pager.New(0)
	}
	s := &Store{dir: folder.Dir{Path: filepath.Join(dir, "copy"), Durable: tune.durable, Pager: tune.pager}, lock: lock, tuning: tune}
	s.request.Store(&indexRequest{share: 1})
	if err := s.mountSaved(); err != nil {
		lock.Close()
		return nil, err
	}
	return s, nil
}

// mountSaved opens what the folder holds.
func (s *Store) mountSaved() error {
	origin, err := s.dir.Origin()
	switch {
	case errors.Is(err, os.ErrNotExist):
		return nil
	case errors.Is(err, ErrDamaged):
		s.set(Origin{}, nil, err)
		return nil
	case err != nil:
		return fmt.Errorf("open the copy in %s: %w", s.dir.Path, err)
	}
	return s.mount(origin)
}

// mount opens the copy, whose readers may already know some local indexes. Damage is a state, and not an error.
func (s *Store) mount(origin Origin, known ...localIndex) error {
	e, err := openEngine(s.dir, origin, s.tuning, &s.request, known)
	if err != nil && !errors.Is(err, ErrDamaged) {
		return fmt.Errorf("open the copy in %s: %w", s.dir.Path, err)
	}
	if e != nil {
		e.indexer.reconcile(false) // after a Rollback, plans go on with the indexes that they had
	}
	s.set(origin, e, err)
	if e != nil {
		e.indexer.update()
	}
	return nil
}

// set closes the engine that it replaces, without saving.
func (s *Store) set(origin Origin, e *engine, damage error) {
	s.mu.Lock()
	was := s.engine
	s.origin, s.engine, s.damage = origin, e, damage
	s.mu.Unlock()
	if was != nil {
		was.close()
	}
}

func (s *Store) whole() (*engine, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.engine == nil {
		return nil, cmp.Or(s.damage, errNoCopy)
	}
	if err := s.engine.failed(); errors.Is(err, ErrDamaged) {
		return nil, err
	}
	return s.engine, nil
}

// State says what the folder holds. Any read or tick that meets damage makes it Damaged.
func (s *Store) State() State {
	switch _, err := s.whole(); {
	case err == nil:
		return Whole
	case errors.Is(err, errNoCopy):
		return Empty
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
	origin := s.origin
	if s.engine != nil {
		now := s.engine.snapshot()
		defer now.Release()
		origin.Epoch.Schema = now.layout.schema
	}
	return origin
}

// Version returns the version of the last whole transaction applied, or 0 if the copy is not Whole.
func (s *Store) Version() uint64 {
	e, err := s.whole()
	if err != nil {
		return 0
	}
	return e.version.Load()
}

// Committed returns when the transaction at Version was committed. It is zero if none has been applied since the Load.
func (s *Store) Committed() time.Time {
	e, err := s.whole()
	if err != nil || e.time.Load() == 0 {
		return time.Time{}
	}
	return time.UnixMicro(e.time.Load())
}

// Line returns that of the transaction at Version. It is empty if none has been applied since the Load.
func (s *Store) Line() string {
	e, err := s.whole()
	if err != nil {
		return ""
	}
	return *e.line.Load()
}

// Snapshot returns the copy as it stands, for the caller to release, or nil if there is none.
func (s *Store) Snapshot() Snapshot {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.engine == nil {
		return nil
	}
	return s.engine.snapshot()
}

// Stats returns counters for the operator. They start again with each new copy.
func (s *Store) Stats() map[string]int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	e := s.engine
	if e == nil {
		return map[string]int64{}
	}
	memory := s.pager.Stats()
	stats := map[string]int64{
		"copy_flushes": e.flusher.finished.Load(), "copy_merges": e.compactor.merges.Load(), "copy_waits": e.waits.Load(),
		"copy_budget_bytes": memory.Budget, "copy_cached_bytes": memory.Resident, "copy_uncached_bytes": memory.Missing,
		"copy_reads": memory.Reads, "copy_read_bytes": memory.ReadBytes, "copy_read_wait_ms": memory.LogWaited.Milliseconds(),
		"copy_outdated_bytes": 0,
		"copy_index_bytes":    0, "copy_unindexed_scans": e.unindexedScans.Load(),
	}
	now := e.snapshot()
	defer now.Release()
	for _, t := range now.layout.tables {
		for _, r := range t.runs {
			stats["copy_runs"]++
			if outdated(now.layout.schema.Heir(r.Table))(r.Run) {
				stats["copy_outdated_bytes"] += r.Seal.Size
			}
			stats["copy_bytes"] += r.Seal.Size
		}
		for _, side := range t.sides {
			stats["copy_index_bytes"] += side.Size()
		}
	}
	return stats
}

// Apply makes one tick of transactions that follow the copy's version, all or nothing. The tick shares their rows.
// A Migrate or a Prune may only be the very first op; Cut makes it so. The caller must apply the tick's Rest next.
// It does not wait for the disk: after a crash the copy opens at an earlier version, which is always a whole one.
//
// If the disk refuses to take the copy, every Apply fails until a Rollback or a restart.
func (s *Store) Apply(transactions []row.Transaction) (Tick, error) {
	e, err := s.whole()
	if err != nil {
		return Tick{}, err
	}
	tick, err := e.apply(transactions)
	if tick.Schema != nil {
		e.indexer.update()
	}
	return tick, err
}

// Sync returns when the present version would outlive a power cut. It may fail inside a transaction.
func (s *Store) Sync() error {
	e, err := s.whole()
	if err != nil {
		return err
	}
	return e.flusher.sync()
}

// Close saves the copy, as far as it is whole, and unlocks the folder.
func (s *Store) Close() (err error) {
	if s.State() == Whole {
		if err = s.Sync(); errors.Is(err, errMidTransaction) {
			err = nil
		}
	}
	s.set(Origin{}, nil, nil)
	// A child that is between its fork and its exec would keep the lock of a file that is merely closed.
	_ = unix.Flock(int(s.lock.Fd()), unix.LOCK_UN)
	return errors.Join(err, s.lock.Close())
}
