package store

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/levada-sync/levada/internal/store/run"
)

// Peer is a connection to another store's Give. Close may be called again, and ends a Read or Write that is waiting.
type Peer = io.ReadWriteCloser

// Fetch replaces the copy by a source's, if accept returns nil for it. Nothing is deleted before that; a failure
// after it leaves the store Empty.
//
// Copies that descend from one share their large runs, which are seldom merged. So helpers, each of which connects to
// another peer, give some of those at the same time. What a helper fails to give, the source does.
// A peer that has nothing else to give is also asked for a run that another has begun, and the first to finish wins.
func (s *Store) Fetch(source Peer, helpers []func() (Peer, error), accept func(origin Origin, version uint64) error) error {
	origin, content, m, err := readCheckpointHead(source)
	if err != nil {
		return fmt.Errorf("read a checkpoint: %w", err)
	}
	if err := accept(origin, m.version); err != nil {
		return err
	}
	if err := s.prepare(); err != nil {
		return err
	}
	if err = s.fetchRuns(smallestFirst(m.runs), source, helpers); err == nil {
		source.Close()
		err = s.adopt(origin, content)
	}
	if err != nil {
		return errors.Join(fmt.Errorf("restore a checkpoint: %w", err), s.Wipe())
	}
	return nil
}

func smallestFirst(runs []manifestRun) []manifestRun {
	return slices.SortedStableFunc(slices.Values(runs), func(a, b manifestRun) int { return cmp.Compare(a.Seal.Size, b.Seal.Size) })
}

// fetch shares out the runs of a checkpoint. The source takes the smallest, which only it has, and helpers the largest.
type fetch struct {
	store     *Store
	ctx       context.Context // ends once all runs have come, or the source has failed
	end       func()          // is called under mu
	receiving sync.WaitGroup

	mu      sync.Mutex
	missing []manifestRun // the smallest first
	givers  map[runID]int // how many peers are giving each
}

// fetchRuns does not wait for a helper that has yet to connect.
func (s *Store) fetchRuns(runs []manifestRun, source Peer, helpers []func() (Peer, error)) error {
	f := &fetch{store: s, missing: slices.Clone(runs), givers: map[runID]int{}}
	f.ctx, f.end = context.WithCancel(context.Background())
	for i, connect := range helpers {
		next := len(runs) - 2 - i
		hasLargeRun := next >= 0 && runs[next].Seal.Size > s.smallRun
		go func() {
			if hasLargeRun || f.lasts(s.idleGiver) {
				f.help(connect)
			}
		}()
	}
	err := f.takeFrom(source, runs, slices.All)
	f.mu.Lock()
	if f.end(); len(f.missing) == 0 {
		err = nil // the source may have lost the race for the last run
	}
	f.mu.Unlock()
	f.receiving.Wait()
	return err
}

// lasts waits for some time, and reports false as soon as the fetch has ended.
func (f *fetch) lasts(d time.Duration) bool {
	select {
	case <-f.ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

func (f *fetch) help(connect func() (Peer, error)) {
	peer, err := connect()
	if err != nil {
		return
	}
	defer peer.Close()
	stop := context.AfterFunc(f.ctx, func() { peer.Close() })
	if _, _, has, err := readCheckpointHead(peer); stop() && err == nil {
		_ = f.takeFrom(peer, has.runs, slices.Backward) // the source gives the rest
	}
}

type runOrder = func([]manifestRun) iter.Seq2[int, manifestRun]

// takeFrom returns when the peer has failed, or has no run that is still missing.
func (f *fetch) takeFrom(peer Peer, has []manifestRun, order runOrder) (err error) {
	defer context.AfterFunc(f.ctx, func() { peer.Close() })()
	seals := map[runID]run.Seal{}
	for _, r := range has {
		seals[r.ID] = r.Seal
	}
	for idleSince := time.Now(); err == nil; {
		switch r, useful := f.take(seals, order, time.Since(idleSince) >= f.store.idleGiver); {
		case r != nil:
			err = f.receive(peer, *r)
			idleSince = time.Now()
		case !useful:
			return nil
		case f.lasts(time.Second):
			err = binary.Write(peer, binary.LittleEndian, runID(0))
		}
	}
	return err
}

// take returns one of a peer's runs that nobody is giving, or for an idle peer one that a single other is. The caller must
// receive it. Useful says that the peer has some run that is missing.
func (f *fetch) take(has map[runID]run.Seal, order runOrder, idle bool) (taken *manifestRun, useful bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, r := range order(f.missing) {
		if has[r.ID] != r.Seal || f.ctx.Err() != nil {
			continue
		}
		if useful = true; f.givers[r.ID] == 0 {
			taken = &r
			break
		} else if idle && f.givers[r.ID] == 1 && taken == nil {
			taken = &r
		}
	}
	if taken != nil {
		f.givers[taken.ID]++
		f.receiving.Add(1)
	}
	return taken, useful
}

func (f *fetch) receive(peer Peer, r manifestRun) error {
	defer f.receiving.Done()
	err := f.store.receiveRun(peer, r)
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.givers[r.ID]--; err == nil {
		f.missing = slices.DeleteFunc(f.missing, func(other manifestRun) bool { return other.ID == r.ID })
	}
	if len(f.missing) == 0 {
		f.end()
	}
	return err
}

// receiveRun gives the file its name only once it is whole, since another peer may be giving the same.
func (s *Store) receiveRun(peer Peer, named manifestRun) error {
	if err := binary.Write(peer, binary.LittleEndian, named.ID); err != nil {
		return err
	}
	part := named.ID.path(s.dir) + "." + rand.Text() + run.UnfinishedSuffix
	f, err := run.CreateFile(part, s.durable, s.pager)
	if err != nil {
		return err
	}
	defer f.Abort()
	if n, err := io.CopyBuffer(f, io.LimitReader(peer, named.Seal.Size), make([]byte, copyBuffer)); n < named.Seal.Size {
		return cmp.Or(err, io.ErrUnexpectedEOF)
	}
	if got, err := f.Finish(); err != nil {
		return err
	} else if got != named.Seal {
		return errors.Join(damaged("a run fails its checksum"), os.Remove(part))
	}
	return os.Rename(part, named.ID.path(s.dir))
}
