package protocol

import (
	"errors"
	"iter"
)

const (
	// PartBytes is the longest frame that a client which takes parts is sent in one piece. It takes a second at 32 kbit/s.
	PartBytes = 4 << 10
	// MaxFrameBytes is the longest frame that a client reads, whole or in parts.
	MaxFrameBytes = 1 << 30

	partFrame = 3
)

const (
	partIsLast = 1 << iota
	partOfText
)

// Parts yields the binary frames that carry a longer one. Each is valid until the next.
func Parts(frame []byte, text bool) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		part := make([]byte, 0, 2+PartBytes)
		for rest := frame; len(rest) > 0; {
			n := min(len(rest), PartBytes)
			part = AppendPart(part[:0], rest[:n], n == len(rest), text)
			if rest = rest[n:]; !yield(part) {
				return
			}
		}
	}
}

// AppendPart appends the binary frame that carries some bytes of a longer one.
func AppendPart(to, bytes []byte, last, text bool) []byte {
	return append(append(to, partFrame, flag(last, partIsLast)|flag(text, partOfText)), bytes...)
}

// ReadPart returns the bytes of a binary frame, if that is a part.
func ReadPart(frame []byte) (bytes []byte, last, isPart bool) {
	if len(frame) < 2 || frame[0] != partFrame {
		return nil, false, false
	}
	return frame[2:], frame[1]&partIsLast != 0, true
}

// Joiner puts one socket's parts together again. The zero Joiner is ready for use.
type Joiner struct {
	Parts   uint64 // how many it has been given
	partial []byte
}

var errBadPart = errors.New("a frame in parts is malformed, interrupted or too long")

// Midway reports whether some parts of a frame have yet to come.
func (j *Joiner) Midway() bool { return j.partial != nil }

// Add takes the socket's next frame, and returns the frame that is whole with it. That is nothing while j is Midway.
func (j *Joiner) Add(frame []byte, binary bool) (whole []byte, isBinary bool, _ error) {
	switch isPart := binary && len(frame) > 2 && frame[0] == partFrame; {
	case !isPart && !j.Midway():
		return frame, binary, nil
	case !isPart, len(j.partial)+len(frame) > MaxFrameBytes:
		return nil, false, errBadPart
	}
	j.Parts++
	if j.partial = append(j.partial, frame[2:]...); frame[1]&partIsLast != 0 {
		whole, j.partial = j.partial, nil
	}
	return whole, frame[1]&partOfText == 0, nil
}
