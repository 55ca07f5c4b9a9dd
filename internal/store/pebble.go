package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"path/filepath"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/levada-sync/levada/internal/row"
)

// A key in Pebble is a table, an index and a sort key. The primary index holds the version and the row; the others
// hold the primary's sort key.

var (
	errTorn = damaged("it stopped inside a transaction")
	metaKey = []byte("\xffmeta") // the version, and whether pieces of the next are in
)

func appendIndex(dst []byte, x *row.Index) []byte {
	return append(binary.BigEndian.AppendUint16(dst, uint16(x.Table.ID)), byte(x.Number))
}

func appendMeta(dst []byte, version uint64, torn bool) []byte {
	if dst = binary.BigEndian.AppendUint64(dst, version); torn {
		return append(dst, 1)
	}
	return append(dst, 0)
}

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}

type unsynced struct{ vfs.FS }

type unsyncedFile struct{ vfs.File }

func (unsyncedFile) Sync() error                  { return nil }
func (unsyncedFile) SyncData() error              { return nil }
func (unsyncedFile) Preallocate(_, _ int64) error { return nil }

func (u unsynced) Create(name string, c vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := u.FS.Create(name, c)
	return unsyncedFile{f}, err
}

func (u unsynced) OpenDir(name string) (vfs.File, error) {
	f, err := u.FS.OpenDir(name)
	return unsyncedFile{f}, err
}

func pebbleOptions(durable bool) *pebble.Options {
	o := &pebble.Options{
		CacheSize: 4 << 30, MemTableSize: 32 << 20, FormatMajorVersion: pebble.FormatNewest,
		Logger: quiet{pebble.DefaultLogger}, EventListener: &pebble.EventListener{
			DataCorruption: func(pebble.DataCorruptionInfo) {}, // the read that met it reports it
		},
	}
	if !durable {
		o.CacheSize, o.MemTableSize, o.FS = 8<<20, 4<<20, unsynced{vfs.Default}
	}
	for i := range o.Levels {
		o.Levels[i].BlockSize, o.Levels[i].FilterPolicy = 4<<10, bloom.FilterPolicy(10)
	}
	o.EnsureDefaults()
	return o
}

type engine struct {
	db      *pebble.DB
	version atomic.Uint64
	netter  netter
}

func openEngine(dir string, schema *row.Schema, durable bool) (*engine, error) {
	db, err := pebble.Open(filepath.Join(dir, "pebble"), pebbleOptions(durable))
	if err != nil {
		return nil, damaged("%v", err)
	}
	e := &engine{db: db, netter: netter{schema: schema}}
	version, err := readMeta(db)
	if err != nil {
		return nil, errors.Join(err, db.Close())
	}
	e.version.Store(version)
	return e, nil
}

func readMeta(db pebble.Reader) (uint64, error) {
	meta, closer, err := db.Get(metaKey)
	if err != nil {
		return 0, damaged("its version: %v", err)
	}
	defer closer.Close()
	if meta[8] != 0 {
		return 0, errTorn
	}
	return binary.BigEndian.Uint64(meta), nil
}

func (e *engine) close() error { return e.db.Close() }

func (e *engine) apply(transactions []row.Transaction) (Tick, error) {
	before := &reader{db: e.db}
	version := e.version.Load()
	tick, err := e.netter.net(before, version, transactions)
	if err = errors.Join(before.Close(), err); err != nil {
		return Tick{}, err
	}
	batch := e.db.NewBatch()
	defer batch.Close()
	for _, t := range tick.Truncated {
		start := appendIndex(nil, t.Indexes[0])
		err = errors.Join(err, batch.DeleteRange(start, []byte{start[0], start[1], 0xff}, nil))
	}
	for _, edit := range e.netter.edits {
		err = errors.Join(err, write(batch, edit))
	}
	for _, t := range transactions {
		if !t.More {
			version = t.Version
		}
	}
	if err = errors.Join(err, batch.Set(metaKey, appendMeta(nil, version, tick.More), nil)); err == nil {
		err = batch.Commit(pebble.NoSync)
	}
	if err != nil {
		return Tick{}, fmt.Errorf("write the copy: %w", err)
	}
	e.version.Store(version)
	tick.Snapshot = e.snapshot()
	return tick, nil
}

