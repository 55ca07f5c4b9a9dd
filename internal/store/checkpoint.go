package store

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"slices"

	"github.com/levada-sync/levada/internal/store/run"
)

// A checkpoint begins with this line, and then the origin and the manifest, each between its length (8) and its checksum (4).
// The receiver then asks for one run after another by its id (8), and gets its file, whose size and checksum are in the
// manifest. The id 0 only shows that the receiver is still there.
const checkpointMagic = "levada checkpoint 5\n"

const copyBuffer = 256 << 10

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
	err = e.folder.give(ctx, w, requests)
	if errors.Is(err, ErrDamaged) {
		e.fail(err)
	}
	return err
}

// give offers the version that the manifest has.
func (f *folder) give(ctx context.Context, w io.Writer, requests io.Reader) error {
	head, m, err := f.offer()
	if err != nil {
		return err
	}
	defer f.withdraw(m)
	_, err = w.Write(head)
	for buffer := make([]byte, copyBuffer); err == nil; {
		var id runID
		if err = binary.Read(requests, binary.LittleEndian, &id); errors.Is(err, io.EOF) {
			return nil
		} else if i := slices.IndexFunc(m.runs, func(r manifestRun) bool { return r.ID == id }); i >= 0 {
			err = f.sendRun(ctx, w, id, m.runs[i].Seal, buffer)
		} else if id != 0 {
			err = errors.New("it was asked for a run that it has not offered")
		}
	}
	return err
}

// sendRun checks the file against its checksum on the way.
func (f *folder) sendRun(ctx context.Context, w io.Writer, id runID, want run.Seal, buffer []byte) error {
	file, err := f.openOffered(id)
	if err != nil {
		return err
	}
	defer file.Close()
	for sent := (run.Seal{}); sent != want; {
		n, err := file.ReadAt(buffer[:min(copyBuffer, want.Size-sent.Size)], sent.Size)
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
