package changelog

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/s2"
)

// A batch is, with numbers big-endian:
//
//	size     4  of the whole batch
//	checksum 8  xxhash of all that follows
//	format   1
//	flags    1
//	tenure   8
//	after    8
//	last     8
//	part     4
//	history  8
//	time     8  of the commit at after
//	epoch    1, its length
//	line     1, likewise
//	names    the epoch, and then the line
//	body     transactions (codec.go), perhaps compressed with S2
//
// A message is one batch or several in a row, except that a part of a commit travels alone.
const (
	format     = 3
	headerSize = 60

	flagMore        = 1
	flagCompressed  = 2
	flagNoHeartbeat = 4

	maxBody    = 256 << 10 // before compression
	maxBundle  = 768 << 10 // of batches in one message
	maxMessage = maxBundle + 4<<10

	leastToCompress = 1 << 10
)

// batch holds every commit in (after, last], or one part of a single commit that is too large for that.
type batch struct {
	epoch  string
	tenure uint64 // one tailer's time with the slot. Two tenures may cut the same commit differently.
	after  uint64
	last   uint64 // equal to after until the commit's last part
	part   uint32
	more   bool // parts follow

	history   uint64 // as tail.Tail.History gives it
	line      string // of the commit at last, as in row.Transaction
	afterTime int64  // when the commit at after was made, in microseconds since 1970; 0 in the first batch of a tenure

	noHeartbeat bool // one of its commits is so marked, as in row.Transaction

	compressed bool
	body       []byte
	encoded    []byte
}

func (b *batch) whole() bool { return b.part == 0 && !b.more }

// seal encodes the batch with a copy of body.
func (b *batch) seal(body []byte) {
	if len(body) >= leastToCompress {
		if small := s2.Encode(nil, body); len(small) < len(body)-len(body)/8 {
			body, b.compressed = small, true
		}
	}
	flags := flagIf(b.more, flagMore) | flagIf(b.compressed, flagCompressed) | flagIf(b.noHeartbeat, flagNoHeartbeat)
	size := headerSize + len(b.epoch) + len(b.line) + len(body)
	e := binary.BigEndian.AppendUint32(make([]byte, 0, size), uint32(size))
	e = append(binary.BigEndian.AppendUint64(e, 0), format, flags)
	e = binary.BigEndian.AppendUint64(e, b.tenure)
	e = binary.BigEndian.AppendUint64(e, b.after)
	e = binary.BigEndian.AppendUint64(e, b.last)
	e = binary.BigEndian.AppendUint32(e, b.part)
	e = binary.BigEndian.AppendUint64(e, b.history)
	e = binary.BigEndian.AppendUint64(e, uint64(b.afterTime))
	e = append(e, byte(len(b.epoch)), byte(len(b.line)))
	e = append(append(append(e, b.epoch...), b.line...), body...)
	binary.BigEndian.PutUint64(e[4:], xxhash.Sum64(e[12:]))
	b.encoded, b.body = e, e[size-len(body):]
}

func flagIf(set bool, flag byte) byte {
	if set {
		return flag
	}
	return 0
}

var errDamaged = errors.New("a batch is damaged")

// parseBatch splits off the first batch of a message.
func parseBatch(message []byte) (b batch, rest []byte, err error) {
	if len(message) < headerSize {
		return b, nil, errDamaged
	}
	size := int(binary.BigEndian.Uint32(message))
	if size < headerSize || size > len(message) || binary.BigEndian.Uint64(message[4:]) != xxhash.Sum64(message[12:size]) {
		return b, nil, errDamaged
	}
	if message[12] != format {
		return b, nil, fmt.Errorf("a batch has format %d, and this program reads %d: upgrade the older process", message[12], format)
	}
	line := headerSize + int(message[headerSize-2])
	start := line + int(message[headerSize-1])
	if size < start {
		return b, nil, errDamaged
	}
	return batch{
		more:        message[13]&flagMore != 0,
		compressed:  message[13]&flagCompressed != 0,
		noHeartbeat: message[13]&flagNoHeartbeat != 0,
		tenure:      binary.BigEndian.Uint64(message[14:]),
		after:       binary.BigEndian.Uint64(message[22:]),
		last:        binary.BigEndian.Uint64(message[30:]),
		part:        binary.BigEndian.Uint32(message[38:]),
		history:     binary.BigEndian.Uint64(message[42:]),
		afterTime:   int64(binary.BigEndian.Uint64(message[50:])),
		epoch:       string(message[headerSize:line]),
		line:        string(message[line:start]),
		body:        message[start:size],
		encoded:     message[:size],
	}, message[size:], nil
}

// contents returns the body as it was before compression.
func (b *batch) contents() ([]byte, error) { return b.contentsIn(nil) }

// contentsIn may overwrite some room.
func (b *batch) contentsIn(room []byte) ([]byte, error) {
	if _, err := b.contentsSize(); err != nil || !b.compressed {
		return b.body, err
	}
	return s2.Decode(room, b.body)
}

func (b *batch) contentsSize() (int, error) {
	if !b.compressed {
		return len(b.body), nil
	}
	size, err := s2.DecodedLen(b.body)
	if err != nil || size > maxBody {
		return 0, errDamaged
	}
	return size, nil
}
