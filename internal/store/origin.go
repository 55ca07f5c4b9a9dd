package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/levada-sync/levada/internal/store/checkpoint"
	"github.com/levada-sync/levada/internal/store/folder"
	"github.com/levada-sync/levada/internal/store/load"
)

// This file has the ways in which a store comes by a copy, or gives its own to another.

// Origin says whose rows a copy has.
type Origin = folder.Origin

// Wipe leaves the folder Empty.
func (s *Store) Wipe() error {
	s.set(Origin{}, nil, nil)
	return s.dir.Wipe()
}

// prepare makes an empty folder for a new copy.
func (s *Store) prepare() error {
	s.set(Origin{}, nil, nil)
	return s.dir.Prepare()
}

// adopt makes a copy of the runs in the folder. If that fails, the store has none open.
func (s *Store) adopt(origin Origin, m folder.Manifest) error {
	if err := s.dir.Adopt(origin, m); err != nil {
		return err
	}
	err := cmp.Or(s.mount(origin), s.Err())
	if err != nil {
		s.set(Origin{}, nil, nil)
	}
	return err
}

// Load wipes the store and starts a copy whose rows are all of one version.
func (s *Store) Load(origin Origin, version uint64) (*load.Loader, error) {
	if err := s.prepare(); err != nil {
		return nil, err
	}
	return s.LoadTarget().Continue(origin, version)
}

// LoadTarget is for going on with the load that Unfinished returns.
func (s *Store) LoadTarget() load.Target {
	return load.Target{Dir: s.dir, SpillBytes: s.spillBytes, LargestRun: s.largestRun, RunLimit: s.runLimit, Adopt: s.adopt}
}

// Unfinished returns the folder's interrupted load. That is zero if there is none.
func (s *Store) Unfinished() load.Unfinished {
	if s.State() != Empty {
		return load.Unfinished{}
	}
	return s.LoadTarget().Unfinished()
}

// Remains returns the origin and the schema of a copy that cannot be opened, because it is unfinished, of another format, or
// has a damaged run. It is zero if those cannot be read either.
func (s *Store) Remains() Origin { return cmp.Or(s.dir.Remains(), s.Unfinished().Origin) }

// Fork makes the copy a draft of another origin, as of an earlier version. Its rows keep their own, which may be later.
// A failure may leave the store Empty.
func (s *Store) Fork(origin Origin, version uint64) error {
	if err := s.Sync(); err != nil {
		return err
	}
	s.set(Origin{}, nil, nil)
	m, err := s.dir.WholeManifest()
	if err = cmp.Or(s.dir.Disown(), err); err != nil {
		return err
	}
	m.Version, m.Time, m.Line = version, 0, ""
	origin.Epoch.Schema, origin.Loaded, origin.Draft = m.Schema, version, true
	return s.adopt(origin, m)
}

// Give offers a whole version of the copy to a Fetch, while ticks go on. It is the present version; or, inside a
// transaction, the last that was saved. Merged runs keep their disk space until it returns.
func (s *Store) Give(ctx context.Context, w io.Writer, requests io.Reader) error {
	e, err := s.whole()
	if err != nil {
		return err
	}
	for err = e.flusher.sync(); errors.Is(err, errMidTransaction) && e.awaitWholeTick(); {
		err = e.flusher.sync()
	}
	if err != nil && !errors.Is(err, errMidTransaction) {
		return err
	}
	err = checkpoint.Give(ctx, e.folder, w, requests)
	if errors.Is(err, ErrDamaged) {
		e.fail(err)
	}
	return err
}

// Peer is a connection to another store's Give.
type Peer = checkpoint.Peer

// Fetch replaces the copy by a source's, if accept returns nil for it. Nothing is deleted before that; a failure
// after it leaves the store Empty. It may end with a helper's copy instead, if accept has passed that too: see
// checkpoint.Receiver.Fetch. Any goroutine may call accept, with 0 for the source and the helpers' places from 1.
func (s *Store) Fetch(source Peer, helpers []func() (Peer, error), accept func(peer int, origin Origin, version uint64) error) error {
	to := checkpoint.Receiver{Dir: s.dir, SmallRun: s.smallRun, IdleGiver: s.idleGiver}
	to.Accept = func(peer int, head checkpoint.Head) error { return accept(peer, head.Origin, head.Manifest.Version) }
	head, err := checkpoint.ReadHead(source)
	if err != nil {
		return fmt.Errorf("read a checkpoint: %w", err)
	}
	if err := to.Accept(0, head); err != nil {
		return err
	}
	if err := s.prepare(); err != nil {
		return err
	}
	if head, err = to.Fetch(head, source, helpers); err == nil {
		source.Close()
		err = s.adopt(head.Origin, head.Manifest)
	}
	if err != nil {
		return errors.Join(fmt.Errorf("restore a checkpoint: %w", err), s.Wipe())
	}
	return nil
}
