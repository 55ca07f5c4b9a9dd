package store

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/levada-sync/levada/internal/store/run"
)

// A checkpoint is this line; the origin and the manifest, each between its length (8) and its checksum (4); and the
// files of the runs, whose sizes and checksums are in the manifest.
const checkpointMagic = "levada checkpoint 4\n"

const copyBuffer = 256 << 10

// Checkpoint writes a whole version of the copy to w, while ticks go on. It is the present version; or, inside a
// transaction, the last that was saved. Merged runs keep their disk space until it returns.
func (s *Store) Checkpoint(ctx context.Context, w io.Writer) error {
	e, err := s.whole()
	if err != nil {
		return err
	}
	if err := e.sync(); err != nil && !errors.Is(err, errMidTransaction) {
		return err
	}
	err = e.folder.checkpoint(ctx, w)
	if errors.Is(err, ErrDamaged) {
		e.fail(err)
	}
	return err
}

// checkpoint writes the version that the manifest has, and checks each run against its checksum on the way.
func (f *folder) checkpoint(ctx context.Context, w io.Writer) error {
	head, m, files, err := f.openSaved()
	defer func() {
		for _, file := range files {
			file.Close()
		}
	}()
	if err != nil {
		return err
	}
	if _, err := w.Write(head); err != nil {
		return err
	}
	buffer := make([]byte, copyBuffer)
	for i, file := range files {
		var sent run.Seal
		for want := m.runs[i].Seal; sent != want; {
			n, err := io.ReadFull(file, buffer[:min(copyBuffer, want.Size-sent.Size)])
			sent = run.Seal{Size: sent.Size + int64(n), Sum: run.Checksum(sent.Sum, buffer[:n])}
			if err != nil || sent.Size == want.Size && sent != want {
				return damaged("%s is not what was written (%v)", file.Name(), err)
			}
			if err := ctx.Err(); err != nil {
				return err
			}
			if _, err := w.Write(buffer[:n]); err != nil {
				return err
			}
		}
	}
	return nil
}

func appendSection(dst, content []byte) []byte {
	dst = append(binary.LittleEndian.AppendUint64(dst, uint64(len(content))), content...)
	return binary.LittleEndian.AppendUint32(dst, run.Checksum(0, content))
}

func readSection(r io.Reader) ([]byte, error) {
	const largest = 4 << 30
	var size uint64
	if err := binary.Read(r, binary.LittleEndian, &size); err != nil {
		return nil, err
	}
	if size > largest {
		return nil, damaged("a part of it claims %d bytes", size)
	}
	var sealed bytes.Buffer // grows only with what really arrives
	if _, err := io.CopyN(&sealed, r, int64(size)+crc32.Size); err != nil {
		return nil, err
	}
	return unseal(sealed.Bytes(), "a part of it")
}

// Restore replaces the copy by a checkpoint, if accept returns nil for it. Nothing is deleted before that; a failure
// after it leaves the store Empty.
func (s *Store) Restore(r io.Reader, accept func(origin Origin, version uint64) error) error {
	origin, content, m, err := readCheckpointHead(r)
	if err != nil {
		return fmt.Errorf("read a checkpoint: %w", err)
	}
	if err := accept(origin, m.version); err != nil {
		return err
	}
	if err := s.prepare(); err != nil {
		return err
	}
	if err := s.receive(r, origin, content, m); err != nil {
		return errors.Join(fmt.Errorf("restore a checkpoint: %w", err), s.Wipe())
	}
	return nil
}

func readCheckpointHead(r io.Reader) (origin Origin, content []byte, m manifest, err error) {
	magic := make([]byte, len(checkpointMagic))
	if _, err = io.ReadFull(r, magic); err == nil && string(magic) != checkpointMagic {
		err = errors.New("it is not of this release's format")
	}
	if err == nil {
		content, err = readSection(r)
	}
	if err == nil {
		origin, err = decodeOrigin(content)
	}
	if err == nil {
		content, err = readSection(r)
	}
	if err == nil {
		m, err = decodeManifest(content, nil)
		origin.Epoch.Schema = m.schema
	}
	return origin, content, m, err
}

func (s *Store) receive(r io.Reader, origin Origin, content []byte, m manifest) error {
	buffer := make([]byte, copyBuffer)
	for _, named := range m.runs {
		f, err := run.CreateFile(named.ID.path(s.dir), s.durable)
		if err != nil {
			return err
		}
		if _, err := io.CopyBuffer(f, io.LimitReader(r, named.Seal.Size), buffer); err != nil {
			f.Abort()
			return err
		}
		switch got, err := f.Finish(); {
		case err != nil:
			return err
		case got.Size < named.Seal.Size:
			return io.ErrUnexpectedEOF
		case got != named.Seal:
			return damaged("a run fails its checksum")
		}
	}
	return s.adopt(origin, content)
}
