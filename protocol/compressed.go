package protocol

import (
	"bytes"
	"encoding/binary"
	"io"
	"sync"

	"github.com/klauspost/compress/flate"
)

// compressedFrame is the first byte of a binary frame that holds a patch's frame in DEFLATE (RFC 1951).
const compressedFrame = 2

// maxExpansion is how many times its own length a DEFLATE stream can come to.
const maxExpansion = 1032

// AppendCompressedHeader starts the compressed form of a patch's frame that has so many bytes.
func AppendCompressedHeader(dst []byte, size int) []byte {
	return binary.AppendUvarint(append(dst, compressedFrame), uint64(size))
}

// PatchSize returns how long a binary frame is once it has been decompressed.
func PatchSize(frame []byte) int {
	if len(frame) == 0 || frame[0] != compressedFrame {
		return len(frame)
	}
	size, _ := binary.Uvarint(frame[1:])
	return int(min(size, maxExpansion*uint64(len(frame))))
}

// decompress returns a frame that is not compressed as it is, and nil for one that is malformed.
func decompress(frame []byte) []byte {
	if len(frame) == 0 || frame[0] != compressedFrame {
		return frame
	}
	r, plain := reader{rest: frame[1:]}, make([]byte, PatchSize(frame))
	r.uvarint()
	var err error
	inflating(r.rest, func(from io.Reader) { _, err = io.ReadFull(from, plain) })
	if r.bad || err != nil {
		return nil
	}
	return plain
}

var inflaters = sync.Pool{New: func() any { return flate.NewReader(nil) }}

func inflating(deflated []byte, read func(io.Reader)) {
	inflater := inflaters.Get().(io.Reader)
	defer inflaters.Put(inflater)
	_ = inflater.(flate.Resetter).Reset(bytes.NewReader(deflated), nil) // it never fails
	read(inflater)
}
