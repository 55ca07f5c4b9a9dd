package changelog

import (
	"encoding/binary"
	"io"

	"github.com/cespare/xxhash/v2"

	"github.com/levada-sync/levada/internal/row"
)

const (
	sumBytes = 8
	maxPiece = 1 << 30 // which only a damaged size passes
)

// AppendPiece encodes a piece as the log does, and adds a checksum, for a file of pieces outside the log.
func AppendPiece(dst []byte, piece *row.Transaction) []byte {
	start := len(dst)
	dst = appendTransaction(dst, piece)
	return binary.BigEndian.AppendUint64(dst, xxhash.Sum64(dst[start+sizeBytes:]))
}

// ReadPiece reads what AppendPiece made.
func ReadPiece(r io.Reader) (row.Transaction, error) {
	var header [sizeBytes]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return row.Transaction{}, err
	}
	size := binary.BigEndian.Uint32(header[:])
	if size > maxPiece {
		return row.Transaction{}, errDamaged
	}
	encoded := make([]byte, size+sumBytes)
	if _, err := io.ReadFull(r, encoded); err != nil {
		return row.Transaction{}, err
	}
	if xxhash.Sum64(encoded[:size]) != binary.BigEndian.Uint64(encoded[size:]) {
		return row.Transaction{}, errDamaged
	}
	return parseTransaction(encoded[:size])
}