func write(batch *pebble.Batch, edit Change) (err error) {
	var primary, was, key, value []byte
	for _, x := range edit.Table.Indexes {
		was, key = was[:0], key[:0]
		if edit.Old.Row != nil {
			was = x.AppendSortKey(appendIndex(was, x), edit.Old.Row)
		}
		if edit.New.Row != nil {
			key = x.AppendSortKey(appendIndex(key, x), edit.New.Row)
		}
		moved := !bytes.Equal(was, key)
		if moved && len(was) > 0 {
			err = errors.Join(err, batch.Delete(was, nil))
		}
		if len(key) > 0 && x.Number == 0 {
			primary = bytes.Clone(key[3:])
			value = append(binary.BigEndian.AppendUint64(value, edit.New.Version), edit.New.Row...)
			err = errors.Join(err, batch.Set(key, value, nil))
		} else if len(key) > 0 && moved {
			err = errors.Join(err, batch.Set(key, primary, nil))
		}
	}
	return err
}

type snapshot struct {
	*pebble.Snapshot
	holders atomic.Int32
}

func (e *engine) snapshot() *snapshot {
	s := &snapshot{Snapshot: e.db.NewSnapshot()}
	s.Retain()
	return s
}

func (s *snapshot) Reader() Reader { return &reader{db: s.Snapshot} }
func (s *snapshot) Retain()        { s.holders.Add(1) }

func (s *snapshot) Release() {
	if s.holders.Add(-1) == 0 {
		s.Close()
	}
}

type reader struct {
	db  pebble.Reader
	key []byte
	err error
}

func (r *reader) fail(err error) {
	if r.err == nil && err != nil {
		r.err = damaged("%v", err)
	}
}

func decodeStored(value []byte) Stored {
	return Stored{bytes.Clone(value[8:]), binary.BigEndian.Uint64(value)}
}

func (r *reader) Get(t *row.Table, sortKey []byte) (Stored, bool) {
	r.key = append(appendIndex(r.key[:0], t.Indexes[0]), sortKey...)
	value, closer, err := r.db.Get(r.key)
	if err != nil {
		if !errors.Is(err, pebble.ErrNotFound) {
			r.fail(err)
		}
		return Stored{}, false
	}
	defer closer.Close()
	return decodeStored(value), true
}

func (r *reader) Scan(x *row.Index, low, high []byte, reverse bool) Cursor {
	c := &cursor{reader: r, index: x, reverse: reverse}
	if bytes.Compare(low, high) < 0 {
		var err error
		c.iter, err = r.db.NewIter(&pebble.IterOptions{
			LowerBound: append(appendIndex(nil, x), low...), UpperBound: append(appendIndex(nil, x), high...),
		})
		r.fail(err)
	}
	return c
}

func (r *reader) Close() error { return r.err }

type cursor struct {
	reader           *reader
	index            *row.Index
	iter             *pebble.Iterator
	reverse, started bool
}

func (c *cursor) Next() (Stored, bool) {
	var ok bool
	switch {
	case c.iter == nil:
	case !c.started && c.reverse:
		ok = c.iter.Last()
	case !c.started:
		ok = c.iter.First()
	case c.reverse:
		ok = c.iter.Prev()
	default:
		ok = c.iter.Next()
	}
	if c.started = true; !ok {
		c.Close()
		return Stored{}, false
	}
	if c.index.Number == 0 {
		return decodeStored(c.iter.Value()), true
	}
	return c.reader.Get(c.index.Table, c.iter.Value())
}

func (c *cursor) Close() {
	if c.iter != nil {
		c.reader.fail(c.iter.Close())
		c.iter = nil
	}
}
