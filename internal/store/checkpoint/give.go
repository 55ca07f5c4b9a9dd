// Package checkpoint moves a saved version of a copy from one node's folder to another's, over any connections.
//
// It promises that what it leaves in the folder has passed its checksums, and that one slow peer does not delay it
// beside a quick one. It never opens the copy. Any number of Gives may run beside the ticks, and a Fetch needs the folder to itself.
package checkpoint

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"github.com/levada-sync/levada/internal/store/folder"
	"github.com/levada-sync/levada/internal/store/run"
)

// Magic is the line with which a checkpoint begins. Then come the origin and the manifest, each between its length (8) and its checksum (4).
// The receiver then asks for one run after another by its id (8), and gets its file, whose size and checksum are in the
// manifest. The id 0 only shows that the receiver is still there.
const Magic = "levada checkpoint 5\n"

const copyBuffer = 256 << 10

// Give offers the version that the manifest has.
func Give(ctx context.Context, f *folder.Folder, w io.Writer, requests io.Reader) error {
	origin, m, err := f.Offer()
	if err != nil {
		return err
	}
	defer f.Withdraw(m)
	_, err = w.Write(folder.AppendSection(folder.AppendSection([]byte(Magic), origin.Encode()), m.Append(nil)))
	for buffer := make([]byte, copyBuffer); err == nil; {
		var id folder.RunID
		if err = binary.Read(requests, binary.LittleEndian, &id); errors.Is(err, io.EOF) {
			return nil
		} else if i := slices.IndexFunc(m.Runs, func(r folder.Run) bool { return r.ID == id }); i >= 0 {
			err = sendRun(ctx, f, w, id, m.Runs[i].Seal, buffer)
		} else if id != 0 {
			err = errors.New("it was asked for a run that it has not offered")
		}
	}
	return err
}

// sendRun checks the file against its checksum on the way.
func sendRun(ctx context.Context, f *folder.Folder, w io.Writer, id folder.RunID, want run.Seal, buffer []byte) error {
	file, err := f.OpenOffered(id)
	if err != nil {
		return err
	}
	defer file.Close()
	for sent := (run.Seal{}); sent != want; {
		n, err := file.ReadAt(buffer[:min(copyBuffer, want.Size-sent.Size)], sent.Size)
		sent = run.Seal{Size: sent.Size + int64(n), Sum: run.Checksum(sent.Sum, buffer[:n])}
		if err != nil || sent.Size == want.Size && sent != want {
			return run.Damaged("%s is not what was written (%v)", file.Name(), err)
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

// Head is what a Give begins with.
type Head struct {
	Origin   folder.Origin
	Manifest folder.Manifest
}

// ReadHead reads one.
func ReadHead(r io.Reader) (h Head, err error) {
	var content []byte
	magic := make([]byte, len(Magic))
	if _, err = io.ReadFull(r, magic); err == nil && string(magic) != Magic {
		err = errors.New("it is not of this release's format")
	}
	if err == nil {
		content, err = folder.ReadSection(r)
	}
	if err == nil {
		h.Origin, err = folder.DecodeOrigin(content)
	}
	if err == nil {
		content, err = folder.ReadSection(r)
	}
	if err == nil {
		h.Manifest, err = folder.DecodeManifest(content, nil)
		h.Origin.Epoch.Schema = h.Manifest.Schema
	}
	return h, err
}
