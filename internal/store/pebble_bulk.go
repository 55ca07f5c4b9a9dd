package store

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/s2"

	"github.com/levada-sync/levada/internal/row"
	"github.com/levada-sync/levada/internal/store/extsort"
)

// ingester turns ascending pairs into Pebble's tables.
type ingester struct {
	db      *pebble.DB
	options *pebble.Options
	path    string
	writer  *sstable.Writer
	size    int
}

func (in *ingester) add(ctx context.Context, key, value []byte) error {
	if in.writer == nil {
		f, err := in.options.FS.Create(in.path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		in.writer = sstable.NewWriter(objstorageprovider.NewFileWritable(f), in.options.MakeWriterOptions(6, in.db.TableFormat()))
	}
	if err := in.writer.Set(key, value); err != nil {
		return err
	}
	if in.size += len(key) + len(value); in.size > 64<<20 {
		return in.finish(ctx)
	}
	return nil
}

func (in *ingester) finish(ctx context.Context) error {
	if in.writer == nil {
		return nil
	}
	err := errors.Join(in.writer.Close(), ctx.Err())
	if in.writer, in.size = nil, 0; err != nil {
		return err
	}
	return in.db.Ingest(ctx, []string{in.path})
}

func (l *Loader) build(ctx context.Context) error {
	options := pebbleOptions(l.store.durable)
	db, err := pebble.Open(filepath.Join(l.store.dir, "pebble"), options)
	if err != nil {
		return err
	}
	err = l.eachTable(ctx, func(ctx context.Context, t *row.Table) error {
		in := &ingester{db: db, options: options, path: filepath.Join(l.store.dir, fmt.Sprint(t.ID, ".sst"))}
		others := extsort.New(l.store.dir)
		defer others.Close()
		var batch extsort.Batch
		var key, value []byte
		held := 0
		err := l.tables[t.ID].Merge(func(primary, r []byte) error {
			for _, x := range t.Indexes[1:] {
				key = x.AppendSortKey(appendIndex(key[:0], x), r)
				held += batch.Add(key, primary)
			}
			if held > spillBytes {
				if err := others.Spill(&batch); err != nil {
					return err
				}
				held = 0
			}
			key = append(appendIndex(key[:0], t.Indexes[0]), primary...)
			value = append(binary.BigEndian.AppendUint64(value[:0], l.version), r...)
			return in.add(ctx, key, value)
		})
		if err = errors.Join(err, others.Spill(&batch)); err == nil {
			err = others.Merge(func(key, value []byte) error { return in.add(ctx, key, value) })
		}
		return errors.Join(err, in.finish(ctx))
	})
	return errors.Join(err, db.Set(metaKey, appendMeta(nil, l.version, false), pebble.Sync), db.Close())
}

// Checkpoint writes a whole version of the copy to w, while ticks go on.
func (s *Store) Checkpoint(ctx context.Context, w io.Writer) error {
	e, err := s.whole()
	if err != nil {
		return err
	}
	snap := e.snapshot()
	defer snap.Release()
	version, err := readMeta(snap.Snapshot)
	if err != nil {
		return fmt.Errorf("no checkpoint now: %v", err)
	}
	iter, err := snap.NewIter(nil)
	if err != nil {
		return err
	}
	out := s2.NewWriter(w, s2.WriterConcurrency(1))
	var pair []byte
	put := func(key, value []byte) error {
		pair = append(binary.AppendUvarint(pair[:0], uint64(len(key))), key...)
		pair = append(binary.AppendUvarint(pair, uint64(len(value))), value...)
		_, err := out.Write(pair)
		return errors.Join(err, ctx.Err())
	}
	err = put(s.Origin().encode(), binary.BigEndian.AppendUint64(nil, version))
	for ok := iter.First(); ok && err == nil; ok = iter.Next() {
		err = put(iter.Key(), iter.Value())
	}
	if err = errors.Join(err, iter.Close()); err != nil {
		return err
	}
	return errors.Join(put(nil, nil), out.Close())
}

// Restore replaces the copy by a checkpoint, if accept returns nil for it. A later failure leaves the store Empty.
func (s *Store) Restore(r io.Reader, accept func(origin Origin, version uint64) error) error {
	stream := bufio.NewReader(s2.NewReader(r))
	text, version, err := readPair(stream)
	if err != nil || len(version) != 8 {
		return fmt.Errorf("not a checkpoint: %w", err)
	}
	origin, err := decodeOrigin(text)
	if err != nil {
		return err
	}
	if err := accept(origin, binary.BigEndian.Uint64(version)); err != nil {
		return err
	}
	if err := errors.Join(s.Wipe(), os.Mkdir(s.dir, 0o700)); err != nil {
		return err
	}
	options := pebbleOptions(s.durable)
	db, err := pebble.Open(filepath.Join(s.dir, "pebble"), options)
	if err != nil {
		return err
	}
	in := &ingester{db: db, options: options, path: filepath.Join(s.dir, "restore.sst")}
	for err == nil {
		var key, value []byte
		if key, value, err = readPair(stream); len(key) == 0 || err != nil {
			break
		}
		err = in.add(context.Background(), key, value)
	}
	if err = errors.Join(err, in.finish(context.Background()), db.Close()); err != nil {
		return errors.Join(fmt.Errorf("restore a checkpoint: %w", err), s.Wipe())
	}
	return s.adopt(origin)
}

func readPair(r *bufio.Reader) (key, value []byte, err error) {
	for _, part := range []*[]byte{&key, &value} {
		size, err := binary.ReadUvarint(r)
		if err != nil || size > 1<<30 {
			return nil, nil, errors.Join(io.ErrUnexpectedEOF, err)
		}
		*part = make([]byte, size)
		if _, err := io.ReadFull(r, *part); err != nil {
			return nil, nil, err
		}
	}
	return key, value, nil
}
