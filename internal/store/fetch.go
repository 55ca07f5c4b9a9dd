package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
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
	whole     chan struct{} // is closed once all have come
	receiving sync.WaitGroup

	mu     sync.Mutex
	wanted []manifestRun // that nobody is giving
	left   int           // how many have not come
	ended  bool
}

// fetchRuns does not wait for a helper that has yet to connect.
func (s *Store) fetchRuns(runs []manifestRun, source Peer, helpers []func() (Peer, error)) (err error) {
	f, ended := &fetch{store: s, whole: make(chan struct{}), wanted: slices.Clone(runs), left: len(runs)}, make(chan struct{})
	defer func() {
		f.mu.Lock()
		f.ended = true
		f.mu.Unlock()
		close(ended)
		f.receiving.Wait()
	}()
	for i, connect := range helpers {
		if next := len(runs) - 2 - i; next >= 0 && runs[next].Seal.Size > s.smallRun { // there is a large run for each
			go f.help(connect, ended)
		}
	}
	for err == nil && len(runs) > 0 {
		if r, ok := f.take(func([]manifestRun) int { return 0 }); ok {
			err = f.receive(source, r)
			continue
		}
		select {
		case <-f.whole:
			return nil
		case <-time.After(time.Second):
			err = binary.Write(source, binary.LittleEndian, runID(0))
		}
	}
	return err
}

func (f *fetch) help(connect func() (Peer, error), ended <-chan struct{}) {
	peer, err := connect()
	if err != nil {
		return
	}
	defer peer.Close()
	go func() { <-ended; peer.Close() }()
	_, _, has, err := readCheckpointHead(peer)
	for err == nil {
		r, ok := f.take(func(wanted []manifestRun) int {
			for i, r := range slices.Backward(wanted) {
				if slices.ContainsFunc(has.runs, func(its manifestRun) bool { return its.ID == r.ID && its.Seal == r.Seal }) {
					return i
				}
			}
			return -1
		})
		if !ok {
			return
		}
		err = f.receive(peer, r)
	}
}

// take returns the wanted run that is chosen by its place, if there is one. The caller must receive it.
func (f *fetch) take(choose func(wanted []manifestRun) int) (r manifestRun, ok bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if i := choose(f.wanted); i >= 0 && i < len(f.wanted) && !f.ended {
		r, ok = f.wanted[i], true
		f.wanted = slices.Delete(f.wanted, i, i+1)
		f.receiving.Add(1)
	}
	return r, ok
}

func (f *fetch) receive(peer Peer, r manifestRun) error {
	defer f.receiving.Done()
	err := f.store.receiveRun(peer, r)
	f.mu.Lock()
	defer f.mu.Unlock()
	if err != nil {
		f.wanted = append(f.wanted, r)
	} else if f.left--; f.left == 0 {
		close(f.whole)
	}
	return err
}

func (s *Store) receiveRun(peer Peer, named manifestRun) error {
	if err := binary.Write(peer, binary.LittleEndian, named.ID); err != nil {
		return err
	}
	f, err := run.CreateFile(named.ID.path(s.dir), s.durable, s.pager)
	if err != nil {
		return err
	}
	defer f.Abort()
	if n, err := io.CopyBuffer(f, io.LimitReader(peer, named.Seal.Size), make([]byte, copyBuffer)); n < named.Seal.Size {
		return cmp.Or(err, io.ErrUnexpectedEOF)
	}
	got, err := f.Finish()
	if err == nil && got != named.Seal {
		return errors.Join(damaged("a run fails its checksum"), os.Remove(named.ID.path(s.dir)))
	}
	return err
}
